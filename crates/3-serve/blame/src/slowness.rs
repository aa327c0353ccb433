//! Which places take longer than they did, span for span, so that a shift in traffic is no slowdown.

use reqpath_records::{Kind, Name};

use crate::change::{Change, DEVIATIONS, deviations};
use crate::culprit::TOSS_UP;
use crate::evidence::{Evidence, Timeline};
use crate::flow::Series;
use crate::inquiry::Inquiry;
use crate::lead::{Complaint, Lead};
use crate::purpose::{is_probe, is_same_route};
use crate::steps::Contrast;
use crate::{Culprit, Doubt, Durations, Fault, Figures, Party, Steps};

const SLOW_FACTOR: f64 = 1.5;
/// The quickest steps that hold this share of the spans, and this many, are the first guess at what is usual.
const QUICK_SHARE: f64 = 0.1;
const QUICK_SPANS_MIN: f64 = 10.0;
/// A slowdown that has lasted leaves few quick spans, perhaps from hours ago under another load. So it takes more.
const LASTING_SPANS_MIN: f64 = 30.0;
const LASTING_SLOW_FACTOR: f64 = 3.0;
/// A step is spoiled if the share of its spans that went badly is this much above the least.
const SPOILED_SHARE: f64 = 0.15;
/// Unless they move its mean by less than this.
const SPOILED_FACTOR: f64 = 1.3;
/// Roll-ups keep times to this.
const RESOLUTION_NS: f64 = 1_000.0;
const STEP_DEVIATIONS: f64 = 2.0;
/// The typical span speaks for all if it has grown by this factor. The spread of durations' logarithms is not kept, and is
/// taken to be as wide as this.
const TYPICAL_FACTOR_MIN: f64 = 2.0;
const LOGARITHM_SPREAD_MAX: f64 = 2.0;
/// An entry may have lost its users to another if it has this many deviations fewer.
const LOST_DEVIATIONS: f64 = 3.0;
/// A lone step is slow only if its typical span is, since one pause of a process moves a mean.
const LONE_STEP_FACTOR: f64 = 1.3;

/// Time that requests spent in one place.
pub struct Expense {
    /// The service's own time, or with `Kind::Client` that of its calls to `callee`.
    pub service: Name,
    pub method: Name,
    pub kind: Kind,
    pub callee: Party,
    /// Over the period.
    pub all_ns: f64,
    pub added_ns: f64,
    /// What its spans would have taken in calm steps. A cold start is neither that nor added.
    pub usual_ns: f64,
    /// If it is clearly slower than it was.
    pub slowdown: Option<Slowdown>,
}

pub struct Slowdown {
    pub culprit: Culprit,
    pub hot: Steps,
    pub calm: Steps,
    /// How many steps were slow, in the period or before it.
    pub slow_steps: usize,
    /// For each span of the hot steps.
    pub usual_ns: f64,
    pub rise_ns: f64,
}

/// One step of a measure: how many spans, their sum of it, and their whole durations.
#[derive(Clone, Copy, Default)]
struct Sample {
    spans: f64,
    ns: f64,
    durations: Durations,
}

/// With the steps in which unusually many spans failed or were turned down. Those skip work, so they are never usual.
struct Measure(Vec<Sample>, Steps);

impl Sample {
    fn mean_ns(&self) -> f64 {
        self.ns / self.spans.max(1.0)
    }

    fn deviations_above(&self, usual: &Sample) -> f64 {
        let rise_ns = self.mean_ns() - usual.mean_ns();
        let of_mean = deviations(rise_ns, self.mean_ns(), &self.durations, &usual.durations);
        // A few heavy spans outside requests, as a job's queries, widen the spread and barely move the typical span.
        let [typical_ns, usual_ns] = [self, usual].map(|it| it.durations.typical_ns());
        let is_telling = self.spans < self.durations.count
            && typical_ns >= TYPICAL_FACTOR_MIN * usual_ns
            && rise_ns >= 0.5 * (typical_ns - usual_ns);
        let error = LOGARITHM_SPREAD_MAX * (1.0 / self.spans + 1.0 / usual.spans).sqrt();
        if is_telling { of_mean.max((typical_ns / usual_ns).ln() / error) } else { of_mean }
    }
}

