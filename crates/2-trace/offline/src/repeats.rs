//! Sorts the spans of the seconds that a clock repeated when it was set back.
//!
//! Their own times fit both passes, but the other side of a call fits only one. A process is sorted only if all its
//! spans of then have one, or a request would be parted from its calls with nothing to show for it. Otherwise its
//! requests of then are marked.

use anyhow::Result;
use reqpath_records::{DoubtCause, Fragment, Instance, Linked, SECOND_NS, Span, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::host::{Host, Period};
use crate::spill::Spill;

/// Between the starts of a call's two sides. It is half of the least jump.
const TRANSIT_NS_MAX: u64 = SECOND_NS as u64 / 2;

/// For spans that began in another era's period: a time in their own era's.
pub(crate) type Strays = FxHashMap<SpanId, i64>;

/// The processes that could not be sorted, each with the times on its clock that may have come twice.
#[derive(Clone, Default)]
pub(crate) struct Unsorted(FxHashMap<Instance, Vec<Period>>);

impl Unsorted {
    /// A request of then may have lost its calls to the other pass, or been given that one's.
    pub fn mark(&self, mut linked: Linked) -> Linked {
        for fragment in if self.0.is_empty() { &mut [] } else { &mut linked.fragments[..] } {
            if let Fragment::Request { request, confidence, .. } = fragment
                && self.0.get(&request.instance).is_some_and(|all| all.iter().any(|period| period.overlaps(request)))
            {
                confidence.cap(DoubtCause::MissingRecords, 0.0);
                linked.may_lack_calls.push(request.id);
            }
        }
        linked.may_lack_calls.sort_unstable();
        linked
    }
}

/// A host with all its records, and its eras with their offsets.
pub(crate) type Timed = (Host, Vec<(Period, i64)>);

/// Each two eras between which the clock went back, with the times that may be of either.
fn steps_back(eras: &[(Period, i64)]) -> impl Iterator<Item = (&[(Period, i64)], Period)> {
    eras.windows(2).filter(|pair| pair[0].1 > pair[1].1).map(|pair| {
        let (parting_ns, back_ns) = (pair[0].0.until_ns, pair[0].1.saturating_sub(pair[1].1));
        (pair, Period { from_ns: parting_ns.saturating_sub(back_ns), until_ns: parting_ns.saturating_add(back_ns) })
    })
}

/// `None` if the time may have come twice.
fn to_timeline(eras: &[(Period, i64)], host_ns: i64) -> Option<i64> {
    let (_, offset_ns) = eras.iter().find(|(starts, _)| starts.contains(host_ns))?;
    steps_back(eras).all(|(_, near)| !near.contains(host_ns)).then(|| host_ns.saturating_sub(*offset_ns))
}

pub(crate) fn find_strays((host, eras): &Timed, others: &[Timed], spill: &Spill) -> Result<(Strays, Unsorted)> {
    let (mut strays, mut all_unsorted) = (Strays::default(), Unsorted::default());
    for (pair, near) in steps_back(eras) {
        let (parting_ns, back_ns) = (pair[0].0.until_ns, pair[0].1.saturating_sub(pair[1].1));
        let mut spans = Vec::new();
        for page in &host.pages {
            spans.extend(page.load(spill)?.map(|record| record.span).filter(|span| near.contains(span.start_ns)));
        }
        let passes = find_passes(&spans, [pair[0].1, pair[1].1], others, spill)?;
        let of_pass = |pass| spans.iter().zip(&passes).filter(move |(_, it)| **it == pass).map(|(span, _)| span);
        let from_ns = of_pass(Some(1)).map(|span| span.start_ns).fold(parting_ns, i64::min);
        let until_ns = of_pass(Some(0)).map(Span::last_ns).fold(parting_ns, i64::max);
        // Those times came twice, and so did as many more as the clock went back, on either side.
        let repeated = Period {
            from_ns: from_ns.min(until_ns.saturating_sub(back_ns)),
            until_ns: until_ns.max(from_ns.saturating_add(back_ns)),
        };
        let unsorted = FxHashSet::from_iter(of_pass(None).filter(|it| repeated.overlaps(it)).map(|it| it.instance));
        unsorted.iter().for_each(|&instance| all_unsorted.0.entry(instance).or_default().push(repeated));
        for (pass, time_ns) in [(0, parting_ns - 1), (1, parting_ns)] {
            let is_stray = |span: &&Span| !pair[pass].0.contains(span.start_ns) && !unsorted.contains(&span.instance);
            strays.extend(of_pass(Some(pass)).filter(is_stray).map(|span| (span.id, time_ns)));
        }
    }
    Ok((strays, all_unsorted))
}

/// For each span, the offset under which it meets its other side, if it does.
fn find_passes(spans: &[Span], offsets_ns: [i64; 2], others: &[Timed], spill: &Spill) -> Result<Vec<Option<usize>>> {
    let by_seq: FxHashMap<_, _> = spans.iter().enumerate().map(|(index, span)| (span.seq, index)).collect();
    let mut passes = vec![None; spans.len()];
    for (eras, page) in others.iter().flat_map(|(host, eras)| host.pages.iter().map(move |page| (eras, page))) {
        for other in page.load(spill)?.map(|record| record.span) {
            let Some(&index) = by_seq.get(&other.seq).filter(|&&index| spans[index].kind != other.kind) else {
                continue;
            };
            let Some(began_ns) = to_timeline(eras, other.start_ns) else { continue };
            let offset_ns = spans[index].start_ns.saturating_sub(began_ns);
            passes[index] = offsets_ns.iter().position(|ns| ns.abs_diff(offset_ns) < TRANSIT_NS_MAX).or(passes[index]);
        }
    }
    Ok(passes)
}
