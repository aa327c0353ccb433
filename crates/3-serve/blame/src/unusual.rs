//! Whether every entry is as usual, which an all-clear needs. It goes by the entries' raw figures and asks nobody to
//! be at fault, so what the detectors pass over is still seen.

use reqpath_records::Name;

use crate::change::{Change, DEVIATIONS, is_beyond, is_far_slower};
use crate::flow::{Flow, PATIENT_FROM_NS, Series};
use crate::purpose::{is_blocking, sounds_like_a_login, sounds_like_an_error, sounds_patient, verb};
use crate::steps::Contrast;
use crate::{Answer, Evidence, Figures, Steps, Timeline, Trouble};

/// The end of a period is also judged by itself, from this length on, since the whole dilutes it.
const END_SECONDS_MIN: f64 = 30.0;
const SPANS_MIN: f64 = 5.0;
/// Errors or rejections are unusual if they have risen to this share. Errors are also if they have that one.
const RISEN_SHARE_MIN: f64 = 0.05;
const BROKEN_SHARE_MIN: f64 = 0.5;
/// "Not found" on top of the usual answers is said to a scanner, unless it has this share.
const SWAMPED_SHARE_MIN: f64 = 0.8;
/// This many, that take the place of another method's answers, are no scanner's.
const MOVED_MIN: f64 = 15.0;
/// Traffic has gone if this share is left, of at least this many requests. Against another hour it takes a smaller
/// share, since traffic has its day and night.
const LEFT_SHARE_MAX: f64 = 0.2;
const DISTANT_LEFT_SHARE_MAX: f64 = 0.04;
const EXPECTED_MIN: f64 = 50.0;
/// An error page's or a login's requests are unusual if they have risen to this share of their service's.
const DIVERTED_SHARE_MIN: f64 = 0.01;

const FAILED: [Trouble; 3] = [Trouble::Error, Trouble::Dropped, Trouble::GaveUp];
const TURNED_DOWN: [Trouble; 2] = [Trouble::Throttled, Trouble::Rejected];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Unusual {
    /// A service and its method, or `None` for all requests together.
    pub entry: Option<(Name, Name)>,
    pub sign: Sign,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sign {
    Failing {
        share: f64,
    },
    TurnedDown {
        share: f64,
    },
    Redirected {
        share: f64,
    },
    NoLongerRedirected {
        share: f64,
    },
    /// Of its service's requests, this share now goes to what sounds like an error page or a login.
    Diverted {
        share: f64,
    },
    NewSizes {
        share: f64,
    },
    Open {
        requests: f64,
    },
    Slower {
        mean_ns: f64,
        usual_ns: f64,
    },
    Stalling {
        requests: f64,
        from_ns: f64,
    },
    /// Connections to this service fail in their handshake, and this share of its requests is left.
    ShutOut {
        service: Name,
        share_left: f64,
    },
    Fewer {
        share_left: f64,
    },
}

/// Some of the period's steps, and earlier ones to compare them with.
#[derive(Clone, Copy)]
pub(crate) struct Comparison<'a> {
    pub evidence: &'a Evidence,
    pub timeline: &'a Timeline,
    pub now: Steps,
    pub before: Steps,
}

