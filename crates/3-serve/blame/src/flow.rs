//! The spans that one service served, or that went along one edge, by method and step, and the measures that they give.

use std::ops::Deref;

use reqpath_records::{Kind, MILLISECOND_NS, Name, SECOND_NS, Trouble};
use reqpath_store::figures::{Beyond, CLASS_BUCKETS, Figures, Site, bucket_from_ns};

use crate::change::{Change, Contrast, Measure, Sample, largest, quantile};
use crate::open::Open;
use crate::purpose::{is_blocking, is_connect, is_probe, is_web, sounds_patient};
use crate::scale::*;
use crate::{Steps, Timeline};

/// What usually lasts this long waits on purpose, or is too long for anyone to wait for. So does what sounds like a
/// poll and usually lasts the shorter time.
pub(crate) const PATIENT_FROM_NS: f64 = 3.0 * SECOND_NS as f64;
const POLL_FROM_NS: f64 = 0.1 * SECOND_NS as f64;
/// Users notice this much more.
pub(crate) const NOTICED_NS: f64 = 50.0 * MILLISECOND_NS as f64;
/// And this much if it lasts.
pub(crate) const MILD_NS: f64 = 10.0 * MILLISECOND_NS as f64;

pub(crate) const FAILED: [Trouble; 6] = {
    use Trouble::*;
    [Error, Throttled, Refused, Unreachable, Dropped, GaveUp]
};
pub(crate) const UNANSWERED: [Trouble; 5] = {
    use Trouble::*;
    [Refused, Unreachable, Dropped, GaveUp, NoEnd]
};

/// Figures by step.
#[derive(Clone, Default)]
pub(crate) struct Track(Vec<Figures>);

/// The spans of one method.
pub(crate) struct Series {
    pub method: Name,
    track: Track,
    /// Of calls, the part whose other side is not in their trace.
    pub unjoined: Track,
    /// A long poll or a stream, whose duration says nothing.
    pub is_patient: bool,
    /// For each process, those that are open now, if they are more than is usual.
    pub overdue: Vec<Open>,
    /// How far the instances that record it are behind, on average.
    pub unheard_seconds: f64,
}

/// Some series and their sum.
#[derive(Default)]
pub(crate) struct Flow {
    pub series: Vec<Series>,
    track: Track,
}

/// The time that spans took beyond what is usual for their methods.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Delay {
    pub added_ns: f64,
    pub usual_ns: f64,
    /// The method with the largest part.
    pub method: Option<Name>,
}

pub(crate) fn tail_from_ns(class: usize) -> f64 {
    bucket_from_ns(CLASS_BUCKETS * class)
}

impl Deref for Series {
    type Target = Track;

    fn deref(&self) -> &Track {
        &self.track
    }
}

impl Deref for Flow {
    type Target = Track;

    fn deref(&self) -> &Track {
        &self.track
    }
}

impl Delay {
    pub fn factor(&self) -> f64 {
        1.0 + self.added_ns / self.usual_ns.max(1.0)
    }
}

impl Track {
    fn add(&mut self, first_step: usize, steps: &[Figures], length: usize) {
        self.0.resize(length, Figures::default());
        self.0[first_step..].iter_mut().zip(steps).for_each(|(sum, more)| *sum += more);
    }

