//! The one sentence that an overview comes to: the model's verdict in words, or why there is none.

use std::collections::BTreeSet;

use reqpath_blame::{Doubt, Evidence, Fault, Harm, Sign, Steps, Symptom, Unusual, Verdict};
use reqpath_catalog::Harmed;
use reqpath_records::{MILLISECOND_NS, TraceId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::comparison::Totals;
use super::evidence_loader::EvidenceLoader;
use super::{FailureGroup, Place, Slowdown, wording};
use crate::Period;
use crate::text::{count, counted, duration, percent, rate};

/// An all-clear needs this many requests in the period, and a third as many to compare them with.
const REQUESTS_MIN: u64 = 30;
/// Nor is one given if this share of the requests show no outcome, or of the traces lack a silent agent's spans.
const HIDDEN_SHARE_MAX: f64 = 0.8;
const SILENCED_SHARE_MAX: f64 = 0.05;
/// Or if no request has come for this long, when this many were to be expected.
const QUIET_MS_MIN: i64 = 15_000;
const MISSED_REQUESTS_MIN: f64 = 20.0;
/// A sure headline tells apart the failures that never met its culprit, from this share of all on.
const UNMET_SHARE_MIN: f64 = 0.01;
/// It takes this share of the traffic to show that a trouble has eased.
const SHOWING_SHARE_MIN: f64 = 0.1;
/// Or if many places together add this share to the average request, or the median has doubled and grown by this much.
const ADDED_SHARE_MAX: f64 = 0.3;
const MEDIAN_RISE_NS_MIN: i64 = 20 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Mood {
    Failing,
    Slow,
    /// The all-clear.
    Calm,
    /// Nobody is accused, but too little was seen for an all-clear.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub mood: Mood,
    /// The culprit, and its method that has the largest part. A callee that no agent has seen is named by its address.
    pub place: Option<Place>,
    /// Goes on from the culprit's name, if there is one.
    pub headline: String,
    pub detail: String,
    /// False if the headline is a guess, or says that it cannot tell.
    pub sure: bool,
    /// A grade from 0 to 1 and no measured probability. It is sure from 0.7.
    pub confidence: f64,
    /// What the culprit is doing, as a code.
    pub fault: Option<String>,
    /// Where the calls went that it did not answer.
    pub address: Option<String>,
    /// The services that passed its trouble on, the outermost first.
    pub through: Vec<String>,
    /// Who else it may be, if it is not sure.
    pub rivals: Vec<String>,
    /// A request that shows it.
    #[schema(value_type = Option<String>)]
    pub example: Option<TraceId>,
    /// The labels of the culprit's instances that have the trouble, such as `{"version":"2"}`, if its others do not.
    #[serde(default)]
    pub confined_to: Option<std::collections::BTreeMap<String, String>>,
    /// The culprit's release that came within ten minutes before the trouble.
    #[serde(default)]
    pub release: Option<super::Release>,
    /// The sentence of `detail` that says what strained the harmed instances, if something did that came with the harm.
    #[serde(default)]
    pub strain: Option<String>,
}

/// One party of a verdict, with what it takes to tell an incident from a hiccup.
pub struct Suspect {
    pub finding: Finding,
    /// Otherwise its own harm is only slowness, whoever else fails.
    pub is_failing: bool,
    /// It would be sure if no other party had harm.
    pub is_clear: bool,
    /// Users' requests certainly fail, whoever's fault that is.
    pub is_certain: bool,
    /// Otherwise only calls fail that no request depends on.
    pub is_felt: bool,
    /// The period's steps in which it was worse than usual.
    pub hot: Vec<Period>,
    /// The last step before that began, unless it shows only against samples from long before.
    pub last_calm: Option<Period>,
    /// The parties whose trouble may be the same: its callers and callees in any number of hops, and its rivals.
    pub kin: BTreeSet<String>,
    pub harmed: Vec<Harmed>,
    pub harm: Harm,
}

/// All that a finding is made from.
#[derive(Clone)]
pub(super) struct Grounds<'a> {
    pub verdict: &'a Verdict,
    pub evidence_loader: &'a EvidenceLoader,
    pub period: Period,
    pub now: &'a Totals,
    pub before: Option<&'a Totals>,
    pub failures: &'a [FailureGroup],
    pub slowdowns: &'a [Slowdown],
    /// Requests in whose traces no outcome was seen, and traces that lack a silent agent's spans.
    pub hidden_share: f64,
    pub silenced_share: f64,
    /// From the last request to the end of what was asked about.
    pub quiet_ms: i64,
    /// Whether stored traces are out of reach, and whether retention has removed some of the period's.
    pub is_unread: bool,
    pub is_expired: bool,
    /// What only further reads show, which are made for an all-clear.
    pub further_sign: Option<Unusual>,
    /// What else is missing from the period.
    pub blind_spot: Option<String>,
}

