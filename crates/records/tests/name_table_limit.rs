//! Alone in its process, because it takes room in the table of names for good.

use reqpath_records::{Batch, DecodeError, Instance, NAME_TABLE_BYTES_MAX, NameStorage, Record, Span};

const RECORD: &str = r#"{"id":"00000000000004d2","host":"h1","service":"cart","instance":"cart-3","kind":"client",
    "method":"PUT /items","start_ns":1800000000123456789,"end_ns":1800000000131000000,"local":"10.0.0.1:51234",
    "peer":"[fd00::9]:8080","seq":3000000001,"status":503,"error":true,"req_bytes":9,"resp_bytes":700,"thread":41}"#;

/// A batch with a method that this process has never held.
fn with_new_method(host: &str, number: usize) -> Vec<u8> {
    let (template, filler) = (serde_json::from_str::<Record>(RECORD).unwrap().span, "#".repeat(1000));
    let span = Span { instance: Instance::named(host, "s", "i"), method: filler.as_str().into(), ..template };
    let mut bytes = Batch { spans: vec![span], ..Batch::empty(host.into(), 0) }.encode().to_vec();
    let at = bytes.windows(filler.len()).position(|window| window == filler.as_bytes()).unwrap();
    let unique = format!("{host}{number}");
    bytes[at..at + unique.len()].copy_from_slice(unique.as_bytes());
    bytes
}

#[test]
fn a_host_that_floods_names_is_refused_alone_and_a_stored_batch_never() {
    let taken = (0..).take_while(|&number| Batch::decode(&with_new_method("greedy", number)).is_ok()).count();
    assert!(taken > 20_000 && NameStorage::heap_bytes() < NAME_TABLE_BYTES_MAX / 16, "{taken}");
    let refused = with_new_method("greedy", taken);
    assert_eq!(Batch::decode(&refused), Err(DecodeError::NameTableFull));
    assert!(Batch::decode(&with_new_method("greedy", 0)).is_ok());
    assert!(Batch::decode(&with_new_method("modest", 0)).is_ok());
    assert!(Batch::decode_stored(&refused).is_ok());
    let later = with_new_method("greedy", taken + 1);
    assert_eq!(Batch::decode(&later), Err(DecodeError::NameTableFull));
    reqpath_records::renew_name_shares();
    assert!(Batch::decode(&later).is_ok());
}
