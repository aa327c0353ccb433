//! Finds the lag at which one stream of events is answered by another, without knowing which answers which.

/// The lags that are looked at: each is this much longer than the last.
const LAG_MIN_NS: f32 = 1e5;
const LAG_MAX_NS: i64 = 250_000_000;
const LAG_RATIO: f32 = 1.03;
/// The widths of peak that are tried, in those steps.
const WIDTHS: [usize; 9] = [1, 2, 3, 5, 8, 12, 18, 26, 36];
/// Thousands of peaks are tried.
const DEVIATIONS_MIN: f32 = 5.0;
/// Each of so many parts of the causes must show about the whole's share.
const PARTS: usize = 4;
const PART_SHARES: std::ops::Range<f32> = 0.35..1.7;
const BURST_NS: f32 = 1e6;
/// How far before a peak its earliest answers come, as a share of its width.
const FOOT_SHARE: f32 = 0.8;
/// A cause has one effect. Far more than that is a swell of traffic.
const SHARE_MAX: f32 = 1.5;
/// A narrow peak begins no earlier than this share of where it ends.
const NARROW_RATIO: f32 = 0.4;

/// Causes and effects, each in order of time.
#[derive(Clone, Copy)]
pub struct Streams<'a> {
    pub causes: &'a [i64],
    pub effects: &'a [i64],
}

/// A range of lags with more effects than the lags beside it.
#[derive(Clone, Copy)]
pub struct Peak {
    pub from_ns: f32,
    pub until_ns: f32,
    /// The excess for each cause.
    pub share: f32,
    share_error: f32,
}

impl Peak {
    /// `pairs_within` counts the effects that come up to some time after each of the causes.
    fn measure(from_ns: f32, until_ns: f32, causes: usize, pairs_within: impl Fn(f32) -> f32) -> Peak {
        let width_ns = until_ns - from_ns;
        let (before_ns, after_ns) = ((from_ns - width_ns).max(0.0), until_ns + width_ns);
        let inside = pairs_within(until_ns) - pairs_within(from_ns);
        let beside = pairs_within(after_ns) - pairs_within(before_ns) - inside;
        let scale = width_ns / (after_ns - before_ns - width_ns);
        let (excess, error) = (inside - scale * beside, (inside + scale * scale * beside + 1.0).sqrt());
        let causes = causes.max(1) as f32;
        Peak { from_ns, until_ns, share: excess / causes, share_error: error / causes }
    }

    pub fn deviations(&self) -> f32 {
        self.share / self.share_error
    }

    pub fn foot_ns(&self) -> i64 {
        (self.from_ns * (self.from_ns / self.until_ns).powf(FOOT_SHARE)) as i64
    }

    pub fn is_narrow(&self) -> bool {
        self.from_ns > NARROW_RATIO * self.until_ns
    }

    /// Whether it begins after this lag, by no more than a few of its widths.
    pub fn follows_closely(&self, lag_ns: i64) -> bool {
        lag_ns > 0 && (0.0..3.0 * (self.until_ns - self.from_ns)).contains(&(self.from_ns - lag_ns as f32))
    }
}

impl<'a> Streams<'a> {
    /// Without the causes whose effects may be yet to come.
    fn seen_for(self, lag_ns: f32) -> Streams<'a> {
        let until_ns = self.effects.last().map_or(0, |last_ns| last_ns - lag_ns as i64);
        Streams { causes: &self.causes[..self.causes.partition_point(|&at_ns| at_ns <= until_ns)], ..self }
    }

    /// For all the causes together, the effects that come no more than this long after one, or before it.
    fn pairs_until(self, lag_ns: f32) -> usize {
        let mut place = 0;
        let effects_until = |cause_ns: &i64| {
            place += self.effects[place..].iter().take_while(|&&at_ns| at_ns <= cause_ns + lag_ns as i64).count();
            place
        };
        self.causes.iter().map(effects_until).sum()
    }

    fn pairs_within(self) -> impl Fn(f32) -> f32 {
        let earlier = self.pairs_until(0.0);
        move |lag_ns| (self.pairs_until(lag_ns) - earlier) as f32
    }

    pub fn peak_at(self, from_ns: f32, until_ns: f32) -> Peak {
        let seen = self.seen_for(2.0 * until_ns - from_ns);
        Peak::measure(from_ns, until_ns, seen.causes.len(), seen.pairs_within())
    }

    /// Whether a peak that was found earlier may have kept half its height.
    pub fn still_shows(self, known: &Peak) -> bool {
        let peak = self.peak_at(known.from_ns, known.until_ns);
        peak.share + 3.0 * peak.share_error > 0.5 * known.share
    }

    /// The earliest peak that holds this share of the causes' effects.
    pub fn first_peak(self, share_min: f32) -> Option<Peak> {
        let span_ns = self.effects.last()? - self.causes.first()?;
        let lag_max_ns = (span_ns / 3).min(LAG_MAX_NS) as f32;
        let seen = self.seen_for(lag_max_ns);
        let lags = std::iter::successors(Some(LAG_MIN_NS), |lag_ns| Some(lag_ns * LAG_RATIO));
        let lags = [0.0].into_iter().chain(lags).take_while(|&lag_ns| lag_ns < lag_max_ns);
        let count = seen.pairs_within();
        let counts: Vec<(f32, f32)> = lags.map(|lag_ns| (lag_ns, count(lag_ns))).collect();
        let pairs_within = |lag_ns: f32| {
            let above = counts.partition_point(|count| count.0 < lag_ns).clamp(1, counts.len() - 1);
            let ((from_ns, from), (until_ns, until)) = (counts[above - 1], counts[above]);
            from + (until - from) * (lag_ns - from_ns) / (until_ns - from_ns)
        };
        let deviations_min = DEVIATIONS_MIN * (burstiness(self.causes) * burstiness(self.effects)).sqrt();
        let ranges = WIDTHS.iter().flat_map(|&width| counts.windows(width + 1).map(move |it| (it[0].0, it[width].0)));
        let peaks: Vec<Peak> = ranges
            .filter(|(from_ns, until_ns)| 2.0 * until_ns - from_ns < lag_max_ns)
            .map(|(from_ns, until_ns)| Peak::measure(from_ns, until_ns, seen.causes.len(), pairs_within))
            .filter(|peak| peak.deviations() > deviations_min && (share_min..SHARE_MAX).contains(&peak.share))
            .collect();
        let first_end_ns = peaks.iter().map(|peak| peak.until_ns).reduce(f32::min)?;
        let views_of_first = peaks.into_iter().filter(|peak| peak.from_ns < first_end_ns);
        // A lesser swell makes a peak look wider than it is.
        let merit =
            |peak: &Peak| peak.deviations() / peak.share.max(1.0).powi(2) / (peak.until_ns - peak.from_ns).powf(0.1);
        views_of_first.max_by(|a, b| merit(a).total_cmp(&merit(b))).filter(|peak| seen.shows_throughout(peak))
    }

    /// A pause or a passing queue makes a tall peak out of a few of the causes.
    fn shows_throughout(self, peak: &Peak) -> bool {
        let mut parts = self.causes.chunks(self.causes.len() / PARTS + 1).map(|causes| Streams { causes, ..self });
        parts.all(|part| PART_SHARES.contains(&(part.peak_at(peak.from_ns, peak.until_ns).share / peak.share)))
    }
}

/// How many times more their counts vary than those of independent events.
fn burstiness(times_ns: &[i64]) -> f32 {
    1.0 + 2.0 * Streams { causes: times_ns, effects: times_ns }.peak_at(0.0, BURST_NS).share.max(0.0)
}
