//! Spans that do not end. They are in no trace yet, and may be all that a frozen process leaves.

use std::collections::BTreeMap;

use reqpath_records::{Name, SECOND_NS, Stuck, Trouble};
use reqpath_store::figures::{Figures, TAIL_FROM_NS};

use crate::change::{Contrast, Measure, quantile};
use crate::flow::{FAILED, Flow, Series, tail_from_ns};
use crate::purpose::{is_connect, sounds_patient};
use crate::scale::*;
use crate::share::ShareTest;
use crate::{Evidence, Party, Steps, Timeline};

/// An agent that ends loses the answers of about this long.
const CUT_OFF_SECONDS: f64 = 4.0;
/// An agent then reports a span with no end.
const OPEN_SECONDS_MAX: f64 = 900.0;

/// What no trace shows yet, by service.
#[derive(Default)]
pub struct Present {
    pub stuck: Vec<(Name, Stuck)>,
    /// For each instance, how far its agent or the linking of its spans is behind.
    pub unheard_seconds: BTreeMap<Name, Vec<f64>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Open {
    pub count: f64,
    pub age_seconds: f64,
    pub is_unproven: bool,
}

impl From<&Stuck> for Open {
    fn from(stuck: &Stuck) -> Self {
        Open {
            count: f64::from(stuck.count),
            age_seconds: stuck.oldest_age_ns as f64 / SECOND_NS as f64,
            is_unproven: stuck.is_unproven,
        }
    }
}

/// The most that chance leaves open, where so many usually are.
fn by_chance(usually: f64) -> f64 {
    usually + CLEAR * usually.sqrt()
}

/// The class of the tail from which spans have been overdue.
fn overdue_class() -> usize {
    (Stuck::AFTER_NS as f64 / TAIL_FROM_NS).log2().round() as usize
}

impl Series {
    /// Forgets the open spans that are usual. What has never been seen to end may be a stream, and so may what is named like
    /// one, unless its answers are missing.
    pub fn keep_overdue(&mut self, timeline: &Timeline) {
        if self.overdue.is_empty() || is_connect(self.method) {
            return;
        }
        let seconds = self.overdue_seconds(timeline);
        let open = self.sound_steps(timeline).iter().map(|step| seconds.at(step).rate());
        let is_unusual = quantile(open, HALF).is_some_and(|usually| self.held() > by_chance(usually));
        if self.is_patient || !is_unusual || sounds_patient(self.method) && self.lacks_answers(timeline).is_none() {
            self.overdue.clear();
        }
    }

    /// Those before long spans became commoner. Timeouts that have gone on for a while would otherwise be what is usual.
    fn sound_steps(&self, timeline: &Timeline) -> Steps {
        let test = ShareTest { timeline, judged: timeline.recent(), chances: 1, burst_share_min: 0.0 };
        let stalls = self.stalls(overdue_class());
        let rise = test.rise(&stalls).filter(|&it| stalls.change(it).factor() >= DOUBLED);
        let earlier = rise.and_then(|it| Some(it.calm.before(it.hot.first()?)));
        let sound = earlier.map_or(timeline.all(), |it| it - stalls.high(it, it, DOUBLED));
        sound.filter(|step| self.steps()[step].served().0 > 0.0)
    }

    /// At most how long its spans were overdue, for each second. That is how many were at once.
    fn overdue_seconds(&self, timeline: &Timeline) -> Measure {
        let seconds = |it: &Figures| {
            let classes = overdue_class()..it.tail_classes();
            classes.map(|class| it.in_tail(class) * tail_from_ns(class)).sum::<f64>() / SECOND_NS as f64
        };
        self.per(seconds, &Vec::from_iter(timeline.seconds.iter().map(|it| it.max(1.0))))
    }

