//! The folders of `crates/` import each other in one direction only. Tests may use the rigs.

use std::path::Path;

use toml_edit::DocumentMut;

const LAYERS: [&str; 8] = ["records", "cluster", "1-host", "2-trace", "3-serve", "node", "rigs", "cli"];

fn manifest(folder: &str) -> DocumentMut {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(folder).join("Cargo.toml");
    std::fs::read_to_string(path).unwrap().parse().unwrap()
}

fn layer(folder: &str) -> usize {
    LAYERS.iter().position(|&layer| folder.split('/').nth(1) == Some(layer)).expect(folder)
}

#[test]
fn no_import_runs_upward() {
    let root = manifest("");
    let shared = root["workspace"]["dependencies"].as_table().unwrap();
    let mut imports = Vec::new();
    for folder in shared.iter().filter_map(|(_, source)| source.get("path")?.as_str()) {
        let manifest = manifest(folder);
        let tables = ["dependencies", "build-dependencies"].into_iter().filter_map(|it| manifest.get(it)?.as_table());
        let own = tables.flatten().filter(|(name, _)| name.starts_with("reqpath"));
        imports.extend(own.map(|(name, _)| (folder, shared[name]["path"].as_str().unwrap())));
    }
    assert!(imports.contains(&("crates/node", "crates/records")));
    imports.retain(|(from, to)| layer(to) > layer(from));
    assert_eq!(imports, []);
}
