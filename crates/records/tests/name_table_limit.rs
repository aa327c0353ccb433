//! Alone in its process, because it fills the table of names for good.

use reqpath_records::{Batch, DecodeError, NAME_TABLE_BYTES_MAX, Name};

#[test]
fn a_full_table_refuses_only_new_names_and_never_a_stored_batch() {
    let known = Batch::empty("host-a".into(), 0).encode();
    let new: Vec<u8> = known.iter().map(|&byte| if byte == b'a' { b'b' } else { byte }).collect();
    let filler = "x".repeat(1 << 20);
    for number in 0..NAME_TABLE_BYTES_MAX >> 20 {
        Name::new(&format!("{number}{filler}"));
    }
    assert!(Batch::decode(&known).is_ok());
    assert_eq!((Batch::decode(&new), Name::existing("host-b")), (Err(DecodeError::NameTableFull), None));
    assert_eq!(Batch::decode_stored(&new).unwrap().host.as_str(), "host-b");
}
