//! Record files as they are saved, shuffled and damaged.

use std::fs;
use std::io::Write;
use std::path::Path;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use reqpath_offline::{Options, Recording, reconstruct};
use reqpath_records::files;
use reqpath_sim::{Mesh, Workload, write_files};

use crate::scene::Scene;

fn write(path: &std::path::Path, content: &[u8]) {
    let mut file = files::create(path).unwrap();
    file.write_all(content).unwrap();
    file.finish().unwrap();
}

fn lines() -> Vec<String> {
    Scene::traffic(1, &[2]).records.iter().map(|record| serde_json::to_string(record).unwrap()).collect()
}

fn traces_of(spans: &Path) -> Result<Vec<u8>, String> {
    let out = spans.with_file_name("traces.jsonl");
    let recording = Recording::read(spans).map_err(|error| error.to_string())?;
    reconstruct(&recording, Options::default(), &out).unwrap();
    Ok(fs::read(out).unwrap())
}

fn traces_from(name: &str, content: &[u8]) -> Result<Vec<u8>, String> {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join(name);
    write(&path, content);
    traces_of(&path).map_err(|error| error.replace(&format!("{}/", dir.path().display()), ""))
}

#[test]
fn a_simulated_mesh_is_joined_without_fault_whatever_the_order_of_its_lines() {
    let (dir, options) = (tempfile::tempdir().unwrap(), reqpath_sim::Options::seeded(11));
    let mesh = || Mesh::new(&Workload::named("tiny").unwrap(), &options).unwrap();
    write_files(mesh(), mesh(), dir.path()).unwrap();
    let spans = dir.path().join("spans.jsonl");
    let in_order = traces_of(&spans).unwrap();
    let report = reqpath_score::score_files(dir.path(), &dir.path().join("traces.jsonl"), 0.0).unwrap();
    assert_eq!((report.share("joined links").percent(), report.faults), (100.0, Default::default()));

    let text = fs::read_to_string(spans).unwrap();
    let mut lines: Vec<_> = text.lines().collect();
    lines.shuffle(&mut SmallRng::seed_from_u64(11));
    assert!(traces_from("shuffled.jsonl", lines.join("\n").as_bytes()).unwrap() == in_order);
}

#[test]
fn the_way_a_file_was_saved_makes_no_difference() {
    let plain = lines().join("\n");
    let expected = traces_from("a.jsonl", plain.as_bytes());
    let windows = format!("\u{feff}{}\r\n\r\n", lines().join("\r\n"));
    let utf16: Vec<u8> = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert!(expected.as_ref().is_ok_and(|traces| !traces.is_empty()));
    assert_eq!(traces_from("a.jsonl", windows.as_bytes()), expected);
    assert_eq!(traces_from("a.jsonl", &utf16), expected);
    assert_eq!(traces_from("a.jsonl.gz", plain.as_bytes()), expected);
    assert_eq!(traces_from("a.jsonl.zst", plain.as_bytes()), expected);
    assert_eq!(traces_from("empty.jsonl", b""), Ok(Vec::new()));
}

#[test]
fn a_bad_line_is_named_with_its_cause() {
    let good = lines();
    let third_lines = [
        (good[0].clone(), "the id 0000000000000003 was already used on line 1"),
        (good[2][..40].to_owned(), "the line is cut short"),
        (good[2].replace("end_ns", "endNs"), "missing field `end_ns`"),
        (good[2].replace("server", "sever"), "unknown variant `sever`"),
        (good[2].replace(":80", ""), "\"10.0.0.2\" is not an address:port"),
        (good[2].replace("\"start_ns\":1", "\"start_ns\":8"), "the time 8"),
        (format!("[{}]", good[2]), "expected one JSON object on each line"),
        ("x".repeat(2 << 20), "the line is longer than"),
    ];
    for (third, cause) in third_lines {
        let error = traces_from("a.jsonl", [&*good[0], &good[1], &third, &good[3]].join("\n").as_bytes()).unwrap_err();
        assert!(error.starts_with(&format!("a.jsonl:3: {cause}")), "{error}");
    }
}

#[test]
fn a_truncated_archive_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    for path in ["a.gz", "a.zst"].map(|name| dir.path().join(name)) {
        write(&path, lines().join("\n").as_bytes());
        let whole = fs::read(&path).unwrap();
        fs::write(&path, &whole[..whole.len() - 3]).unwrap();
        assert!(traces_of(&path).unwrap_err().starts_with(&format!("{}:", path.display())));
    }
}
