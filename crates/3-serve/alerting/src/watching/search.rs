//! Looks for a new incident: in the present, and then in the time that the watch still owes.

use std::collections::BTreeMap;
use std::time::Duration;

use reqpath_api::{Period, Problem};
use reqpath_catalog::{AlertingCommand, Charge, EndReason, Incident, Routing, Severity};
use tokio::time::Instant;

use super::{Past, Watch};
use crate::arrears::Arrears;
use crate::echoes::{are_apart, covers, is_foremost};
use crate::judge::{self, Accused, GRAIN_MS, REACHES_MS};
use crate::recovery_check::{RecoveryCheck, revised};
use crate::slow_traces::slow_traces;
use crate::{dating, overflow, service_labels};

/// Each takes a look of its own, so further ones are told as one.
const ONGOING_MAX: usize = 4;
/// Harm that has lasted this long fills the steps before the longest look, and then the samples from long before.
const BECOMES_USUAL_MS: [i64; 2] = [4 * REACHES_MS[1], 25 * 3_600_000];
const LABELS_EARLIER_MS: i64 = 120_000;
/// Of one round. A day with no leader is then made up for in ten minutes, if looks are quick.
const LATE_LOOKS_MAX: usize = 8;
const LATE_LOOKS_WITHIN: Duration = Duration::from_millis(200);

/// With the period in which it was seen.
type Found = Option<(Accused, Period)>;

impl Past {
    fn has_room(&self) -> bool {
        self.ongoing().filter(|it| !overflow::is_one(&it.charge)).count() < ONGOING_MAX
    }

    /// Whether the incident that stands for all further ones takes them in.
    fn is_overflowing(&self) -> bool {
        !self.has_room() && self.ongoing().any(|it| overflow::is_one(&it.charge))
    }

    /// Its service's incident, if that goes on and has woken nobody for these failures.
    fn warning_of(&self, accused: &Accused) -> Option<&Incident> {
        let is_warning =
            |it: &Incident| it.routing.as_ref().is_some_and(|it| it.severities.last() == Some(&Severity::Warning));
        let is_critical = accused.fails_for_sure() && accused.charge.severity() == Severity::Critical;
        self.ongoing().find(|it| is_critical && it.charge.service == accused.charge.service && is_warning(it))
    }

    /// The incidents that went on at some time of a harm, give or take a step.
    fn beside(&self, accused: &Accused) -> impl Iterator<Item = &Charge> + Clone {
        let times = accused.hot.first().zip(accused.hot.last()).map(|(first, last)| (first.since_ms, last.until_ms));
        let overlaps = move |it: &&Incident| {
            times.is_some_and(|(since_ms, until_ms)| {
                it.since_ms < until_ms + GRAIN_MS && it.end.is_none_or(|end| since_ms < end.until_ms + GRAIN_MS)
            })
        };
        self.incidents.iter().filter(overlaps).map(|it| &it.charge)
    }
}

impl Watch {
    pub(super) async fn search(
        &mut self,
        past: &Past,
        arrears: &mut Arrears,
        now_ms: i64,
        with_long_look: bool,
    ) -> Result<Option<AlertingCommand>, Problem> {
        let mut found = None;
        if past.is_overflowing() {
            arrears.hold(judge::since_ms(now_ms - REACHES_MS[0]), true);
        } else {
            found = self.search_present(past, arrears, now_ms, with_long_look).await?;
        }
        let began = Instant::now();
        for _ in 0..LATE_LOOKS_MAX {
            if found.is_none() && began.elapsed() < LATE_LOOKS_WITHIN {
                found = self.search_arrears(past, arrears, now_ms).await?;
            }
        }
        let Some((accused, seen)) = found else { return Ok(None) };
        if let Some(Incident { id, charge, slow, .. }) = past.warning_of(&accused) {
            let charge = Box::new(revised(charge, &accused.charge, true, true).unwrap_or(accused.charge));
            return Ok(Some(AlertingCommand::Revise { id: *id, charge, slow: slow.clone(), end: None, is_news: true }));
        }
        self.declare(accused, seen, past, now_ms).await.map(Some)
    }

