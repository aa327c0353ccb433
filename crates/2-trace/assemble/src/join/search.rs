//! Picks a stub's partner among those that share its sequence number.

use std::cmp::Reverse;

use super::table::{Slot, Table, Waiting};
use crate::fleet::Fleet;
use crate::pairing::{Evidence, Pair};

pub(super) enum Search {
    Found(Slot),
    /// This stub could be the partner, but a better one may come, or another is just as good.
    Unsure(Slot),
    Nobody,
}

pub(super) fn search(table: &Table, slot: Slot, fleet: &Fleet) -> Search {
    let waiting = &table[slot];
    if !waiting.has_company {
        return Search::Nobody;
    }
    let span = &waiting.stub.span;
    // A lone certain partner needs no clocks, which in a large fleet are seldom in the cache.
    let mut certain = candidates(table, waiting).filter(|(_, other)| Pair::of(span, &other.stub.span).is_certain());
    if let (Some((only, _)), None) = (certain.next(), certain.next()) {
        return Search::Found(only);
    }
    let Some((best, evidence, is_unique)) = best_for(table, waiting, fleet) else { return Search::Nobody };
    if evidence.is_certain {
        return Search::Found(best);
    }
    let other = &table[best].stub.span;
    let is_mutual =
        best_for(table, &table[best], fleet).is_some_and(|(theirs, _, is_unique)| theirs == slot && is_unique);
    let pair = Pair::of(span, other);
    let must_decide = !waiting.is_open() && (fleet.has_passed(waiting.deadline_ns) || pair.has_no_rival_to_come(fleet));
    if is_unique && is_mutual && (must_decide || pair.is_convincing(evidence, fleet)) {
        Search::Found(best)
    } else {
        Search::Unsure(best)
    }
}

fn candidates<'a>(table: &'a Table, waiting: &'a Waiting) -> impl Iterator<Item = (Slot, &'a Waiting)> {
    let is_free = |other: &Waiting| other.partner.is_none() && !(other.answered && waiting.answered);
    let span = &waiting.stub.span;
    table.with_seq(span.seq).filter(move |(_, other)| is_free(other) && other.stub.span.kind != span.kind)
}

/// The likeliest partner, the evidence for it, and whether all others have less.
fn best_for(table: &Table, waiting: &Waiting, fleet: &Fleet) -> Option<(Slot, Evidence, bool)> {
    let span = &waiting.stub.span;
    let weighed = || {
        candidates(table, waiting).filter_map(|(slot, other)| {
            let pair = Pair::of(span, &other.stub.span);
            Some((pair.evidence(fleet)?, Reverse(pair.apart_ns(fleet)), slot))
        })
    };
    let (best, _, slot) = weighed().max()?;
    Some((slot, best, weighed().filter(|&(evidence, ..)| evidence == best).count() == 1))
}
