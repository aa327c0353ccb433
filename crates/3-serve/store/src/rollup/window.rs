//! A query's range and steps, and the way from its cells to its answer.

use reqpath_records::{Name, SECOND_NS, TraceId};
use serde::{Deserialize, Serialize};

use super::pages::KnownMembers;
use super::sums::Sums;
use super::{Cells, Detail, Fact, Group, Origin, Scope, Sink, Summands, Tally};
use crate::query::Strides;
use crate::*;

/// It takes in the watch's longest look, with its baseline.
const SHORT_NS_MAX: i64 = 450 * SECOND_NS;
/// The same for a reader's view of five minutes.
const URGENT_NS_MAX: i64 = 1_200 * SECOND_NS;
/// An hour's verdict, with its baseline. Over longer times the pods that have gone outnumber those that live.
const WHOLE_NS_MAX: i64 = 3 * 3_600 * SECOND_NS;

/// A query with its steps laid on the grain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    pub query: RollupQuery,
    pub steps: usize,
    /// Of the table that it is asked of: the first run that may still lack its digest.
    pub first_fresh_run: u64,
    /// Only if it is [recounted](Self::is_recounted).
    #[serde(default)]
    pub strides: Strides,
    /// Likewise: the traces that are counted though they lack the labels.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relatives: Vec<TraceId>,
    /// Only while a block's digest is made: the one detail to add up, with its entries kept apart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digested: Option<Detail>,
    /// Whether the asking node can read the counts of statuses. One of the earlier release says nothing.
    #[serde(default)]
    pub knows_statuses: bool,
    /// Its segments will not be asked for again, so digests of them would not pay.
    #[serde(default)]
    pub reads_once: bool,
    /// A sum with more cells of members is given up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub members_max: Option<usize>,
}

impl Window {
    pub fn new(query: &RollupQuery) -> Result<Self, QueryError> {
        let (grain_ns, steps_max) = match query.about {
            About::Members => (OPERATION_GRAIN_NS, ROLLUP_MEMBER_STEPS_MAX),
            About::Traces if query.operations => (OPERATION_GRAIN_NS, ROLLUP_OPERATION_STEPS_MAX),
            About::Route => (OPERATION_GRAIN_NS, ROLLUP_OPERATION_STEPS_MAX),
            About::Traces | About::Versions => (REQUEST_GRAIN_NS, ROLLUP_STEPS_MAX),
        };
        if query.from_ns < 0 || query.until_ns <= query.from_ns || query.step_ns < 0 {
            return Err(QueryError::Invalid(
                "a range must begin after 1970 and before its end, in steps above zero".into(),
            ));
        }
        let from_ns = query.from_ns / grain_ns * grain_ns;
        let range_ns = (query.until_ns - from_ns) as u64;
        let step_ns =
            if query.step_ns == 0 { range_ns } else { query.step_ns as u64 }.next_multiple_of(grain_ns as u64);
        let steps = range_ns.div_ceil(step_ns);
        if steps > steps_max as u64 {
            return Err(QueryError::Invalid(format!("the range has {steps} steps, and the limit is {steps_max}")));
        }
        let clamp = |time_ns: u64| i64::try_from(time_ns).unwrap_or(i64::MAX);
        let until_ns = from_ns.saturating_add(clamp(step_ns.saturating_mul(steps)));
        Ok(Window {
            query: RollupQuery { from_ns, until_ns, step_ns: clamp(step_ns), ..query.clone() },
            steps: steps as usize,
            first_fresh_run: 0,
            strides: Strides::default(),
            relatives: Vec::new(),
            digested: None,
            knows_statuses: true,
            reads_once: false,
            members_max: None,
        })
    }

    /// Of all time. It has cells, but no answer.
    pub fn for_digest(detail: Detail, step_ns: i64) -> Self {
        let query = RollupQuery { until_ns: i64::MAX, step_ns, ..RollupQuery::default() };
        let (steps, first_fresh_run, strides, relatives) = Default::default();
        Window {
            query,
            steps,
            first_fresh_run,
            strides,
            relatives,
            digested: Some(detail),
            knows_statuses: true,
            reads_once: false,
            members_max: None,
        }
    }

    /// Of all entries together, with each detail at its own grain. It has cells, but no answer.
    pub fn for_slices(from_ns: i64, until_ns: i64, first_fresh_run: u64) -> Self {
        let (step_ns, operations, without_entries) = (REQUEST_GRAIN_NS, true, true);
        let query = RollupQuery { from_ns, until_ns, step_ns, operations, without_entries, ..RollupQuery::default() };
        Window { query, first_fresh_run, digested: None, ..Window::for_digest(Detail::Requests, step_ns) }
    }

    pub fn is_short(&self) -> bool {
        let length_ns_max = if self.query.is_urgent { URGENT_NS_MAX } else { SHORT_NS_MAX };
        (self.reads_once || self.query.until_ns - self.query.from_ns <= length_ns_max) && !self.is_recounted()
    }

    /// What verdicts, alerts and views of the present need gets no limit, while it grows only with the live fleet.
    pub fn with_members_max(self, members_max: Option<usize>) -> Self {
        let is_of_live_fleet = self.is_short() && (self.steps == 1 || self.query.is_urgent)
            || self.query.is_needed_whole && self.query.until_ns - self.query.from_ns <= WHOLE_NS_MAX;
        let is_limited = self.query.about == About::Members && !is_of_live_fleet;
        Window { members_max: members_max.filter(|_| is_limited), ..self }
    }

