//! The troubles of a period that leave no failed trace: slowness, requests that hang or never arrive, and refusals.

use reqpath_records::{MILLISECOND_NS, Name};

use crate::change::{BROKEN, Change};
use crate::culprit::TOSS_UP;
use crate::inquiry::Inquiry;
use crate::lead::Complaint;
use crate::steps::Contrast;
use crate::verdict::by_party;
use crate::{Case, Charge, Culprit, Doubt, Expense, Fault, Party, Steps, Symptom, Trouble};

/// A slowdown is a finding if it adds this share to the average request and this much time, and is this part of all
/// that was added.
const SLOW_SHARE_MIN: f64 = 0.5;
const SLOW_NS_MIN: f64 = 2.0 * MILLISECOND_NS as f64;
const SLOW_PART_MIN: f64 = 0.4;
/// Or if it adds a smaller share all alone, and this much to each span that it hits, in traffic that has not grown.
const MILD_SHARE_MIN: f64 = 0.1;
const MILD_PART_MIN: f64 = 0.7;
const FELT_NS: f64 = 10.0 * MILLISECOND_NS as f64;
/// That must last for this many steps, or for two if it is sharp.
const LASTING_STEPS: usize = 4;
const SHARP_NS: f64 = 50.0 * MILLISECOND_NS as f64;
const SHARP_FACTOR: f64 = 3.0;
/// Or if it adds this much to each span that it hits and this many times the usual, for two steps, however rare those are.
const SEVERE_NS: f64 = 100.0 * MILLISECOND_NS as f64;
const SEVERE_FACTOR: f64 = 2.0;
/// Among many that are slower, it takes this factor to be named at all.
const IN_COMPANY_FACTOR_MIN: f64 = 8.0;
const REFUSALS_MIN: f64 = 3.0;
const TURNED_DOWN_MIN: f64 = 20.0;
const STUCK_REQUESTS_MIN: f64 = 5.0;
/// Calls that harm no request are worth a mention if this share of an edge's have begun to fail.
const NOTABLE_SHARE_MIN: f64 = 0.2;