    /// How many are overdue now, if that is beyond chance. What has been open since the stored traces began is a stream.
    pub fn held_up(&self, timeline: &Timeline) -> Option<f64> {
        let recent_seconds = timeline.length(timeline.recent());
        let known_seconds = recent_seconds.max(timeline.stored_seconds - timeline.seconds.first()?);
        let open =
            |seconds: f64| self.overdue.iter().filter(|it| it.age_seconds < seconds).map(|it| it.count).sum::<f64>();
        let (young, all) = (open(recent_seconds), Some(open(known_seconds)).filter(|&all| all > 0.0)?);
        let (seconds, sound) = (self.overdue_seconds(timeline), self.sound_steps(timeline));
        let usually = seconds.over(sound).rate();
        // Only samples from long before can hold spans that outlast the recent steps.
        let unended = self.per(|it| it.troubled(&[Trouble::NoEnd]).spans * OPEN_SECONDS_MAX, &timeline.seconds);
        let long_ago = [seconds, unended].map(|it| it.over(sound & timeline.distant).rate());
        let counts = [(all, usually.max(long_ago.iter().sum())), (young, usually)];
        counts.into_iter().find(|&(open, usually)| open > by_chance(usually)).map(|it| it.0)
    }

    /// Whether some of its spans have always been overdue, and none that is now has outlasted those.
    pub fn are_held_no_longer_than_ever(&self, timeline: &Timeline) -> bool {
        let usual = self.over(self.sound_steps(timeline));
        let longest_seconds = tail_from_ns(usual.tail_classes()) / SECOND_NS as f64;
        let oldest_seconds = self.overdue.iter().map(|it| it.age_seconds).reduce(f64::max);
        usual.in_tail(overdue_class()) >= FEW && oldest_seconds.is_some_and(|it| it <= longest_seconds)
    }

    /// Whether such a burst of long spans has come and ended well in these steps. Those of a batch are overdue together.
    pub fn has_had_such_a_burst(&self, calm: Steps, timeline: &Timeline) -> bool {
        let calm = calm & timeline.recent();
        let long = calm
            .iter()
            .map(|step| &self.steps()[step])
            .map(|it| it.in_tail(overdue_class()) - it.troubled(&FAILED).spans);
        let burst = long.clone().fold(0.0, f64::max) - quantile(long, HALF).unwrap_or(0.0).max(0.0);
        let usually = self.overdue_seconds(timeline).over(calm).rate();
        let longest_seconds = tail_from_ns(self.over(calm).tail_classes()) / SECOND_NS as f64;
        burst > 0.0
            && self.held() <= by_chance(usually) + DOUBLED * burst
            && self.overdue.iter().all(|it| it.age_seconds <= longest_seconds)
    }

    /// How many are overdue now.
    pub fn held(&self) -> f64 {
        self.overdue.iter().map(|it| it.count).sum()
    }

    /// The time since the oldest began, if those that are held are missing from its answers. Long polls that begin beside
    /// quick requests hold nothing up.
    pub fn lacks_answers(&self, timeline: &Timeline) -> Option<Contrast> {
        let recent = timeline.recent();
        let age_seconds = self.overdue.iter().map(|it| it.age_seconds).reduce(f64::max)?;
        let hot = recent.filter(|step| timeline.length(recent.after(step)) < age_seconds);
        let calm = Some(recent - hot).filter(|steps| !steps.is_empty()).unwrap_or(timeline.distant);
        let contrast = Contrast { hot, calm };
        let loss = self.per(Figures::well, &timeline.seconds).change(contrast).loss();
        (loss - self.unheard(contrast, timeline) >= HALF * self.held()).then_some(contrast)
    }

    /// Whether it gives about as many answers as in the calm steps. The newest step may lack most of its traces.
    pub fn answers_again(&self, calm: Steps, timeline: &Timeline) -> bool {
        let answers = self.per(Figures::well, &timeline.seconds);
        timeline.recent().iter().rev().take(2).any(|step| answers.at(step).rate() >= HALF * answers.over(calm).rate())
    }

    /// The most spans that may be missing only because they are not in a trace yet.
    pub fn unheard(&self, contrast: Contrast, timeline: &Timeline) -> f64 {
        by_chance(self.unheard_seconds * self.per(|it| it.spans, &timeline.seconds).over(contrast.calm).rate())
    }

