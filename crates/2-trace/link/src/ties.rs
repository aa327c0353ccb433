//! Which earlier events set off the calls of one class, and after how long.
//!
//! Each call has several candidates: background work, and each recent event at its lag. A *band* is a range of lags after one
//! kind of event, and has a share of the calls. Bands come in every width, and start from almost nothing. A call adds its belief
//! to each band that holds it, so that one which is hit more often than by chance multiplies within a few calls.
//!
//! Chance also feeds some bands. So a kind is believed only as far as its bands have foretold the calls better than the other
//! candidates did. Under chance alone those odds are a martingale, and seldom rise far above their prior.

use std::f32::consts::LN_2;
use std::hash::Hash;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::approximate::{exp, ln};
use crate::share::Share;

/// How many bands of each width make an octave of lags.
const BANDS_PER_OCTAVE: [f32; 6] = [0.5, 2.0, 8.0, 32.0, 256.0, 2048.0];
/// The width of each, over its least lag.
const WIDTHS: [f32; 6] = [3.0, 0.414_214, 0.090_508, 0.021_897, 2.711_28e-3, 3.385_08e-4];
/// No lag repeats more exactly than this.
const WIDTH_NS_MIN: f32 = 4e4;
/// A band that chance fills with more events than this says nothing.
const CROWD_MAX: f32 = 6.0;
/// For each kind. Pruning keeps half.
const BANDS_MAX: usize = 768;
const KINDS_MAX: usize = 256;
/// Shares change in steps of one call, which are too small where each says little. So the memory is shorter by up to the second
/// factor, until sharp bands are believed.
const MEMORY_CALLS: f32 = 300.0;
const BLURRED_FADING: f32 = 7.0;
const FIRST_CALLS: f32 = 4.0;
/// How many calls a kind's unseen lags count as.
const NOVELTY: f32 = 0.7;
const BACKGROUND_SHARE_MIN: f32 = 0.005;
/// So that a few calls that miss can clear a kind.
const ODDS_MAX: f32 = 1e4;
/// Fainter kinds are passed over, since chance gives them all the time.
const BELIEVED_MIN: f32 = 0.05;
/// Two timers seem to repeat a lag somewhat better than either repeats its interval.
const TIMER_MARGIN: f32 = 1.2;

pub struct Prior {
    /// Ranges of lags, each with its probability. Within one, every scale is as likely.
    pub lags_ns: &'static [(Range<i64>, f32)],
    /// A band in which chance puts more events is blurred.
    pub sharp_chance_max: f32,
    /// How many calls of background work are assumed.
    pub background: f32,
    /// That a kind sets such calls off from the first few, and the least that its odds fall to.
    pub odds: f32,
    pub odds_min: f32,
}

impl Prior {
    fn share_of_octave(&self, lag_ns: i64) -> f32 {
        let range = self.lags_ns.iter().find(|(lags_ns, _)| lags_ns.contains(&lag_ns));
        range.map_or(0.0, |(lags_ns, share)| share * LN_2 / ln(lags_ns.end as f32 / lags_ns.start as f32))
    }
}

/// An event that may have set off a call.
#[derive(Clone, Copy)]
pub struct Anchor<K> {
    pub kind: K,
    pub lag_ns: i64,
    /// How often events of its kind come.
    pub per_ns: f32,
    /// If it or the call keeps a rhythm: how exactly. Timers keep step without one setting off the other.
    pub beat_ns: Option<f32>,
}

type Band = (u8, i32);

impl<K> Anchor<K> {
    /// The bands that hold it, each with whether it is blurred, its prior share, and the events that chance puts in it.
    fn bands(&self, prior: &Prior) -> impl Iterator<Item = (Band, bool, f32, f32)> {
        let (lag_ns, octave) = (self.lag_ns as f32, (self.lag_ns as f64).log2());
        let levels = BANDS_PER_OCTAVE.iter().filter(|&&per_octave| lag_ns / per_octave >= WIDTH_NS_MIN).count();
        let of_octave = prior.share_of_octave(self.lag_ns) / levels as f32;
        (0..).zip(BANDS_PER_OCTAVE).take(if of_octave > 0.0 { levels } else { 0 }).filter_map(
            move |(level, per_octave)| {
                let place = (octave * f64::from(per_octave)) as i32;
                let width_ns = exp(LN_2 * place as f32 / per_octave) * WIDTHS[usize::from(level)];
                let by_rhythm = self.beat_ns.map_or(0.0, |beat_ns| TIMER_MARGIN * width_ns / beat_ns);
                let chance = by_rhythm.max(self.per_ns * width_ns);
                (chance < CROWD_MAX).then_some((
                    (level, place),
                    self.per_ns * width_ns > prior.sharp_chance_max,
                    of_octave / per_octave,
                    chance,
                ))
            },
        )
    }
}

