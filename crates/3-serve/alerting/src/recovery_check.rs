//! When an incident is over: once the figures that it harmed are back. It reads no clock.

use std::mem::discriminant;

use reqpath_api::Period;
use reqpath_blame::Recovery;
use reqpath_catalog::{Charge, EndReason, Ending, Harmed, Ill, Indicator, Severity, Subject};
use serde::{Deserialize, Serialize};

use super::echoes::is_foremost;
use super::judge::{Accused, GRAIN_MS, Look, REACHES_MS, since_ms};
use super::overflow;

const CLEAR_FOR_MS: i64 = 10_000;
/// By then no look holds the time in which it was last seen.
const GIVES_WAY_AFTER_MS: i64 = REACHES_MS[0] + GRAIN_MS;
/// Without an all-clear, an incident ends when it has not been seen for this long: with enough requests to tell, and without.
const UNSEEN_FOR_MS: [i64; 2] = [60_000, 300_000];
const MANY_REQUESTS: u64 = 100;
/// The end of an incident says so if this share of requests may still be harmed.
const TOLD_BOUND_MIN: f64 = 0.01;
const CUT_OFF_SHARE: f64 = 0.8;
/// A database may harm every entry of a fleet. Its own figures and those of the busiest stand for the rest.
pub(super) const HARMED_MAX: usize = 48;

#[derive(Serialize, Deserialize)]
pub(super) struct RecoveryCheck {
    /// The end of its last look. That is in the past while it catches up with time that nobody watched.
    pub looked_ms: i64,
    seen_ms: i64,
    harmed_until_ms: i64,
    /// The end of the last step in which any harm of its culprit was seen.
    clear_since_ms: i64,
    /// The same without the harm of its entries, which may be another's.
    culprit_clear_since_ms: i64,
    /// The end of a step that held only the harm's last moment. One failure there would pass for a rest for a minute.
    trailing_until_ms: i64,
    /// The end of the last step with the harm that it was accused of, if this watch has seen that.
    accused_until_ms: Option<i64>,
    /// When one of its culprit's own figures was last higher than usual.
    raised_ms: Option<i64>,
    /// Since when another service has clearly been accused at every look.
    rival_since_ms: Option<i64>,
    /// Since when a warning's culprit has been accused of failures at every look.
    failing_since_ms: Option<i64>,
    /// When its harm ended, if it waits only for enough requests to prove that.
    pub abated_ms: Option<i64>,
}

/// One of an incident's figures at one look.
#[derive(Clone, Copy)]
pub(super) struct Check {
    pub recovery: Recovery,
    pub last_hot: Option<Period>,
    pub trailing: Option<Period>,
    pub is_anothers: bool,
    pub rest: Option<f64>,
    pub bound: Option<f64>,
}

type Figure<'a> = (&'a Harmed, &'a Check);

pub(super) enum Turn {
    /// It has become sure, graver or narrowed to some of the culprit's instances, or has harmed more or eased.
    Revised(Box<Charge>),
    /// With the least share of requests whose harm would have shown, if that is worth telling.
    Ended(Ending, Option<f64>),
}

fn is_of_time(indicator: &Indicator) -> bool {
    matches!(indicator.ill, Ill::Slow | Ill::Stalled(_))
}

pub(super) fn is_at_entry(harmed: &Harmed) -> bool {
    matches!(harmed.indicator.subject, Subject::Entry(..))
}

/// Those with many requests speak for the rest. But a mean is soon back by luck if few requests were slow.
fn have_reached(level: Recovery, figures: &[Figure]) -> bool {
    let speaks_for = |one: &Indicator, other: &Indicator| {
        is_of_time(one) == is_of_time(other) && (one.ill != Ill::Slow || other.ill == Ill::Slow)
    };
    figures.iter().all(|(harmed, check)| {
        let mut proven = figures.iter().filter(|(_, check)| check.recovery <= level);
        check.recovery < Recovery::Raised && proven.any(|(it, _)| speaks_for(&it.indicator, &harmed.indicator))
    })
}

/// Whether the entries' harm showed in the culprit's own figures, and it has since served many requests well.
fn is_mended(figures: &[Figure]) -> bool {
    let (entries, own): (Vec<Figure>, Vec<_>) = figures.iter().partition(|it| is_at_entry(it.0));
    let accounts_for = |own: &Harmed, entry: &Harmed| {
        discriminant(&own.indicator.ill) == discriminant(&entry.indicator.ill)
            && 2.0 * (own.risen_to - own.usual) >= entry.risen_to - entry.usual
    };
    own.iter().any(|own| entries.iter().any(|entry| accounts_for(own.0, entry.0)))
        && have_reached(Recovery::Ceased, &own)
}

