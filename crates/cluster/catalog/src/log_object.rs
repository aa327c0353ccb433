//! The head of a log object: what each shipment in it said, and where its batches lie. Only their hosts' owners read
//! it.

use std::num::NonZeroU16;
use std::ops::Range;

use reqpath_platform::tagged::{self, Unreadable};
use reqpath_records::{
    BatchId, ClockAnchor, Finished, Name, Overtaken, Position, SECOND_NS, ServedByService, StreamId, StreamReport,
    TIME_NS_MAX,
};
use serde::{Deserialize, Serialize};

use crate::Fingerprints;

/// The positional form of levels 1 and 2, which lacks what a shipment's sections said.
const VERSION: u8 = 1;

/// How far an agent that has had an answer may be from cluster time.
pub const CLOCK_SLACK_NS: i64 = SECOND_NS;

type Positional = (Name, StreamId, StreamReport, Vec<(u64, u32, i64, Taken)>, Option<i64>);

/// One shipment, less its bodies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub host: Name,
    pub stream: StreamId,
    pub report: StreamReport,
    /// Any of them may be in an earlier log object too.
    pub batches: Vec<BatchArrival>,
    /// When the oldest batch that is left of the stream was cut, if any is left.
    pub backlog_since_ns: Option<i64>,
    pub position: Option<Position>,
    /// The spans of its first batches, which its node knew to be taken and has left out.
    pub left_out: Option<u64>,
    /// What was taken under these numbers longer ago than the host's state remembers. `None` in a log object from
    /// before level 3, whose readers knew no fingerprints: every reader must take the same batches.
    pub recalled: Option<Vec<Fingerprints>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub finished: Vec<Finished>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchArrival {
    pub number: u64,
    pub spans: u32,
    pub cut_ns: i64,
    pub cut_offset_ns: i64,
    pub taken: Taken,
    #[serde(default)]
    pub served: ServedByService,
    /// When the oldest of its spans began, on its host's clock.
    #[serde(default)]
    pub began_ns: i64,
    /// `None` in the positional form.
    #[serde(default)]
    pub anchor: Option<ClockAnchor>,
    /// The age of the oldest span that was still open at its watermark, rounded down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open_for_s: Option<NonZeroU16>,
    /// Only of the first batch of an agent's run: the cluster time by which that was surely capturing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run_began_by_ns: Option<i64>,
}

impl BatchArrival {
    pub fn new(number: u64, spans: u32, cut_ns: i64, taken: Taken) -> Self {
        BatchArrival {
            number,
            spans,
            cut_ns,
            cut_offset_ns: 0,
            taken,
            served: ServedByService::default(),
            began_ns: 0,
            anchor: None,
            open_for_s: None,
            run_began_by_ns: None,
        }
    }

    pub fn id(&self) -> BatchId {
        BatchId { number: self.number, cut_ns: self.cut_ns }
    }

    pub fn cluster_cut_ns(&self) -> i64 {
        self.cut_ns.saturating_sub(self.cut_offset_ns).clamp(-TIME_NS_MAX, TIME_NS_MAX)
    }

    /// The greeting with which a running agent ends a stream. The next stream's first batch has the same cut.
    pub fn is_parting(&self) -> bool {
        matches!(self.taken, Taken::Greeting) && self.number > 0
    }

    /// Of its cut. A starved agent's is seconds.
    pub fn uncertainty_ns(&self) -> i64 {
        self.anchor.map_or(0, |anchor| anchor.uncertainty_ns.clamp(0, TIME_NS_MAX / 2))
    }

    /// It was surely cut after this cluster time. A cut that lies after the batch came proves nothing.
    pub fn cut_after_ns(&self, now_ns: i64) -> i64 {
        Some(self.cluster_cut_ns() - self.uncertainty_ns() - CLOCK_SLACK_NS)
            .filter(|&ns| ns <= now_ns)
            .unwrap_or(i64::MIN)
    }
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
    pub fn new(host: Name, stream: StreamId, report: StreamReport, batches: Vec<BatchArrival>) -> Self {
        Arrival {
            host,
            stream,
            report,
            batches,
            backlog_since_ns: None,
            position: None,
            left_out: None,
            recalled: None,
            finished: Vec::new(),
        }
    }

    pub fn overtaken(&self) -> Option<Overtaken> {
        self.position?.overtaken
    }

    /// No node had this batch before that cluster time.
    pub fn sent_after_ns(&self, batch: &BatchArrival, now_ns: i64) -> i64 {
        let unsent = self.position.and_then(|it| it.unsent).filter(|it| it.first_number <= batch.number);
        unsent.map_or(i64::MIN, |it| now_ns.min(it.at_ns - CLOCK_SLACK_NS)).max(batch.cut_after_ns(now_ns))
    }

    /// The same, even if its agent's disk is an old copy.
    pub fn surely_sent_after_ns(&self, batch: &BatchArrival, now_ns: i64) -> i64 {
        match self.position.and_then(|it| it.unsent).is_some_and(|unsent| unsent.is_from_disk) {
            true => batch.cut_after_ns(now_ns),
            false => self.sent_after_ns(batch, now_ns),
        }
    }

    pub fn encode_all(arrivals: &[Arrival]) -> Vec<u8> {
        tagged::encode_compressed(&arrivals)
    }

    pub fn decode_all(head: &[u8]) -> Result<Vec<Arrival>, Unreadable> {
        let Some(arrivals) = head.strip_prefix(&[VERSION]) else { return tagged::decode(head) };
        let arrival = |(host, stream, report, batches, backlog_since_ns): Positional| {
            let batch = |(number, spans, cut_ns, taken)| BatchArrival::new(number, spans, cut_ns, taken);
            Arrival { backlog_since_ns, ..Arrival::new(host, stream, report, batches.into_iter().map(batch).collect()) }
        };
        Ok(postcard::from_bytes::<Vec<_>>(arrivals).map_err(Unreadable::because)?.into_iter().map(arrival).collect())
    }
}