/// A kind's sharp bands, or those that chance often fills too. The second would live on the merits of the first, and take background work.
type Key<K> = (K, bool);

/// What one band says of a call.
#[derive(Clone, Copy)]
struct Fit<K> {
    key: Key<K>,
    band: Band,
    /// How much likelier than chance it makes the call, times its share.
    weight: f32,
}

struct Tie {
    odds: f32,
    /// The calls in each band and in all, by `Ties::unit`.
    bands: FxHashMap<Band, f32>,
    calls: f32,
    /// How many calls its unseen lags count as. It is less if its events are too few to explain the calls.
    novelty: f32,
    /// That, and the background work that is assumed.
    assumed: f32,
}

impl Tie {
    fn belief(&self) -> f32 {
        self.odds / (1.0 + self.odds)
    }

    fn add<K>(&mut self, fits: &[Fit<K>], scale: f32) {
        for fit in fits {
            *self.bands.entry(fit.band).or_default() += scale * fit.weight;
            self.calls += scale * fit.weight;
        }
        if self.bands.len() > BANDS_MAX {
            let mut counts = Vec::from_iter(self.bands.values().copied());
            let least = *counts.select_nth_unstable_by(BANDS_MAX / 2, |a, b| b.total_cmp(a)).1;
            self.bands.retain(|_, calls| *calls > least);
            self.calls = self.bands.values().sum();
        }
    }
}

pub struct Ties<K> {
    kinds: FxHashMap<Key<K>, Tie>,
    calls: f32,
    /// What a call now counts as. It grows, so that older ones fade without being touched.
    unit: f32,
    /// Of the calls that are believed to be tied: those in sharp bands.
    sharp: Share,
}

impl<K> Default for Ties<K> {
    fn default() -> Self {
        Ties { kinds: FxHashMap::default(), calls: 0.0, unit: 1.0, sharp: Share::default() }
    }
}

impl<K: Copy + Ord + Hash> Ties<K> {
    fn all(&self, tie: &Tie) -> f32 {
        self.calls + self.unit * tie.assumed
    }

    /// Of the calls: those that it sets off, if it sets off any.
    fn mass(&self, tie: &Tie) -> f32 {
        ((tie.calls + self.unit * tie.novelty) / self.all(tie)).min(1.0 - BACKGROUND_SHARE_MIN)
    }

    /// For each of a kind's ties: the probability that it holds, and the share of the calls that it then has.
    pub fn of(&self, kind: K) -> impl Iterator<Item = (f32, f32)> {
        let ties = [false, true].into_iter().filter_map(move |is_blurred| self.kinds.get(&(kind, is_blurred)));
        ties.filter(|tie| tie.belief() >= BELIEVED_MIN).map(|tie| (tie.belief(), self.mass(tie)))
    }

    /// Of the calls: those that follow its events by a lag which chance seldom gives.
    pub fn sharp_share(&self, kind: K) -> f32 {
        self.kinds.get(&(kind, false)).map_or(0.0, |tie| tie.belief() * self.mass(tie))
    }

    pub fn is_any_believed(&self) -> bool {
        self.kinds.values().any(|tie| tie.belief() >= BELIEVED_MIN)
    }

    pub fn background_share(&self) -> f32 {
        (1.0 - self.kinds.values().map(|tie| tie.belief() * self.mass(tie)).sum::<f32>()).max(BACKGROUND_SHARE_MIN)
    }

