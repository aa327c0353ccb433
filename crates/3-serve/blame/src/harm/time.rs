//! Which places take longer than they did, span for span, so that a shift in traffic is no slowdown.

use std::collections::BTreeMap;

use reqpath_records::{Kind, Name, Span};
use reqpath_store::OPERATION_GRAIN_NS;

use super::mix::may_be_heavier;
use crate::change::{Change, Contrast, Measure, largest};
use crate::evidence::Edge;
use crate::flow::{FAILED, Series, Track};
use crate::inquiry::{Complaint, Inquiry, Lead};
use crate::purpose::is_probe;
use crate::scale::*;
use crate::{Case, Culprit, Doubt, Evidence, Fault, Party, Steps};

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
    pub(crate) spell: Contrast,
    /// How many steps were slow, in the period or just before it.
    pub(crate) steps: usize,
    /// For each span of the hot steps.
    pub usual_ns: f64,
    pub rise_ns: f64,
    /// What such a span usually takes, with its calls.
    pub span_ns: f64,
}

pub(crate) struct Expenses {
    pub places: Vec<Expense>,
    /// A new entry whose time is left out, since its work may be meant to be heavy.
    pub new_entry: Option<(Name, Name)>,
}

impl Slowdown {
    pub fn hot(&self) -> Steps {
        self.spell.hot
    }
}

impl Expense {
    pub fn is_of(&self, span: &Span) -> bool {
        (span.instance.service(), span.method, span.kind) == (self.service, self.method, self.kind)
    }

    fn new(service: Name, method: Name, kind: Kind, callee: Party) -> Self {
        Expense { service, method, kind, callee, all_ns: 0.0, added_ns: 0.0, usual_ns: 0.0, slowdown: None }
    }
}

pub(crate) fn is_awaited(series: &Series) -> bool {
    !series.is_patient && !is_probe(series.method)
}

/// The steps in which unusually many spans failed or were turned down, and so skipped their work.
fn spoiled(track: &Track, steps: Steps) -> Steps {
    track.ratio(|it| it.spans - it.well(), |it| it.spans).high(steps, steps, DOUBLED).filter(|step| {
        let (figures, (served, served_ns)) = (&track.steps()[step], track.steps()[step].served());
        served < HALF * figures.spans || served_ns >= NUDGED * figures.durations.mean_ns()
    })
}

impl Evidence {
    /// The callee must have been called before and after.
    pub(crate) fn find_callees_down(&self) -> BTreeMap<Name, Steps> {
        let (recent, mut by_caller) = (self.timeline.recent(), BTreeMap::<Name, Steps>::new());
        for edge in self.edges.iter().filter(|it| it.flow.total(|it| it.spans - it.well()) >= MANY) {
            let down = spoiled(&edge.flow, recent);
            let up = (recent - down).filter(|step| edge.flow.steps()[step].well() > 0.0);
            let steps = by_caller.entry(edge.caller).or_default();
            *steps = *steps | down.filter(|step| !up.before(step).is_empty() && up.after(step).has_neighbours());
        }
        by_caller
    }
}

