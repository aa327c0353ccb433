//! When a run of verdicts becomes an incident. It reads no clock.
//!
//! A verdict may be wrong once, or right about a hiccup that nobody should be woken for. A hiccup stays in view for as
//! long as the period that is judged, so seeing it again proves nothing. Anything short of certain failures of users'
//! requests must therefore harm requests that began well after it was first seen, or else outlast the period.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_api::Period;
use reqpath_catalog::Charge;
use serde::{Deserialize, Serialize};

use super::echoes::is_foremost;

/// A look takes in this much at least, and up to a roll-up's grain more. The long one is for services with few requests.
pub(super) const REACHES_MS: [i64; 2] = [12_000, 120_000];
pub(super) const GRAIN_MS: i64 = 10_000;
/// Harm goes on if it shows in a step that began at least this part of a reach after it was first seen.
const GOES_ON_PARTS: i64 = 3;
/// A hiccup can touch two steps.
const LASTING_STEPS_MIN: usize = 3;
/// Whatever makes an incident must be seen twice, this far apart.
const CONFIRMED_AFTER_MS: i64 = 1_500;
/// An incident keeps its service, so certain failures wait this long for blame that may still move. With the second look that
/// is under the shortest reach, so they are still in view.
const SETTLES_WITHIN_MS: i64 = 8_000;
/// Nobody is woken for harm that has not shown for this long.
const OVER_AFTER_MS: i64 = 60_000;
/// Two rivals may be accused by turns.
const LOOKS_MISSED_MAX: u32 = 2;

#[derive(Clone, Default)]
pub(super) struct Accused {
    pub charge: Charge,
    /// Its harm is users' requests that have failed, and not such as may yet end well.
    pub has_failed_requests: bool,
    /// It would be sure if nobody else were accused.
    pub is_clear: bool,
    /// Users' requests certainly fail, whoever's fault that is.
    pub is_certain: bool,
    /// Waiting is unlikely to move the blame.
    pub is_settled: bool,
    /// Users' requests or messages that began after this time are harmed.
    pub felt_after_ms: Option<i64>,
    /// The steps within which its harm began. `None` if it is no worse than it was.
    pub onset: Option<Period>,
    /// The look's steps that have its harm.
    pub hot: Vec<Period>,
    /// The last step before its harm, unless that is older than the steps before the period.
    pub last_calm: Option<Period>,
    /// The services that pass its trouble on.
    pub through: Vec<String>,
    /// The parties whose trouble may be the same.
    pub kin: BTreeSet<String>,
}

/// The verdict on a period.
pub(super) struct Look {
    pub period: Period,
    /// The gravest first.
    pub accused: Vec<Accused>,
    pub is_all_clear: bool,
    pub is_blind: bool,
    /// Otherwise some stored traces were out of reach.
    pub is_whole: bool,
    pub requests: u64,
}

/// Follows the services that looks of one reach accuse, and that have no incident.
#[derive(Serialize, Deserialize)]
pub(super) struct Suspicion {
    reach_ms: i64,
    /// By service, since in a large fleet somebody always has a hiccup.
    sightings: BTreeMap<String, Sighting>,
}

#[derive(Serialize, Deserialize)]
struct Sighting {
    first_ms: i64,
    /// Since when it has been surely failing, or has gone on.
    proven_ms: Option<i64>,
    looks_missed: u32,
}

pub(super) fn since_ms(time_ms: i64) -> i64 {
    time_ms.div_euclid(GRAIN_MS) * GRAIN_MS
}

impl Accused {
    pub fn is_over(&self, now_ms: i64) -> bool {
        self.hot.last().is_some_and(|step| now_ms - step.until_ms > OVER_AFTER_MS)
    }

    /// Whether it harms requests that began well after it was first seen, by looks of this reach.
    pub fn goes_on_since(&self, first_ms: i64, reach_ms: i64) -> bool {
        self.felt_after_ms >= Some(first_ms + reach_ms / GOES_ON_PARTS)
    }

    /// The same rules for a late look. Its traces are all in, so a second would see no more.
    pub fn was_an_incident(&self) -> bool {
        let has_failed = self.has_failed_requests && self.is_clear || self.is_certain;
        let mut runs = self.hot.chunk_by(|step, next| step.until_ms == next.since_ms);
        self.felt_after_ms.is_some() && (has_failed || runs.any(|run| run.len() >= LASTING_STEPS_MIN))
    }
}

impl Suspicion {
    pub fn new(reach_ms: i64) -> Self {
        Suspicion { reach_ms, sightings: BTreeMap::new() }
    }

    /// It leaves out every step that began before `after_ms`.
    pub fn period(&self, now_ms: i64, after_ms: i64) -> Option<Period> {
        let since_ms = since_ms((now_ms - self.reach_ms).max(after_ms + GRAIN_MS - 1));
        (since_ms < now_ms).then_some(Period { since_ms, until_ms: now_ms })
    }

