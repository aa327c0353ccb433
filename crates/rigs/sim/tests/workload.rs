//! Workload files as users write them, and the files that a run writes.

use std::path::Path;

use reqpath_records::Record;
use reqpath_records::files::read_lines;
use reqpath_score::Key;
use reqpath_sim::{BUILT_IN, Mesh, Options, Workload, write_files};

const TWO_SERVICES: &str = r#"[[service]]
name = "web"
runtime = "node"
users_per_s = 5
endpoint = [{ method = "GET /", plan = [{ call = ["db"] }] }]

[[service]]
name = "db"
runtime = "go"
endpoint = [{ method = "SELECT", plan = [{ wait_ms = [2, 0.5] }] }]
"#;

fn parse(text: &str) -> Result<Workload, String> {
    Workload::parse(text, Path::new("w.toml")).map_err(|error| error.to_string())
}

fn mesh(workload: &Workload) -> Mesh {
    Mesh::new(workload, &Options::seeded(1)).unwrap()
}

#[test]
fn a_mistake_is_refused_with_its_line() {
    for (right, wrong, error) in [
        (r#"["db"]"#, r#"["bd"]"#, r#"w.toml:5: there is no service "bd""#),
        (r#"["db"]"#, r#"["db INSERT"]"#, r#"w.toml:5: "db" has no "INSERT""#),
        (r#""go""#, r#""cobol""#, r#"w.toml:9: there is no runtime "cobol""#),
        (r#"name = "db""#, r#"name = "web""#, "w.toml:8: two services have this name"),
        ("users_per_s = 5", "users_per_s = -5", "w.toml:4: -5 is not from 0 to 1000000"),
        ("users_per_s = 5", "users_per_s = nan", "w.toml:4: NaN is not from 0 to 1000000"),
        ("users_per_s = 5", "user_per_s = 5", "w.toml:4: unknown field `user_per_s`"),
        ("users_per_s = 5", "", "w.toml: no service has users_per_s or timers"),
        ("wait_ms = [2, 0.5]", "times = [3, 2]", "w.toml:10: 3 is more than 2"),
        ("wait_ms = [2, 0.5]", "times = [0, 9], tail = 2", "w.toml:10: with a tail, times and width must begin at 1"),
        ("wait_ms = [2, 0.5]", "width = [1, 2000]", "w.toml:10: a step's width may be at most 1000"),
        ("users_per_s = 5", "users_per_s = 5\npod_life_s = 9", "w.toml:2: pod_life_s needs a [connected] fleet"),
        ("wait_ms = [2, 0.5]", r#"call = ["db"]"#, "w.toml:10: this method calls itself"),
        (r#"["db"]"#, r#"["db", "db"], times = [90000, 90000]"#, "w.toml:5: this method leads to over 100000 calls"),
    ] {
        let refusal = parse(&TWO_SERVICES.replace(right, wrong)).unwrap_err();
        assert!(refusal.starts_with(error), "{refusal}");
    }
}

#[test]
fn a_byte_order_mark_and_crlf_change_nothing() {
    let saved = format!("\u{feff}{}", TWO_SERVICES.replace('\n', "\r\n"));
    let [plain, saved] = [TWO_SERVICES, &saved].map(|text| mesh(&parse(text).unwrap()).advance(i64::MAX).handovers);
    assert!(plain == saved && !plain.is_empty());
}

#[test]
fn options_out_of_range_are_refused() {
    let (usual, workload) = (Options::seeded(1), parse(TWO_SERVICES).unwrap());
    for options in [
        Options { scale: 0.5, ..usual.clone() },
        Options { seconds: Some(f64::NAN), ..usual.clone() },
        Options { part: "1/2".parse().unwrap(), ..usual.clone() },
        Options { incident: "1..2".parse().ok(), ..usual.clone() },
        Options { unmonitored: 1.5, ..usual.clone() },
    ] {
        assert!(Mesh::new(&workload, &options).is_err(), "{options:?}");
    }
}

#[test]
fn every_built_in_workload_has_hosts() {
    assert!(
        BUILT_IN.iter().all(|name| mesh(&parse(Workload::named(name).unwrap().text()).unwrap()).hosts().count() >= 5)
    );
}

#[test]
fn files_have_a_truth_for_each_record_and_are_in_about_time_order() {
    let (dir, workload) = (tempfile::tempdir().unwrap(), Workload::named("tiny").unwrap());
    let written = write_files(mesh(&workload), mesh(&workload), dir.path()).unwrap();
    Key::read(dir.path()).unwrap();
    let records = read_lines::<Record>(&dir.path().join("spans.jsonl")).unwrap();
    let ends_ns: Vec<i64> = records.map(|line| line.unwrap().1.span.last_ns()).collect();
    assert_eq!(ends_ns.len() as u64, written.spans);
    let mut newest_ns = 0;
    for end_ns in ends_ns {
        newest_ns = end_ns.max(newest_ns);
        assert!(newest_ns - end_ns < 600_000_000);
    }
}

/// Figures of different versions are compared on these, so a seed must go on giving the same bytes.
#[test]
fn the_benchmark_workloads_do_not_change() {
    let usual = Options { seconds: Some(2.0), ..Options::seeded(3) };
    let (incident, dead_agents) = ("0.5..1.5".parse().ok(), 2);
    let hashes = [
        ("busy", usual.clone()),
        ("incident", Options { incident, load: 1.5, ..usual.clone() }),
        ("marrowgate", Options { scale: 0.04, incident, dead_agents, unmonitored: 0.1, ..usual.clone() }),
        ("production", Options { scale: 0.04, incident, evidence: true, ..usual.clone() }),
    ]
    .map(|(name, options)| {
        let (dir, workload) = (tempfile::tempdir().unwrap(), Workload::named(name).unwrap());
        let mesh = || Mesh::new(&workload, &options).unwrap();
        write_files(mesh(), mesh(), dir.path()).unwrap();
        let files = ["spans.jsonl", "truth.jsonl"].map(|file| std::fs::read(dir.path().join(file)).unwrap());
        format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&files.concat()))
    });
    assert_eq!(hashes, ["7ac1a9392bc0b615", "cc03f0cb39178dfe", "0bf5e560b20cb755", "48a4afff108e09b9"]);
}
