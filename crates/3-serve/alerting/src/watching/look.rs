//! One verdict, as the watch needs it.

use reqpath_api::reading::{Asker, Review, Suspect, overview_of};
use reqpath_api::v1::{Mood, OverviewQuery};
use reqpath_api::{Moment, Period, Problem};
use reqpath_blame::Symptom;
use reqpath_catalog::Charge;

use super::Watch;
use crate::judge::{Accused, Look};
use crate::mishaps::without_mishaps;
use crate::recovery_check::{Check, HARMED_MAX};

fn accused(suspect: Suspect) -> Option<Accused> {
    let Suspect { finding, is_failing, is_clear, is_certain, is_felt, hot, last_calm, kin, mut harmed, harm } = suspect;
    let place = finding.place?;
    harmed.truncate(HARMED_MAX);
    let charge = Charge {
        headline: format!("{} {}", place.service, finding.headline),
        service: place.service,
        method: place.method,
        is_failing,
        is_sure: finding.sure,
        detail: finding.detail,
        confined_to: finding.confined_to.unwrap_or_default(),
        example: finding.example,
        harmed,
    };
    Some(Accused {
        charge,
        has_failed_requests: harm.symptom == Symptom::Failures,
        is_clear,
        is_certain,
        is_settled: harm.culprit.is_settled(),
        felt_after_ms: hot.last().filter(|_| is_felt).map(|step| step.since_ms),
        onset: hot.first().map(|&first| Period { since_ms: last_calm.unwrap_or(first).since_ms, ..first }),
        hot,
        last_calm,
        through: finding.through,
        kin,
    })
}

impl Watch {
    pub(super) async fn look(&self, period: Period, usual_until_ms: Option<i64>) -> Result<Look, Problem> {
        Ok(self.look_at(&Charge::default(), period, usual_until_ms).await?.0)
    }

    pub(super) async fn look_at(
        &self,
        charge: &Charge,
        period: Period,
        usual_until_ms: Option<i64>,
    ) -> Result<(Look, Vec<Check>), Problem> {
        let [since, until] = [period.since_ns(), period.until_ns()].map(|time_ns| Some(Moment::UnixNs(time_ns)));
        let query = OverviewQuery { since, until, ..Default::default() };
        // An incident that is dated by whole steps may have begun in the step before. That harm would lead up to any later one.
        let usual_until_ms = usual_until_ms.map(|began_ms| began_ms - 1);
        let Review { overview, suspects, is_blind, is_whole, evidence_loader } =
            overview_of(&self.sources, query, Asker::Watch { usual_until_ms }).await?;
        // What follows an incident must see all that is left of it.
        let suspects = if charge.service.is_empty() {
            without_mishaps(&self.sources, &overview, &evidence_loader.fleet, suspects).await?
        } else {
            suspects
        };
        let look = Look {
            period: Period { since_ms: period.since_ms.max(overview.period.since_ms), ..period },
            is_all_clear: overview.finding.mood == Mood::Calm,
            is_blind,
            is_whole,
            requests: overview.totals.requests.calls,
            accused: suspects.into_iter().filter_map(accused).collect(),
        };
        let readings = charge.harmed.iter().map(|it| evidence_loader.fleet.read(it, &charge.service));
        Ok((
            look,
            readings
                .map(|it| Check {
                    recovery: it.recovery,
                    last_hot: evidence_loader.last_of(it.hot),
                    trailing: evidence_loader.last_of(it.trailing),
                    is_anothers: it.is_anothers,
                    rest: it.rest,
                    bound: it.bound,
                })
                .collect(),
        ))
    }
}