    pub fn sum<'a>(tracks: impl IntoIterator<Item = &'a Track>) -> Track {
        let mut sum = Track::default();
        tracks.into_iter().for_each(|more| sum.add(0, &more.0, more.0.len().max(sum.0.len())));
        sum
    }

    pub fn within(&self, steps: Steps) -> Track {
        Track((0..self.0.len()).map(|step| self.over(steps & Steps::from_iter([step]))).collect())
    }

    pub fn steps(&self) -> &[Figures] {
        &self.0
    }

    /// An edge that cannot be read has no steps.
    pub fn at(&self, step: usize) -> Figures {
        self.0.get(step).cloned().unwrap_or_default()
    }

    pub fn over(&self, steps: Steps) -> Figures {
        Figures::sum(steps.iter().filter_map(|step| self.0.get(step)))
    }

    pub fn total(&self, amount: impl Fn(&Figures) -> f64) -> f64 {
        self.0.iter().map(amount).sum()
    }

    pub fn counts(&self) -> Vec<f64> {
        self.0.iter().map(|figures| figures.spans).collect()
    }

    pub fn ratio(&self, amount: impl Fn(&Figures) -> f64, exposure: impl Fn(&Figures) -> f64) -> Measure {
        self.0.iter().map(|figures| Sample::count(amount(figures), exposure(figures))).collect()
    }

    pub fn troubles(&self, kinds: &[Trouble]) -> Measure {
        self.ratio(|it| it.troubled(kinds).spans, |it| it.spans)
    }

    /// Of calls: whether many failed, and most of their requests went well all the same.
    pub fn are_got_past(&self, steps: Steps) -> bool {
        self.over(steps).troubled(&FAILED).spans >= MANY && self.were_passed(steps)
    }

    /// The same for however few.
    pub fn were_passed(&self, steps: Steps) -> bool {
        let failed = self.over(steps).troubled(&FAILED);
        failed.spans > 0.0 && failed.passed >= MOST * failed.spans
    }

    /// Those that took at least the time of this class of the tail.
    pub fn stalls(&self, class: usize) -> Measure {
        self.ratio(|it| it.in_tail(class), |it| it.spans)
    }

    /// Whether the tail can hold most of the time that was added.
    pub fn is_slow_by_stalls(&self, contrast: Contrast) -> bool {
        let now = self.over(contrast.hot);
        let at_most_ns = (0..now.tail_classes()).chain([0]).map(|class| now.in_tail(class) * tail_from_ns(class));
        at_most_ns.sum::<f64>() >= MOST * self.durations().change(contrast).excess()
    }

    /// Those that a slight shift could bring to a bucket: all of half its time, or a few times as many if most take far less.
    pub fn near(&self, bucket: usize) -> Measure {
        let near = |it: &Figures| {
            let wider = bucket.checked_sub(CLASS_BUCKETS).map_or(it.spans, |bucket| it.reaching(bucket));
            let is_far = DOUBLED * it.durations.mean_ns() <= bucket_from_ns(bucket);
            if is_far { wider.min(FAR * it.reaching(bucket)) } else { wider }
        };
        self.ratio(near, |it| it.spans)
    }

    /// Some of its spans, for each second or for each of another's.
    pub fn per(&self, amount: impl Fn(&Figures) -> f64, exposures: &[f64]) -> Measure {
        self.0.iter().zip(exposures).map(|(figures, &exposure)| Sample::count(amount(figures), exposure)).collect()
    }

    pub fn durations(&self) -> Measure {
        let all = self.0.iter().map(|figures| figures.durations);
        all.map(|spans| Sample { amount: spans.ns, exposure: spans.count, spans }).collect()
    }

    /// The change in the spans that went well, if users would notice it.
    pub fn noticeably_slower(&self, contrast: Contrast) -> Option<Change> {
        let sample = |it: &Figures| {
            let (count, mean_ns) = it.served();
            Sample { amount: count * mean_ns, exposure: count, spans: it.durations }
        };
        let change = Measure::from_iter(self.0.iter().map(sample)).change(contrast);
        let is_noticed = change.now.rate() >= change.usual.rate() + NOTICED_NS;
        (is_noticed && change.now.exposure.min(change.usual.exposure) >= SEVERAL && change.rose(DOUBLED, CLEAR))
            .then_some(change)
    }

    /// By size class from 1: the hidden answers beyond those that are usual, where that size was rare. `None` if too few
    /// sizes are known.
    pub fn new_sizes(&self, Contrast { hot, calm }: Contrast) -> Option<Vec<f64>> {
        let [now, usual] = [hot, calm].map(|steps| self.over(steps).hidden);
        let [all, usual_all] = [&now, &usual].map(|sizes| sizes.iter().skip(1).sum::<f64>());
        let new = (1..now.len()).map(|class| {
            let usual = Sample::count(usual.get(class).copied().unwrap_or(0.0), usual_all);
            let change = Change { now: Sample::count(now[class], all), usual };
            if change.rose(FAR, LIKELY) { change.excess() } else { 0.0 }
        });
        (usual_all >= MANY).then(|| new.collect())
    }
}

impl Flow {
    pub fn add(&mut self, site: &Site, first_step: usize, steps: &[Figures], length: usize) {
        self.track.add(first_step, steps, length);
        let series = self.series_mut(site.method, length);
        series.track.add(first_step, steps, length);
        if site.kind == Kind::Client && !matches!(site.beyond, Beyond::Service(_)) {
            series.unjoined.add(first_step, steps, length);
        }
    }

    pub fn series_mut(&mut self, method: Name, length: usize) -> &mut Series {
        self.track.add(0, &[], length);
        let at = self.series.binary_search_by_key(&method, |series| series.method).unwrap_or_else(|at| {
            let (track, unjoined) = (Track(vec![Figures::default(); length]), Track::default());
            self.series.insert(
                at,
                Series { method, track, unjoined, is_patient: false, overdue: Vec::new(), unheard_seconds: 0.0 },
            );
            at
        });
        &mut self.series[at]
    }

    pub fn method(&self, method: Name) -> Option<&Series> {
        self.series.binary_search_by_key(&method, |series| series.method).ok().map(|at| &self.series[at])
    }