    fn fits<'a>(&'a self, anchor: &'a Anchor<K>, prior: &'a Prior) -> impl Iterator<Item = Fit<K>> {
        let ties = [false, true].map(|is_blurred| self.kinds.get(&(anchor.kind, is_blurred)));
        anchor.bands(prior).filter_map(move |(band, is_blurred, share, chance)| {
            let (key, tie) = ((anchor.kind, is_blurred), ties[usize::from(is_blurred)]?);
            let calls = tie.bands.get(&band).copied().unwrap_or(0.0) + self.unit * tie.novelty * share;
            Some(Fit { key, band, weight: calls / self.all(tie) / chance })
        })
    }

    /// How much likelier than chance an event makes a call.
    pub fn weight(&self, anchor: &Anchor<K>, prior: &Prior) -> f32 {
        let belief = |fit: &Fit<K>| Some(self.kinds[&fit.key].belief()).filter(|&it| it >= BELIEVED_MIN).unwrap_or(0.0);
        match self.of(anchor.kind).next() {
            Some(_) => self.fits(anchor, prior).map(|fit| belief(&fit) * fit.weight).sum(),
            None => 0.0,
        }
    }

    /// For each event: the probability that it set off the call.
    pub fn explain(&self, anchors: &[Anchor<K>], prior: &Prior) -> Vec<f32> {
        let mut beliefs = Vec::from_iter(anchors.iter().map(|anchor| self.weight(anchor, prior)));
        let total = self.background_share() + beliefs.iter().sum::<f32>();
        beliefs.iter_mut().for_each(|belief| *belief /= total);
        beliefs
    }

    /// Makes its kind a candidate. `interval_ns` is the usual time between two of the calls.
    pub fn meet(&mut self, anchor: &Anchor<K>, interval_ns: f32, prior: &Prior) {
        for key in [(anchor.kind, false), (anchor.kind, true)] {
            if self.kinds.len() < KINDS_MAX || self.kinds.contains_key(&key) {
                let odds = if self.calls < FIRST_CALLS * self.unit { prior.odds } else { prior.odds_min };
                let new = || Tie { odds, bands: FxHashMap::default(), calls: 0.0, novelty: 0.0, assumed: 0.0 };
                let tie = self.kinds.entry(key).or_insert_with(new);
                tie.novelty = NOVELTY * (anchor.per_ns * interval_ns).min(1.0);
                tie.assumed = tie.novelty + prior.background;
            }
        }
    }

    /// From the events before one call.
    pub fn learn(&mut self, anchors: &[Anchor<K>], interval_ns: f32, prior: &Prior) {
        anchors.iter().for_each(|anchor| self.meet(anchor, interval_ns, prior));
        let mut fits = Vec::from_iter(anchors.iter().flat_map(|anchor| self.fits(anchor, prior)));
        fits.sort_by_key(|fit| fit.key);
        let fits_of = |key| &fits[fits.partition_point(|it| it.key < key)..fits.partition_point(|it| it.key <= key)];
        let weight_of = |key| fits_of(key).iter().map(|fit| fit.weight).sum::<f32>();
        let parts =
            Vec::from_iter(self.kinds.iter().map(|(&key, tie)| (key, tie.belief(), self.mass(tie), weight_of(key))));
        let masses: f32 = parts.iter().map(|&(_, belief, mass, _)| belief * mass).sum();
        let weights: f32 = parts.iter().map(|&(_, belief, _, weight)| belief * weight).sum();
        for (key, belief, mass, weight) in parts {
            let Some(tie) = self.kinds.get_mut(&key) else { continue };
            // How likely the call is without this tie, and with it.
            let other_masses = (masses - belief * mass).max(0.0);
            let others = (weights - belief * weight).max(0.0) / other_masses.max(1.0);
            let without = others + (1.0 - other_masses).max(BACKGROUND_SHARE_MIN);
            let with = (1.0 - mass) * without + weight;
            tie.odds = (tie.odds * with / without).clamp(prior.odds_min, ODDS_MAX);
            tie.add(fits_of(key), self.unit / with);
            let share = tie.belief() * weight / with;
            self.sharp.add(share, share * f32::from(!key.1));
        }
        self.calls += self.unit;
        self.fade();
    }

    fn fade(&mut self) {
        let growth = 1.0 + (1.0 + BLURRED_FADING * (1.0 - self.sharp.leaning_on(0.0, 0.3))) / MEMORY_CALLS;
        self.unit *= growth;
        self.sharp.fade(growth.recip());
        if self.unit > std::f32::consts::E {
            let unit = std::mem::replace(&mut self.unit, 1.0);
            self.calls /= unit;
            self.kinds.retain(|_, tie| {
                tie.bands.values_mut().chain([&mut tie.calls]).for_each(|calls| *calls /= unit);
                tie.calls > 1e-3
            });
        }
    }
}