impl Accused {
    /// Whether it fails most requests of every entry that an incident has harmed, so that few are left to reach that culprit.
    fn cuts_off(&self, incident: &Charge) -> bool {
        let is_failed = |entry: &Harmed| {
            let failures = Indicator { ill: Ill::Failed, ..entry.indicator.clone() };
            self.charge.harmed.iter().any(|it| it.indicator == failures && it.risen_to >= CUT_OFF_SHARE)
        };
        incident.harmed.iter().filter(|it| is_at_entry(it)).map(is_failed).min() == Some(true)
    }

    fn explains(&self, indicator: &Indicator) -> bool {
        self.charge.harmed.iter().any(|Harmed { indicator: own, .. }| {
            own.subject == indicator.subject && (own.ill == indicator.ill || is_of_time(own) && is_of_time(indicator))
        })
    }
}

impl RecoveryCheck {
    pub fn new(harmed_until_ms: i64, now_ms: i64) -> Self {
        RecoveryCheck {
            looked_ms: now_ms,
            seen_ms: now_ms,
            harmed_until_ms,
            clear_since_ms: harmed_until_ms,
            culprit_clear_since_ms: harmed_until_ms,
            trailing_until_ms: i64::MIN,
            accused_until_ms: None,
            raised_ms: None,
            rival_since_ms: None,
            failing_since_ms: None,
            abated_ms: None,
        }
    }

    /// Time that was not watched, and whose traces are not in yet, brings the end no nearer.
    pub fn pass_over(&mut self, until_ms: i64) {
        let unwatched_ms = until_ms - std::mem::replace(&mut self.looked_ms, until_ms);
        let times_ms =
            [&mut self.raised_ms, &mut self.rival_since_ms, &mut self.failing_since_ms].into_iter().flatten();
        times_ms.chain([&mut self.seen_ms]).for_each(|time_ms| *time_ms += unwatched_ms);
    }

    /// It grows for as long as nothing is seen, so that few requests can tell too.
    pub fn period(&self, now_ms: i64) -> Period {
        let clear_since_ms = self.clear_since_ms.max(self.trailing_until_ms);
        Period { since_ms: since_ms(clear_since_ms.min(now_ms - REACHES_MS[0])), until_ms: now_ms }
    }

    /// That in which the culprit's own figures are read, if it is longer. A rare route's need the time to show that it
    /// is fixed.
    pub fn culprits_period(&self, now_ms: i64) -> Option<Period> {
        let has_trailed = self.culprit_clear_since_ms + GRAIN_MS == self.trailing_until_ms;
        let clear_since_ms = if has_trailed { self.trailing_until_ms } else { self.culprit_clear_since_ms };
        let since_ms = since_ms(clear_since_ms.max(now_ms - UNSEEN_FOR_MS[1]));
        (since_ms < self.period(now_ms).since_ms).then_some(Period { since_ms, until_ms: now_ms })
    }

