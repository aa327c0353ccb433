//! Reads a part of a checkpoint of feature level 2: host states by position, and then what was added by name.

use std::iter::repeat;
use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use reqpath_blobs::BlobId;
use reqpath_catalog::{Account, Moment, StreamMemo};
use reqpath_link::{InstanceReport, MayLackCalls};
use reqpath_platform::tagged;
use reqpath_records::status::Ledger;
use reqpath_records::{Name, Span, StreamId};
use serde::Deserialize;

use crate::host_states::doubt::Doubt;
use crate::host_states::former_clocks::FormerClocks;
use crate::host_states::given_up::GivenUp;
use crate::host_states::losses::Losses;
use crate::host_states::{DedupCandidates, HostState, Loan, Stored};
use crate::ordinals::Ordinals;

type Part = (Ledger, Vec<(Name, Counts, Pending)>);
type Batches = Vec<(u64, BlobId, Range<u32>, Range<u64>, i64)>;
type Counts = (Account, Moment, i64, i64, u64, Ordinals, Doubt);
type Pending = (Batches, Batches, Vec<Span>, Vec<Loan>, GivenUp, Option<(i64, i64)>, Bytes);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Appendix {
    streams: StreamMemo,
    #[serde(rename = "robbed")]
    may_lack_calls: MayLackCalls,
    /// How long before it was due each batch was cut.
    overdue_ns: Vec<i64>,
    /// Of each batch, unless all are of one.
    batch_streams: Vec<StreamId>,
    losses: Losses,
    first_heard_ns: Option<i64>,
    overrun_between_ns: Option<(i64, i64)>,
    unexplained_ns: Option<(i64, i64)>,
    #[serde(rename = "suspects")]
    dedup_candidates: Option<DedupCandidates>,
    former_clocks: FormerClocks,
    /// A next owner answers with these until its first step.
    reports: Option<Vec<InstanceReport>>,
    horizon_ns: Option<i64>,
}

impl Appendix {
    fn add_to(self, host_state: &mut HostState) {
        (host_state.account.memo, host_state.may_lack_calls) = (self.streams, self.may_lack_calls);
        (host_state.losses, host_state.reports) = (self.losses, self.reports);
        (host_state.first_heard_ns, host_state.former_clocks) = (self.first_heard_ns, self.former_clocks);
        host_state.former_horizon_ns = self.horizon_ns;
        host_state.overrun_ns = self.overrun_between_ns;
        match self.dedup_candidates {
            Some(dedup_candidates) => host_state.dedup_candidates = dedup_candidates,
            None => {
                self.unexplained_ns.into_iter().for_each(|it| host_state.dedup_candidates.note_unexplained(it.1, it))
            }
        }
        for (batch, overdue_ns) in host_state.unlinked.iter_mut().zip(self.overdue_ns.into_iter().chain(repeat(0))) {
            batch.cut_ns = batch.due_ns.saturating_sub(overdue_ns);
        }
        host_state.unlinked.iter_mut().zip(self.batch_streams).for_each(|(batch, stream)| batch.stream = stream);
    }
}

pub(in crate::host_states) fn decode(part: &[u8]) -> Result<(Ledger, Vec<(Name, HostState)>)> {
    let ((forgotten, hosts), rest): (Part, _) = postcard::take_from_bytes(part)?;
    let mut appendices = if rest.is_empty() { Vec::new() } else { tagged::decode::<Vec<Appendix>>(rest)? }.into_iter();
    let migrate = |(host, counts, pending)| {
        let mut host_state = host_state_of(counts, pending);
        appendices.next().unwrap_or_default().add_to(&mut host_state);
        (host, host_state)
    };
    Ok((forgotten, hosts.into_iter().map(migrate).collect()))
}

fn host_state_of(counts: Counts, (linked, unlinked, survivors, loans, given_up, _, models): Pending) -> HostState {
    let (account, heard, watermark_ns, shipped_through_ns, next_ordinal, sealed, doubt) = counts;
    let stored = |(position, blob, bytes, ordinals, due_ns)| {
        let (stream, late_ns, sent_after_ns, marks) = Default::default();
        Stored { position, blob, bytes, ordinals, due_ns, cut_ns: due_ns, stream, late_ns, sent_after_ns, marks }
    };
    let unlinked = linked.into_iter().chain(unlinked).map(stored).collect();
    let pending = HostState { unlinked, survivors, loans, given_up, models, ..HostState::default() };
    HostState { account, heard, watermark_ns, shipped_through_ns, next_ordinal, sealed, doubt, ..pending }
}
