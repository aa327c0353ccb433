//! The head of a pack: what each shipment in it said, and where its batches lie. Only their hosts' owners read it.

use std::ops::Range;

use reqpath_platform::tagged::Unreadable;
use reqpath_records::{Name, StreamId, StreamReport};
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;

/// One shipment, less its bodies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub host: Name,
    pub stream: StreamId,
    pub report: StreamReport,
    /// Any of them may be in an earlier pack too.
    pub batches: Vec<BatchArrival>,
    /// When the oldest batch that is left in the agent's spool was cut, if any is left.
    pub backlog_since_ns: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchArrival {
    pub number: u64,
    pub spans: u32,
    pub cut_ns: i64,
    pub taken: Taken,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Taken {
    Stored {
        bytes: Range<u32>,
        /// The batch's watermark in cluster time, as well as its agent knows it.
        watermark_ns: i64,
    },
    /// It held only the host's addresses.
    Greeting,
    Refused(Name),
}

impl Arrival {
    pub fn encode_all(arrivals: &[Arrival]) -> Vec<u8> {
        postcard::to_extend(arrivals, vec![VERSION]).expect("arrivals serialize")
    }

    pub fn decode_all(head: &[u8]) -> Result<Vec<Arrival>, Unreadable> {
        let arrivals = head.strip_prefix(&[VERSION]).ok_or(Unreadable::because("a pack is from a later release"))?;
        postcard::from_bytes(arrivals).map_err(Unreadable::because)
    }
}