fn spoiled(steps: &[Figures]) -> Steps {
    let share = |figures: &Figures| 1.0 - figures.served().0 / figures.durations.count.max(1.0);
    let busy = steps.iter().filter(|figures| figures.durations.count >= QUICK_SPANS_MIN);
    let least = busy.map(share).fold(1.0, f64::min);
    let is_unmoved = |figures: &Figures| {
        let (served, served_ns) = figures.served();
        let factor = served_ns / figures.durations.mean_ns();
        served >= QUICK_SPANS_MIN && factor.max(1.0 / factor) < SPOILED_FACTOR
    };
    (0..steps.len())
        .filter(|&step| steps[step].durations.count > 0.0 && share(&steps[step]) > least + SPOILED_SHARE)
        .filter(|&step| !is_unmoved(&steps[step]))
        .collect()
}

impl Measure {
    fn of_durations(steps: &[Figures]) -> Self {
        let sample =
            |&Figures { durations, .. }: &Figures| Sample { spans: durations.count, ns: durations.ns, durations };
        Measure(steps.iter().map(sample).collect(), spoiled(steps))
    }

    /// For calls, that of the joined ones: the time on the network.
    fn of_own_time(series: &Series) -> Self {
        let sample = |(step, all): (usize, &Figures)| {
            let (spans, ns) = series.unjoined.get(step).map_or((0.0, 0.0), |it| (it.in_requests, it.own_ns));
            Sample { spans: all.in_requests - spans, ns: all.own_ns - ns, durations: all.durations }
        };
        Measure(series.steps.iter().enumerate().map(sample).collect(), spoiled(&series.steps))
    }

    fn over(&self, steps: Steps) -> Sample {
        steps.iter().map(|step| self.0[step]).fold(Sample::default(), |mut sum, more| {
            sum.durations += more.durations;
            Sample { spans: sum.spans + more.spans, ns: sum.ns + more.ns, ..sum }
        })
    }

    fn slowdown(&self, Contrast { hot, calm }: Contrast, culprit: Culprit, added_ns: f64) -> Slowdown {
        let slow_steps = (calm.first().unwrap_or(0)..self.0.len())
            .filter(|&it| self.0[it].spans > 0.0 && !(calm | (self.1 - hot)).holds(it))
            .count();
        let (usual_ns, rise_ns) = (self.over(calm).mean_ns(), added_ns / self.over(hot).spans);
        Slowdown { culprit, hot, calm, slow_steps, usual_ns, rise_ns }
    }

    /// What each of these steps took beyond the usual.
    fn added_ns(&self, steps: Steps, usual: Steps, share: impl Fn(usize) -> f64) -> f64 {
        let usual_ns = self.over(usual).mean_ns();
        steps.iter().map(|step| (self.0[step].ns - self.0[step].spans * usual_ns) * share(step)).sum()
    }

    /// The slow steps of the period, and those that are usual. There are none of the first unless the rise is clear.
    fn contrast(&self, timeline: &Timeline) -> Contrast {
        let recent_spans = (QUICK_SHARE * self.over(timeline.recent()).spans).max(QUICK_SPANS_MIN);
        let recent = self.contrast_among(timeline.recent(), timeline.period, recent_spans, SLOW_FACTOR);
        let lasting = || self.contrast_among(timeline.all(), timeline.period, LASTING_SPANS_MIN, LASTING_SLOW_FACTOR);
        recent.hot.is_empty().then(lasting).filter(|lasting| !lasting.hot.is_empty()).unwrap_or(recent)
    }

