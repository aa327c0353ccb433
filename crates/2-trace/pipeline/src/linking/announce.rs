//! Joins the spans of batches that wait for their linker, so that only their own traces wait for it.

use std::sync::Arc;
use std::time::Duration;

use reqpath_records::{Announced, Batch, BatchEnd, FINAL_WITHIN_NS, FormerClock, MILLISECOND_NS, Name, Span};
use tokio::time::Instant;

use super::credit::{REACH_NS, WINDOW_NS};
use super::job::{decode, keep_wanted};
use super::{Host, Moment};
use crate::Context;
use crate::fetch::fetch_all;
use crate::host_states::{FormerClocks, Stored, has_clock_jumped};
use crate::ordinals::Ordinals;

/// An announcement costs a second join key for each span, which a linker that is about to take them can do without.
const WAIT_NS_MIN: i64 = 250 * MILLISECOND_NS;
const STEP_SPANS_MAX: u64 = 100_000;
/// A host with more than this announced is left behind.
const HOST_SPANS_MAX: u64 = 1_000_000;
/// A worker with more than this holds the horizon.
pub(crate) const WORKER_SPANS_MAX: u64 = 3 * HOST_SPANS_MAX;
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Batches are counted from the first that this owner had.
#[derive(Default)]
pub(crate) struct Joined {
    linked: usize,
    announced: usize,
    announced_spans: u64,
    view: u64,
    /// Of the last that was linked, and of the last that was announced.
    ends: [Option<BatchEnd>; 2],
    has_had_anchor: bool,
    /// What its linker holds of the linked batches, and has not announced. An announcement's progress passes these too.
    pub untold: Arc<Vec<Span>>,
    is_announcing: bool,
    failed: Option<Instant>,
    /// The horizon has gone on without it, until it has caught up.
    is_left_behind: bool,
}

pub(crate) struct Announcement {
    pub host: Name,
    view: u64,
    first: usize,
    pub before: Option<BatchEnd>,
    /// This owner has told of none of the host's spans yet.
    is_new: bool,
    needs_anchor: bool,
    batches: Vec<Stored>,
    survivors: Vec<Span>,
    unwanted: Ordinals,
    /// Those that their callers gave up, and whose callees may be yet to come.
    pub sealed_calls: Vec<Span>,
    /// Those that its batches leave behind. Without them, its progress would date older spans by the new clock.
    pub former_clocks: Vec<FormerClock>,
    /// As far as any owner has linked.
    known_clocks: FormerClocks,
    /// One for each batch, as far as they could be read.
    pub made: Vec<(Announced, BatchEnd)>,
}

impl Joined {
    /// How many of the unlinked batches have been announced.
    pub fn ahead(&self) -> usize {
        self.announced - self.linked
    }

    pub fn spans(&self) -> u64 {
        self.announced_spans
    }

    /// Returns whether the assemblers have heard of this progress already.
    pub fn note_linked<'a>(&mut self, batches: impl Iterator<Item = &'a Stored>, end: Option<BatchEnd>) -> bool {
        let was_ahead = self.ahead() > 0;
        for batch in batches {
            self.announced_spans -= if self.linked < self.announced { batch.spans() } else { 0 };
            self.linked += 1;
        }
        self.ends[0] = end.or(self.ends[0]);
        self.has_had_anchor |= end.is_some_and(|end| end.anchor.is_some());
        let is_announced = was_ahead && self.linked <= self.announced;
        if !is_announced {
            self.forget_announced();
        }
        is_announced
    }

    fn forget_announced(&mut self) {
        (self.announced, self.announced_spans, self.ends[1]) = (self.linked, 0, self.ends[0]);
    }
}

impl Host {
    fn next_unjoined(&self) -> Option<&Stored> {
        self.unlinked.get(self.work.joined.ahead().max(self.inherited()))
    }

    /// The horizon waits here.
    pub(crate) fn unjoined_since_ns(&self) -> Option<i64> {
        self.next_unjoined().filter(|_| !self.work.joined.is_left_behind).map(|batch| batch.due_ns)
    }

    /// And here, since what the cluster left in a spool was offered in time.
    pub(crate) fn refused_since_ns(&self, now: Moment) -> Option<i64> {
        let is_waited_for = self.was_just_refused(now.read_at) && !self.work.joined.is_left_behind;
        Some(self.shipped_through_ns).filter(|&ns| is_waited_for && ns >= now.slowest_ns)
    }