impl Case<'_> {
    pub(crate) fn expenses(&self) -> Expenses {
        let mut places = Vec::new();
        for (service, _, series) in self.requests.methods().filter(|it| is_awaited(it.2)) {
            places.push(self.own_time(service, series));
            places.extend(self.extra_calls(service, series));
        }
        for edge in &self.requests.edges {
            for series in edge.flow.series.iter().filter(|it| is_awaited(it)) {
                places.extend(self.calls(edge, series));
            }
        }
        places.retain(|expense| expense.all_ns > 0.0);
        let mut expenses = Expenses { places, new_entry: None };
        self.excuse_shifts(&mut expenses);
        expenses
    }

    fn own_time(&self, service: Name, series: &Series) -> Expense {
        let party = Party::Service(service);
        let place = Expense::new(service, series.method, Kind::Server, party);
        self.measured(
            place,
            &series.own_time(),
            series,
            |_| 1.0,
            |inquiry, added_ns| {
                let methods = self.fleet.served.get(&service).into_iter().flat_map(|flow| &flow.series);
                let own = methods.filter(|it| is_awaited(it)).map(|it| it.own_time().rise(inquiry.contrast).gain());
                let (own_ns, all_ns) = (own.sum::<f64>().max(added_ns), inquiry.added_in(party).max(added_ns));
                inquiry.question(
                    Culprit::new(party, Fault::Slow, series.method),
                    Complaint::Time(all_ns),
                    (own_ns / all_ns).min(1.0),
                )
            },
        )
    }

    /// The time on the network, and that of the calls whose other side is missing, which stand for their callee.
    fn calls(&self, edge: &Edge, series: &Series) -> impl Iterator<Item = Expense> {
        let place = || Expense::new(edge.caller, series.method, Kind::Client, edge.callee);
        let blame = |fault| {
            move |inquiry: &Inquiry, added_ns| {
                let caller = Culprit::new(Party::Service(edge.caller), Fault::Slow, series.method);
                let Some(edge) = inquiry.evidence.edge(edge.caller, edge.callee) else { return caller };
                let found = largest(inquiry.leads(&caller, edge, Complaint::Time(added_ns)), |lead| lead.strength);
                let named = Lead { method: Some(series.method), ..Lead::new(edge, fault) };
                inquiry
                    .follow(caller, found.filter(|lead| fault == Fault::Slow && lead.fault != fault).unwrap_or(named))
            }
        };
        let unjoined = series.unjoined.steps();
        let awaited = |step: usize| (unjoined[step].own_ns / series.steps()[step].durations.ns.max(1.0)).min(1.0);
        let beyond = (!unjoined.is_empty()).then(|| {
            let replacing = edge.flow.with_what_it_replaced(series);
            let series = replacing.as_ref().unwrap_or(series);
            self.measured(place(), &series.durations(), series, awaited, blame(Fault::Slow))
        });
        beyond.into_iter().chain([self.measured(place(), &series.own_time(), series, |_| 1.0, blame(Fault::Network))])
    }

    fn slow_spell(&self, service: Name, measure: &Measure, series: &Series) -> Option<Contrast> {
        let timeline = &self.requests.timeline;
        // While a callee was down, a fall-back may have skipped the work too.
        let unsound =
            spoiled(series, timeline.all()) | self.requests.callees_down.get(&service).copied().unwrap_or_default();
        // One pause of a process moves a mean, so a lone step is slow only if its typical span is.
        measure.spell_without(unsound, timeline, RISEN).filter(|&spell| {
            let change @ Change { now, usual } = measure.change(spell);
            let factor = change.factor().sqrt().clamp(NUDGED, DOUBLED);
            let is_slow = |step| measure.at(step).rate() >= NUDGED * usual.rate();
            spell.hot.filter(is_slow).has_neighbours() || now.spans.typical_ns() >= factor * usual.spans.typical_ns()
        })
    }

    fn slowdown(
        &self,
        measure: &Measure,
        series: &Series,
        spell: Contrast,
        mut culprit: Culprit,
        added_ns: f64,
    ) -> Slowdown {
        if self.requests.timeline.length(spell.calm) * 1e9 < HALF * OPERATION_GRAIN_NS as f64 {
            culprit.doubt(Doubt::ShortHistory);
        }
        if culprit.fault == Fault::Slow
            && culprit.method == series.method
            && may_be_heavier(&series.durations().change(spell))
        {
            culprit.doubt(Doubt::HeavierMix);
        }
        let Change { now, usual } = measure.change(spell);
        let steps = spell.since_onset().hot.filter(|step| measure.at(step).rate() >= RISEN * usual.rate()).len();
        let span_ns = series.durations().over(spell.calm).rate();
        Slowdown { culprit, spell, steps, usual_ns: usual.rate(), rise_ns: added_ns / now.exposure, span_ns }
    }

    /// `awaited` says how much of each step's measure requests waited for.
    fn measured(
        &self,
        place: Expense,
        measure: &Measure,
        series: &Series,
        awaited: impl Fn(usize) -> f64,
        blame: impl FnOnce(&Inquiry, f64) -> Culprit,
    ) -> Expense {
        let (period, recent) = (self.requests.timeline.period, self.requests.timeline.recent());
        let beyond = |steps: Steps, rate: f64| -> f64 {
            steps.iter().map(|step| (measure.at(step).amount - measure.at(step).exposure * rate) * awaited(step)).sum()
        };
        let all_ns = beyond(period, 0.0);
        let spell = (all_ns > 0.0).then(|| self.slow_spell(place.service, measure, series)).flatten();
        let contrast = spell.unwrap_or_else(|| {
            let calm = recent.filter(|step| measure.at(step).exposure > 0.0) - measure.high(recent, recent, RISEN);
            let earlier = Some(calm - period).filter(|earlier| !earlier.is_empty());
            Contrast { hot: calm & period, calm: earlier.unwrap_or(calm.first().into_iter().collect()) }
        });
        let rate = measure.over(contrast.calm).rate();
        // Own time also grows when calls go unlinked, but then the spans take no longer.
        let own_added_ns = beyond(contrast.hot, rate);
        let added_ns = own_added_ns.min(series.durations().change(contrast).excess()).max(0.0);
        let slowdown = spell.filter(|_| added_ns > SOME * own_added_ns.abs()).map(|spell| {
            self.slowdown(
                measure,
                series,
                spell,
                blame(&Inquiry { evidence: self.fleet, contrast }, added_ns),
                added_ns,
            )
        });
        Expense {
            all_ns,
            added_ns,
            usual_ns: (all_ns - beyond(period, rate)).min(all_ns - added_ns),
            slowdown,
            ..place
        }
    }

    /// The time of requests that have become slower by making more calls, each as quick as ever.
    fn extra_calls(&self, service: Name, series: &Series) -> Option<Expense> {
        let whole = series.durations();
        let contrast = self.slow_spell(service, &whole, series)?;
        let (inquiry, time, own) =
            (Inquiry { evidence: self.fleet, contrast }, whole.change(contrast), series.own_time().change(contrast));
        let (edges, load) = (self.fleet.edges_from(service), inquiry.load_of(service));
        let in_calls_ns: f64 = edges.iter().map(|edge| inquiry.calls(edge).delay(contrast).added_ns).sum();
        let left_ns = (time.excess() - own.excess() - in_calls_ns) * (own.now.exposure / time.now.exposure).min(1.0);
        let calls = |edge: &Edge| edge.flow.per(|it| it.spans, &load).change(contrast);
        let extra_ns = |edge: &&Edge| calls(edge).excess() * edge.flow.durations().over(contrast.hot).rate();
        let grown = Vec::from_iter(edges.iter().filter(|edge| calls(edge).rose(NUDGED, LIKELY)));
        let edge = largest(grown.iter().copied(), extra_ns)?;
        if inquiry.have_come_back(edge) || left_ns < SOME * time.excess() || extra_ns(&edge) < HALF * left_ns {
            return None;
        }
        let accused = Culprit::new(Party::Service(service), Fault::Floods, series.method);
        // Calls that have only moved to a slower callee, as to a canary, are no flood. Those that have moved from a cache to
        // a database are other calls.
        let is_new = calls(edge).usual.amount == 0.0;
        let alike =
            edges.iter().filter(|it| is_new || it.flow.series.iter().any(|it| edge.flow.method(it.method).is_some()));
        let mut culprit = match alike.map(|it| calls(it).excess()).sum::<f64>() < HALF * calls(edge).excess() {
            true => inquiry.follow(accused, Lead { is_ambiguous: !is_new, ..Lead::new(edge, Fault::Slow) }),
            false => inquiry.question(accused, Complaint::Time(left_ns), 1.0),
        };
        // Retries are no flood.
        let failed = edge.flow.over(contrast.hot).troubled(&FAILED).spans;
        if (culprit.party, culprit.fault) == (Party::Service(service), Fault::Floods)
            && failed >= MOST * calls(edge).excess()
        {
            culprit = inquiry.follow(
                culprit,
                inquiry.way_of_failing(edge).unwrap_or(Lead { is_ambiguous: true, ..Lead::new(edge, Fault::Errors) }),
            );
        }
        // A cache that has lost its contents is filled again, so its calls grow as well.
        if let (Some(cache), Fault::Floods) = (grown.iter().find(|it| it.callee != edge.callee), culprit.fault) {
            culprit.doubt(Doubt::OtherEnd(cache.callee));
        }
        let slowdown = Some(self.slowdown(&whole, series, contrast, culprit, left_ns));
        let place = Expense::new(service, series.method, Kind::Server, Party::Service(service));
        Some(Expense { all_ns: left_ns, added_ns: left_ns, slowdown, ..place })
    }
}
