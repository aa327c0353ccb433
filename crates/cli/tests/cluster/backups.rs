//! Backups of a running cluster, and clusters that are founded from them.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::support::{Cluster, eventually, run, start_node};

fn traces(cluster: &Cluster) -> BTreeSet<String> {
    eventually(|| cluster.ask("export --out traces.jsonl"));
    cluster.text("traces.jsonl").lines().map(str::to_owned).collect()
}

fn assert_refused(answer: Result<String, String>, words: &str) {
    assert!(answer.as_ref().is_err_and(|why| why.contains(words)), "{answer:?}");
}

#[test]
fn a_backup_under_load_and_without_a_node_holds_every_final_trace_and_agents_and_cursors_go_on() {
    let mut cluster = Cluster::new(5);
    cluster.start();
    let (mut replay, spans) = cluster.replay(5);
    let before = eventually(|| Some(traces(&cluster)).filter(|it| it.len() > 100).ok_or("too few traces".into()));
    cluster.kill_node(2);
    cluster.ask("cluster backup backups").unwrap();
    let backed_up = cluster.until(|_| true).ledger.in_traces;
    cluster.until(|status| status.ledger.in_traces > backed_up || status.ledger.in_traces == spans);
    let cursor = cluster.export_page("").0["reqpath-next"].to_str().unwrap().to_owned();
    assert_refused(cluster.ask("cluster restore backups"), "needs empty nodes");

    cluster.stop();
    (1..=5).for_each(|node| std::fs::remove_dir_all(cluster.dir().join(format!("node-{node}"))).unwrap());
    let _nodes = Vec::from_iter((1..=5).map(|node| start_node(cluster.dir(), node)));
    cluster.ask("cluster restore backups").unwrap();
    assert!(traces(&cluster).is_superset(&before));

    assert!(replay.0.wait().unwrap().success());
    let ledger = cluster.until(|it| it.ledger.pending == 0 && it.storage.blobs_short_of_copies == 0).ledger;
    assert!(ledger.dropped_by_reason.keys().all(|reason| reason.as_str() == "missing_after_acknowledgement"));
    assert_eq!((ledger.captured, ledger.in_traces + ledger.dropped), (spans, spans), "{ledger:?}");
    cluster.export(ledger.in_traces);
    assert_eq!(cluster.export_page(&format!("after={cursor}")).0["reqpath-caught-up"], "true");
}

/// In the order of their names.
fn files(place: &str, folder: &str) -> BTreeSet<PathBuf> {
    std::fs::read_dir(format!("{place}/{folder}")).unwrap().map(|file| file.unwrap().path()).collect()
}

fn flip_a_bit(file: &Path) {
    let mut bytes = std::fs::read(file).unwrap();
    bytes[0] ^= 1;
    std::fs::write(file, bytes).unwrap();
}

fn restored_from(arguments: &[&str]) -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.start_with(&[&["--restore"], arguments].concat());
    cluster
}

/// A cluster of one, and the folder of its backups.
fn backed_up() -> (Cluster, String) {
    let mut cluster = Cluster::new(1);
    cluster.start();
    let place = cluster.dir().join("backups").to_str().unwrap().to_owned();
    cluster.ask(&format!("cluster backup {place}")).unwrap();
    run(cluster.dir(), &format!("sim tiny --seconds 2 --prompt-agents --to {}", cluster.urls())).unwrap();
    cluster.export(cluster.until(|status| status.ledger.pending == 0).ledger.in_traces);
    cluster.ask(&format!("cluster backup {place}")).unwrap();
    (cluster, place)
}

#[test]
fn the_newest_backup_goes_to_any_number_of_nodes_and_no_other_cluster_adds_to_it() {
    let ((original, place), mut restored, mut other) = (backed_up(), Cluster::new(3), Cluster::new(1));
    other.start();
    assert_refused(other.ask(&format!("cluster backup {place}")), "another cluster");
    assert_refused(other.ask("cluster restore ."), "no finished backup");
    assert_refused(other.ask(&format!("cluster restore {place} --backup 1999")), "There are: 2");
    restored.start_with(&["--restore", &place]);
    assert_eq!(traces(&restored), traces(&original));
    restored.kill_node(1);
    assert_eq!(traces(&restored), traces(&original));
    restored.ask(&format!("cluster backup {place}")).unwrap();
}

