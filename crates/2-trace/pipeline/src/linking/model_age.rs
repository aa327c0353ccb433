//! When a host's models are worth saving again: soon while they are learning, and seldom once they have settled.

use std::time::Duration;

use reqpath_records::Instance;
use tokio::time::Instant;

const AGE_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ModelAge {
    /// The host's newest process, and whether its clock is known. A next owner must have both.
    known: (Option<Instance>, bool),
    /// When those last changed, or its links were last in doubt.
    unsettled: Option<Instant>,
    saved: Option<Instant>,
}

impl ModelAge {
    /// After each step.
    pub fn note(&mut self, known: (Option<Instance>, bool), is_in_doubt: bool, has_saved: bool, now: Instant) {
        if std::mem::replace(&mut self.known, known) != known || is_in_doubt || self.unsettled.is_none() {
            self.unsettled = Some(now);
        }
        if has_saved {
            self.saved = Some(now);
        }
    }

    /// Saved models serve for as long as they had been settled by then.
    pub fn is_due(&self, now: Instant) -> bool {
        let settled = self
            .saved
            .zip(self.unsettled)
            .map(|(saved, unsettled)| (saved, saved.saturating_duration_since(unsettled)));
        settled.is_none_or(|(saved, settled_for)| now - saved >= settled_for.min(AGE_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a host is saved that may be so in every fourth.
    fn saves(known: impl Fn(u64) -> (Option<Instance>, bool), is_in_doubt: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut age, start) = (ModelAge::default(), Instant::now());
        let step = |&second: &u64| {
            let now = start + Duration::from_secs(second);
            let saves = second % 4 == 0 && age.is_due(now);
            age.note(known(second), is_in_doubt(second), saves, now);
            saves
        };
        (0..130).filter(step).collect()
    }

    #[test]
    fn settled_models_are_saved_ever_less_often() {
        assert_eq!(saves(|_| (None, true), |_| false), [0, 4, 8, 16, 32, 64, 96, 128]);
    }

    #[test]
    fn doubt_a_new_process_and_a_first_anchor_are_saved_at_the_next_turn() {
        assert_eq!(saves(|_| (None, true), |second| (70..=80).contains(&second))[6..], [72, 76, 80, 84, 88, 96, 112]);
        let process = Instance::new("h".into(), "s".into(), "s-1".into());
        assert_eq!(saves(|second| ((second >= 70).then_some(process), true), |_| false)[6..], [72, 76, 84, 100]);
        assert_eq!(saves(|second| (None, second >= 70), |_| false)[6..], [72, 76, 84, 100]);
    }
}
