//! How little risk a link may have, and still be called sure.
//!
//! Sure links must be mostly right over any few seconds, and not only on average. Errors come in runs, and one bet on a long
//! request can be all of those seconds. So the longer the request and the worse its process does, the more it takes.

/// Links are read as sure from the first confidence on. One that may not be gets the second at most.
pub const SURE_MIN: f32 = 0.9;
const UNSURE_MAX: f32 = 0.89;
/// What each link of a request adds to the stake: in any case, up to a limit, and for each unit of its process's error.
const PER_LINK: f32 = 0.05;
const OF_LINKS_MAX: f32 = 5.0;
const PER_LINK_AND_ERROR: f32 = 5.0;
const HARMLESS_ERROR: f32 = 0.03;
const PER_ERROR_OF_WHOLE: f32 = 10.0;
const HARMLESS_ERROR_OF_WHOLE: f32 = 0.15;
/// Few longer requests were in the fit, so such a one has the stake of its links as a whole too.
const LINKS_OF_WHOLE_MIN: usize = 55;
/// A request this long can spoil its seconds alone. If its method has no plan yet, each link adds this much.
const LONG_LINKS_MIN: usize = 40;
const PER_PLANLESS_LINK: f32 = 0.25;

#[derive(Clone, Copy)]
pub struct Stake(f32);

impl Stake {
    pub fn of(links: usize, is_new_method: bool, expected_accuracy: f32) -> Self {
        let of_links = match links {
            LONG_LINKS_MIN.. if is_new_method => PER_PLANLESS_LINK * links as f32,
            _ => (PER_LINK * links as f32).min(OF_LINKS_MAX),
        };
        let error = (1.0 - expected_accuracy - HARMLESS_ERROR).max(0.0);
        Stake(1.0 + of_links + PER_LINK_AND_ERROR * links as f32 * error)
    }

    /// For a request as a whole. Where many links are wrong, its method's plan may lack a call that others always take.
    pub fn of_whole(links: usize, expected_accuracy: f32) -> Self {
        let Stake(of_links) = Stake::of(links * usize::from(links > LINKS_OF_WHOLE_MIN), false, expected_accuracy);
        Stake(of_links + PER_ERROR_OF_WHOLE * (1.0 - expected_accuracy - HARMLESS_ERROR_OF_WHOLE).max(0.0))
    }

    pub fn limit(self, confidence: f32) -> f32 {
        if (1.0 - confidence) * self.0 > 1.0 - SURE_MIN { confidence.min(UNSURE_MAX) } else { confidence }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_confidence_is_sure_for_a_short_request_of_a_sound_process_but_not_for_a_long_or_troubled_one() {
        assert_eq!(Stake::of(3, true, 0.99).limit(0.95), 0.95);
        assert_eq!(Stake::of(500, false, 0.99).limit(0.99), 0.99);
        for stake in [Stake::of(500, false, 0.99), Stake::of(3, false, 0.7)] {
            assert_eq!([stake.limit(0.95), stake.limit(0.5)], [UNSURE_MAX, 0.5]);
        }
        assert_eq!(Stake::of(500, true, 0.99).limit(0.99), UNSURE_MAX);
    }

    #[test]
    fn a_request_of_a_process_that_is_mostly_wrong_is_sure_only_with_little_risk() {
        assert_eq!([0.9, 0.4].map(|accuracy| Stake::of_whole(3, accuracy).limit(0.95)), [0.95, UNSURE_MAX]);
        assert_eq!(Stake::of_whole(3, 0.4).limit(0.995), 0.995);
    }
}
