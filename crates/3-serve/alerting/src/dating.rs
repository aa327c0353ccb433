//! When an incident's harm began and ended. Verdicts go by steps of 10 s, but entries' requests are counted by the second.

use reqpath_api::reading::{Sources, Unread};
use reqpath_api::{Period, Problem};
use reqpath_catalog::{Harmed, Ill, Indicator, Subject};
use reqpath_records::MILLISECOND_NS;
use reqpath_store::{Load, RollupQuery};

const STEPS_MAX: i64 = 300;

/// `None` unless an entry's figures show it within this period. The harm of its first `anothers_ms` is another incident's.
pub(super) async fn beginning_ms(
    sources: &Sources,
    harmed: &[Harmed],
    within: Period,
    anothers_ms: i64,
) -> Result<Option<i64>, Problem> {
    let steps = excesses(sources, harmed, within, anothers_ms).await?;
    Ok(last_of_harm(steps.into_iter().rev()).map(|step| step.since_ms))
}

pub(super) async fn end_ms(sources: &Sources, harmed: &[Harmed], within: Period) -> Result<Option<i64>, Problem> {
    Ok(last_of_harm(excesses(sources, harmed, within, 0).await?).map(|step| step.until_ms))
}

/// The step up to which the excesses add up to most.
fn last_of_harm(steps: impl IntoIterator<Item = (Period, f64)>) -> Option<Period> {
    let (mut sum, mut best) = (0.0, (None, 0.0));
    for (step, excess) in steps {
        sum += excess;
        best = if sum > best.1 { (Some(step), sum) } else { best };
    }
    best.0
}

/// For each step, how much nearer the busiest harmed entry was to its harm than to what is usual.
async fn excesses(
    sources: &Sources,
    harmed: &[Harmed],
    within: Period,
    anothers_ms: i64,
) -> Result<Vec<(Period, f64)>, Problem> {
    let entry = harmed.iter().find_map(|it| match it.indicator {
        Indicator { subject: Subject::Entry(service, method), ill: Ill::Failed | Ill::Slow } => {
            Some((service, method, it))
        }
        _ => None,
    });
    let Some((service, method, &Harmed { ref indicator, usual, risen_to, .. })) = entry else { return Ok(Vec::new()) };
    let (period, step_ns) = within.in_steps(STEPS_MAX);
    let query = RollupQuery {
        from_ns: period.since_ns(),
        until_ns: period.until_ns(),
        step_ns,
        entry_service: Some(service.to_string()),
        entry_method: Some(method.to_string()),
        without_entries: true,
        ..RollupQuery::default()
    };
    let rollup = sources.traces.rollup(&query).await?.noting(&Unread::default());
    let first = &rollup.steps[..rollup.steps.len().min((anothers_ms * MILLISECOND_NS / rollup.step_ns) as usize)];
    let anothers =
        Vec::from_iter(rollup.failures.iter().filter(|it| it.steps[..first.len()].iter().sum::<f64>() > 1.0));
    let sum = |of: fn(&Load) -> f64| first.iter().map(|step| of(&step.requests)).sum::<f64>();
    let first_ns = sum(|it| it.count as f64 * it.mean_ns as f64) / sum(|it| it.count as f64).max(1.0);
    let usual = if indicator.ill == Ill::Slow { usual.max(first_ns) } else { usual };
    if risen_to <= usual {
        return Ok(Vec::new());
    }
    // At their logarithmic mean, both rates are as likely.
    let between = (risen_to - usual) / (risen_to / usual).ln();
    let excess = |(step, Load { count, failed, mean_ns, .. }): (usize, Load)| match indicator.ill {
        Ill::Slow => count as f64 * (mean_ns as f64 - between),
        _ => failed as f64 - anothers.iter().map(|it| it.steps[step]).sum::<f64>() - count as f64 * between,
    };
    let at_ms = |step: i64| (rollup.from_ns + step * rollup.step_ns) / MILLISECOND_NS;
    let periods = (0..).map(|step| Period { since_ms: at_ms(step), until_ms: at_ms(step + 1) });
    Ok(periods.zip(rollup.steps.iter().map(|step| step.requests).enumerate().map(excess)).collect())
}
