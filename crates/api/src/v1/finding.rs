//! The one sentence that an overview comes to.
//!
//! News comes first: failures that have risen, then added time, and only then failures that were there before. So a
//! service that always fails a little does not hide the one that broke a minute ago. journal/finding.md has
//! the trials behind the thresholds.

use std::collections::BTreeMap;

use reqpath_records::TraceId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::comparison::Totals;
use super::{FailureGroup, Place, Slowdown};
use crate::text::{count, counted, duration, percent, rate};

/// Failures have risen at this many times the earlier rate, if chance cannot explain it.
const RISEN_FACTOR: f64 = 2.0;
/// High, because hundreds of services each have their chance of a bad patch.
const CHANCE_DEVIATIONS: f64 = 4.0;
/// A rise is not the news in a service with less than this part of the failures of the worst.
const RISEN_SHARE_MIN: f64 = 0.1;
/// A service is slow if its own time has grown by this factor and by this share of the earlier average request,
/// given enough requests to tell.
const SLOW_FACTOR: f64 = 1.5;
const SLOW_ADDED_SHARE_MIN: f64 = 0.1;
const SLOW_REQUESTS_MIN: u64 = 100;
/// Steady failures are still a finding if they are clearly above this share of requests.
const STEADY_FAILED_SHARE_MIN: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Mood {
    Failing,
    Slow,
    Calm,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub mood: Mood,
    /// The guilty service, and its method that has the largest part.
    pub place: Option<Place>,
    /// Goes on from the service's name, if there is one.
    pub headline: String,
    pub detail: String,
    #[schema(value_type = Option<String>)]
    pub example: Option<TraceId>,
}

impl Finding {
    pub(super) fn of(now: &Totals, before: Option<&Totals>, failures: &[FailureGroup], slowdowns: &[Slowdown]) -> Self {
        let suspects = by_service(failures, |group| &group.place, |group| group.share);
        let mut major = suspects.iter().filter(|suspect| suspect.share >= suspects[0].share * RISEN_SHARE_MIN);
        let risen = before.and_then(|before| major.find(|suspect| has_risen(&suspect.groups, now, before)));
        let slowed = by_service(slowdowns, |slowdown| &slowdown.place, |slowdown| slowdown.share);
        let slowest =
            slowed.first().filter(|suspect| before.is_some_and(|before| has_slowed(&suspect.groups, now, before)));
        let tolerated = now.requests.calls as f64 * STEADY_FAILED_SHARE_MIN;
        let fails_often = now.requests.failed as f64 > tolerated + CHANCE_DEVIATIONS * tolerated.sqrt();
        let steady = suspects.first().filter(|_| fails_often);
        // A service that is both slow and failing is reported as failing.
        let steady = steady.filter(|steady| slowest.is_none_or(|slowest| slowest.service == steady.service));
        match (risen.or(steady), slowest) {
            (Some(suspect), _) => failing(now, suspect, suspects.len() - 1),
            (None, Some(suspect)) => slow(suspect),
            (None, None) => calm(now),
        }
    }
}

/// One service's groups, the largest first.
struct Suspect<'a, Group> {
    service: &'a str,
    groups: Vec<&'a Group>,
    share: f64,
}

/// The largest share first. The groups must come in that order too.
fn by_service<G>(groups: &[G], place: fn(&G) -> &Place, share: fn(&G) -> f64) -> Vec<Suspect<'_, G>> {
    let mut services = BTreeMap::new();
    for group in groups {
        let service = &place(group).service;
        let suspect = services.entry(service).or_insert(Suspect { service, groups: Vec::new(), share: 0.0 });
        suspect.groups.push(group);
        suspect.share = (suspect.share + share(group)).min(1.0);
    }
    let mut suspects: Vec<_> = services.into_values().collect();
    suspects.sort_by(|a, b| b.share.total_cmp(&a.share));
    suspects
}