    async fn search_present(
        &mut self,
        past: &Past,
        arrears: &mut Arrears,
        now_ms: i64,
        with_long_look: bool,
    ) -> Result<Found, Problem> {
        let ended = past.incidents.iter().filter_map(|it| Some((it.since_ms, it.end?)));
        let last_ended = ended.max_by_key(|(_, end)| end.until_ms);
        // One that has had no all-clear must not be what the next is held against.
        let unclear = last_ended
            .filter(|(_, end)| end.reason == EndReason::NoLongerSeen && now_ms - end.until_ms < REACHES_MS[1]);
        // One that only waits for the proof of its end has no echoes.
        let abated_ms = |it: &Incident| self.findings.recovery_checks.get(&it.id).and_then(|check| check.abated_ms);
        let raging = Vec::from_iter(past.ongoing().filter(|it| abated_ms(it).is_none()));
        let ends_ms = past.ongoing().filter_map(abated_ms).chain(last_ended.map(|(_, end)| end.until_ms));
        let after_ms = ends_ms.fold(past.restored_ms, i64::max);
        for reach in 0..=usize::from(with_long_look) {
            let Some(period) = self.findings.suspicions[reach].period(now_ms, after_ms) else { continue };
            let mut look = self.look(period, unclear.map(|(since_ms, _)| since_ms)).await?;
            if reach == 0 {
                arrears.hold(period.since_ms, look.is_whole);
            }
            look.accused.retain(|it| !self.is_known(past, it, now_ms));
            if !raging.is_empty() {
                look.accused.retain(|it @ Accused { charge, .. }| {
                    it.is_no_echo_of(raging.iter().map(|it| &it.charge))
                        && !self.findings.company.contains(&(charge.service.clone(), charge.is_failing))
                });
                // The long look brings back what was too faint beside them at the time.
                look.accused.retain(|it| !it.is_over(now_ms));
                look.accused.iter_mut().for_each(|it| it.charge.is_sure |= it.is_clear);
            }
            let seen = look.period;
            for accused in self.findings.suspicions[reach].weigh(look) {
                if !self.began_with(&raging, &accused).await? {
                    return Ok(Some((accused, seen)));
                }
                self.findings.company.insert((accused.charge.service, accused.charge.is_failing));
            }
        }
        Ok(None)
    }

    /// The steps stay owed while they have something to tell, since one incident is declared at a time.
    async fn search_arrears(&mut self, past: &Past, arrears: &mut Arrears, now_ms: i64) -> Result<Found, Problem> {
        // An incident that has not been followed so far may turn out to have ended before.
        let is_followed =
            |period: Period| self.findings.recovery_checks.values().all(|it| it.looked_ms >= period.until_ms);
        let Some([owed, period]) = arrears.due(now_ms).filter(|it| is_followed(it[1])) else { return Ok(None) };
        let since_ms = period.since_ms.max(judge::since_ms(past.restored_ms + GRAIN_MS - 1));
        if since_ms >= period.until_ms {
            arrears.settle(owed, true, now_ms);
            return Ok(None);
        }
        let look = self.look(Period { since_ms, ..period }, None).await;
        let mut look = look.inspect_err(|_| arrears.settle(owed, false, now_ms))?;
        look.accused.retain(|it @ Accused { charge, .. }| {
            let is_untold = |other: &Charge| {
                let is_its_own = it.fails_by_itself() && !it.kin.contains(&other.service);
                other.service != charge.service && !overflow::is_one(other) && (it.stands_beside(other) || is_its_own)
            };
            // An incident is followed only forwards, so it has not seen failures whose traces came late.
            past.warning_of(it).is_some() || !self.is_known(past, it, now_ms) && past.beside(it).all(is_untold)
        });
        let is_due = |&at: &usize| is_foremost(&look.accused, at) && look.accused[at].was_an_incident();
        match (0..look.accused.len()).find(is_due) {
            Some(at) if past.is_overflowing() && past.warning_of(&look.accused[at]).is_none() => Ok(None),
            Some(at) => Ok(Some((look.accused.swap_remove(at), look.period))),
            None => {
                arrears.settle(owed, look.is_whole, now_ms);
                Ok(None)
            }
        }
    }

    async fn declare(
        &mut self,
        accused: Accused,
        seen: Period,
        past: &Past,
        now_ms: i64,
    ) -> Result<AlertingCommand, Problem> {
        let since_ms = self.beginning_ms(&accused, seen, past).await?.min(seen.until_ms - 1);
        let harmed_until_ms = accused.hot.last().map_or(seen.until_ms, |step| step.until_ms.min(seen.until_ms));
        let after = past.incidents.last().map(|it| it.id);
        let id = now_ms.max(after.map_or(0, |id| id + 1));
        let earlier = past.incidents.iter().map(|it| (it.end.map_or(i64::MAX, |end| end.until_ms), &it.slow));
        let slow = slow_traces(&self.sources, since_ms, seen.until_ms, &Vec::from_iter(earlier)).await?;
        let charge = if past.has_room() { accused.charge } else { overflow::of(&[&accused.charge]) };
        tracing::info!(id, "an incident: {}", charge.headline);
        let routing = Some(self.routing(&charge, since_ms, seen.until_ms).await?);
        self.findings.recovery_checks.insert(id, RecoveryCheck::new(harmed_until_ms, seen.until_ms));
        let incident = Box::new(Incident { id, since_ms, charge, slow, routing, ..Incident::default() });
        Ok(AlertingCommand::Declare { after, incident })
    }

