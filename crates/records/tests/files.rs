use std::io::{ErrorKind, Write};

use reqpath_records::files;

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_is_noticed_in_the_last_bytes_of_any_format() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["full.jsonl", "full.gz", "full.zst"] {
        let path = folder.path().join(name);
        std::os::unix::fs::symlink("/dev/full", &path).unwrap();
        let mut output = files::create(&path).unwrap();
        output.write_all(b"{}\n").unwrap();
        assert_eq!(output.finish().unwrap_err().kind(), ErrorKind::StorageFull, "{name}");
    }
}

#[test]
fn the_input_is_known_under_another_name() {
    let folder = tempfile::tempdir().unwrap();
    let [input, link, copy] = ["input", "link", "copy"].map(|name| folder.path().join(name));
    std::fs::write(&input, "{}").unwrap();
    std::fs::hard_link(&input, &link).unwrap();
    std::fs::copy(&input, &copy).unwrap();
    assert!(files::check_apart(&input, &link).is_err());
    assert!(files::check_apart(&input, &copy).is_ok());
}

#[test]
fn a_name_that_promises_another_compression_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("traces.jsonl.xz");
    assert!(files::create(&path).is_err() && !path.exists());
}