    /// The spans of some steps that never ended, if they are more than the ends of a recording or of agents would leave.
    pub fn unended(&self, steps: Steps, timeline: &Timeline) -> f64 {
        let unended = self.troubles(&[Trouble::NoEnd]).over(steps).amount;
        if unended == 0.0 || self.is_patient || sounds_patient(self.method) || self.quick_ns().is_none() {
            return 0.0;
        }
        let rate = |step: usize| self.steps()[step].spans / timeline.seconds[step].max(CUT_OFF_SECONDS);
        let per_second = steps.iter().map(rate).fold(1.0, f64::max);
        let open = per_second * self.over(timeline.recent()).durations.mean_ns() / SECOND_NS as f64;
        let cut_off = (CUT_OFF_SECONDS * per_second + by_chance(open)) * timeline.restarts.max(1) as f64;
        if unended < cut_off { 0.0 } else { unended }
    }
}

impl Evidence {
    /// Whether anybody may wait for a service's overdue requests. Where all its callers are seen and have given up, those are
    /// left over from broken connections.
    pub(crate) fn may_be_awaited(&self, service: Name) -> bool {
        let mut calls = self.edges_to(Party::Service(service)).peekable();
        calls.peek().is_none()
            || calls.any(|edge| edge.flow.held() > 0.0)
            || self.has_entries(service)
            || self.consumers().any(|it| it.0 == service)
    }

    /// Whether a party's trouble rests on spans whose agents cannot vouch for their ends, as after lost packets.
    pub(crate) fn is_unproven(&self, party: Party, steps: Steps) -> bool {
        let flows = self.served_by(party).into_iter().chain(self.edges_to(party).map(|edge| &edge.flow));
        let (mut unproven, mut proven) = (0.0, 0.0);
        for flow in flows {
            let (figures, open) = (flow.over(steps), flow.series.iter().flat_map(|it| &it.overdue));
            let open_unproven: f64 = open.filter(|it| it.is_unproven).map(|it| it.count).sum();
            unproven += figures.troubled(&[Trouble::Unproven]).spans + open_unproven;
            proven += figures.troubled(&FAILED).spans + figures.troubled(&[Trouble::NoEnd]).spans + flow.held()
                - open_unproven;
        }
        // Under repeated losses most calls to a frozen callee are unproven, and a few that hang between them prove it.
        unproven > proven && (proven < FEW || proven < TENTH * unproven)
    }

    /// The spans of the period that may have failed or hang, if those are more than there always are.
    pub(crate) fn unproven_spans(&self) -> Option<f64> {
        let flows = self.served.values().chain(self.edges.iter().map(|edge| &edge.flow));
        let count = |series: &Series| {
            let ended = series.troubles(&[Trouble::Unproven]).rise(self.timeline.against_the_past()).gain();
            ended + series.overdue.iter().filter(|it| it.is_unproven).map(|it| it.count).sum::<f64>()
        };
        Some(flows.flat_map(Flow::work).filter(|it| !it.is_patient).map(count).sum()).filter(|&spans| spans >= 1.0)
    }
}

impl Flow {
    pub fn held(&self) -> f64 {
        self.series.iter().map(Series::held).sum()
    }

    /// Those that are held now, or have not ended since a trouble began. A fan-out has many open for a moment, so those of
    /// the last step alone must be more than that.
    pub fn hanging(&self, contrast: Contrast, timeline: &Timeline) -> f64 {
        let (contrast, measure) = (contrast.since_onset(), self.troubles(&[Trouble::NoEnd]));
        let (unended, seconds) = (measure.rise(contrast).gain(), timeline.length(contrast.hot));
        if unended == 0.0 || timeline.restarts > 0 {
            return self.held()
                + self.series.iter().map(|it| it.unended(contrast.hot, timeline)).sum::<f64>().min(unended);
        }
        let (now, early) = (self.over(contrast.hot), contrast.hot.before(timeline.all().last().unwrap_or(0)));
        let is_lasting = unended >= HALF * now.spans / seconds || measure.over(early).amount >= HALF * unended;
        let at_once = now.durations.ns / SECOND_NS as f64 / seconds;
        self.held() + if is_lasting && unended >= at_once + by_chance(at_once) { unended } else { 0.0 }
    }
}