    /// A culprit that is down has served nothing since, so its labels come from before the incident too.
    async fn routing(&self, charge: &Charge, since_ms: i64, until_ms: i64) -> Result<Routing, Problem> {
        let period = Period { since_ms: (since_ms - LABELS_EARLIER_MS).max(0), until_ms };
        let found = service_labels::by_service(&self.sources, Some(&charge.service), &charge.confined_to, period);
        let labels = found.await?.remove(&charge.service).unwrap_or_default();
        Ok(Routing { labels, severities: [charge.severity()].into() })
    }

    /// Whether its service has an incident, or an operator has closed one for this very harm.
    fn is_known(&mut self, past: &Past, accused: &Accused, now_ms: i64) -> bool {
        let (calm_ms, relapsed) = (accused.last_calm.map(|it| it.since_ms), &mut self.findings.relapsed);
        let closed = past.incidents.iter().filter(|it| it.end_reason() == Some(EndReason::Closed));
        let is_accepted =
            closed.filter(|it| covers(&it.charge, &accused.charge)).any(|&Incident { id, end, .. }| {
                let closed_ms = end.map_or(id, |it| it.until_ms);
                relapsed.extend((calm_ms > Some(id.max(closed_ms - 2 * GRAIN_MS))).then_some(id));
                let for_ms = match accused.onset {
                    _ if calm_ms.is_some() || relapsed.contains(&id) => BECOMES_USUAL_MS[0],
                    Some(_) => BECOMES_USUAL_MS[1],
                    None => i64::MAX,
                };
                now_ms - id < for_ms
            });
        is_accepted || past.ongoing().any(|it| it.charge.service == accused.charge.service)
    }

    async fn beginning_ms(&self, accused: &Accused, seen: Period, past: &Past) -> Result<i64, Problem> {
        let Accused { charge, onset, last_calm, .. } = accused;
        let Some(onset) = onset else {
            return Ok(dating::beginning_ms(&self.sources, &charge.harmed, seen, 0).await?.unwrap_or(seen.since_ms));
        };
        let first_hot_ms = onset.until_ms - GRAIN_MS;
        // A late look may find harm from before other incidents.
        let earlier = past.incidents.iter().filter(|it| it.since_ms < seen.until_ms);
        let ends_ms =
            BTreeMap::from_iter(earlier.clone().filter_map(|it| Some((&it.charge.service, it.end?.until_ms))));
        let earliest_ms = ends_ms.get(&charge.service).map_or(0, |&end_ms| end_ms.min(first_hot_ms));
        let within = Period { since_ms: onset.since_ms.max(earliest_ms), until_ms: onset.until_ms + GRAIN_MS };
        // Its own harm may have begun late in its last calm step.
        let is_beside = earlier.clone().any(|it| it.end.is_none_or(|end| end.until_ms > within.since_ms));
        let anothers_ms = if is_beside && within.since_ms < first_hot_ms { GRAIN_MS / 2 } else { 0 };
        // Only the look's own steps are hot, and harm that took long to confirm began before those.
        let by_steps_ms = last_calm.map_or(first_hot_ms, |it| it.until_ms.clamp(earliest_ms, first_hot_ms));
        Ok(dating::beginning_ms(&self.sources, &charge.harmed, within, anothers_ms).await?.unwrap_or(by_steps_ms))
    }

    /// Whether this harm was there when one of the incidents was declared, and may be its echo. The traces tell, so a next leader agrees.
    async fn began_with(&self, raging: &[&Incident], new @ Accused { charge, .. }: &Accused) -> Result<bool, Problem> {
        let is_same = |it: &Accused| it.felt_after_ms.is_some() && covers(&it.charge, charge);
        let is_near =
            |it: &&&Incident| !(new.is_clear && are_apart(&it.charge, charge) || new.stands_beside(&it.charge));
        for &&Incident { id, since_ms, charge: ref first, .. } in raging.iter().filter(is_near) {
            // One that a late look found was declared long after.
            let until_ms = id.min(since_ms + 2 * REACHES_MS[1]);
            let accused = self.look(Period { since_ms, until_ms }, None).await?.accused;
            let is_own = |charge: &Charge| {
                accused.iter().any(|it| it.charge.service == charge.service && it.fails_by_itself())
                    && accused.iter().all(|it| !it.through.contains(&charge.service))
            };
            if accused.iter().any(is_same) && !(is_own(first) && is_own(charge)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
