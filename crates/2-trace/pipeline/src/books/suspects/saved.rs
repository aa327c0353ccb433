//! Suspects in a checkpoint. The previous release has one unexplained period and one hole, so it reads and writes those.

use std::ops::Range;

use reqpath_records::StreamId;
use serde::{Deserialize, Serialize};

use super::{Fork, Succession, Suspects, Unexplained};

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Saved {
    unexplained: Option<Vec<Unexplained>>,
    /// All of those as one.
    unexplained_ns: Option<(i64, i64)>,
    sent_ns: i64,
    ordinals: Vec<Range<u64>>,
    unknowable_until_ns: Option<i64>,
    unknowable: Option<Unexplained>,
    forgotten_before_ns: Option<i64>,
    forgotten: Vec<Range<u64>>,
    earlier_holes_ns: Vec<(i64, i64)>,
    /// The latest hole.
    given_up_ns: Option<(i64, i64)>,
    forks: Vec<Fork>,
    successions: Vec<Succession>,
    unsought: Vec<(StreamId, i64)>,
}

impl From<Suspects> for Saved {
    fn from(suspects: Suspects) -> Self {
        let Suspects {
            unexplained,
            unknowable_until_ns,
            unknowable,
            forgotten_before_ns,
            forgotten,
            mut holes_ns,
            forks,
            successions,
            unsought,
        } = suspects;
        let all = unexplained.iter().cloned().reduce(|mut all, period| {
            all.add(period);
            all
        });
        let (unexplained_ns, sent_ns, ordinals) =
            all.map(|it| (Some(it.between_ns), it.sent_ns, it.ordinals)).unwrap_or_default();
        Saved {
            unexplained: Some(unexplained),
            unexplained_ns,
            sent_ns,
            ordinals,
            unknowable_until_ns,
            unknowable,
            forgotten_before_ns,
            forgotten,
            given_up_ns: holes_ns.pop(),
            earlier_holes_ns: holes_ns,
            forks,
            successions,
            unsought,
        }
    }
}

impl From<Saved> for Suspects {
    fn from(saved: Saved) -> Self {
        let Saved {
            sent_ns,
            ordinals,
            unknowable_until_ns,
            unknowable,
            forgotten_before_ns,
            forgotten,
            forks,
            successions,
            unsought,
            ..
        } = saved;
        let all =
            saved.unexplained_ns.map(|between_ns| Unexplained { ordinals, ..Unexplained::new(sent_ns, between_ns) });
        let unexplained = saved.unexplained.unwrap_or_else(|| Vec::from_iter(all));
        let holes_ns = saved.earlier_holes_ns.into_iter().chain(saved.given_up_ns).collect();
        Suspects {
            unexplained,
            unknowable_until_ns,
            unknowable,
            forgotten_before_ns,
            forgotten,
            holes_ns,
            forks,
            successions,
            unsought,
        }
    }
}

#[cfg(test)]
mod tests {
    use reqpath_platform::tagged;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Previous {
        unexplained_ns: Option<(i64, i64)>,
        sent_ns: i64,
        given_up_ns: Option<(i64, i64)>,
        ordinals: Vec<Range<u64>>,
    }

    #[test]
    fn suspects_outlast_an_upgrade_and_the_way_back() {
        let previous = Previous {
            unexplained_ns: Some((1, 2)),
            sent_ns: 2,
            given_up_ns: Some((3, 4)),
            ordinals: vec![5..6, 8..9],
        };
        let mut suspects: Suspects = tagged::decode(&tagged::encode(&previous)).unwrap();
        suspects.note_unexplained(9, (8, 9));
        let back: Previous = tagged::decode(&tagged::encode(&suspects)).unwrap();
        assert_eq!(back, Previous { unexplained_ns: Some((1, 9)), sent_ns: 9, ..previous });
    }
}
