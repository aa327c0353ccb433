//! Names many segments to a peer in about a byte each, since its table lists them too.

use reqpath_store::{Segment, SegmentTable};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// So few are often the newest, which the peer may not know yet.
const WHOLE_MAX: usize = 32;

/// A peer's refusal of a brief listing that its table no longer matches.
pub(crate) const OUTDATED: &str = "the segments have been merged meanwhile";

#[derive(Serialize, Deserialize)]
pub(crate) enum Listing {
    Whole(Vec<Segment>),
    /// The steps between their first sequence numbers, and a hash of their blobs' names.
    Brief {
        steps: Vec<i64>,
        hash: u64,
    },
}

fn hash_of(segments: &[Segment]) -> u64 {
    let words = |segment: &Segment| [segment.blob.writer.0, segment.blob.generation, segment.blob.number.into()];
    xxh3_64(&Vec::from_iter(segments.iter().flat_map(words).flat_map(u64::to_le_bytes)))
}

impl Listing {
    pub fn of(segments: &[Segment]) -> Self {
        if segments.len() <= WHOLE_MAX {
            return Listing::Whole(segments.to_vec());
        }
        let mut previous = 0;
        let step = |segment: &Segment| {
            segment.first_sequence.wrapping_sub(std::mem::replace(&mut previous, segment.first_sequence)) as i64
        };
        Listing::Brief { steps: segments.iter().map(step).collect(), hash: hash_of(segments) }
    }

    /// `None` if this table lacks one of them, or has since merged it.
    pub fn segments(&self, table: &SegmentTable) -> Option<Vec<Segment>> {
        match self {
            Listing::Whole(segments) => Some(segments.clone()),
            Listing::Brief { steps, hash } => {
                let mut sequence = 0_u64;
                let find = |&step: &i64| {
                    sequence = sequence.wrapping_add_signed(step);
                    table.starting_at(sequence)
                };
                steps.iter().map(find).collect::<Option<Vec<_>>>().filter(|segments| hash_of(segments) == *hash)
            }
        }
    }
}