    fn contrast_among(&self, steps: Steps, period: Steps, mut wanted: f64, factor: f64) -> Contrast {
        let active = steps.filter(|step| self.0[step].spans > 0.0);
        let sound = Some(active - self.1).filter(|&sound| self.over(sound).spans >= QUICK_SPANS_MIN).unwrap_or(active);
        let mut quickest: Vec<usize> = sound.iter().collect();
        quickest.sort_by(|&a, &b| self.0[a].mean_ns().total_cmp(&self.0[b].mean_ns()));
        let is_needed = |&step: &usize| (wanted > 0.0, wanted -= self.0[step].spans).0;
        let mut calm: Steps = quickest.into_iter().take_while(is_needed).collect();
        let mut slow = Steps::default();
        for _ in 0..2 {
            let usual = self.over(calm);
            let is_slow = |it: &Sample| {
                it.mean_ns() >= factor * usual.mean_ns() && it.deviations_above(&usual) >= STEP_DEVIATIONS
            };
            // A step of a few very slow spans proves nothing, but is not usual either.
            let is_wild = |it: &Sample| it.mean_ns() >= 3.0 * factor * usual.mean_ns().max(RESOLUTION_NS);
            slow = active.filter(|step| is_slow(&self.0[step]) || is_wild(&self.0[step]));
            calm = sound - slow;
        }
        // What began slow and became quick was warming up.
        let hot = (slow & period).filter(|step| calm.first().is_some_and(|first| first < step));
        let (now, usual) = (self.over(hot), self.over(calm));
        let is_broad = now.durations.typical_ns() >= LONE_STEP_FACTOR * usual.durations.typical_ns();
        let is_clear = now.mean_ns() >= factor * usual.mean_ns() && now.deviations_above(&usual) >= DEVIATIONS;
        Contrast { hot: if is_clear && (is_broad || hot.has_neighbours()) { hot } else { Steps::default() }, calm }
    }
}

/// `requests` is what was asked about, and `fleet` all that ran at the time.
pub(crate) fn expenses(requests: &Evidence, fleet: &Evidence) -> Vec<Expense> {
    let mut expenses = Vec::new();
    let counts = |series: &&Series| !series.is_patient && !is_probe(series.method);
    for (&service, flow) in &requests.served {
        for series in flow.series.iter().filter(counts) {
            expenses.push(own_expense(requests, fleet, service, series));
            expenses.extend(extra_calls(requests, fleet, service, series));
        }
    }
    for edge in &requests.edges {
        for series in edge.flow.series.iter().filter(counts) {
            let place = Expense::new(edge.caller, series.method, Kind::Client, edge.callee);
            let blame = |fault| {
                move |inquiry: &Inquiry, added_ns| {
                    let caller = Culprit::new(Party::Service(edge.caller), Fault::Slow, series.method);
                    let Some(edge) = fleet.edge(edge.caller, edge.callee) else { return caller };
                    let named = Lead { method: Some(series.method), ..Lead::new(fault, Complaint::Waiting(added_ns)) };
                    let found =
                        inquiry.lead(edge, named.complaint).filter(|lead| fault == Fault::Slow && lead.fault != fault);
                    inquiry.cross(caller, edge, found.unwrap_or(named))
                }
            };
            let network = Measure::of_own_time(series);
            expenses.push(place.measured(&network, series, |_| 1.0, requests, fleet, blame(Fault::Network)));
            if !series.unjoined.is_empty() {
                // A call counts whole where its callee's side is missing, but only what it takes beyond the usual is added.
                let share =
                    |step: usize| (series.unjoined[step].own_ns / series.steps[step].durations.ns.max(1.0)).min(1.0);
                let whole = Measure::of_durations(&series.steps);
                expenses.push(place.measured(&whole, series, share, requests, fleet, blame(Fault::Slow)));
            }
        }
    }
    expenses.retain(|expense| expense.all_ns > 0.0);
    let entries: Vec<&Series> = requests.entries().map(|(.., series)| series).filter(counts).collect();
    for expense in &mut expenses {
        let Some(slowdown) = &mut expense.slowdown else { continue };
        let is_added = |entry: &&&Series| is_added_entry(&entries, entry, slowdown, &requests.timeline);
        let new_ns = entries.iter().filter(is_added).map(|entry| entry.over(slowdown.hot).durations.ns).sum();
        if is_a_shift(&entries, slowdown, expense.added_ns, 0.0) {
            (expense.usual_ns, expense.added_ns, expense.slowdown) = (expense.usual_ns + expense.added_ns, 0.0, None);
        } else if is_a_shift(&entries, slowdown, expense.added_ns, new_ns) {
            // It may also have taken a few users from a quick route, so its time is still added.
            slowdown.culprit.doubt(Doubt::NewEntry, TOSS_UP);
        }
    }
    expenses
}

