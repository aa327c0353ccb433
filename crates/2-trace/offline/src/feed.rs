//! Plays the part of one host's agent: cuts its records into batches as the timeline advances.

use anyhow::Result;
use reqpath_records::{Batch, Coverage, KnownHost, Loss, MILLISECOND_NS, Record, SECOND_NS, Span, TIME_NS_MAX};

use crate::host::{Host, Page, Period, by_start};
use crate::spill::Spill;

pub(crate) const BATCH_NS: i64 = 250 * MILLISECOND_NS;
/// A record that later ones have overtaken holds the watermark back this long at most, and then comes behind it.
const STRAGGLER_NS: i64 = 5_500 * MILLISECOND_NS;
/// A span whose end was never seen stays open for this long, unless the file says when it was shipped.
const ENDLESS_OPEN_NS: i64 = 2 * SECOND_NS;

pub(crate) struct Feed<'a> {
    /// Its present era, and those to come.
    pub host: &'a Host,
    later_eras: &'a [Host],
    spill: &'a Spill,
    /// Those that the watermark has not passed, in order of start.
    losses: &'a [Period],
    unloaded: &'a [Page],
    /// In order of start. The first `passed` had begun by the watermark, and have been dealt with.
    loaded: Vec<Record>,
    passed: usize,
    /// Begun by the watermark, and in no batch yet.
    begun: Vec<Record>,
    /// On the host's clock.
    pub watermark_ns: i64,
    pub spans_cut: u64,
    /// Its next batch is the first of a later era.
    has_jumped: bool,
}

/// On the host's clock, when the agent is done with a span.
fn closes_ns(record: &Record) -> i64 {
    match (record.span.end_ns, record.shipped_ns) {
        (None, None) => record.span.start_ns + ENDLESS_OPEN_NS,
        _ => record.span.last_ns(),
    }
}

fn is_shipped(record: &Record, now_ns: i64) -> bool {
    record.shipped_ns.is_none_or(|shipped_ns| shipped_ns <= now_ns)
}

impl<'a> Feed<'a> {
    pub fn new(eras: &'a [Host], spill: &'a Spill) -> Self {
        let (host, later_eras) = eras.split_first().expect("a host has an era");
        let (loaded, passed, begun, spans_cut) = Default::default();
        Feed {
            host,
            later_eras,
            spill,
            losses: &host.losses,
            unloaded: &host.pages,
            loaded,
            passed,
            begun,
            watermark_ns: host.active.from_ns,
            spans_cut,
            has_jumped: false,
        }
    }

    /// A file holds every host from the start, however late its agent was.
    pub fn known(&self) -> KnownHost {
        let mut known = self.host.known();
        known.addresses.extend(self.later_eras.iter().flat_map(|era| era.known().addresses));
        known.addresses.sort_unstable();
        // One host's tenures of an address must not look like rivals.
        known.addresses.dedup_by(|later, earlier| {
            earlier.2 = if later.0 == earlier.0 { earlier.2.max(later.2) } else { earlier.2 };
            later.0 == earlier.0
        });
        known
    }

    /// Loaded, and not begun by the watermark.
    fn upcoming(&self) -> &[Record] {
        &self.loaded[self.passed..]
    }

    /// What the agent ships at a time on the timeline, if it has been heard by then. The last batch holds all the rest.
    pub fn cut(&mut self, now_ns: i64, last: bool) -> Result<Option<Batch>> {
        if now_ns < self.host.first_heard_ns() && !last {
            return Ok(None);
        }
        let Some(next) = self.later_eras.first().filter(|next| next.to_timeline(next.active.from_ns) < now_ns) else {
            return self.cut_era(now_ns, last).map(Some);
        };
        // As when an agent is restarted under a new clock. A request's calls may lie on both sides of the jump.
        let batch = self.cut_era(now_ns, true)?;
        *self = Feed { spans_cut: self.spans_cut, ..Feed::new(self.later_eras, self.spill) };
        self.has_jumped = true;
        if last {
            let mut rest = self.cut(now_ns.max(next.first_heard_ns()), true)?.expect("a last batch is always cut");
            rest.spans.splice(..0, batch.spans);
            return Ok(Some(rest));
        }
        Ok(Some(Batch { lossy: true, last: false, ..batch }))
    }