#[test]
fn a_restore_stops_at_a_damaged_file_and_goes_on_after_a_restart() {
    let ((original, place), restored) = (backed_up(), Cluster::new(2));
    let largest = files(&place, "blobs").into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    let sound = std::fs::read(&largest).unwrap();
    std::fs::write(&largest, [&[!sound[0]], &sound[1..]].concat()).unwrap();
    let up = format!("cluster up --nodes 2 --dir . --port {} --restore {place}", restored.port);
    assert_refused(run(restored.dir(), &up), "no sound copy");

    std::fs::write(&largest, sound).unwrap();
    let _nodes = [1, 2].map(|node| start_node(restored.dir(), node));
    eventually(|| restored.ask("status").err().filter(|why| why.contains("run it again")).ok_or("it serves".into()));
    restored.ask("cluster retention --disk-budget 1kB --accept-data-loss").unwrap();
    assert_refused(restored.ask(&format!("cluster restore {place}")), "disk budget would delete");
    restored.ask("cluster retention --disk-budget 1GB").unwrap();
    restored.ask(&format!("cluster restore {place}")).unwrap();
    assert_eq!(traces(&restored), traces(&original));
}

#[test]
fn a_backup_replaces_the_damaged_files_of_earlier_ones() {
    let (original, place) = backed_up();
    for damage in [flip_a_bit, |file: &Path| std::fs::write(file, "").unwrap()] {
        files(&place, "blobs").iter().for_each(|file| damage(file));
        original.ask(&format!("cluster backup {place}")).unwrap();
        assert_eq!(traces(&restored_from(&[&place])), traces(&original));
    }
}

#[test]
fn a_backup_takes_no_file_of_the_nodes_or_of_a_deeper_folder_for_its_own() {
    let (original, place) = backed_up();
    assert_refused(original.ask("cluster backup node-1"), "data folder");
    for folder in ["blobs", "catalogs"] {
        std::fs::rename(format!("{place}/{folder}"), format!("{place}/deeper")).unwrap();
        std::fs::create_dir(format!("{place}/{folder}")).unwrap();
        std::fs::rename(format!("{place}/deeper"), format!("{place}/{folder}/deeper")).unwrap();
    }
    original.ask(&format!("cluster backup {place}")).unwrap();
    assert_eq!(traces(&restored_from(&[&place])), traces(&original));
}

fn back_up(cluster: &Cluster, place: &str) -> String {
    let answer = cluster.ask(&format!("cluster backup {place}")).unwrap();
    answer.split_whitespace().skip_while(|&word| word != "Backup").nth(1).unwrap().to_owned()
}

#[test]
fn a_restore_asks_which_history_is_meant_and_each_comes_back_whole() {
    let (original, place) = backed_up();
    let trial = restored_from(&[&place]);
    run(original.dir(), &format!("sim tiny --seed 2 --seconds 1 --prompt-agents --to {}", original.urls())).unwrap();
    original.export(original.until(|status| status.ledger.pending == 0).ledger.in_traces);
    let backups = [&original, &trial].map(|cluster| (cluster, back_up(cluster, &place)));
    for (cluster, name) in backups {
        assert_refused(original.ask(&format!("cluster restore {place}")), &name);
        assert_eq!(traces(&restored_from(&[&place, "--backup", &name])), traces(cluster));
    }
}

#[test]
fn a_place_is_taken_once_another_cluster_has_begun_its_first_backup_there() {
    let ((_original, place), mut other) = (backed_up(), Cluster::new(1));
    files(&place, "catalogs").iter().for_each(|file| std::fs::remove_file(file).unwrap());
    other.start();
    assert_refused(other.ask(&format!("cluster backup {place}")), "another cluster");
}

#[test]
fn the_newest_backup_is_not_told_by_its_date() {
    let (original, place) = backed_up();
    let first = files(&place, "catalogs").pop_first().unwrap();
    std::fs::rename(&first, first.with_file_name("2999-01-01T000000.000Z")).unwrap();
    assert_eq!(traces(&restored_from(&[&place])), traces(&original));
}

#[test]
fn a_damaged_catalog_is_passed_over_only_once_a_later_backup_has_followed_it() {
    let (original, place) = backed_up();
    flip_a_bit(files(&place, "catalogs").last().unwrap());
    assert_refused(original.ask(&format!("cluster restore {place}")), "It may be the newest");
    back_up(&original, &place);
    assert_eq!(traces(&restored_from(&[&place])), traces(&original));
}

#[test]
fn a_backup_into_a_folder_that_exists_is_for_its_owner_alone() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    let place = cluster.dir().join("mounted").to_str().unwrap().to_owned();
    std::fs::create_dir(&place).unwrap();
    back_up(&cluster, &place);
    assert_eq!(Vec::from_iter(files(&place, ".").iter().map(|it| it.metadata().unwrap().mode() & 0o77)), [0; 3]);
}