/// One method, such as `SELECT`, is quick for one entry and slow for another. So time is not added if it is what a
/// new mix of entries would take anyway, and the entries take as long as ever. `new_ns` is allowed for new entries.
fn is_a_shift(entries: &[&Series], slowdown: &Slowdown, added_ns: f64, new_ns: f64) -> bool {
    let (mut now, mut usual, mut expected_ns) = (Durations::default(), Durations::default(), 0.0);
    for series in entries {
        let [its_now, its_usual] = [slowdown.hot, slowdown.calm].map(|steps| series.over(steps).durations);
        now += its_now;
        usual += its_usual;
        expected_ns += its_now.count * its_usual.mean_ns();
    }
    // A new entry's own time must not hide that it slows the others.
    let tolerated_ns = 0.3 * if new_ns > 0.0 { added_ns.min(expected_ns) } else { added_ns };
    expected_ns += new_ns;
    now.ns - expected_ns < tolerated_ns && expected_ns - now.count * usual.mean_ns() >= 0.5 * added_ns
}

/// Whether an entry is new and comes on top of the others, as a nightly job's does. It has never been quicker. One that has
/// another's name or its users is that one's new version.
fn is_added_entry(
    entries: &[&Series],
    entry: &Series,
    &Slowdown { hot, calm, .. }: &Slowdown,
    timeline: &Timeline,
) -> bool {
    let lost = |other: &Series| {
        let expected = other.over(calm).spans * hot.sum(&timeline.seconds) / calm.sum(&timeline.seconds);
        Some(expected - other.over(hot).spans).filter(|&lost| lost >= LOST_DEVIATIONS * expected.sqrt()).unwrap_or(0.0)
    };
    let is_namesake = |other: &&Series| is_same_route(other.method, entry.method) && other.over(calm).spans > 0.0;
    entry.over(calm).spans == 0.0
        && entry.over(hot).spans > 0.0
        && !entries.iter().any(is_namesake)
        && entries.iter().map(|other| lost(other)).sum::<f64>() < 0.5 * entry.over(hot).spans
}

fn own_expense(requests: &Evidence, fleet: &Evidence, service: Name, series: &Series) -> Expense {
    let accused = Culprit::new(Party::Service(service), Fault::Slow, series.method);
    let blame = |inquiry: &Inquiry, added_ns| inquiry.question(accused, Complaint::Waiting(added_ns));
    let place = Expense::new(service, series.method, Kind::Server, Party::Service(service));
    place.measured(&Measure::of_own_time(series), series, |_| 1.0, requests, fleet, blame)
}

