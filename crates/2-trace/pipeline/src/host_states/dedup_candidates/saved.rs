//! Dedup candidates in a checkpoint. One of feature level 2 has only one unexplained period and one hole.

use std::ops::Range;

use reqpath_records::StreamId;
use serde::{Deserialize, Serialize};

use super::{DedupCandidates, Fork, Succession, Unexplained};

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Saved {
    unexplained: Option<Vec<Unexplained>>,
    /// With the next two fields, level 2's one period.
    #[serde(skip_serializing)]
    unexplained_ns: Option<(i64, i64)>,
    #[serde(skip_serializing)]
    sent_ns: i64,
    #[serde(skip_serializing)]
    ordinals: Vec<Range<u64>>,
    unknowable_until_ns: Option<i64>,
    unknowable: Option<Unexplained>,
    forgotten_before_ns: Option<i64>,
    forgotten: Vec<Range<u64>>,
    earlier_holes_ns: Vec<(i64, i64)>,
    /// The latest hole, which is now written with the earlier ones.
    #[serde(skip_serializing)]
    given_up_ns: Option<(i64, i64)>,
    forks: Vec<Fork>,
    successions: Vec<Succession>,
    unsought: Vec<(StreamId, i64)>,
}

impl From<DedupCandidates> for Saved {
    fn from(dedup_candidates: DedupCandidates) -> Self {
        let DedupCandidates {
            unexplained,
            unknowable_until_ns,
            unknowable,
            forgotten_before_ns,
            forgotten,
            holes_ns,
            forks,
            successions,
            unsought,
        } = dedup_candidates;
        Saved {
            unexplained: Some(unexplained),
            unknowable_until_ns,
            unknowable,
            forgotten_before_ns,
            forgotten,
            earlier_holes_ns: holes_ns,
            forks,
            successions,
            unsought,
            ..Saved::default()
        }
    }
}

impl From<Saved> for DedupCandidates {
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
        DedupCandidates {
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

    #[derive(Serialize)]
    struct Previous {
        unexplained_ns: Option<(i64, i64)>,
        sent_ns: i64,
        given_up_ns: Option<(i64, i64)>,
        ordinals: Vec<Range<u64>>,
    }

    #[test]
    fn dedup_candidates_of_level_2_are_read_and_saved_again() {
        let previous = Previous {
            unexplained_ns: Some((1, 2)),
            sent_ns: 2,
            given_up_ns: Some((3, 4)),
            ordinals: vec![5..6, 8..9],
        };
        let dedup_candidates: DedupCandidates = tagged::decode(&tagged::encode(&previous)).unwrap();
        let dedup_candidates: DedupCandidates = tagged::decode(&tagged::encode(&dedup_candidates)).unwrap();
        let [period] = &dedup_candidates.unexplained[..] else { panic!("one period") };
        assert_eq!((period.between_ns, period.sent_ns, &period.ordinals), ((1, 2), 2, &previous.ordinals));
        assert_eq!(dedup_candidates.holes_ns, [(3, 4)]);
    }
}