    /// Whether sums of all entries together can answer it.
    pub fn is_of_any_entry(&self) -> bool {
        self.query.about == About::Traces && self.query.without_entries && !self.is_recounted() && !self.needs_entries()
    }

    /// Whether a step begins or ends inside one of the cells that these times have at this grain.
    pub fn cuts(&self, Bounds { min, max }: Bounds, grain_ns: i64) -> bool {
        let RollupQuery { from_ns, step_ns, .. } = self.query;
        let inside = min.saturating_sub(min.rem_euclid(grain_ns))..=max;
        let mut edges_ns = (0..=self.steps as i64).map(|step| from_ns.saturating_add(step_ns.saturating_mul(step)));
        edges_ns.any(|edge_ns| inside.contains(&edge_ns) && edge_ns % grain_ns != 0)
    }

    pub fn start_ns(&self) -> Bounds {
        Bounds::between(Some(self.query.from_ns), Some(self.query.until_ns))
    }

    pub fn details(&self) -> &[Detail] {
        match self.query.about {
            _ if self.digested.is_some() => self.digested.as_slice(),
            About::Traces if self.query.operations => &[Detail::Requests, Detail::Operations],
            About::Traces => &[Detail::Requests],
            About::Route => &[Detail::Operations],
            About::Members => &[Detail::Members],
            About::Versions => &[Detail::Versions],
        }
    }

    /// Whether it is counted from the traces themselves.
    pub fn is_recounted(&self) -> bool {
        self.query.from_traces || self.query.about == About::Traces && !self.query.labels.is_empty()
    }

    /// Whether the cells of spans stay apart by their traces' roots.
    fn keeps_entries(&self) -> bool {
        self.digested.is_some() || self.query.about == About::Route
    }

    pub fn needs_entries(&self) -> bool {
        self.keeps_entries() || self.query.entry_service.is_some() || self.query.entry_method.is_some()
    }

    pub fn is_one_step(&self, Bounds { min, max }: Bounds) -> bool {
        self.start_ns().holds(min) && self.start_ns().holds(max) && self.step_at(min) == self.step_at(max)
    }

    /// Moves a stored group to the start of its step.
    pub(super) fn regroup(&self, group: Group) -> Option<Group> {
        (self.start_ns().holds(group.start_ns()) && self.admits(&group)).then(|| Group {
            second: (self.query.from_ns + self.step_of(&group) as i64 * self.query.step_ns) / SECOND_NS,
            ..if self.keeps_entries() { group } else { group.for_any_entry(!self.query.without_entries) }
        })
    }

    fn admits(&self, group: &Group) -> bool {
        let is = |wanted: &Option<String>, name: Name| wanted.as_ref().is_none_or(|wanted| wanted == name.as_str());
        let RollupQuery { entry_service, entry_method, .. } = &self.query;
        self.details().contains(&group.detail)
            && group.entry.is_none_or(|entry| is(entry_service, entry.service) && is(entry_method, entry.method))
    }

    fn step_of(&self, group: &Group) -> usize {
        self.step_at(group.start_ns())
    }

    fn step_at(&self, time_ns: i64) -> usize {
        ((time_ns - self.query.from_ns) / self.query.step_ns) as usize
    }

    pub fn answer(&self, summands: &Summands, partial: Option<Partial>) -> Result<Rollup, QueryError> {
        let mut answer = self.begin_answer();
        summands.pour(&mut answer)?;
        Ok(if answer.is_too_large() { self.empty_answer() } else { answer.finish(partial) })
    }

    /// For a sum that had too many members.
    pub fn empty_answer(&self) -> Rollup {
        let cause = "this period has too many instances for a node's memory; try a shorter one, or one service".into();
        let empty = self.begin_answer().finish(Some(Partial { segments_unread: 0, cause }));
        Rollup { passed_members_max: self.members_max, ..empty }
    }

    pub(super) fn begin_answer(&self) -> Answer<'_> {
        Answer {
            window: self,
            sums: Sums::new(self.steps),
            addressed: Some(Cells::default()),
            known_members: KnownMembers::default(),
        }
    }
}

pub(super) struct Answer<'a> {
    window: &'a Window,
    sums: Sums,
    /// The cells that have addresses wait here until it is known which of those are kept.
    addressed: Option<Cells>,
    known_members: KnownMembers,
}

impl Answer<'_> {
    pub fn finish(mut self, partial: Option<Partial>) -> Rollup {
        let (mut addressed, owners) = (self.addressed.take().unwrap_or_default(), self.sums.bound_listeners());
        addressed.bound_addresses_by(|address, group| {
            owners.get(&address).filter(|&&(_, first)| first <= self.window.step_of(group)).map(|it| it.0)
        });
        addressed.pour(&Scope::Everything, &mut self);
        self.sums.answer(self.window.query.from_ns, self.window.query.step_ns, partial)
    }
}

impl Sink for Answer<'_> {
    fn is_too_large(&self) -> bool {
        self.window.members_max.is_some_and(|members_max| self.sums.member_steps > members_max)
    }

    fn known_members(&mut self) -> &mut KnownMembers {
        &mut self.known_members
    }

    fn group(&mut self, group: Group, _: usize) -> impl FnMut(&Fact, &Tally) {
        let is_request = match group.origin {
            Origin::Relayed(service, _) => self.window.query.fronts.iter().any(|front| front == service.as_str()),
            origin => origin == Origin::Request,
        };
        let step = self.window.step_of(&group);
        move |fact, tally| match self.addressed.as_mut().filter(|_| fact.has_address()) {
            Some(addressed) => addressed.add(group, *fact, tally),
            None => self.sums.add(&group, is_request, step, *fact, tally),
        }
    }
}