fn sentences(parts: impl IntoIterator<Item = Option<String>>) -> String {
    parts.into_iter().flatten().collect::<Vec<_>>().join(" ")
}

fn is_of_time(harm: &Harm) -> bool {
    matches!(harm.symptom, Symptom::Slowness | Symptom::Lag)
}

fn two_digits(amount: f64) -> i64 {
    let unit = 10_f64.powf(amount.log10().floor() - 1.0);
    ((amount / unit).round() * unit) as i64
}

fn describe(Unusual { entry, sign }: Unusual) -> String {
    let to = entry.map_or(String::new(), |(service, method)| format!(" to {service} {method}"));
    match sign {
        Sign::Failing(share) => format!("{} of the requests{to} fail", percent(share)),
        Sign::FailingMore { share, usual_share } => {
            format!("{} of the requests{to} fail, against {} before", percent(share), percent(usual_share))
        }
        Sign::MayFailMore { share, usual_share, most_share } => format!(
            "{} of the requests{to} fail, against {} before, and they are too few to rule out a rise of up to {} of them",
            percent(share),
            percent(usual_share),
            percent(most_share.min(1.0))
        ),
        Sign::OddInstance { instance, share, slower_than_ns } => format!(
            "{} of the requests to {} on {} {}, unlike those to the rest of {}",
            percent(share),
            instance.name(),
            instance.host(),
            slower_than_ns.map_or("fail".into(), |ns| format!("take over {}", duration(ns as i64))),
            instance.service()
        ),
        Sign::Refused(service) => format!("Connections from outside to {service} are refused, which is new"),
        Sign::TurnedDown(share) => format!("{} of the requests{to} are turned down", percent(share)),
        Sign::Redirected(share) => format!("{} of the requests{to} are redirected, which is new", percent(share)),
        Sign::NoLongerRedirected(share) => {
            format!("{} of the requests{to} are not redirected, which is new", percent(share))
        }
        Sign::Diverted(share) => format!("Requests{to} have risen to {} of that service's", percent(share)),
        Sign::NewSizes(share) => format!("{} of the requests{to} get answers of a new size", percent(share)),
        Sign::Unproven(calls) => {
            format!(
                "Cannot tell whether {} failed or hang: an agent may have missed or misread their ends",
                counted(calls as u64, "call")
            )
        }
        Sign::Open(requests) => {
            format!("{}{to} have been open for unusually long", counted(requests as u64, "request"))
        }
        Sign::Slower { mean_ns, usual_ns } => {
            format!("Requests{to} take {}, against {} before", duration(mean_ns as i64), duration(usual_ns as i64))
        }
        Sign::Stalling { requests, from_ns } => {
            format!("{}{to} took over {}, which is new", counted(requests as u64, "request"), duration(from_ns as i64))
        }
        Sign::ShutOut { service, share_left } => format!(
            "Connections to {service} fail before they carry a request, and its requests have fallen to {} of their usual rate, \
             though those connections may be a scanner's or a health check's",
            percent(share_left)
        ),
        Sign::NewAndHeavy => format!("Requests{to} are new and take much time, though the others are as quick as ever"),
        Sign::SkipsCalls { service, callee, share } => {
            format!("{service}, whose answers cannot be read, leaves out {} of its calls to {callee}", percent(share))
        }
        Sign::Idle { service, share_left } => format!(
            "The work that {service} does outside requests has fallen to {} of its usual rate",
            percent(share_left)
        ),
        Sign::LeftWaiting { queue, share } => {
            format!(
                "{} of the messages that are sent to {queue} are not seen to be processed, which is new",
                percent(share)
            )
        }
        Sign::Unprocessed { service, queue } => {
            format!("Messages are still sent to {queue}, but {service} has long stopped processing them")
        }
        Sign::BackgroundFails { service, callee, share } => {
            format!("{} of the calls that {service} makes to {callee} outside requests fail", percent(share))
        }
        Sign::Fewer(share_left) => {
            format!("Requests{to} have fallen to {} of their usual rate", percent(share_left))
        }
    }
}

