//! Alone in its process, because it gives the process's names files.

use reqpath_records::{Batch, Instance, NAME_TABLE_BYTES_MAX, NameStorage};

#[test]
fn names_beyond_the_heaps_share_lie_in_files_and_are_neither_refused_nor_changed() {
    let filler = "#".repeat(1000);
    let template = Batch::empty(filler.as_str().into(), 0).encode();
    let at = template.windows(filler.len()).position(|window| window == filler.as_bytes()).unwrap();
    let instance_on_new_host = |number: usize| {
        let mut bytes = template.to_vec();
        bytes[at..at + 8].copy_from_slice(format!("{number:08}").as_bytes());
        Instance::new(Batch::decode(&bytes).unwrap().host, "cart".into(), format!("cart-\"{number}").as_str().into())
    };
    let (mut instances, mut heap_bytes) = (Vec::new(), None);
    for number in 0..NAME_TABLE_BYTES_MAX / filler.len() {
        if NameStorage::wants_file() {
            let file = tempfile::tempfile().unwrap();
            file.set_len(32 << 20).unwrap();
            NameStorage::add_file(file).unwrap();
            NameStorage::release_pages().unwrap();
            heap_bytes.get_or_insert(NameStorage::heap_bytes());
        }
        instances.push(instance_on_new_host(number));
    }
    assert_eq!(Some(NameStorage::heap_bytes()), heap_bytes);
    for (number, instance) in instances.into_iter().enumerate().step_by(97) {
        assert_eq!(instance, instance_on_new_host(number));
        assert_eq!(serde_json::to_string(&instance.name()).unwrap(), format!(r#""cart-\"{number}""#));
    }
}