/// The time of requests that have become slower by making more calls, each as quick as ever.
fn extra_calls(requests: &Evidence, fleet: &Evidence, service: Name, series: &Series) -> Option<Expense> {
    let (whole, own) = (Measure::of_durations(&series.steps), Measure::of_own_time(series));
    let contrast @ Contrast { hot, calm } = whole.contrast(&requests.timeline);
    hot.first()?;
    let (inquiry, added_ns) = (Inquiry { evidence: fleet, contrast }, whole.added_ns(hot, calm, |_| 1.0));
    let changes: Vec<Change> = fleet.edges_from(service).iter().map(|edge| inquiry.change(edge)).collect();
    let in_calls_ns: f64 = changes.iter().map(|change| change.delay().added_ns).sum();
    let left_ns = added_ns - own.added_ns(hot, calm, |_| 1.0) - in_calls_ns;
    let load = inquiry.load_of(service);
    let extra_ns = |change: &Change| (change.now.spans - 1.3 * change.expected(&load)) * change.now.durations.mean_ns();
    let now = whole.over(hot);
    let left_ns = left_ns * (own.over(hot).spans / now.spans).min(1.0);
    (left_ns >= 0.4 * added_ns && changes.iter().any(|change| extra_ns(change) >= 0.3 * left_ns)).then(|| {
        let accused = Culprit::new(Party::Service(service), Fault::Floods, series.method);
        let mut grown: Vec<_> =
            fleet.edges_from(service).iter().zip(&changes).filter(|(_, it)| extra_ns(it) > 0.0).collect();
        grown.sort_by(|a, b| extra_ns(a.1).total_cmp(&extra_ns(b.1)));
        let (complaint, &(edge, change)) = (Complaint::Waiting(left_ns), grown.last().expect("one has grown"));
        let extra = |change: &Change| change.now.spans - change.expected(&load);
        // Calls that have only moved to a slower callee, as to a canary, are no flood.
        // Those that have moved from a cache to a database are other calls.
        let is_alike = |other: &&Change| {
            other.flow.series.iter().any(|series| change.flow.series.iter().any(|it| it.method == series.method))
        };
        let others = changes.iter().filter(|other| change.usual.spans == 0.0 || is_alike(other));
        let mut culprit = if others.map(extra).sum::<f64>() < 0.5 * extra(change) {
            let caller = accused.party;
            let mut culprit = inquiry.cross(accused, edge, Lead::new(Fault::Slow, complaint));
            if change.usual.spans > 0.0 {
                culprit.doubt(Doubt::OtherEnd(caller), TOSS_UP);
            }
            culprit
        } else {
            inquiry.question(accused, complaint)
        };
        // A cache that has lost its contents is filled again, so its calls grow as well.
        if let ([(cache, _), _, ..], Fault::Floods) = (&grown[..], culprit.fault) {
            culprit.doubt(Doubt::OtherEnd(cache.callee), TOSS_UP);
        }
        let slowdown = Some(whole.slowdown(contrast, culprit, left_ns));
        let place = Expense::new(service, series.method, Kind::Server, Party::Service(service));
        Expense { all_ns: left_ns, added_ns: left_ns, slowdown, ..place }
    })
}

impl Expense {
    fn new(service: Name, method: Name, kind: Kind, callee: Party) -> Self {
        Expense { service, method, kind, callee, all_ns: 0.0, added_ns: 0.0, usual_ns: 0.0, slowdown: None }
    }

    /// `share` says how much of each step's measure requests waited for.
    fn measured(
        &self,
        measure: &Measure,
        series: &Series,
        share: impl Fn(usize) -> f64 + Copy,
        requests: &Evidence,
        fleet: &Evidence,
        blame: impl FnOnce(&Inquiry, f64) -> Culprit,
    ) -> Expense {
        let (timeline, whole) = (&requests.timeline, Measure::of_durations(&series.steps));
        let contrast @ Contrast { hot, calm } = measure.contrast(timeline);
        let all_ns: f64 = timeline.period.iter().map(|step| measure.0[step].ns * share(step)).sum();
        let first = calm.first().into_iter().collect();
        let earlier = Some(calm - timeline.period).filter(|earlier| !earlier.is_empty()).unwrap_or(first);
        let (steps, usual) = if hot.is_empty() { (timeline.period & calm, earlier) } else { (hot, calm) };
        // Own time also grows when calls go unlinked, but then the spans take no longer.
        let own_added_ns = measure.added_ns(steps, usual, share);
        let added_ns = own_added_ns.min(whole.added_ns(steps, usual, |_| 1.0)).max(0.0);
        let slowdown = (!hot.is_empty() && added_ns > 0.0 && added_ns >= 0.3 * own_added_ns).then(|| {
            let culprit = blame(&Inquiry { evidence: fleet, contrast }, added_ns);
            measure.slowdown(contrast, culprit, added_ns)
        });
        let usual_ns = all_ns - measure.added_ns(timeline.period - calm, calm, share).min(all_ns).max(added_ns);
        Expense { all_ns, added_ns, usual_ns, slowdown, ..*self }
    }
}
