//! Keeps a host with its owner while its links are in doubt: a new owner would redo them slowly, and less well.

use reqpath_records::SECOND_NS;

/// By then the spans of that time are sealed.
const AFTER_DOUBT_NS: i64 = 12 * SECOND_NS;
/// Doubt that lasts longer is the host's usual state, and must not keep the nodes uneven.
const PINNED_NS_MAX: i64 = 60 * SECOND_NS;

/// The first and last horizon of the latest time of doubt.
#[derive(Default)]
pub(crate) struct Pin(Option<(i64, i64)>);

impl Pin {
    pub fn note_doubt(&mut self, horizon_ns: i64) {
        let going_on = self.0.filter(|&(_, last_ns)| horizon_ns - last_ns < AFTER_DOUBT_NS);
        self.0 = Some((going_on.map_or(horizon_ns, |(first_ns, _)| first_ns), horizon_ns));
    }

    pub fn holds(&self, horizon_ns: i64) -> bool {
        self.0.is_some_and(|(first_ns, last_ns)| horizon_ns < (last_ns + AFTER_DOUBT_NS).min(first_ns + PINNED_NS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_outlasts_a_short_doubt_but_not_a_long_one() {
        let (mut pin, mut pinned) = (Pin::default(), Vec::new());
        for second in 0..400 {
            if (10..20).contains(&second) || (100..300).contains(&second) {
                pin.note_doubt(second * SECOND_NS);
            }
            pinned.extend(pin.holds(second * SECOND_NS).then_some(second));
        }
        assert_eq!(pinned, Vec::from_iter((10..31).chain(100..160)));
    }
}