impl Grounds<'_> {
    pub fn finding(&self) -> Finding {
        self.verdict.headline.as_ref().map_or_else(|| self.nobody(), |harm| self.accuse(harm))
    }

    pub fn suspects(&self) -> Vec<Suspect> {
        let suspect = |harm @ Harm { culprit, .. }: &Harm| Suspect {
            finding: self.accuse(harm),
            is_failing: !is_of_time(harm),
            is_clear: culprit.is_clear(),
            is_certain: self.evidence_loader.fleet.are_failures_certain(harm) && !self.may_be_a_bystander(harm),
            is_felt: harm.symptom != Symptom::FailedCalls,
            hot: self.evidence_loader.each_of(harm.hot()).collect(),
            last_calm: self
                .evidence_loader
                .last_of(harm.calm())
                .filter(|_| (harm.calm() & self.evidence_loader.fleet.timeline.distant).is_empty()),
            kin: {
                let rivals = culprit.doubts().filter(|it| !matches!(it, Doubt::Shared(_))).filter_map(Doubt::rival);
                let in_line = self.evidence_loader.fleet.in_line_with(culprit.party);
                in_line.into_iter().chain(rivals).map(|it| it.to_string()).collect()
            },
            harmed: self.evidence_loader.fleet.harmed_by(harm),
            harm: harm.clone(),
        };
        self.harms().map(suspect).collect()
    }

    /// Whether it fails no more than it did, while another's failures can be why its entries do.
    fn may_be_a_bystander(&self, Harm { culprit, .. }: &Harm) -> bool {
        culprit.doubts().any(|it| it == Doubt::Unchanged)
            && self.harms().any(|it| it.symptom == Symptom::Failures && it.culprit.party != culprit.party)
    }

    fn harms(&self) -> impl Iterator<Item = &Harm> {
        self.verdict.headline.iter().chain(&self.verdict.besides)
    }

    fn accuse(&self, harm @ Harm { culprit, .. }: &Harm) -> Finding {
        let is_other = |it: &&Harm| it.culprit.party != culprit.party;
        let has_new_failures = self.verdict.has_new_failures && !self.harms().take(1).any(|it| is_other(&it));
        let (place, conduct, sure) = (Place::of_culprit(culprit), wording::conduct(culprit), culprit.is_sure());
        let service = place.service.clone();
        let groups = || self.failures.iter().filter(|group| group.place.service == service);
        let slowdowns = || self.slowdowns.iter().filter(|slowdown| slowdown.place.service == service);
        // The figures and the method are those of the culprit's rows in the tables.
        let row = match harm.symptom {
            Symptom::Failures => groups().next().map(|group| &group.place),
            Symptom::Slowness => slowdowns().next().map(|slowdown| &slowdown.place),
            _ => None,
        };
        let place = row.cloned().unwrap_or(place);
        let requests = counted(harm.amount.round() as u64, "request");
        let (claim, figures) = match harm.symptom {
            Symptom::Failures => {
                let share = groups().map(|group| group.share).sum::<f64>().min(1.0);
                let before = groups().map(|group| group.baseline_per_second).sum::<Option<f64>>();
                let before = before.map_or(String::new(), |before| format!(", against {} before", rate(before)));
                let failed = counted(self.now.requests.failed, "failure");
                let per_second = rate(groups().map(|group| group.per_second).sum());
                (
                    match harm.unmet.filter(|&(unmet, _)| sure && unmet * share >= UNMET_SHARE_MIN) {
                        Some((unmet, caller)) if unmet > 0.5 => format!(
                            "{conduct}, and {} of {failed} began there or in {caller}, which depends on it",
                            percent(share)
                        ),
                        Some((unmet, caller)) => format!(
                            "is where {} of {failed} began, and another {} began there or in {caller}",
                            percent((1.0 - unmet) * share),
                            percent(unmet * share)
                        ),
                        None => {
                            format!("{} where {} of {failed} began", if sure { "is" } else { "may be" }, percent(share))
                        }
                    },
                    Some(format!(
                        "That is {per_second} over this period{before}, and the largest part is in {}.",
                        place.method
                    )),
                )
            }
            Symptom::Slowness => {
                let added = duration(slowdowns().map(|slowdown| slowdown.added_ns).sum());
                let share = percent(slowdowns().map(|slowdown| slowdown.share).sum::<f64>().min(1.0));
                let (method, average) = (&place.method, format!("{added} to the average request"));
                match self.evidence_loader.fleet.tail_of(harm) {
                    Some(tail) => (
                        format!(
                            "{} {} of the requests to {} {} take about {}",
                            if sure { "makes" } else { "may make" },
                            percent(tail.share),
                            tail.service,
                            tail.method,
                            duration(two_digits(tail.duration_ns))
                        ),
                        Some(format!(
                            "It adds {average}, which is {share} of all added time, and the largest part is in {method}."
                        )),
                    ),
                    None => (
                        format!("{} {average}", if sure { "adds" } else { "may add" }),
                        Some(format!("That is {share} of all added time, and the largest part is in {method}.")),
                    ),
                }
            }
            Symptom::Hanging => (
                match harm.unmet.filter(|_| sure) {
                    Some((_, caller)) => format!("holds {requests} open, there or in {caller}"),
                    None => format!("{} {requests} open", if sure { "holds" } else { "may hold" }),
                },
                Some(format!("Most wait for {}. They are in no trace until they end.", place.method)),
            ),
            Symptom::FailedMessages => (
                format!("{} why {} failed", if sure { "is" } else { "may be" }, counted(harm.amount as u64, "message")),
                None,
            ),
            Symptom::Backlog => (
                format!(
                    "{} why about {} not been processed",
                    if sure { "is" } else { "may be" },
                    counted(harm.amount as u64, "message") + " have"
                ),
                Some("They are still sent, but are hardly taken up any more.".into()),
            ),
            Symptom::Lag => (
                format!(
                    "{} why about {} late",
                    if sure { "is" } else { "may be" },
                    counted(harm.amount as u64, "message") + " are"
                ),
                Some("Their wait in the queue grew, since their consumer did not keep up.".into()),
            ),
            Symptom::FailedCalls => (
                format!(
                    "{} why {} did not succeed",
                    if sure { "is" } else { "may be" },
                    counted(harm.amount as u64, "call")
                ),
                Some(sentences([
                    (!self.verdict.has_late_failures && self.now.requests.calls > 0)
                        .then(|| "Users' requests still succeed.".into()),
                    self.harmless(),
                ])),
            ),
            Symptom::Outage => (format!("has missed about {requests}"), None),
            Symptom::Rejections => (
                format!("{} why {requests} were turned down", if sure { "is" } else { "may be" }),
                Some(format!("Most often in {}.", place.method)),
            ),
        };
        let is_plain = matches!(
            (harm.symptom, culprit.fault),
            (Symptom::Failures | Symptom::FailedCalls, Fault::Errors) | (Symptom::Slowness | Symptom::Lag, Fault::Slow)
        );
        let conduct = if is_plain || claim.starts_with(&conduct) { String::new() } else { format!(": it {conduct}") };
        let through: Vec<String> = culprit.through.iter().map(ToString::to_string).collect();
        let unsaid = culprit.doubts().map(wording::doubt);
        let hedge = wording::hedge(culprit);
        let unsaid: Vec<_> = unsaid.filter(|doubt| !hedge.contains(doubt)).take(3).collect();

        let detail = sentences([
            figures,
            (!through.is_empty()).then(|| format!("It shows as trouble in {}.", through.join(", then "))),
            (!unsaid.is_empty()).then(|| format!("Note that {}.", unsaid.join("; "))),
            self.easing(harm.hot()),
            self.harms()
                .find(is_other)
                .map(|it| format!("Besides, {} {}.", it.culprit.party, wording::conduct(&it.culprit))),
            self.quiet().map(|quiet| format!("{quiet}.")),
        ]);
        let rivals = culprit.doubts().filter(|_| !sure).filter_map(|doubt| doubt.rival());
        Finding {
            mood: if is_of_time(harm) && !has_new_failures { Mood::Slow } else { Mood::Failing },
            headline: format!("{claim}{conduct}{hedge}"),
            detail,
            sure,
            confidence: culprit.confidence(),
            fault: Some(wording::fault(culprit.fault).0.into()),
            address: culprit.address.map(|address| address.to_string()),
            through,
            rivals: rivals.map(|rival| rival.to_string()).collect(),
            example: groups()
                .find_map(|group| group.examples.first().copied())
                .filter(|_| harm.symptom == Symptom::Failures),
            place: Some(place),
            confined_to: None,
            release: None,
            strain: None,
        }
    }

    /// A pause is no end, as between the crashes of a loop, and nor is a fall from a peak. It takes requests to show either.
    fn easing(&self, hot: Steps) -> Option<String> {
        let Evidence { timeline, requests, .. } = self.evidence_loader.case().requests;
        let since_ms = Some(self.period.until_ms - self.evidence_loader.last_of(hot)?.until_ms)
            .filter(|&ms| ms >= QUIET_MS_MIN)?;
        let rate = |steps: Steps| steps.sum(requests) / timeline.length(steps);
        let (time, later) = (duration(since_ms * MILLISECOND_NS), timeline.period.after(hot.last()?));
        let state = if hot.has_gaps() { "comes and goes, and has" } else { "has" };
        Some(match since_ms - self.quiet_ms >= QUIET_MS_MIN && rate(later) >= SHOWING_SHARE_MIN * rate(hot) {
            true => format!("It {state} eased or paused for the period's last {time}."),
            false => format!("Too little has been seen in the last {time} to tell whether it goes on."),
        })
    }

    fn harmless(&self) -> Option<String> {
        let (caller, callee, share) = self.verdict.harmless?;
        Some(format!(
            "{} of the calls from {caller} to {callee} fail, with no harm to requests that can be seen.",
            percent(share)
        ))
    }

    fn quiet(&self) -> Option<String> {
        let per_second = self.before.map_or(0.0, |before| before.requests.per_second).max(self.now.requests.per_second);
        (self.quiet_ms >= QUIET_MS_MIN && per_second * self.quiet_ms as f64 / 1e3 >= MISSED_REQUESTS_MIN)
            .then(|| format!("No request has arrived for {}", duration(self.quiet_ms.saturating_mul(MILLISECOND_NS))))
    }

    /// What is missing from the period, if that could hide an incident.
    pub fn missing(&self) -> Option<&str> {
        Some(match () {
            () if self.silenced_share > SILENCED_SHARE_MAX => "an agent was silent",
            () if self.is_unread || self.is_expired => "some traces are out of reach",
            () if let Some(why) = &self.blind_spot => why,
            () if self.evidence_loader.lacks_open_requests => "open requests are out of reach",
            () => return None,
        })
    }

    /// Why there can be no all-clear.
    fn blindness(&self) -> Option<String> {
        let (now, before) = (self.now.requests, self.before.map(|before| before.requests));
        let medians_ns = now.p50_ns.zip(before.and_then(|before| before.p50_ns));
        let why = match now.calls {
            0 => "No requests in this period",
            _ if self.quiet().is_some() => return self.quiet(),
            _ if let Some(unusual) = self.verdict.unusual.or(self.further_sign) => return Some(describe(unusual)),
            _ if self.verdict.has_late_failures => "Some requests fail, but too few to be sure that something broke",
            _ if self.hidden_share > HIDDEN_SHARE_MAX => {
                "Cannot tell whether requests fail: their answers cannot be read"
            }
            _ if let Some(why) = self.missing() => return Some(format!("Nothing is seen to be wrong, but {why}")),
            1..REQUESTS_MIN => "Too few requests to tell",
            _ if before.is_none_or(|before| 3 * before.calls < REQUESTS_MIN) => {
                "Too few earlier requests to tell whether these are slow"
            }
            _ if self.verdict.is_slower
                || self.verdict.added_share >= ADDED_SHARE_MAX
                || medians_ns.is_some_and(|(now, before)| now >= 2 * before && now - before >= MEDIAN_RISE_NS_MIN) =>
            {
                "Requests take longer than before, but no service is clearly at fault"
            }
            _ => return None,
        };
        Some(why.into())
    }

    fn nobody(&self) -> Finding {
        let Totals { requests, hidden_requests, loose_calls, loose_calls_failed, .. } = *self.now;
        let all = counted(requests.calls, "request");
        let detail = sentences([
            match (requests.calls, requests.failed) {
                (0, _) => None,
                (_, 0) if hidden_requests > 0 => Some(format!("None of {all} was seen to fail.")),
                (_, 0) => Some(format!("None of {all} failed.")),
                (_, failed) if self.verdict.unusual.is_some() => Some(format!("{} of {all} failed.", count(failed))),
                (_, failed) => Some(format!("{} of {all} failed, which is no clear rise.", count(failed))),
            },
            self.failures
                .first()
                .filter(|_| self.verdict.has_late_failures)
                .map(|group| format!("The largest part, {}, began in {}.", percent(group.share), group.place)),
            (hidden_requests > 0).then(|| {
                format!("The answers to {} cannot be read, so those are judged by their calls.", count(hidden_requests))
            }),
            self.harmless(),
            self.verdict.slight.map(|slight| match self.verdict.added_share >= ADDED_SHARE_MAX {
                true => format!("{slight} has the largest part in the added time."),
                false => format!("{slight} is a little slower than it was."),
            }),
            (loose_calls_failed > 0).then(|| {
                format!("Outside requests, {} of {} failed.", count(loose_calls_failed), counted(loose_calls, "call"))
            }),
        ]);
        let blindness = self.blindness();
        let all_clear = if requests.failed == 0 && self.verdict.slight.is_none() {
            "No request is failing or slower than before"
        } else {
            "Nothing new is failing or slow"
        };
        Finding {
            mood: if blindness.is_some() { Mood::Unknown } else { Mood::Calm },
            sure: blindness.is_none(),
            confidence: if blindness.is_some() { 0.0 } else { 1.0 },
            headline: blindness.unwrap_or(all_clear.into()),
            detail,
            place: None,
            fault: None,
            address: None,
            through: Vec::new(),
            rivals: Vec::new(),
            example: None,
            confined_to: None,
            release: None,
            strain: None,
        }
    }
}
