//! The times that a host's batches do not vouch for, as its agent declared them or as far as the batches show them.

use serde::{Deserialize, Serialize};

use crate::{Batch, ClockAnchor, Coverage, Instance, MILLISECOND_NS};

/// A running agent cuts a batch several times in this.
const PAUSE_NS_MIN: i64 = 900 * MILLISECOND_NS;

/// A period on the host's clock in which its agent may have missed spans.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Uncovered {
    pub from_ns: i64,
    pub until_ns: i64,
    /// Of that clock.
    pub anchor: Option<ClockAnchor>,
    pub lapse: Lapse,
    /// Otherwise it lies somewhere within these times, as in a file or from an agent that declares no coverage.
    pub is_declared: bool,
    /// No other process lost anything.
    pub instance: Option<Instance>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lapse {
    /// The agent did not run at all.
    Paused,
    /// Batches are missing that the agent has not said it dropped. A restore or a write-off gives such up.
    Missing,
    Dropped,
}

/// Where a batch left off.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BatchEnd {
    pub watermark_ns: i64,
    pub anchor: Option<ClockAnchor>,
    pub last: bool,
}

impl BatchEnd {
    pub fn of(&Batch { watermark_ns, anchor, last, .. }: &Batch) -> Self {
        BatchEnd { watermark_ns, anchor, last }
    }
}

impl Uncovered {
    /// Something was lost between these times.
    pub fn within(from_ns: i64, until_ns: i64) -> Self {
        let from_ns = from_ns.min(until_ns);
        Uncovered { from_ns, until_ns, anchor: None, lapse: Lapse::Dropped, is_declared: false, instance: None }
    }

    pub fn declared(from_ns: i64, until_ns: i64) -> Self {
        Uncovered { is_declared: true, ..Self::within(from_ns, until_ns) }
    }

    pub fn as_pause(self) -> Self {
        Uncovered { lapse: Lapse::Paused, ..self }
    }

    /// In and between a host's batches, which are in order.
    pub fn among(mut before: Option<BatchEnd>, batches: &[Batch]) -> Vec<Self> {
        let mut all = Vec::new();
        for (index, batch) in batches.iter().enumerate() {
            // A restarted agent's first batches go by the anchor that follows them.
            let anchor = batches[index..].iter().find_map(|batch| batch.anchor);
            let seam = before.map(|before| Seam::between(before, anchor));
            let found = match &batch.coverage {
                Some(coverage) => declared(seam, coverage, batch.lossy),
                None => apparent(seam, batch),
            };
            all.extend(found.into_iter().map(|period| Uncovered { anchor, ..period }));
            before = Some(BatchEnd { anchor, ..BatchEnd::of(batch) });
        }
        all
    }
}

#[derive(Clone, Copy)]
struct Seam {
    before: BatchEnd,
    /// Its watermark on the next batch's clock, which may have been set since.
    set_ns: i64,
}

impl Seam {
    fn between(before: BatchEnd, next: Option<ClockAnchor>) -> Self {
        let jump = before.anchor.zip(next).filter(|&(old, new)| new.has_jumped_from(old));
        let jump_ns = jump.map_or(0, |(old, new)| new.offset_ns.saturating_sub(old.offset_ns));
        Seam { before, set_ns: before.watermark_ns.saturating_add(jump_ns) }
    }

    fn apparent_pause(self, batch: &Batch) -> Option<Uncovered> {
        // If the host's times run on across a jump, it is cluster time that has moved.
        let runs_on = |from_ns: i64| (0..=PAUSE_NS_MIN).contains(&batch.watermark_ns.saturating_sub(from_ns));
        let has_paused = self.before.last || !runs_on(self.before.watermark_ns) && !runs_on(self.set_ns);
        (has_paused && self.set_ns < batch.watermark_ns)
            .then(|| Uncovered::within(self.set_ns, batch.watermark_ns).as_pause())
    }
}

fn apparent(seam: Option<Seam>, batch: &Batch) -> Vec<Uncovered> {
    let from_ns = seam.map_or(0, |seam| seam.set_ns.min(seam.before.watermark_ns));
    let loss = batch.lossy.then(|| Uncovered::within(from_ns, batch.watermark_ns));
    seam.and_then(|seam| seam.apparent_pause(batch)).into_iter().chain(loss).collect()
}

fn declared(seam: Option<Seam>, coverage: &Coverage, is_lossy: bool) -> Vec<Uncovered> {
    let (&Coverage { began_ns, from_ns, .. }, mut found) = (coverage, Vec::new());
    if let Some(Seam { set_ns, .. }) = seam.filter(|seam| seam.before.watermark_ns != from_ns) {
        let is_new_run = from_ns == began_ns || began_ns > set_ns;
        found.extend(is_new_run.then(|| Uncovered::declared(set_ns, began_ns).as_pause()));
        // Batches of its run never came.
        let covered_ns = set_ns.max(began_ns);
        let lapse = if is_lossy { Lapse::Dropped } else { Lapse::Missing };
        found.extend((covered_ns < from_ns).then(|| Uncovered { lapse, ..Uncovered::declared(covered_ns, from_ns) }));
    }
    let losses = coverage.losses.iter();
    found.extend(losses.map(|it| Uncovered { instance: it.instance, ..Uncovered::declared(it.from_ns, it.until_ns) }));
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Loss;

    fn batch(began_ns: i64, from_ns: i64, watermark_ns: i64) -> Batch {
        let coverage = Some(Coverage { began_ns, from_ns, ..Coverage::default() });
        Batch { coverage, ..Batch::empty("host".into(), watermark_ns) }
    }

    #[test]
    fn declared_runs_show_the_briefest_restart_a_batch_that_never_came_and_a_loss() {
        let mut lossy = Batch { lossy: true, ..batch(21, 50, 60) };
        let loss = Loss { from_ns: 52, until_ns: 53, instance: None, connection: None };
        lossy.coverage.as_mut().unwrap().losses.push(loss);
        let batches = [batch(0, 0, 10), batch(0, 10, 20), batch(21, 21, 30), batch(21, 40, 50), lossy];
        let missing = Uncovered { lapse: Lapse::Missing, ..Uncovered::declared(30, 40) };
        let expected = [Uncovered::declared(20, 21).as_pause(), missing, Uncovered::declared(52, 53)];
        assert_eq!(Uncovered::among(None, &batches), expected);
    }

    #[test]
    fn a_loss_that_is_not_declared_may_lie_anywhere_in_its_batch() {
        let batches = [10, 20].map(|ns| Batch { lossy: ns == 20, ..Batch::empty("host".into(), ns) });
        assert_eq!(Uncovered::among(None, &batches), [Uncovered::within(10, 20)]);
    }
}
