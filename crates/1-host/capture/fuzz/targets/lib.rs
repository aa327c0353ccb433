use std::collections::HashSet;
use std::sync::atomic::AtomicBool;

use reqpath_capture::{Options, file};

/// A little-endian file of raw IP packets, with microseconds.
pub const PCAP_HEADER: &[u8] = b"\xd4\xc3\xb2\xa1\x02\0\x04\0\0\0\0\0\0\0\0\0\0\0\x04\0\x65\0\0\0";

/// Reads a capture, which may be refused, and checks what holds of all spans.
pub fn read_capture(bytes: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let (mut ids, mut watermark_ns) = (HashSet::new(), i64::MIN);
    _ = file::read(file.path(), &Options::new("host".into()), &[], &AtomicBool::new(false), |report| {
        assert!(std::mem::replace(&mut watermark_ns, report.batch.watermark_ns) <= report.batch.watermark_ns);
        assert!(report.batch.open.iter().all(|span| !ids.contains(&span.id)));
        for span in report.batch.spans {
            assert!(ids.insert(span.id) && span.end_ns.is_none_or(|end_ns| end_ns >= span.start_ns));
        }
        Ok(())
    });
}