    pub(crate) fn follow_joining(&mut self, view: u64, now: Moment) {
        self.follow_view(view);
        if std::mem::replace(&mut self.work.joined.view, view) != view {
            self.work.joined.forget_announced();
        }
        let is_out_of_credit =
            |next: &Stored| self.work.joined.spans() > HOST_SPANS_MAX || next.cut_ns - REACH_NS > self.position_ns();
        let falls_behind = self.next_unjoined().is_some_and(|next| next.is_overdue() || is_out_of_credit(next));
        let has_caught_up = self.position_ns() > now.horizon_ns - WINDOW_NS;
        let joined = &mut self.work.joined;
        joined.is_left_behind = (joined.is_left_behind || falls_behind) && !has_caught_up;
    }

    /// A host that is no further behind than the middle one holds nobody up, so an overload announces little.
    /// It takes its spans from `room`.
    pub(crate) fn announce(&mut self, host: Name, median_ns: i64, room: &mut u64, now: Moment) -> Option<Announcement> {
        let (work, joined, due_ns) = (&self.work, &self.work.joined, self.unjoined_since_ns()?);
        let is_wanted = match now.time_ns - median_ns > FINAL_WITHIN_NS {
            true => due_ns < median_ns - 2 * WINDOW_NS,
            false => due_ns < median_ns - WAIT_NS_MIN || work.pace.is_hot() && self.waited_ns() > 2 * WAIT_NS_MIN,
        };
        let has_failed = joined.failed.is_some_and(|at| now.instant - at < RETRY_AFTER);
        if !is_wanted
            || !self.name_clash.is_empty()
            || self.inherited() > 0
            || has_failed
            || joined.is_announcing
            || work.announced_view != joined.view
        {
            return None;
        }
        let mut spans = 0;
        let has_room = |batch: &&Stored| {
            let has_room = spans < STEP_SPANS_MAX && *room > 0;
            (spans, *room) = (spans + batch.spans(), room.saturating_sub(if has_room { batch.spans() } else { 0 }));
            has_room
        };
        let batches = Vec::from_iter(self.own_batches().skip(joined.ahead()).take_while(has_room).cloned());
        let left_off = || {
            let (watermark_ns, anchor) = self.former_clocks.left_off_before(self.unlinked.front())?;
            Some(BatchEnd { watermark_ns, anchor: Some(anchor), last: false })
        };
        let announcement = (!batches.is_empty()).then(|| Announcement {
            host,
            view: joined.view,
            first: joined.announced,
            before: joined.ends[1].or_else(left_off),
            is_new: joined.ends[1].is_none(),
            needs_anchor: joined.has_had_anchor,
            batches,
            survivors: if joined.announced == 0 { self.survivors.clone() } else { Vec::new() },
            unwanted: self.spoken_for(),
            sealed_calls: Vec::new(),
            former_clocks: Vec::new(),
            known_clocks: self.former_clocks.clone(),
            made: Vec::new(),
        });
        self.work.joined.is_announcing = announcement.is_some();
        announcement
    }

    /// Returns what its linker has not overtaken.
    pub(crate) fn finish_announcing(&mut self, announcement: Announcement, now: Moment) -> Vec<Announced> {
        let (Announcement { view, first, made, .. }, joined) = (announcement, &mut self.work.joined);
        joined.failed = made.is_empty().then_some(now.instant);
        if !std::mem::take(&mut joined.is_announcing) || view != joined.view || first > joined.announced {
            return Vec::new();
        }
        let news =
            made.into_iter().skip(joined.announced - first).zip(self.host_state.unlinked.range(joined.ahead()..));
        let news = news.take_while(|(_, batch)| !batch.marks.is_lent());
        let enter = |((mut announced, end), batch): ((Announced, BatchEnd), &Stored)| {
            if joined.ahead() == 0 {
                announced.spans.splice(..0, joined.untold.iter().copied());
            }
            (joined.announced, joined.ends[1]) = (joined.announced + 1, Some(end));
            joined.announced_spans += batch.spans();
            // Only the host states can tell whether a farewell was the last, once it is linked.
            announced.progress.last = false;
            announced
        };
        news.map(enter).collect()
    }
}

impl Announcement {
    pub async fn make(mut self, context: &Arc<Context>) -> Self {
        let pieces = Vec::from_iter(self.batches.iter().map(|batch| (batch.blob, batch.bytes.clone())));
        let note = |cause| context.failed_reads.note(format_args!("the joining of {} waits", self.host), &cause);
        let Ok(bodies) = fetch_all(context, &pieces).await.map_err(note) else { return self };
        let read = move || {
            let mut bodies = bodies.into_iter();
            let read = self.batches.iter().map_while(|stored| decode(stored, &mut bodies));
            let mut batches = Vec::from_iter(read.take_while(|batch| batch.anchor.is_some() || !self.needs_anchor));
            batches.first_mut().into_iter().for_each(|first| first.spans.append(&mut self.survivors));
            let given_up = batches.iter().flat_map(|batch| &batch.spans).filter(|span| span.was_left());
            self.sealed_calls = given_up.filter(|span| self.unwanted.contains(span.ordinal)).copied().collect();
            keep_wanted(&mut batches, |ordinal| !self.unwanted.contains(ordinal));
            for (index, batch) in batches.iter().enumerate() {
                self.add(
                    batch,
                    self.batches[index].ordinals.start,
                    self.known_clocks.has_followed(&self.batches[index]),
                );
            }
            self
        };
        context.platform.compute(read).await
    }

