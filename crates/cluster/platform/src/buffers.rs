//! The caches and queues whose sizes follow a node's limit of memory, in one table, so that they can be added up.

use crate::Memory;

const MIB: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Buffer {
    ShipmentBodies,
    /// Those that wait for their commit.
    Shipments,
    OtlpBodies,
    BlobCache,
    QueryCache,
    RunningSums,
}

/// Each with the part of the limit that it gets, and its least and most in MiB. The least of a queue holds the largest
/// request and some small ones.
const SIZES: [(Buffer, u64, usize, usize); 6] = [
    (Buffer::ShipmentBodies, 16, 12, 512),
    (Buffer::Shipments, 24, 16, 128),
    (Buffer::OtlpBodies, 16, 24, 512),
    (Buffer::BlobCache, 32, 0, 64),
    (Buffer::QueryCache, 12, 0, 512),
    (Buffer::RunningSums, 16, 0, 96),
];

impl Memory {
    pub fn allot(self, buffer: Buffer) -> usize {
        let (_, parts, least_mib, most_mib) = SIZES[buffer as usize];
        (self.limit_bytes / parts).try_into().unwrap_or(usize::MAX).clamp(least_mib * MIB, most_mib * MIB)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Consumer, MemoryBudget};

    /// An idle node takes about this much.
    const IDLE_BYTES: usize = 50 * MIB;

    #[test]
    fn full_buffers_take_under_half_of_any_node_and_all_requests_fit_beside_them() {
        assert!(SIZES.iter().enumerate().all(|(place, size)| size.0 as usize == place));
        for limit_bytes in [256, 384, 512, 1 << 10, 4 << 10, 64 << 10].map(|mib| mib * MIB) {
            let memory = Memory { used_bytes: 0, limit_bytes: limit_bytes as u64 };
            let buffers_bytes: usize = SIZES.iter().map(|size| memory.allot(size.0)).sum();
            let used_bytes = IDLE_BYTES + buffers_bytes;
            // At worst all is reserved before any of it is resident.
            let budget = MemoryBudget::new(move || Memory { used_bytes: used_bytes as u64, ..memory });
            let (mut held, mut lent_bytes) = (Vec::new(), 0);
            for bytes in [limit_bytes / 128, MIB] {
                for consumer in [Consumer::Readers, Consumer::Sdks] {
                    while held.push_mut(budget.open(consumer)).try_grow(bytes).is_ok() {
                        lent_bytes += bytes;
                    }
                }
            }
            assert!(buffers_bytes < limit_bytes / 2, "{buffers_bytes} of {limit_bytes}");
            assert!(used_bytes + lent_bytes < limit_bytes, "{used_bytes} and {lent_bytes} of {limit_bytes}");
        }
    }
}