/// The baseline's count is a matter of chance too. If nothing changed, each failure of both periods fell into this one
/// with a probability that only their lengths decide.
fn has_risen(groups: &[&FailureGroup], now: &Totals, before: &Totals) -> bool {
    let [seconds, earlier_seconds] =
        [now, before].map(|totals| totals.requests.calls as f64 / totals.requests.per_second);
    let seen: f64 = groups.iter().map(|group| group.requests).sum();
    let earlier_per_second: f64 = groups.iter().filter_map(|group| group.baseline_per_second).sum();
    let (both, chance) = (seen + earlier_per_second * earlier_seconds, seconds / (seconds + earlier_seconds));
    seen > earlier_per_second * seconds * RISEN_FACTOR
        && seen > both * chance + CHANCE_DEVIATIONS * (both * chance * (1.0 - chance)).sqrt()
}

fn has_slowed(places: &[&Slowdown], now: &Totals, before: &Totals) -> bool {
    let added_ns: f64 = places.iter().map(|place| place.added_ns as f64).sum();
    let own_ns: f64 = places.iter().map(|place| place.mean_ns as f64).sum();
    now.requests.calls.min(before.requests.calls) >= SLOW_REQUESTS_MIN
        && own_ns >= (own_ns - added_ns) * SLOW_FACTOR
        && added_ns >= before.mean_ns as f64 * SLOW_ADDED_SHARE_MIN
}

fn within(place: &Place) -> String {
    if place.outgoing { format!("its outgoing call {}", place.method) } else { place.method.clone() }
}

fn caveat(place: &Place) -> &'static str {
    if place.outgoing { " So the cause may lie in the network, or in a callee that was not observed." } else { "" }
}

fn failing(now: &Totals, suspect: &Suspect<FailureGroup>, other_services: usize) -> Finding {
    let worst = suspect.groups[0];
    let before = worst.baseline_per_second.map_or(String::new(), |before| format!(", against {} before", rate(before)));
    let is_one_of_many = suspect.share < 0.5 && other_services > 1;
    let rest =
        if is_one_of_many { format!(" The rest began in {other_services} other services.") } else { String::new() };
    Finding {
        mood: Mood::Failing,
        place: Some(worst.place.clone()),
        headline: format!("is where {} of {} began", percent(suspect.share), counted(now.requests.failed, "failure")),
        detail: format!(
            "Most often in {}: {} over this period{before}.{}{rest}",
            within(&worst.place),
            rate(worst.per_second),
            caveat(&worst.place)
        ),
        example: worst.examples.first().copied(),
    }
}

fn slow(suspect: &Suspect<Slowdown>) -> Finding {
    let place = &suspect.groups[0].place;
    let added_ns = suspect.groups.iter().map(|slowdown| slowdown.added_ns).sum();
    Finding {
        mood: Mood::Slow,
        place: Some(place.clone()),
        headline: if place.outgoing {
            format!("waits {} longer in the average request", duration(added_ns))
        } else {
            format!("adds {} to the average request", duration(added_ns))
        },
        detail: format!(
            "That is {} of all added time, most of it in {}.{}",
            percent(suspect.share),
            within(place),
            caveat(place)
        ),
        example: None,
    }
}

fn calm(now: &Totals) -> Finding {
    let requests = counted(now.requests.calls, "request");
    let (headline, mut detail) = match (now.requests.calls, now.requests.failed) {
        (0, _) => ("No requests in this period", String::new()),
        (_, 0) => ("No request is failing or slower than before", format!("None of {requests} failed.")),
        (_, failed) => (
            "Nothing new is failing or slow",
            format!("{} of {requests} failed, which is no clear rise.", count(failed)),
        ),
    };
    if now.loose_calls_failed > 0 {
        let loose = counted(now.loose_calls, "call");
        detail =
            format!("{detail} Outside requests, {} of {loose} failed.", count(now.loose_calls_failed)).trim().into();
    }
    Finding { mood: Mood::Calm, place: None, headline: headline.into(), detail, example: None }
}