    /// There is a check for each figure that the incident has harmed.
    pub fn weigh(&mut self, declared: &Charge, look: &Look, checks: &[Check]) -> Option<Turn> {
        let now_ms = look.period.until_ms;
        self.looked_ms = now_ms;
        // Errors that it has always had are not this incident's.
        let is_own = |it: &&Accused| it.charge.service == declared.service;
        let own = look.accused.iter().find(is_own).filter(|it| !it.hot.is_empty() || declared.harmed.is_empty());
        let rival = look.accused.iter().find(|it| it.is_clear && !is_own(it));
        self.rival_since_ms = rival.map(|_| self.rival_since_ms.unwrap_or(now_ms));
        let failing = own.filter(|it| declared.severity() < it.charge.severity());
        self.failing_since_ms = failing.map(|_| self.failing_since_ms.unwrap_or(now_ms));
        let (warnings, figures, are_some_anothers) = sort_out(declared, look, checks);
        self.abated_ms = None;
        let worst = figures.iter().map(|(_, check)| check.recovery).max();
        if own.is_some() || worst == Some(Recovery::Harmed) {
            let hot = figures.iter().filter_map(|(_, check)| check.last_hot).map(|step| step.until_ms).max();
            let accused = own.map(|it| it.hot.last().map_or(now_ms, |step| step.until_ms));
            [self.harmed_until_ms, self.clear_since_ms] =
                [hot.or(accused), hot.max(accused)].map(|it| it.unwrap_or(now_ms).min(now_ms));
            let at_culprit = figures.iter().filter(|it| !is_at_entry(it.0)).filter_map(|(_, check)| check.last_hot);
            let at_culprit = at_culprit.map(|step| step.until_ms).max().max(accused);
            self.culprit_clear_since_ms = at_culprit.map_or(self.culprit_clear_since_ms, |it| it.min(now_ms));
            let trailing = figures.iter().filter_map(|(_, check)| check.trailing).map(|step| step.until_ms);
            self.trailing_until_ms = trailing.max().unwrap_or(i64::MIN);
            self.accused_until_ms = self.accused_until_ms.max(accused);
            self.seen_ms = now_ms;
            let mut charge = declared.clone();
            for harmed in &mut charge.harmed {
                let rest = figures.iter().find(|it| it.0 == harmed).and_then(|(_, check)| check.rest);
                harmed.risen_to = rest.unwrap_or(harmed.risen_to);
            }
            let is_foremost =
                look.accused.iter().position(|it| is_own(&it)).is_some_and(|at| is_foremost(&look.accused, at));
            let is_graver = failing
                .zip(self.failing_since_ms)
                .is_some_and(|(own, since_ms)| own.fails_for_sure() || own.goes_on_since(since_ms, REACHES_MS[0]));
            let charge = own.and_then(|own| revised(&charge, &own.charge, is_foremost, is_graver)).unwrap_or(charge);
            return (charge != *declared).then(|| Turn::Revised(Box::new(charge)));
        }
        let has_rival = !look.is_blind && self.rival_since_ms.is_some_and(|it| now_ms - it >= GIVES_WAY_AFTER_MS);
        // Entries are well again while a breaker keeps their requests from a callee that they can do without.
        let of_culprit = figures.iter().filter(|it| !is_at_entry(it.0)).map(|(_, check)| check.recovery);
        let is_untried = of_culprit.min() == Some(Recovery::Quiet);
        if figures.iter().any(|(harmed, check)| !is_at_entry(harmed) && check.recovery == Recovery::Raised) {
            self.raised_ms = Some(now_ms);
        }
        // A rest that is barely beyond chance dips under that at some look.
        let has_settled = self.raised_ms.is_none_or(|it| now_ms - it >= GIVES_WAY_AFTER_MS);
        let (after_ms, reason) = match () {
            // A backlog has no such figures, and nor has what was never better. Another's trouble takes their all-clear away.
            () if declared.harmed.is_empty() && has_rival => (GIVES_WAY_AFTER_MS, EndReason::NoLongerSeen),
            () if declared.harmed.is_empty() && !look.is_all_clear => {
                (UNSEEN_FOR_MS[usize::from(look.requests < MANY_REQUESTS)], EndReason::NoLongerSeen)
            }
            () if !have_reached(Recovery::Back, &figures) || is_untried || look.is_blind => {
                let is_cut_off =
                    has_rival && worst < Some(Recovery::Raised) && rival.is_some_and(|it| it.cuts_off(declared));
                let is_told = is_cut_off || has_settled && have_reached(Recovery::Ceased, &figures);
                (UNSEEN_FOR_MS[usize::from(!is_told)], EndReason::NoLongerSeen)
            }
            () if are_some_anothers => (GIVES_WAY_AFTER_MS, EndReason::NoLongerSeen),
            () => (CLEAR_FOR_MS, EndReason::AllClear),
        };
        let has_abated = !figures.is_empty() && have_reached(Recovery::Ceased, &figures) && !look.is_blind;
        self.abated_ms = (has_abated && now_ms - self.seen_ms >= CLEAR_FOR_MS).then_some(self.harmed_until_ms);
        let is_warned = warnings.iter().any(|(_, check)| check.recovery >= Recovery::Raised);
        let (after_ms, reason) =
            if is_warned { (after_ms.max(UNSEEN_FOR_MS[0]), EndReason::NoLongerSeen) } else { (after_ms, reason) };
        // A rest that was too faint to accuse anyone can pause for half a minute by chance.
        let had_rest = self.accused_until_ms.is_some_and(|it| self.culprit_clear_since_ms > it + GRAIN_MS);
        let after_ms = if had_rest { after_ms.max(UNSEEN_FOR_MS[0]) } else { after_ms };
        let bound = figures.iter().filter_map(|(_, check)| check.bound).reduce(f64::min);
        let bound = bound.filter(|&share| share >= TOLD_BOUND_MIN);
        (now_ms - self.seen_ms >= after_ms)
            .then_some(Turn::Ended(Ending { until_ms: self.harmed_until_ms, reason }, bound))
    }
}