    /// Gives those for whom this makes an incident, the gravest first.
    pub fn weigh(&mut self, look: Look) -> Vec<Accused> {
        let now_ms = look.period.until_ms;
        if look.accused.is_empty() {
            self.sightings.clear();
        }
        let (mut before, mut culprits) = (std::mem::take(&mut self.sightings), Vec::new());
        for (at, accused @ Accused { charge, .. }) in look.accused.iter().enumerate() {
            if self.sightings.contains_key(&charge.service) {
                continue;
            }
            let (first_ms, proven_ms) =
                before.remove(&charge.service).map_or((now_ms, None), |it| (it.first_ms, it.proven_ms));
            let is_foremost = is_foremost(&look.accused, at);
            let is_proven = accused.has_failed_requests && charge.is_sure
                || accused.is_certain && (accused.is_settled || now_ms - first_ms >= SETTLES_WITHIN_MS)
                || accused.goes_on_since(first_ms, self.reach_ms);
            let proven_ms = (is_foremost && is_proven).then(|| proven_ms.unwrap_or(now_ms));
            let has_lasted = is_foremost && now_ms - first_ms > self.reach_ms + GRAIN_MS && !accused.is_over(now_ms);
            if has_lasted || proven_ms.is_some_and(|it| now_ms - it >= CONFIRMED_AFTER_MS) {
                culprits.push(accused.clone());
            }
            self.sightings.insert(charge.service.clone(), Sighting { first_ms, proven_ms, looks_missed: 0 });
        }
        for (service, missed) in before.into_iter().filter(|(_, it)| it.looks_missed < LOOKS_MISSED_MAX) {
            self.sightings
                .insert(service, Sighting { proven_ms: None, looks_missed: missed.looks_missed + 1, ..missed });
        }
        culprits
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A letter for each look, 2 s apart: sure failures of `A` or `B`, hedged ones of `a`, a `J`ob's, `S`low, `.` all
    /// clear, or `?`.
    pub fn looks(letters: &str) -> impl Iterator<Item = Look> {
        (0..).zip(letters.chars()).map(|(step, letter)| Look {
            period: Period { since_ms: 2_000 * step - 12_000, until_ms: 2_000 * step },
            accused: Vec::from_iter(letter.is_alphabetic().then(|| accused(letter))),
            is_all_clear: letter == '.',
            is_blind: false,
            is_whole: true,
            requests: 500,
        })
    }

    pub fn accused(letter: char) -> Accused {
        let (service, is_sure) = (letter.to_uppercase().collect(), letter.is_uppercase());
        let charge = Charge { service, is_failing: letter != 'S', is_sure, ..Charge::default() };
        Accused { charge, has_failed_requests: !"JS".contains(letter), is_clear: is_sure, ..Accused::default() }
    }

    fn declared_at(letters: &str) -> Option<usize> {
        let mut suspicion = Suspicion::new(REACHES_MS[0]);
        looks(letters).position(|look| !suspicion.weigh(look).is_empty())
    }

    #[test]
    fn sure_failures_are_declared_at_the_second_look_and_the_rest_only_if_they_outlast_a_hiccup() {
        assert_eq!([".AA", "aAA", "A.A.A", "ABAB"].map(declared_at), [Some(2), Some(2), None, None]);
        let hiccup = "S".repeat(12);
        assert_eq!(declared_at(&[&*hiccup; 3].join(".")), None);
        assert_eq!(["S", "a", "J"].map(|letter| declared_at(&letter.repeat(20))), [Some(12); 3]);
    }

    #[test]
    fn certain_failures_wait_only_for_blame_that_may_move_and_not_for_long() {
        let declared_at = |is_settled| {
            let mut suspicion = Suspicion::new(REACHES_MS[0]);
            looks(&"a".repeat(12)).position(|mut look| {
                (look.accused[0].is_certain, look.accused[0].is_settled) = (true, is_settled);
                !suspicion.weigh(look).is_empty()
            })
        };
        assert_eq!([true, false].map(declared_at), [Some(1), Some(5)]);
    }

    #[test]
    fn hiccups_of_one_service_after_another_are_no_incident_but_two_rivals_by_turns_are() {
        assert_eq!(declared_at(&["a", "b", "c"].map(|letter| letter.repeat(11)).concat().repeat(3)), None);
        assert_eq!(declared_at(&"ab".repeat(10)), Some(12));
    }

    #[test]
    fn harm_that_is_long_over_is_not_declared_for_staying_in_view() {
        for (until_ms, is_declared) in [(20_000, false), (100_000, true)] {
            let mut suspicion = Suspicion::new(REACHES_MS[1]);
            let declared = looks(&"S".repeat(70)).find_map(|mut look| {
                look.accused[0].hot = vec![Period { since_ms: until_ms - GRAIN_MS, until_ms }];
                suspicion.weigh(look).pop()
            });
            assert_eq!(declared.is_some(), is_declared);
        }
    }

    #[test]
    fn a_slowdown_is_declared_once_later_requests_are_slow_too() {
        let declared_at = |last_hot_ms: i64| {
            let mut suspicion = Suspicion::new(REACHES_MS[0]);
            looks(&"S".repeat(12)).position(|mut look| {
                look.accused[0].felt_after_ms = Some(last_hot_ms.min(since_ms(look.period.until_ms - 2_000)));
                !suspicion.weigh(look).is_empty()
            })
        };
        assert_eq!([0, 10_000].map(declared_at), [None, Some(7)]);
    }
}