impl Case<'_> {
    pub(crate) fn hanging(&self) -> Vec<Charge> {
        let (timeline, mut charges) = (&self.fleet.timeline, Vec::new());
        let latest: Steps = timeline.period.iter().rev().take(2).collect();
        for (&service, flow) in &self.requests.served {
            let mut counts = vec![0.0; timeline.seconds.len()];
            let open = flow
                .series
                .iter()
                .map(|it| (it.method, it.held_up(timeline, latest) + it.unended(timeline, &mut counts)));
            let open: Vec<_> = open.collect();
            let amount: f64 = open.iter().map(|(_, open)| open).sum();
            // Of a great many requests, some are always slow.
            let per_second = || flow.over(timeline.recent()).spans / timeline.recent().sum(&timeline.seconds).max(1.0);
            if amount >= STUCK_REQUESTS_MIN && amount >= 0.05 * per_second() {
                let contrast = match flow.stuck() > 0.0 {
                    true => Contrast { hot: latest, calm: timeline.recent() - latest },
                    false => self.fleet.contrast_of(&counts),
                };
                let &(method, _) = open.iter().max_by_key(|(_, open)| *open as u64).expect("some are open");
                let accused = Culprit::new(Party::Service(service), Fault::Hangs, method);
                let culprit = Inquiry { evidence: self.fleet, contrast }.question(accused, Complaint::Waiting(0.0));
                charges.push((culprit, amount, contrast.hot));
            }
        }
        // One request is open in every service on its way.
        let largest = |party| charges.iter().filter(|it| it.0.party == party).map(|it| it.1).fold(0.0, f64::max);
        let charges = by_party(Symptom::Hanging, &charges).into_iter();
        charges.map(|charge| Charge { amount: largest(charge.culprit.party), ..charge }).collect()
    }

    pub(crate) fn dead_entries(&self) -> Vec<Charge> {
        let timeline = &self.fleet.timeline;
        let dead = self.fleet.refusals.iter().filter_map(|(&service, signs)| {
            let counts = self.fleet.without_strays(service, signs);
            let (party, contrast) = (Party::Service(service), self.fleet.contrast_of(&counts));
            let served = Change::new(self.requests.served.get(&service)?, contrast);
            let (amount, method) = (served.lost(&timeline.seconds), served.worst_method(&[])?);
            let is_dead =
                contrast.hot.sum(&counts) >= REFUSALS_MIN && amount >= 0.2 * served.expected(&timeline.seconds);
            let serves_users = self.fleet.has_entries(service) || self.fleet.edges_to(party).next().is_none();
            (is_dead && amount > 0.0 && serves_users)
                .then(|| (Culprit::new(party, Fault::Refuses, method), amount, contrast.hot))
        });
        by_party(Symptom::Outage, &dead.collect::<Vec<_>>())
    }

    /// Those that matter, the largest other, and the share that all add.
    pub(crate) fn slow(&self, expenses: &[Expense]) -> (Vec<Charge>, Option<Charge>, f64) {
        let slowed = || expenses.iter().filter_map(|expense| Some((expense, expense.slowdown.as_ref()?)));
        let parts: Vec<_> = slowed().map(|(expense, it)| (it.culprit.clone(), expense.added_ns, it.hot)).collect();
        let period = self.requests.timeline.period;
        let usual_ns: f64 = expenses.iter().map(|expense| expense.usual_ns).sum();
        let usual_each_ns = usual_ns / period.sum(self.request_counts).max(1.0);
        let all_added_ns: f64 = expenses.iter().map(|expense| expense.added_ns).sum();
        let each_ns = |charge: &Charge| {
            // A spell that has passed must matter to the whole period.
            let is_over = charge.hot.last().zip(period.last()).is_some_and(|(last, end)| last + 1 < end);
            charge.amount / if is_over { period } else { charge.hot }.sum(self.request_counts).max(1.0)
        };
        let matters = |charge: &Charge| {
            if self.factor_in_company(charge, expenses).is_some_and(|factor| factor < IN_COMPANY_FACTOR_MIN) {
                return false;
            }
            let each_ns = each_ns(charge);
            let is_severe = slowed().any(|(_, it)| {
                it.culprit.party == charge.culprit.party
                    && it.slow_steps >= 2
                    && it.rise_ns >= SEVERE_NS.max(SEVERE_FACTOR * it.usual_ns)
            });
            // On a busy machine, or under more traffic, everything takes a little longer.
            let (share, part) = (each_ns / usual_each_ns, charge.amount / all_added_ns);
            let is_felt = slowed().filter(|(_, it)| it.culprit.party == charge.culprit.party).any(|(_, it)| {
                let is_sharp = it.slow_steps >= 2 && it.rise_ns >= SHARP_NS.max(SHARP_FACTOR * it.usual_ns);
                it.calm.len() >= 2 && (is_sharp || it.rise_ns >= FELT_NS && it.slow_steps >= LASTING_STEPS)
            });
            let is_mild = share >= MILD_SHARE_MIN && part >= MILD_PART_MIN && is_felt;
            let is_mild = is_mild && !self.is_busier(charge.hot);
            is_severe || is_mild || share >= SLOW_SHARE_MIN && part >= SLOW_PART_MIN && each_ns >= SLOW_NS_MIN
        };
        let (major, minor): (Vec<_>, Vec<_>) = by_party(Symptom::Slowness, &parts).into_iter().partition(matters);
        let lasting = major.iter().chain(&minor).filter(|charge| charge.hot.has_neighbours());
        let lasting_share = lasting.map(each_ns).sum::<f64>() / usual_each_ns.max(1.0);
        let slight = minor
            .into_iter()
            .filter(|it| it.amount >= 0.5 * MILD_SHARE_MIN * usual_ns)
            .max_by(|a, b| a.amount.total_cmp(&b.amount));
        (major, slight, lasting_share.max(parts.iter().map(|part| part.1).sum::<f64>() / usual_ns.max(1.0)))
    }

    fn is_busier(&self, hot: Steps) -> bool {
        let timeline = &self.requests.timeline;
        let rate = |steps: Steps| steps.sum(self.request_counts) / steps.sum(&timeline.seconds).max(1.0);
        rate(hot) >= 1.5 * rate(timeline.recent() - hot)
    }

    /// Requests that are turned down have no first failure. They are news if they replace some that used to be served.
    pub(crate) fn turned_down(&self) -> Vec<Charge> {
        let (kinds, mut parts) = ([Trouble::Throttled, Trouble::Rejected], Vec::new());
        for (&service, flow) in &self.requests.served {
            let counts: Vec<f64> = flow.steps.iter().map(|it| it.troubled(&kinds).spans).collect();
            let timeline = &self.fleet.timeline;
            let answers_users = || self.fleet.has_entries(service) || self.fleet.is_first_readable(service);
            if timeline.period.sum(&counts) < TURNED_DOWN_MIN || !answers_users() {
                continue;
            }
            // Some are always turned down, so the calm steps are found by what exceeds the least share.
            let share = |step: usize| counts[step] / flow.steps[step].spans.max(1.0);
            let least =
                timeline.all().iter().filter(|&step| flow.steps[step].spans >= 20.0).map(share).fold(1.0, f64::min);
            let extra: Vec<f64> =
                counts.iter().zip(&flow.steps).map(|(count, all)| (count - least * all.spans).max(0.0)).collect();
            let contrast = self.fleet.contrast_of(&extra);
            let change = Change::new(flow, contrast);
            let (count, expected) = (change.excess(&kinds), change.expected(&timeline.seconds));
            if count >= TURNED_DOWN_MIN.max(0.05 * expected) && change.are_displaced_by(count, expected) {
                let is_throttled = change.excess(&kinds[..1]) >= 0.5 * count;
                let fault = if is_throttled { Fault::Throttles } else { Fault::Rejects };
                let mut accused =
                    Culprit::new(Party::Service(service), fault, change.worst_method(&kinds).expect("it has spans"));
                if !is_throttled {
                    accused.doubt(Doubt::BadRequests, TOSS_UP);
                }
                let culprit = Inquiry { evidence: self.fleet, contrast }.question(accused, Complaint::Errors(count));
                parts.push((culprit, count, contrast.hot));
            }
        }
        by_party(Symptom::Rejections, &parts)
    }

    /// Where users' answers cannot be read, a failure that began at the entry, or out of sight, shows only in their sizes.
    pub(crate) fn odd_answers(&self) -> Vec<Charge> {
        let timeline = &self.fleet.timeline;
        let hot = timeline.period.filter(|step| timeline.recent().iter().take_while(|&it| it < step).count() >= 2);
        let contrast = Contrast { hot, calm: timeline.recent() - hot };
        let odd = self.requests.served.iter().filter_map(|(&service, flow)| {
            let change = flow.steps.iter().any(|it| !it.hidden.is_empty()).then(|| Change::new(flow, contrast))?;
            let (count, expected) = change.odd_answers(self.requests, service)?;
            (count >= TURNED_DOWN_MIN.max(0.05 * expected)).then(|| {
                let mut accused = Culprit::new(Party::Service(service), Fault::Errors, change.worst_method(&[])?);
                accused.doubt(Doubt::JudgedBySize, TOSS_UP);
                let mut culprit =
                    Inquiry { evidence: self.fleet, contrast }.question(accused, Complaint::Errors(count));
                // A callee's new sizes bear out failures that were seen, but not other sizes: a new field is passed up too.
                if culprit.doubts().any(|doubt| doubt == Doubt::JudgedBySize) {
                    culprit.doubt(Doubt::JudgedBySize, TOSS_UP);
                }
                Some((culprit, count, hot))
            })?
        });
        by_party(Symptom::OddAnswers, &odd.collect::<Vec<_>>())
    }

    pub(crate) fn harmless(&self) -> Option<(Name, Party, f64)> {
        let timeline = &self.fleet.timeline;
        let failing = self.requests.edges.iter().filter_map(|edge| {
            let counts: Vec<f64> = edge.flow.steps.iter().map(|it| it.troubled(&BROKEN).spans).collect();
            let contrast = (timeline.period.sum(&counts) >= 5.0).then(|| self.fleet.contrast_of(&counts))?;
            let change = Change::new(&edge.flow, contrast);
            Some((
                edge.caller,
                edge.callee,
                change.excess(&BROKEN).min(change.now.troubled(&BROKEN).passed) / change.now.spans.max(1.0),
            ))
        });
        failing.filter(|&(.., share)| share >= NOTABLE_SHARE_MIN).max_by(|a, b| a.2.total_cmp(&b.2))
    }
}
