//! The commands that read traces, against `reqpath view` of a simulated shop.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use reqpath_records::files;
use serde_json::Value;
use tempfile::TempDir;

struct Shop {
    folder: TempDir,
    viewer: Option<Child>,
    url: String,
}

impl Shop {
    /// One service's name holds a terminal's escape code. The incident has a baseline, which a sure verdict needs.
    fn start() -> Self {
        let mut shop = Shop { folder: tempfile::tempdir().unwrap(), viewer: None, url: String::new() };
        shop.run("sim shop --seed 3 --seconds 36 --incident 12..36 --out .").unwrap();
        shop.run("reconstruct spans.jsonl --out plain.jsonl").unwrap();
        let traces = shop.text("plain.jsonl").replace(r#""service":"payments""#, r#""service":"pay\u001b[2J""#);
        std::fs::write(shop.folder.path().join("traces.jsonl"), traces).unwrap();
        let mut viewer = shop.command("view traces.jsonl --port 0").stdout(Stdio::piped()).spawn().unwrap();
        let greeting = BufReader::new(viewer.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        shop.url = greeting.split(' ').find(|word| word.starts_with("http://")).unwrap().into();
        shop.viewer = Some(viewer);
        shop
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reqpath"));
        command.current_dir(&self.folder).args(arguments.split(' ')).env("REQPATH_FROM", &self.url);
        command
    }

    fn run(&self, arguments: &str) -> Result<String, String> {
        let output = self.command(arguments).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    fn text(&self, name: &str) -> String {
        std::io::read_to_string(files::open(&self.folder.path().join(name)).unwrap()).unwrap()
    }
}

impl Drop for Shop {
    fn drop(&mut self) {
        drop(self.viewer.take().map(|mut viewer| viewer.kill().and_then(|()| viewer.wait())));
    }
}

/// Of each trace, in a fixed order: its id, and its spans' ids, parents and times.
fn trees(text: &str) -> Vec<(String, BTreeSet<String>)> {
    let tree = |line: &str| {
        let trace: Value = serde_json::from_str(line).unwrap();
        let span = |span: &Value| ["id", "parent", "start_ns", "end_ns"].map(|field| span[field].to_string()).join(" ");
        (trace["trace_id"].to_string(), trace["spans"].as_array().unwrap().iter().map(span).collect())
    };
    let mut trees: Vec<_> = text.lines().map(tree).collect();
    trees.sort();
    trees
}

#[test]
fn failures_leads_to_a_tree_that_marks_the_first_failure() {
    let shop = Shop::start();
    let failures = shop.run("failures").unwrap();
    assert!(failures.starts_with("ledger is where"), "{failures}");
    let overview: Value = serde_json::from_str(&shop.run("failures --json").unwrap()).unwrap();
    let example = overview["finding"]["example"].as_str().unwrap();
    assert!(shop.run("search --failed --failure-service ledger --limit 2000").unwrap().contains(example));

    let tree = shop.run(&format!("trace {example}")).unwrap();
    let marked = tree.lines().find(|line| line.contains("FIRST FAILURE")).unwrap();
    assert!(marked.contains("└ ledger POST /entries"), "{tree}");
    assert!(tree.contains(r"pay\u{1b}[2J") && !tree.contains('\x1b'), "{tree}");
}

#[test]
fn export_writes_every_trace_and_a_failed_one_leaves_the_file_alone() {
    let shop = Shop::start();
    let all = trees(&shop.text("traces.jsonl"));
    shop.run(&format!("export --from 127.0.0.1:1,{} --out all.jsonl.zst", shop.url)).unwrap();
    assert_eq!(trees(&shop.text("all.jsonl.zst")), all);

    let refusal = shop.run("export --from 127.0.0.1:1 --out all.jsonl.zst").unwrap_err();
    assert!(refusal.contains("incomplete") && refusal.contains("127.0.0.1:1"), "{refusal}");
    assert_eq!(trees(&shop.text("all.jsonl.zst")), all);

    assert!(shop.run("export --out spans.csv").unwrap_err().contains("JSON Lines, or Parquet"));

    let half = |option: &str| shop.run(&format!("export --out - {option} 1799150006")).unwrap();
    let (early, late) = (half("--until"), half("--since"));
    assert!(!early.is_empty() && !late.is_empty());
    assert_eq!(trees(&(early + &late)), all);
}

#[test]
fn an_export_that_follows_goes_on_until_it_is_told_to_stop() {
    let shop = Shop::start();
    let expected = shop.text("traces.jsonl").lines().count();
    let mut export =
        shop.command("export --follow --out -").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(export.stdout.take().unwrap()).lines();
    assert_eq!(lines.by_ref().take(expected).count(), expected);
    assert_eq!(export.try_wait().unwrap(), None);
    assert!(Command::new("sh").args(["-c", &format!("kill {}", export.id())]).status().unwrap().success());
    assert_eq!((lines.count(), export.wait().unwrap().success()), (0, true));
}

#[test]
fn view_names_the_line_of_a_repeated_trace() {
    let shop = Shop::start();
    let first = shop.text("traces.jsonl").lines().next().unwrap().to_owned();
    std::fs::write(shop.folder.path().join("twice.jsonl"), format!("{first}\n\n{first}\n")).unwrap();
    let refusal = shop.run("view twice.jsonl --port 0").unwrap_err();
    assert!(refusal.contains("twice.jsonl:3:") && refusal.contains("a second time"), "{refusal}");
}