    /// One of its methods that came only with failures, as a greeting does after each timeout, with the other methods' spans in
    /// the steps before. Those are what such calls have replaced.
    pub fn with_what_it_replaced(&self, series: &Series) -> Option<Series> {
        let failed = |it: &Figures| it.troubled(&FAILED).spans;
        let first = series.steps().iter().position(|it| failed(it) > 0.0)?;
        (series.total(failed) >= HALF * series.total(|it| it.spans)).then_some(())?;
        let figures =
            |(step, own): (usize, &Figures)| if step < first && own.spans == 0.0 { self.at(step) } else { own.clone() };
        let track = Track(series.steps().iter().enumerate().map(figures).collect());
        Some(Series { track, unjoined: series.unjoined.clone(), overdue: series.overdue.clone(), ..*series })
    }

    /// Without health checks.
    pub fn work(&self) -> impl Iterator<Item = &Series> + Clone {
        self.series.iter().filter(|series| !is_probe(series.method))
    }

    /// Method by method, so that a shift between them is none.
    pub fn delay(&self, contrast: Contrast) -> Delay {
        let (mut delay, mut largest_ns) = (Delay::default(), 0.0);
        for series in self.series.iter().filter(|series| !series.is_patient) {
            let change = series.durations().rise(contrast);
            let added_ns = if change.rose(1.0, HINT) || change.is_unprecedented() { change.excess() } else { 0.0 };
            (delay.usual_ns, delay.added_ns) = (delay.usual_ns + change.expected(), delay.added_ns + added_ns);
            if added_ns > largest_ns {
                (largest_ns, delay.method) = (added_ns, Some(series.method));
            }
        }
        delay
    }

    /// The method with most of these troubles, or else the busiest.
    pub fn worst_method(&self, kinds: &[Trouble], steps: Steps) -> Option<Name> {
        let rank = |it: &&Series| {
            let counts = [it.held(), it.over(steps).troubled(kinds).spans, it.total(|it| it.spans)];
            (!is_connect(it.method), !is_probe(it.method), counts.map(|count| count as u64))
        };
        self.series.iter().max_by_key(rank).map(|series| series.method)
    }

    /// The method that has lost most calls, for each of something else, and how many all have lost.
    pub fn missing(&self, contrast: Contrast, load: &[f64]) -> Option<(&Series, f64)> {
        let losses =
            Vec::from_iter(self.series.iter().map(|it| (it, it.per(|it| it.spans, load).change(contrast).loss())));
        let all: f64 = losses.iter().map(|(_, loss)| loss).sum();
        largest(losses, |&(_, loss)| loss).filter(|_| all > 0.0).map(|(series, _)| (series, all))
    }
}

impl Series {
    /// Its own time on requests' critical paths. For calls that of the joined ones, which is the time on the network.
    pub fn own_time(&self) -> Measure {
        let sample = |(step, all): (usize, &Figures)| {
            let (spans, ns) = self.unjoined.0.get(step).map_or((0.0, 0.0), |it| (it.in_requests, it.own_ns));
            Sample { amount: all.own_ns - ns, exposure: all.in_requests - spans, spans: all.durations }
        };
        self.steps().iter().enumerate().map(sample).collect()
    }

    /// Callers often leave a poll before it ends.
    fn ways_of_failing(&self) -> &[Trouble] {
        if self.is_patient { &[Trouble::Error] } else { &FAILED }
    }

    pub fn failures(&self) -> Measure {
        self.troubles(self.ways_of_failing())
    }

    /// The period, and the steps before it whose spans failed within it. Spans are filed by when they began, so the newest
    /// steps hold none that has timed out.
    pub fn failing_in_period(&self, timeline: &Timeline) -> Steps {
        let earlier = timeline.recent().before(timeline.period.first().unwrap_or(0));
        timeline.period
            | earlier.filter(|step| {
                let failed = self.steps()[step].troubled(self.ways_of_failing());
                let since_seconds = HALF * timeline.seconds[step] + earlier.after(step).sum(&timeline.seconds);
                failed.ns > failed.spans * since_seconds * SECOND_NS as f64
            })
    }

    /// The mean duration in the quicker steps.
    pub fn quick_ns(&self) -> Option<f64> {
        let ended = self.steps().iter().filter(|figures| figures.durations.count > 0.0);
        quantile(ended.map(|figures| figures.durations.mean_ns()), TENTH)
    }

    /// Agents mark the waits that their protocols define. Over HTTP, only names and durations tell.
    pub fn find_patience(&mut self, timeline: &Timeline) {
        let is_named_so = sounds_patient(self.method);
        // However long a slowdown has lasted, it has not become a poll.
        let mut samples = timeline.distant_samples().map(|sample| self.over(sample).durations);
        let is_long = self.quick_ns() >= Some(if is_named_so { POLL_FROM_NS } else { PATIENT_FROM_NS })
            && (is_named_so || !samples.any(|it| it.count >= MANY && FAR * it.mean_ns() < PATIENT_FROM_NS));
        // A database's query is no poll, however long it has always taken.
        let has_slowed = || self.durations().spell(timeline, DOUBLED).is_some();
        self.is_patient = is_blocking(self.method) || is_long && (is_web(self.method) || !has_slowed());
    }
}
