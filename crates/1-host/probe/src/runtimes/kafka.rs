//! librdkafka, which is under most clients of Kafka but Java's and Go's.

use std::path::Path;

use procfs::process::Process;

use super::image::{Image, file_offset, symbol};
use crate::loader::Uprobe;
use crate::tls::code::{Needs, cheap_place};

/// Each takes one message, and none calls another.
const FUNCTIONS: [&str; 3] = ["rd_kafka_produce", "rd_kafka_producev", "rd_kafka_produceva"];

pub(super) fn uprobes(process: &Process) -> Vec<Uprobe> {
    let is_library =
        |path: &Path| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"librdkafka"));
    let in_image = |image: Image| {
        let elf = image.elf()?;
        let entries = FUNCTIONS.iter().filter_map(|name| symbol(&elf, name));
        let places = entries.map(|entry| cheap_place(&elf, entry, Needs::Arguments).unwrap_or(entry));
        Some(image.uprobes(places.filter_map(|place| Some(("kafka_produce", file_offset(&elf, place)?)))))
    };
    Image::all(process, is_library).filter_map(in_image).flatten().collect()
}
