//! Whether a share of a queue's messages has begun to be left waiting, as when one of its consumers is gone.

use std::collections::BTreeMap;

use reqpath_records::Exchange;
use reqpath_store::figures::Figures;

use super::Sign;
use crate::change::{Contrast, Measure, Sample, quantile};
use crate::flow::{Series, Track};
use crate::harm::round;
use crate::purpose::topic;
use crate::scale::*;
use crate::share::ShareTest;
use crate::{Evidence, Steps};

/// The work on the messages of the newest seconds is in no trace yet.
const IN_HAND_SECONDS: f64 = 3.0;

impl Evidence {
    pub(super) fn left_waiting(&self) -> Option<Sign> {
        let mut queues = BTreeMap::<&str, Vec<&Series>>::new();
        for (.., series) in self.consumers() {
            queues.entry(topic(series.method, Exchange::Process)?).or_default().push(series);
        }
        let test = ShareTest { burst_share_min: RARE, ..self.share_test(queues.len()) };
        queues.iter().find_map(|(&queue, work)| Some(Sign::LeftWaiting { queue, share: self.left(queue, work, test)? }))
    }

    /// Each message that is sent is also taken, so the two counts differ far less than chance would make them.
    fn left(&self, queue: &str, work: &[&Series], test: ShareTest) -> Option<f64> {
        let (timeline, consumers) = (&self.timeline, Track::sum(work.iter().map(|it| &***it)));
        let sent =
            Some(Vec::from_iter(self.sends(queue).steps().iter().map(Figures::well))).filter(|it| !it.is_empty())?;
        let taken = Vec::from_iter(consumers.steps().iter().map(|it| it.durations.count));
        // Several groups may each take every message.
        let ratios = timeline.all().filter(|step| sent[step] > 0.0).iter().map(|step| taken[step] / sent[step]);
        let groups = quantile(ratios, HALF)?.round().max(1.0);
        let share = Measure::from_iter(sent.iter().zip(&taken).map(|(&all, it)| Sample::count(all - it / groups, all)));
        let unseen = work.iter().map(|it| it.unheard_seconds + FAR * it.quick_ns().unwrap_or(0.0) / 1e9);
        let unsettled_seconds = IN_HAND_SECONDS + unseen.fold(0.0, f64::max);
        let steps = timeline.recent().before(timeline.period.last()? + 1);
        let settled = steps.filter(|step| timeline.length(timeline.all().after(step)) >= unsettled_seconds);
        let judged = settled & timeline.period | settled.last().into_iter().collect();
        let contrast @ Contrast { hot, calm } = ShareTest { judged, ..test }.rise(&share)?;
        let usual = (1.0 - calm.sum(&taken) / groups / calm.sum(&sent)).max(0.0);
        let waiting = |steps: Steps| (1.0 - usual) * steps.sum(&sent) - steps.sum(&taken) / groups;
        let change = share.change(contrast);
        let unheard: f64 = work.iter().map(|it| it.unheard(contrast, timeline)).sum();
        // A pause or a burst is made up for.
        let since = timeline.recent().after(contrast.last_calm().last()?);
        let stays =
            waiting(since) - unheard >= MANY.max(MOST * share.change(Contrast { hot: since & settled, calm }).excess());
        let has_lasted =
            (since & settled).filter(|step| share.at(step).rate() >= SOME * change.now.rate()).has_neighbours();
        let is_busier = Measure::of(&taken, &timeline.seconds).change(contrast).rose(NUDGED, LIKELY);
        (stays && has_lasted && !is_busier && round(timeline, &sent, &taken).is_none())
            .then(|| waiting(hot) / hot.sum(&sent))
    }
}
