//! One method, such as `SELECT`, is quick for one entry and slow for another. So time is not added if it is what a new mix of
//! entries would take anyway, and the entries take as long as ever.

use reqpath_records::Name;
use rustc_hash::FxHashMap;

use super::time::{Expenses, is_awaited};
use crate::Case;
use crate::change::{Change, Contrast, largest};
use crate::flow::{Series, Track};
use crate::purpose::is_same_route;
use crate::scale::*;

/// The time of all entries' requests in the hot steps.
struct Mix {
    now_ns: f64,
    /// As in the old mix, and as in the new one with each entry at its old speed.
    unmixed_ns: f64,
    expected_ns: f64,
    /// That of the entries which are new and come on top of the others, as a nightly job's does, and the heaviest of those.
    new_ns: f64,
    heaviest: Option<(Name, Name)>,
}

/// Whether spans have only shifted to a slow sort that there always was. Within one entry, nothing shows what was asked for.
pub(super) fn may_be_heavier(Change { now, usual }: &Change) -> bool {
    // The length of the spans in which most of the time is spent.
    let [heavy_ns, usual_heavy_ns] = [now, usual].map(|it| it.spans.squares / it.spans.ns);
    let had_two_sorts = usual_heavy_ns >= FAR * usual.spans.mean_ns() && usual.spans.ns >= MANY * usual_heavy_ns;
    had_two_sorts && heavy_ns <= DOUBLED * usual_heavy_ns && now.spans.mean_ns() >= RISEN * now.spans.typical_ns()
}

impl Case<'_> {
    pub(super) fn excuse_shifts(&self, Expenses { places, new_entry }: &mut Expenses) {
        let entries = Vec::from_iter(self.requests.entries().filter(|it| is_awaited(it.2)).map(|it| (it.0, it.2)));
        let (all, mut mixes) = (Track::sum(entries.iter().map(|it| &**it.1)), FxHashMap::default());
        for expense in places {
            let Some(spell) = expense.slowdown.as_ref().map(|slowdown| slowdown.spell) else { continue };
            let mix = mixes.entry(spell).or_insert_with(|| self.mix(&entries, &all, spell));
            // A new entry's own time must not hide that it slows the others.
            let tolerated_ns =
                SOME * if mix.new_ns > 0.0 { expense.added_ns.min(mix.expected_ns) } else { expense.added_ns };
            let mixed_ns = mix.expected_ns + mix.new_ns;
            if mix.now_ns - mixed_ns < tolerated_ns && mixed_ns - mix.unmixed_ns >= HALF * expense.added_ns {
                let is_heavy = mix.new_ns >= HALF * expense.added_ns.max(mix.expected_ns);
                *new_entry = new_entry.or(mix.heaviest.filter(|_| is_heavy));
                (expense.usual_ns, expense.added_ns, expense.slowdown) =
                    (expense.usual_ns + expense.added_ns, 0.0, None);
            }
        }
    }

    fn mix(&self, entries: &[(Name, &Series)], all: &Track, spell: Contrast) -> Mix {
        let seconds = &self.requests.timeline.seconds;
        let paces = entries
            .iter()
            .map(|&(service, series)| (service, series, series.per(|it| it.spans, seconds).change(spell)));
        let (old, new): (Vec<_>, Vec<_>) = paces.partition(|(.., pace)| pace.usual.amount > 0.0);
        let lost: f64 = old.iter().filter(|(.., pace)| pace.fell(0.0, HINT)).map(|(.., pace)| -pace.excess()).sum();
        // One that has another's users, or its name, is that one's new version.
        let added = new.iter().filter(|(_, entry, pace)| {
            lost < HALF * pace.now.amount && !old.iter().any(|(_, other, _)| is_same_route(other.method, entry.method))
        });
        let added = Vec::from_iter(
            added.map(|(service, it, _)| ((*service, it.method), it.durations().over(spell.hot).amount)),
        );
        let all = all.durations().change(spell);
        Mix {
            now_ns: all.now.amount,
            unmixed_ns: all.expected(),
            expected_ns: old.iter().map(|(_, series, _)| series.durations().change(spell).expected()).sum(),
            new_ns: added.iter().map(|it| it.1).sum(),
            heaviest: largest(added, |it| it.1).map(|it| it.0),
        }
    }
}
