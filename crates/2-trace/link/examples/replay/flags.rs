//! Judges the flag: an instance's 5 s under 90% must raise it within 3 s. And 5 s over 97% must not, and must have
//! nine links in ten rated sure.

use std::collections::BTreeMap;

use reqpath_records::SECOND_NS;

use crate::recording::Host;
use crate::tally::{Outcome, SURE};

const WINDOW_NS: i64 = 5 * SECOND_NS;
const DELAY_NS: i64 = 3 * SECOND_NS;
const WINDOW_LINKS_MIN: u32 = 200;
const NAMED_MAX: usize = 8;

pub fn report<'a>(hosts: impl Iterator<Item = (&'a Host, &'a Outcome)>, from_ns: i64) -> String {
    // For bad windows, good ones, and good ones again: how many there are, and which were misjudged.
    let (mut counts, mut misjudged) = ([0; 3], [Vec::new(), Vec::new(), Vec::new()]);
    for (host, outcome) in hosts {
        let mut windows = BTreeMap::<_, (u32, u32, u32)>::new();
        let calls = host.spans.iter().zip(&host.answers).zip(&outcome.fates);
        for ((span, answer), fate) in calls.filter(|((_, answer), _)| answer.is_judged && answer.parent.is_some()) {
            let (right, all, sure) =
                windows.entry((span.instance.name().as_str(), (span.start_ns - from_ns) / WINDOW_NS)).or_default();
            (*right, *all) = (*right + u32::from(answer.parent == fate.parent), *all + 1);
            *sure += u32::from(fate.confidence >= SURE);
        }
        let percent = |key| windows.get(&key).map(|&(right, all, _)| 100.0 * right as f32 / all as f32);
        for (&(name, window), &(_, all, sure)) in windows.iter().filter(|(_, counts)| counts.1 >= WINDOW_LINKS_MIN) {
            let start_ns = from_ns + window * WINDOW_NS;
            let is_flagged = |for_ns: i64| {
                let mut flags = outcome.flags.iter().filter(|(instance, _)| instance.name().as_str() == name);
                flags.any(|(_, at_ns)| (start_ns..start_ns + for_ns).contains(at_ns))
            };
            // The flag may outlast a bad window.
            let is_good = [window - 1, window].iter().all(|&it| percent((name, it)).is_none_or(|it| it > 97.0));
            let verdicts = [
                (percent((name, window)) < Some(90.0), !is_flagged(WINDOW_NS + DELAY_NS)),
                (is_good, is_flagged(WINDOW_NS)),
                (is_good, 10 * sure < 9 * all),
            ];
            for (kind, (_, is_misjudged)) in verdicts.into_iter().enumerate().filter(|(_, (applies, _))| *applies) {
                counts[kind] += 1;
                misjudged[kind].extend(is_misjudged.then(|| format!(" {name}@{}", window * WINDOW_NS / SECOND_NS)));
            }
        }
    }
    let [missed, flagged, doubted] = [0, 1, 2].map(|kind| {
        let named = &misjudged[kind][..misjudged[kind].len().min(NAMED_MAX)];
        format!("{} of {}{}", misjudged[kind].len(), counts[kind], named.concat())
    });
    format!("  bad windows not flagged: {missed} | good ones flagged: {flagged} | good ones doubted: {doubted}\n")
}
