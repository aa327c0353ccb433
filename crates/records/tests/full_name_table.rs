//! Alone in its process, because it fills the table of names for good.

use reqpath_records::{Batch, DecodeError, NAME_TABLE_BYTES_MAX, NameStorage};

#[test]
fn a_table_that_new_hosts_have_filled_refuses_only_new_names_and_never_a_stored_batch() {
    let filler = "#".repeat(1000);
    let known = Batch::empty(filler.as_str().into(), 0).encode();
    let at = known.windows(filler.len()).position(|window| window == filler.as_bytes()).unwrap();
    let of_new_host = |number: usize| {
        let mut bytes = known.to_vec();
        bytes[at..at + 8].copy_from_slice(format!("{number:08}").as_bytes());
        bytes
    };
    let taken = (0..NAME_TABLE_BYTES_MAX / 1000).take_while(|&it| Batch::decode(&of_new_host(it)).is_ok()).count();
    assert!((NAME_TABLE_BYTES_MAX / 2..=NAME_TABLE_BYTES_MAX + (1 << 20)).contains(&NameStorage::heap_bytes()));
    assert_eq!(Batch::decode(&of_new_host(taken)), Err(DecodeError::NameTableFull));
    assert!(Batch::decode(&known).is_ok() && Batch::decode_stored(&of_new_host(taken)).is_ok());
}
