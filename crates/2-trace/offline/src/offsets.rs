//! Places each host's clock on the file's timeline, as its agent's round trips would have.
//!
//! Both sides of a call have the same sequence number, so a sample chosen by that number holds whole calls, whatever
//! the order of the lines and however far off a clock is.

use std::collections::BTreeMap;

use reqpath_assemble::{ClockSample, Clocks};
use reqpath_records::{ClockAnchor, Kind, MILLISECOND_NS, Name, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::host::Period;
use crate::jumps::{Jumps, SampledCall};

const SAMPLED_SPANS_MAX: usize = 1 << 17;
const AGREEMENT_NS: i64 = 100 * MILLISECOND_NS;

#[derive(Default)]
pub(crate) struct CallSample {
    spans: Vec<Span>,
    halvings: u32,
}

pub(crate) struct Offsets {
    jumps: Jumps,
    /// Each era of a host is a clock of its own.
    clocks: Clocks,
}

impl Offsets {
    /// The host's eras: when their spans began on its clock, and how far that is ahead of the timeline.
    pub fn of(&self, host: Name) -> Vec<(Period, i64)> {
        self.jumps.eras(host).map(|(starts, clock)| (starts, self.clocks.offset_ns(clock, 0))).collect()
    }
}

impl CallSample {
    pub fn add(&mut self, span: &Span) {
        let is_kept = |span: &Span, halvings| xxh3_64(&span.seq.to_le_bytes()).leading_zeros() >= halvings;
        if is_kept(span, self.halvings) {
            self.spans.push(*span);
        }
        if self.spans.len() == SAMPLED_SPANS_MAX {
            self.halvings += 1;
            self.spans.retain(|span| is_kept(span, self.halvings));
        }
    }

    /// `guesses` stand where no call says better, and fix the timeline as a whole.
    pub fn solve(mut self, guesses: impl Iterator<Item = (Name, ClockAnchor)>) -> Offsets {
        let calls = self.calls();
        let (jumps, mut clocks) = (Jumps::find(&calls), Clocks::default());
        guesses.filter(|&(host, _)| !jumps.has(host)).for_each(|(host, guess)| clocks.anchor(host, guess, 0));
        let mut by_clocks: BTreeMap<[Name; 2], Vec<(ClockSample, bool)>> = BTreeMap::new();
        for SampledCall { sample, starts_ns, is_certain } in calls {
            let hosts = [0, 1].map(|side| jumps.clock_at(sample.hosts[side], starts_ns[side]));
            by_clocks.entry(hosts).or_default().push((ClockSample { hosts, ..sample }, is_certain));
        }
        by_clocks.into_values().filter_map(consensus).for_each(|sample| clocks.observe(sample));
        clocks.solve(0);
        Offsets { jumps, clocks }
    }

    fn calls(&mut self) -> Vec<SampledCall> {
        self.spans.sort_unstable_by_key(|span| (span.seq, span.kind));
        let mut calls = Vec::new();
        for sharing in self.spans.chunk_by(|one, other| one.seq == other.seq) {
            if let [server @ Span { kind: Kind::Server, .. }, client @ Span { kind: Kind::Client, .. }] = sharing
                && let is_certain = client.local == server.peer
                && (is_certain || client.method == server.method)
                && let Some(sample) = ClockSample::of(client, server)
            {
                calls.push(SampledCall { sample, starts_ns: [client.start_ns, server.start_ns], is_certain });
            }
        }
        calls
    }
}

/// The tightest sample near the median. One that the addresses do not vouch for may be chance, and needs a second.
fn consensus(mut samples: Vec<(ClockSample, bool)>) -> Option<ClockSample> {
    samples.sort_unstable_by_key(|&(sample, is_certain)| (sample.offset_ns, sample.uncertainty_ns, is_certain));
    let median_ns = samples[samples.len() / 2].0.offset_ns;
    samples.retain(|(sample, _)| sample.offset_ns.abs_diff(median_ns) <= AGREEMENT_NS as u64);
    let is_believed = samples.len() > 1 || samples[0].1;
    samples.into_iter().map(|(sample, _)| sample).min_by_key(|sample| sample.uncertainty_ns).filter(|_| is_believed)
}