/// An incident's figures that are only warnings, those that must be back, and whether others are left to another's fault.
///
/// Only an entry's can be another's, and only if the culprit has a figure of its own that bounds the harm which is left.
fn sort_out<'a>(declared: &'a Charge, look: &Look, checks: &'a [Check]) -> (Vec<Figure<'a>>, Vec<Figure<'a>>, bool) {
    let all = declared.harmed.iter().zip(checks);
    let (calls, felt): (Vec<_>, Vec<_>) = all.partition(|(harmed, _)| harmed.indicator.ill == Ill::FailedCalls);
    let (is_mended, others) =
        (is_mended(&felt), look.accused.iter().filter(|it| it.charge.service != declared.service));
    let has_own = |entry: &Harmed, figures: &[Figure]| {
        figures.iter().any(|(own, _)| !is_at_entry(own) && is_of_time(&own.indicator) == is_of_time(&entry.indicator))
    };
    // Whoever is in doubt may be a caller whose breaker is still open, and then only the entry shows the harm.
    let is_explained = |entry: &Harmed| {
        others.clone().any(|it| it.explains(&entry.indicator) && (it.is_clear || has_own(entry, &felt)))
    };
    let is_anothers = |(harmed, check): &Figure| {
        is_at_entry(harmed)
            && (check.is_anothers
                || check.recovery >= Recovery::Raised && is_mended
                || check.recovery != Recovery::Back && is_explained(harmed))
    };
    let (anothers, kept): (Vec<Figure>, Vec<Figure>) = felt.iter().partition(|it| is_anothers(it));
    let is_bounded = |(entry, _): &Figure| has_own(entry, &kept);
    match () {
        // Beside harm to users, failed calls are only a warning, since retries may get past them for ever.
        () if !felt.is_empty() && anothers.iter().all(is_bounded) => (calls, kept, !anothers.is_empty()),
        () if !calls.is_empty() => (Vec::new(), [calls, kept].concat(), !anothers.is_empty()),
        () if kept.iter().any(|it| !is_at_entry(it.0)) => (Vec::new(), kept, true),
        () => (Vec::new(), felt, false),
    }
}

/// `is_graver` if it was a warning, and requests are now proven to fail with it.
pub(super) fn revised(declared: &Charge, own: &Charge, is_foremost: bool, is_graver: bool) -> Option<Charge> {
    let is_new = |it: &&Harmed| declared.harmed.iter().all(|known| known.indicator != it.indicator);
    let harmed =
        Vec::from_iter(declared.harmed.iter().chain(own.harmed.iter().filter(is_new)).take(HARMED_MAX).cloned());
    let is_narrowed = declared.confined_to.is_empty() && !own.confined_to.is_empty();
    let stays_a_warning = declared.severity() == Severity::Warning && !is_graver;
    if stays_a_warning && own.severity() == Severity::Critical {
        return None;
    }
    // Failed calls that nobody felt may come to slow requests down.
    let is_now_felt = stays_a_warning && declared.is_failing && !own.is_failing;
    let says_more = is_graver
        || is_now_felt
        || is_foremost && own.is_sure && (!declared.is_sure || is_narrowed)
        || overflow::is_one(declared) && own.headline != declared.headline;
    let mut charge = Charge { harmed, ..if says_more { own } else { declared }.clone() };
    charge.is_failing &= !stays_a_warning || charge.severity() == Severity::Warning;
    (says_more || charge.harmed.len() > declared.harmed.len()).then_some(charge)
}

#[cfg(test)]
mod tests {
    use super::super::judge::tests::{accused, looks};
    use super::*;

    /// Of an incident with no figures: the look that ends it, and whether with an all-clear.
    fn ended_at(letters: &str) -> Option<(usize, bool)> {
        let (mut recovery_check, declared) = (RecoveryCheck::new(0, 0), accused('A').charge);
        looks(letters).enumerate().find_map(|(step, look)| match recovery_check.weigh(&declared, &look, &[])? {
            Turn::Ended(end, _) => Some((step, end.reason == EndReason::AllClear)),
            Turn::Revised(_) => None,
        })
    }

    #[test]
    fn a_graver_incident_does_not_end_one_that_is_still_seen() {
        let (mut recovery_check, declared) = (RecoveryCheck::new(0, 0), accused('A'));
        for mut look in looks(&"B".repeat(40)) {
            look.accused.push(declared.clone());
            assert!(recovery_check.weigh(&declared.charge, &look, &[]).is_none());
        }
    }

    #[test]
    fn an_incident_outlasts_pauses_and_doubts_and_gives_way_once_no_look_holds_it() {
        assert_eq!(ended_at(&"A....a????????BBBB".repeat(5)), None);
        assert_eq!(ended_at("AA......"), Some((6, true)));
        assert_eq!(
            ["?", "B", "b"].map(|letter| ended_at(&letter.repeat(40))),
            [30, 11, 30].map(|it| Some((it, false)))
        );
    }
}
