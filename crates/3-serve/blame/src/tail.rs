//! Whether a slowdown is all in a few requests. Their part in the average then says little of what users feel.

use reqpath_records::Name;
use reqpath_store::figures::bucket_from_ns;

use crate::change::Contrast;
use crate::flow::Track;
use crate::scale::{DOUBLED, FEW, HALF};
use crate::{Evidence, Harm, Steps};

/// With more of an entry's requests slowed, the average tells enough.
const SHARE_MAX: f64 = 0.25;

/// The requests of one entry that have become far slower than the rest.
#[derive(Clone, Copy, Debug)]
pub struct Tail {
    pub service: Name,
    pub method: Name,
    pub share: f64,
    /// Their median, to within 12%.
    pub duration_ns: f64,
    added_ns: f64,
}

impl Evidence {
    /// The heaviest, if tails account for about the time that the culprit adds. Otherwise they may be another's doing.
    pub fn tail_of(&self, harm: &Harm) -> Option<Tail> {
        // The calm steps between stalls count too, or the share would be that of the worst moments.
        let hot: Steps = (harm.hot().first()?..=harm.hot().last()?).collect();
        let spell = Contrast { hot, calm: harm.spell?.since_onset().calm - hot };
        let entries = self.entries_reaching(harm.culprit.party).into_iter();
        let tails = Vec::from_iter(entries.filter_map(|(service, series)| tail(service, series.method, series, spell)));
        let explained = tails.iter().map(|tail| tail.added_ns).sum::<f64>() / harm.amount;
        let heaviest = tails.into_iter().max_by(|one, other| one.added_ns.total_cmp(&other.added_ns));
        heaviest.filter(|_| (HALF..=DOUBLED).contains(&explained))
    }
}

fn tail(service: Name, method: Name, track: &Track, spell: Contrast) -> Option<Tail> {
    let (now, usual) = (track.over(spell.hot), track.over(spell.calm));
    let extra = |bucket| now.reaching(bucket) - usual.reaching(bucket) * now.spans / usual.spans;
    let usual_ns = usual.durations.mean_ns();
    let first = (0..now.tail.len()).find(|&bucket| bucket_from_ns(bucket) >= DOUBLED * usual_ns)?;
    let requests = extra(first);
    let middle = (first..now.tail.len()).rfind(|&bucket| extra(bucket) >= HALF * requests)?;
    let duration_ns = f64::midpoint(bucket_from_ns(middle), bucket_from_ns(middle + 1));
    let (share, added_ns) = (requests / now.spans, requests * (duration_ns - usual_ns));
    (requests >= FEW && share <= SHARE_MAX && added_ns >= HALF * track.durations().change(spell).excess())
        .then_some(Tail { service, method, share, duration_ns, added_ns })
}