impl Evidence {
    /// The first sign that something is not as usual. `request_counts` is by step.
    pub(crate) fn unusual(&self, request_counts: &[f64]) -> Option<Unusual> {
        let comparisons = comparisons(self);
        let at_entries = self.entries().filter_map(|(service, flow, series)| {
            let changed = || comparisons.iter().find_map(|it| it.sign(service, flow, series));
            let sign = broken(series, &self.timeline).or_else(|| open(series, &self.timeline)).or_else(changed)?;
            Some(Unusual { entry: Some((service, series.method)), sign })
        });
        // An entry that cannot be read mixes all routes, which the service behind it tells apart. It may retry a failure.
        let in_answers = self.answering().filter_map(|(service, flow, series)| {
            let is_behind = !self.is_entry(service, series);
            let sign = comparisons.iter().find_map(|it| {
                let sign = is_behind.then(|| it.sign(service, flow, series)).flatten();
                sign.filter(|sign| !matches!(sign, Sign::Failing { .. }))
                    .or_else(|| it.other_answers(series))
                    .or_else(|| it.diverted(flow, series))
            })?;
            Some(Unusual { entry: Some((service, series.method)), sign })
        });
        // That traffic has gone says least, since another entry may show where to.
        let shut_out = self.handshakes.iter().filter(|&(&service, _)| self.has_entries(service)).filter_map(
            |(&service, marks)| {
                let marks = self.without_strays(service, marks);
                Some(Unusual { entry: None, sign: comparisons.iter().find_map(|it| it.shut_out(service, &marks))? })
            },
        );
        let found = at_entries
            .chain(in_answers)
            .chain(shut_out)
            .min_by_key(|unusual| matches!(unusual.sign, Sign::Fewer { .. }));
        let hidden_errors = || {
            let edges = self.hidden_ways();
            comparisons.iter().find_map(|it| it.hidden_errors(&edges))
        };
        let fewer = || comparisons.iter().find_map(|it| it.fewer(|step| request_counts[step]));
        found.or_else(hidden_errors).or_else(|| fewer().map(|sign| Unusual { entry: None, sign }))
    }

    /// The methods whose answers are the first on users' way that can be read.
    pub(crate) fn answering(&self) -> impl Iterator<Item = (Name, &Flow, &Series)> {
        let all = self.served.iter().flat_map(|(&service, flow)| flow.series.iter().map(move |it| (service, flow, it)));
        all.filter(|(.., series)| series.steps.iter().any(|figures| figures.answers != [0.0; _]))
    }
}

pub(crate) fn comparisons(evidence: &Evidence) -> Vec<Comparison<'_>> {
    let timeline = &evidence.timeline;
    let ends = timeline.period.iter().map(|onset| timeline.period.filter(|step| step >= onset));
    let ends = ends.filter(|&end| end == timeline.period || end.sum(&timeline.seconds) >= END_SECONDS_MIN);
    let against = |now: Steps| {
        let earlier = timeline.recent().filter(|step| Some(step) < now.first());
        let distant = timeline.distant_samples().chain([earlier]);
        distant.filter(|before| !before.is_empty()).map(move |before| Comparison { evidence, timeline, now, before })
    };
    ends.flat_map(against).collect()
}

/// However long an entry has been broken, that is never usual.
fn broken(series: &Series, timeline: &Timeline) -> Option<Sign> {
    let all = series.over(timeline.period);
    let failed = all.troubled(&[Trouble::Error]).spans;
    (failed >= SPANS_MIN.max(BROKEN_SHARE_MIN * all.spans)).then(|| Sign::Failing { share: failed / all.spans })
}

/// What was open before the recent steps began is a stream.
fn open(series: &Series, timeline: &Timeline) -> Option<Sign> {
    let (recent, seconds) = (series.over(timeline.recent()), timeline.recent().sum(&timeline.seconds).max(1.0));
    let usually_open = recent.durations.ns / 1e9 / seconds;
    let requests: f64 = series.overdue.iter().filter(|it| it.age_seconds < seconds).map(|it| it.count).sum();
    (requests >= SPANS_MIN + 2.0 * usually_open).then_some(Sign::Open { requests })
}