    fn cut_era(&mut self, now_ns: i64, last: bool) -> Result<Batch> {
        let host_now_ns = now_ns.saturating_add(self.host.offset_ns).clamp(-TIME_NS_MAX, TIME_NS_MAX);
        let from_ns = self.watermark_ns;
        self.load(if last { i64::MAX } else { host_now_ns })?;
        self.watermark_ns = from_ns.max(if last { host_now_ns } else { self.watermark_at(now_ns, host_now_ns) });
        let watermark_ns = self.watermark_ns;
        let mut spans = self.take_due(
            |record| last || record.span.start_ns < watermark_ns,
            |record| last || closes_ns(record) < watermark_ns && is_shipped(record, now_ns),
        );
        // Only its ordinal tells which clock timed a span.
        spans.iter_mut().zip(self.spans_cut..).for_each(|(span, ordinal)| span.ordinal = ordinal);
        self.spans_cut += spans.len() as u64;
        let open = self.begun.iter().map(|record| record.span);
        let open =
            open.filter(|span| span.end_ns.is_none() || span.last_ns() >= watermark_ns).map(Span::reopened).collect();
        let addresses = self.host.addresses_during(Period { from_ns, until_ns: watermark_ns });
        let anchor = Some(self.host.anchor());
        self.losses = &self.losses[self.losses.iter().take_while(|loss| loss.until_ns <= from_ns).count()..];
        let has_lost = self.losses.first().is_some_and(|loss| loss.from_ns < watermark_ns);
        let lossy = std::mem::take(&mut self.has_jumped) || has_lost;
        let losses = self.losses.iter().take_while(|loss| loss.from_ns < watermark_ns);
        let losses = losses.map(|loss| Loss::of_host(loss.from_ns, loss.until_ns));
        // A file tells of losses, but vouches for nothing: records may have been taken out of it.
        let coverage = has_lost.then(|| Coverage::since(self.host.active.from_ns, from_ns, losses.collect()));
        Ok(Batch {
            spans,
            open,
            addresses,
            anchor,
            lossy,
            last,
            coverage,
            ..Batch::empty(self.host.name, watermark_ns)
        })
    }

    /// In order of end. Records are large, so only references to them are sorted.
    fn take_due(&mut self, has_begun: impl Fn(&Record) -> bool, is_due: impl Fn(&Record) -> bool) -> Vec<Span> {
        let newly_begun = &self.upcoming()[..self.upcoming().partition_point(has_begun)];
        let (mut due, mut kept) = (Vec::with_capacity(self.begun.len() + newly_begun.len()), Vec::new());
        for record in self.begun.iter().chain(newly_begun) {
            if is_due(record) { due.push((record.span.last_ns(), &record.span)) } else { kept.push(*record) }
        }
        due.sort_by_key(|&(last_ns, _)| last_ns);
        let spans = due.into_iter().map(|(_, span)| *span).collect();
        (self.passed, self.begun) = (self.passed + newly_begun.len(), kept);
        spans
    }

    fn load(&mut self, until_ns: i64) -> Result<()> {
        let (due, rest) = self.unloaded.split_at(self.unloaded.partition_point(|page| page.first_start_ns < until_ns));
        self.unloaded = rest;
        let Some(first) = due.first() else { return Ok(()) };
        if self.passed >= self.upcoming().len() {
            self.loaded.drain(..std::mem::take(&mut self.passed));
        }
        let in_place = self.upcoming().partition_point(|record| record.span.start_ns < first.first_start_ns);
        for page in due {
            self.loaded.extend(page.load(self.spill)?);
        }
        self.loaded[self.passed + in_place..].sort_by(by_start);
        Ok(())
    }

    /// The host's time, or the earliest end among the records that are not shipped yet.
    fn watermark_at(&self, now_ns: i64, host_now_ns: i64) -> i64 {
        let holds_back = |record: &Record| record.span.end_ns.is_some() && !is_shipped(record, now_ns);
        let earliest_end_after = |floor_ns: i64| {
            let end_of = |record: &Record| {
                Some(record.span.last_ns()).filter(|&end_ns| end_ns >= floor_ns && holds_back(record))
            };
            let mut earliest_ns = self.begun.iter().filter_map(end_of).fold(host_now_ns, i64::min);
            for record in self.upcoming() {
                if record.span.start_ns >= earliest_ns {
                    break;
                }
                earliest_ns = earliest_ns.min(end_of(record).unwrap_or(i64::MAX));
            }
            earliest_ns
        };
        let (honest_ns, overdue_ns) = (earliest_end_after(self.watermark_ns), host_now_ns - STRAGGLER_NS);
        if honest_ns >= overdue_ns {
            return honest_ns;
        }
        let shipped = self.begun.iter().chain(self.upcoming()).filter(|record| is_shipped(record, now_ns));
        let newest_shipped_ns = shipped.map(closes_ns).max().unwrap_or(i64::MIN);
        earliest_end_after(self.watermark_ns.max(newest_shipped_ns.min(overdue_ns)))
    }

    /// The first time on the timeline from this one on at which a span begins, closes or is shipped.
    pub fn next_event_ns(&self, from_ns: i64) -> Option<i64> {
        let starts = self.upcoming().iter().map(|record| record.span.start_ns);
        let starts = starts.chain(self.unloaded.first().map(|page| page.first_start_ns));
        let leaves_ns =
            |record: &Record| self.host.to_timeline(closes_ns(record)).max(record.shipped_ns.unwrap_or(i64::MIN));
        let jump_ns = self.later_eras.first().map(|next| next.to_timeline(next.active.from_ns));
        starts
            .map(|start_ns| self.host.to_timeline(start_ns))
            .chain(self.begun.iter().chain(self.upcoming()).map(leaves_ns))
            .chain(jump_ns)
            .filter(|&event_ns| event_ns >= from_ns)
            .min()
    }
}