    fn add(&mut self, batch: &Batch, first_ordinal: u64, is_read_again: bool) {
        let end = BatchEnd::of(batch);
        let dated = |end: BatchEnd| Some((end.watermark_ns, end.anchor?));
        if is_read_again && self.known_clocks.is_former(end.anchor) {
            self.former_clocks = self.known_clocks.to_tell(end.anchor);
        } else if let Some((old, new)) = self.before.and_then(dated).zip(dated(end))
            && has_clock_jumped(old, new, batch.coverage.as_ref().map(|coverage| coverage.from_ns))
        {
            self.former_clocks.push(FormerClock { until_ordinal: first_ordinal, offset_ns: old.1.offset_ns });
        }
        let Some(mut announced) = Announced::of(self.before.replace(end), std::slice::from_ref(batch)) else { return };
        // The last owner's linker had yet to tell of the newest open spans, and this progress passes them.
        if std::mem::take(&mut self.is_new) {
            announced.spans = [&batch.spans[..], &batch.open].concat();
        }
        self.made.push((announced, end));
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{ClockAnchor, Instance, Kind, SECOND_NS, SpanId};

    use super::*;
    use crate::host_states::Dated;
    use crate::link_stage::tests::with_backlog;

    fn first_of_a_next_owner(left_off: &Batch) -> Announcement {
        let (view, first, needs_anchor, batches, survivors, unwanted, sealed_calls, former_clocks, made) =
            Default::default();
        let (host, before) = (left_off.host, Some(BatchEnd::of(left_off)));
        Announcement {
            host,
            view,
            first,
            before,
            is_new: true,
            needs_anchor,
            batches,
            survivors,
            unwanted,
            sealed_calls,
            former_clocks,
            known_clocks: FormerClocks::default(),
            made,
        }
    }

    #[test]
    fn a_next_owner_first_tells_of_all_that_is_open() {
        let host = Name::new("host");
        let call = Span::new(SpanId(1), Instance::named("host", "web", "web"), Kind::Client, "GET /".into(), 5);
        let [left_off, first, second] =
            [10, 20, 30].map(|watermark_ns| Batch { open: vec![call], ..Batch::empty(host, watermark_ns) });
        let mut announcement = first_of_a_next_owner(&left_off);
        [first, second].iter().for_each(|batch| announcement.add(batch, 0, false));
        assert_eq!(Vec::from_iter(announcement.made.into_iter().map(|it| it.0.spans)), [vec![call], Vec::new()]);
    }

    #[test]
    fn a_clock_that_was_set_is_told_with_the_progress_that_passes_it() {
        let [left_off, batches @ ..] = [(0, 7), (1, 7), (2, -3600), (3, -3600)].map(|(number, offset_s)| Batch {
            anchor: Some(ClockAnchor { offset_ns: offset_s * SECOND_NS, uncertainty_ns: 1 }),
            ..Batch::empty("host".into(), (9000 + offset_s) * SECOND_NS + number * SECOND_NS / 4)
        });
        let mut announcement = first_of_a_next_owner(&left_off);
        batches
            .iter()
            .zip([10, 20, 30])
            .for_each(|(batch, first_ordinal)| announcement.add(batch, first_ordinal, false));
        assert_eq!(announcement.former_clocks, [FormerClock { until_ordinal: 20, offset_ns: 7 * SECOND_NS }]);
    }

    #[test]
    fn a_batch_from_before_a_jump_is_announced_again_with_the_clock_that_followed() {
        let batches = [(0, 7), (1, 7), (2, -3600)].map(|(number, offset_s)| Batch {
            anchor: Some(ClockAnchor { offset_ns: offset_s * SECOND_NS, uncertainty_ns: 1 }),
            ..Batch::empty("host".into(), (9000 + offset_s) * SECOND_NS + number * SECOND_NS / 4)
        });
        let mut announcement = first_of_a_next_owner(&batches[0]);
        for (stored, batch) in with_backlog().unlinked.iter().zip(&batches) {
            announcement.known_clocks.follow(Dated::of(stored, batch).unwrap());
        }
        announcement.add(&batches[1], 1000, true);
        let told = announcement.former_clocks.iter().map(|it| (it.until_ordinal, it.offset_ns / SECOND_NS));
        assert_eq!(Vec::from_iter(told), [(2000, 7), (3000, -3600)]);
    }
}
