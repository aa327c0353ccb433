//! Follows an incident until it is over.

use reqpath_api::text::percent;
use reqpath_api::{Period, Problem};
use reqpath_catalog::{AlertingCommand, Charge, Ending, Ill, Incident, Subject};
use reqpath_records::MILLISECOND_NS;
use reqpath_store::{Bounds, SlowTraces};

use super::{Past, Watch};
use crate::judge::{self, Accused, GRAIN_MS, Look, REACHES_MS};
use crate::recovery_check::{Check, Turn, is_at_entry};
use crate::{dating, overflow};

impl Watch {
    /// It moves on by at most `stride_ms`, so that harm which ended long ago is not joined to the next.
    pub(super) async fn follow(
        &mut self,
        incident @ &Incident { id, since_ms, ref charge, ref slow, .. }: &Incident,
        past: &Past,
        now_ms: i64,
        stride_ms: i64,
    ) -> Result<Option<AlertingCommand>, Problem> {
        let until_ms = now_ms.min(self.findings.recovery_checks[&id].looked_ms + stride_ms);
        let (look, checks) = self.look_after(incident, past, until_ms).await?;
        let turn = self.findings.recovery_checks.get_mut(&id).and_then(|recovery_check| {
            if look.is_blind && until_ms < now_ms {
                recovery_check.pass_over(until_ms);
            }
            recovery_check.weigh(charge, &look, &checks)
        });
        Ok(match turn {
            None => None,
            Some(Turn::Revised(revised)) => {
                let is_graver =
                    incident.routing.as_ref().is_some_and(|it| it.severities.last() < Some(&revised.severity()));
                let is_news = is_graver || overflow::names_more(&revised, charge);
                Some(AlertingCommand::Revise { id, charge: revised, slow: slow.clone(), end: None, is_news })
            }
            Some(Turn::Ended(Ending { until_ms, reason }, bound)) => {
                let last_step = Period { since_ms: until_ms - GRAIN_MS, until_ms };
                let dated_ms = dating::end_ms(&self.sources, &charge.harmed, last_step).await?;
                let until_ms = dated_ms.unwrap_or(until_ms).max(since_ms);
                let unproven = bound.map_or(String::new(), |share| {
                    format!(
                        " Too few requests have come since to rule out that up to {} are still harmed.",
                        percent(share)
                    )
                });
                let detail = format!("{}{unproven}", charge.detail).trim().into();
                Some(AlertingCommand::Revise {
                    id,
                    charge: Box::new(Charge { detail, ..charge.clone() }),
                    slow: SlowTraces {
                        start_ns: Bounds { max: until_ms * MILLISECOND_NS, ..slow.start_ns },
                        ..slow.clone()
                    },
                    end: Some(Ending { until_ms, reason }),
                    is_news: false,
                })
            }
        })
    }

    /// The present is held against the time before the incident, which would otherwise become what is usual.
    async fn look_after(
        &self,
        &Incident { id, since_ms, ref charge, .. }: &Incident,
        past: &Past,
        now_ms: i64,
    ) -> Result<(Look, Vec<Check>), Problem> {
        let recovery_check = &self.findings.recovery_checks[&id];
        let (mut look, mut checks) = self.look_at(charge, recovery_check.period(now_ms), Some(since_ms)).await?;
        if let Some(period) = recovery_check.culprits_period(now_ms).filter(|_| !charge.harmed.iter().all(is_at_entry))
        {
            let (_, longer) = self.look_at(charge, period, Some(since_ms)).await?;
            (0..checks.len()).filter(|&at| !is_at_entry(&charge.harmed[at])).for_each(|at| checks[at] = longer[at]);
        }
        let ongoing = Vec::from_iter(past.ongoing().map(|it| &it.charge));
        if overflow::is_one(charge) {
            overflow::gather(&mut look, &ongoing);
        }
        // That look skips the incident's time, and so the failures that opened a caller's breaker.
        let is_own = |it: &Accused| it.charge.service == charge.service;
        let is_new =
            |it: &Accused| it.charge.is_failing && ongoing.iter().all(|known| known.service != it.charge.service);
        let mut indicators = charge.harmed.iter().map(|it| &it.indicator);
        let has_failed = indicators.any(|it| it.ill == Ill::Failed && matches!(it.subject, Subject::Culprit(..)));
        if has_failed && look.accused.iter().any(is_new) && !look.accused.iter().any(is_own) {
            let lately = Period { since_ms: judge::since_ms(now_ms - REACHES_MS[0]), until_ms: now_ms };
            let is_behind =
                |own: &Accused| look.accused.iter().any(|it| is_new(it) && own.through.contains(&it.charge.service));
            if let Some(own) = self.look(lately, None).await?.accused.into_iter().find(is_own).filter(is_behind) {
                look.accused.retain(|it| !own.through.contains(&it.charge.service));
                look.accused.push(own);
            }
        }
        Ok((look, checks))
    }
}