impl Comparison<'_> {
    pub(crate) fn is_distant(&self) -> bool {
        !(self.before & self.timeline.distant).is_empty()
    }

    /// What a count of the earlier steps would come to in the later ones.
    pub(crate) fn scaled(&self, count: f64) -> f64 {
        count * self.now.sum(&self.timeline.seconds) / self.before.sum(&self.timeline.seconds).max(1.0)
    }

    fn sign(&self, service: Name, flow: &Flow, series: &Series) -> Option<Sign> {
        let (now, mut usual) = (series.over(self.now), series.over(self.before));
        // A method that has taken over from another, as under a new name, is held to that one's figures or its service's.
        if usual.spans == 0.0 && !self.is_distant() {
            let all = flow.over(self.before);
            let others = flow.over(self.now).spans - now.spans;
            if now.spans >= EXPECTED_MIN && others <= self.scaled(all.spans) - 0.5 * now.spans {
                let inherited: Vec<_> = self.forerunners(flow, series).iter().map(|it| it.over(self.before)).collect();
                usual = if inherited.is_empty() { all } else { Figures::sum(&inherited) };
            }
        }
        if self.turns_down_anothers_users(flow, series) {
            return Some(Sign::TurnedDown { share: now.troubled(&TURNED_DOWN).spans / now.spans });
        }
        if usual.spans < SPANS_MIN {
            return None;
        }
        let excess = |kinds: &[Trouble]| {
            // One more, since a small sample may have been lucky.
            let expected = now.spans * (usual.troubled(kinds).spans + 1.0) / usual.spans;
            let count = now.troubled(kinds).spans;
            let has_risen = count >= SPANS_MIN.max(RISEN_SHARE_MIN * now.spans) && is_beyond(count, expected);
            has_risen.then(|| (count - expected, count / now.spans))
        };
        // Callers often leave a poll before it ends.
        if let Some((_, share)) = excess(if series.is_patient { &FAILED[..1] } else { &FAILED }) {
            return Some(Sign::Failing { share });
        }
        let ((count, mean_ns), (usual_count, usual_ns)) = (now.served(), usual.served());
        if let Some((extra, share)) = excess(&TURNED_DOWN)
            && (share >= SWAMPED_SHARE_MIN
                || count <= self.scaled(usual_count) - 0.5 * extra
                || excess(&[Trouble::Throttled]).is_some())
        {
            return Some(Sign::TurnedDown { share });
        }
        if !now.hidden.is_empty()
            && let Some(sign) = self.new_sizes(service, flow)
        {
            return Some(sign);
        }
        // What only its length or only its name marks as a poll accuses nobody, but may as well be a slow route.
        let waits = is_blocking(series.method) || sounds_patient(series.method) && usual_ns >= PATIENT_FROM_NS;
        if !waits && is_far_slower(&now, &usual) {
            return Some(Sign::Slower { mean_ns, usual_ns });
        }
        let fewer = self.fewer(|step| series.steps[step].served().0);
        // Of long requests, the latest have not ended.
        let is_long = waits || 4.0 * usual_ns / 1e9 > self.now.sum(&self.timeline.seconds);
        // A route that went hours ago was retired.
        fewer.filter(|_| !(self.is_distant() || is_long || self.has_heirs(service, flow, series)))
    }

    /// Hidden answers of a size that was rare, in place of usual ones. Pages change their sizes over hours.
    fn new_sizes(&self, service: Name, flow: &Flow) -> Option<Sign> {
        let change = Change::new(flow, Contrast { hot: self.now, calm: self.before });
        let (count, expected) = change.odd_answers(self.evidence, service)?;
        (Self::are_many(count, expected) && !self.is_distant())
            .then(|| Sign::NewSizes { share: count / change.now.spans })
    }

    /// Whether this many odd answers matter, among those that were expected.
    pub(crate) fn are_many(count: f64, expected: f64) -> bool {
        count >= MOVED_MIN.max(RISEN_SHARE_MIN * expected)
    }

    /// Whether a sort of answer that is no error has taken a larger share. Users who try again hide that from the count of
    /// good answers.
    fn other_answers(&self, series: &Series) -> Option<Sign> {
        use Answer::*;
        let (now, usual) = (series.over(self.now), series.over(self.before));
        let risen = |sort: Answer, among: &[Answer]| {
            let ([count, usual_count], all) = ([&now, &usual].map(|it| it.answered(&[sort])), now.answered(among));
            let expected = all * (usual_count + 1.0) / usual.answered(among);
            // A share that was large cannot double.
            let is_clear = is_beyond(count, expected) || is_beyond(all - expected, all - count + 1.0);
            let is_known = usual.answered(among) >= SPANS_MIN;
            (is_known
                && count >= SPANS_MIN.max(RISEN_SHARE_MIN * all)
                && is_clear
                && count - expected >= RISEN_SHARE_MIN * all)
                .then(|| count / all)
        };
        // A form that is accepted redirects, and one that is not is shown again.
        let shown_again = || risen(Served, &[Served, Redirected]).filter(|_| verb(series.method) == "POST");
        (risen(Declined, &[Served, Redirected, Declined]).map(|share| Sign::TurnedDown { share }))
            .or_else(|| risen(Redirected, &[Served, Redirected]).map(|share| Sign::Redirected { share }))
            .or_else(|| shown_again().map(|share| Sign::NoLongerRedirected { share }))
    }

    /// Whether users end up on an error page, or at the login in place of other pages. Logins have their hours.
    fn diverted(&self, flow: &Flow, series: &Series) -> Option<Sign> {
        let is_login = sounds_like_a_login(series.method) && !self.is_distant();
        if !is_login && !sounds_like_an_error(series.method) {
            return None;
        }
        let shown = |figures: Figures| figures.answered(&[Answer::Served, Answer::Redirected, Answer::Other]);
        let [count, usual_count] = [self.now, self.before].map(|steps| shown(series.over(steps)));
        let [all, usual_all] = [self.now, self.before].map(|steps| shown(flow.over(steps)));
        let expected = (all - count).max(1.0) * (usual_count + 1.0) / (usual_all - usual_count).max(1.0);
        let has_risen = count >= MOVED_MIN.max(DIVERTED_SHARE_MIN * all)
            && is_beyond(count, expected)
            && is_beyond(count, self.scaled(usual_count + 1.0));
        let others_lost = self.scaled(usual_all - usual_count) - (all - count);
        let replaces = others_lost >= (0.25 * (count - expected)).max(2.0 * (all - count).sqrt());
        (usual_all >= EXPECTED_MIN && has_risen && (replaces || !is_login))
            .then(|| Sign::Diverted { share: count / all })
    }

    /// How many went well, and how many would have at the earlier rate.
    pub(crate) fn served(&self, series: &Series) -> (f64, f64) {
        (series.over(self.now).served().0, self.scaled(series.over(self.before).served().0))
    }

    /// Whether it gives little but rejections, which came as another method lost its answers: a route under a new name.
    fn turns_down_anothers_users(&self, flow: &Flow, series: &Series) -> bool {
        let [now, before] = [self.now, self.before].map(|steps| series.over(steps));
        let (count, expected) = (now.troubled(&TURNED_DOWN).spans, self.scaled(before.troubled(&TURNED_DOWN).spans));
        let has_lost = |other: &Series| {
            let (served, usually) = self.served(other);
            let is_clear = match self.is_distant() {
                true => served <= DISTANT_LEFT_SHARE_MAX * usually,
                false => served <= LEFT_SHARE_MAX * usually || usually - served >= DEVIATIONS * (2.0 * usually).sqrt(),
            };
            is_clear && !other.is_patient && usually - served >= 0.5 * (count - expected)
        };
        count >= MOVED_MIN.max(SWAMPED_SHARE_MIN * now.spans)
            && is_beyond(count, expected)
            && flow.series.iter().any(has_lost)
    }

    /// The earlier rate is that of a quiet step, so a burst that has passed is no loss.
    pub(crate) fn quiet_rate(&self, count: impl Fn(usize) -> f64) -> f64 {
        let seconds = &self.timeline.seconds;
        let mut rates: Vec<f64> = self.before.iter().map(|step| count(step) / seconds[step].max(1.0)).collect();
        rates.sort_by(f64::total_cmp);
        rates[rates.len() / 4]
    }

    fn fewer(&self, count: impl Fn(usize) -> f64) -> Option<Sign> {
        let (length, seen) = (self.now.sum(&self.timeline.seconds), self.now.iter().map(&count).sum::<f64>());
        let expected = self.quiet_rate(count) * length;
        let share_max = if self.is_distant() { DISTANT_LEFT_SHARE_MAX } else { LEFT_SHARE_MAX };
        (length >= END_SECONDS_MIN && expected >= EXPECTED_MIN && seen <= share_max * expected)
            .then(|| Sign::Fewer { share_left: seen / expected })
    }
}
