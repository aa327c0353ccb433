//! Traces on their way between nodes, as one part. Field by field and by name, they cost three times as much.

use bytes::Bytes;
use reqpath_records::{Trace, TraceId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Corrupt;
use super::body::{Dictionary, encode_part};
use super::head::slice;
use super::numbered::Numbered;

#[derive(Default, Serialize, Deserialize)]
struct Travelling {
    /// Each trace's sequence number, id and spans, and the end of its body.
    rows: Vec<(u64, TraceId, u32, u32)>,
    dictionary: Bytes,
    bodies: Bytes,
}

pub(crate) fn serialize<S: Serializer>(traces: &[(u64, Trace)], serializer: S) -> Result<S::Ok, S::Error> {
    if traces.is_empty() {
        return Travelling::default().serialize(serializer);
    }
    let table = traces.iter().map(|(_, trace)| trace).collect();
    let part = encode_part(&Numbered::new(&table, (0..traces.len() as u32).collect()));
    let row = |((sequence, trace), end): (&(u64, Trace), u32)| (*sequence, trace.id, trace.spans.len() as u32, end);
    let rows = traces.iter().zip(part.ends).map(row).collect();
    Travelling { rows, dictionary: part.dictionary.into(), bodies: part.bodies.into() }.serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(u64, Trace)>, D::Error> {
    Travelling::deserialize(deserializer)?.traces().map_err(serde::de::Error::custom)
}

impl Travelling {
    fn traces(self) -> Result<Vec<(u64, Trace)>, Corrupt> {
        if self.rows.is_empty() {
            return Ok(Vec::new());
        }
        let (dictionary, mut start) = (Dictionary::decode(&self.dictionary)?, 0);
        let read = |(sequence, id, spans, end): (u64, TraceId, u32, u32)| {
            let body = slice(&self.bodies, &(std::mem::replace(&mut start, end.into())..end.into()))?;
            Ok((sequence, dictionary.trace(id, spans, body)?))
        };
        self.rows.into_iter().map(read).collect()
    }
}
