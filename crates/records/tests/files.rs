use std::io::{Cursor, ErrorKind, Write};

use reqpath_records::files;
use reqpath_records::lines::LineReader;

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

#[test]
fn a_long_file_is_taken_in_order_up_to_its_first_bad_line() {
    #[derive(serde::Deserialize)]
    struct Line {
        number: u64,
    }
    let line = |number| if number % 150_000 == 0 { "{\n".into() } else { format!("{{\"number\":{number}}}\n") };
    let text: String = (1..400_000).map(line).collect();
    let (reader, mut taken) = (LineReader::new("long".as_ref(), Box::new(Cursor::new(text)), 100), 0);
    let take = |run: Vec<(u64, Line)>| {
        for (number, line) in run {
            taken += 1;
            assert_eq!((number, line.number), (taken, taken));
        }
        Ok::<_, files::FileError>(())
    };
    assert_eq!(reader.read(Ok, take).unwrap_err().line, Some(150_000));
    assert!((100_000..150_000).contains(&taken));
}

#[test]
fn a_line_with_no_end_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(300 << 20).unwrap();
    let read = LineReader::open(file.path()).unwrap().read::<u8, _, files::FileError>(|_| Ok(()), Ok);
    assert!(read.unwrap_err().to_string().contains("the line is longer than"));
}
