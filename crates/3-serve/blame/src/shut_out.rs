//! Whether users are lost because their handshakes fail. Those of scanners and health checks fail too, and traffic dips for
//! harmless reasons, so the two are taken for one unless their ports or their times tell them apart.

use reqpath_records::Name;

use crate::change::{DEVIATIONS, is_beyond};
use crate::unusual::Comparison;
use crate::{Sign, Steps};

const MARKS_MIN: f64 = 5.0;
/// While handshakes fail, it is enough that this share of the requests has gone.
const LOST_SHARE_MIN: f64 = 0.1;
/// A stretch of time beside the marks must be this long to speak against them.
const STRETCH_SECONDS_MIN: f64 = 20.0;
/// A client that backs off waits for less than this share of the time for which it has tried.
const BACK_OFF_SHARE_MAX: f64 = 0.75;

impl Comparison<'_> {
    pub(crate) fn shut_out(&self, service: Name, marks: &[f64]) -> Option<Sign> {
        let requests: Vec<f64> = self.evidence.served[&service].steps.iter().map(|figures| figures.spans).collect();
        let failed = self.now.sum(marks);
        let have_risen = failed >= MARKS_MIN && is_beyond(failed, self.scaled(self.before.sum(marks) + 1.0));
        (have_risen && self.has_lost(&requests, DEVIATIONS) && !self.are_apart(marks, &requests)).then(|| {
            Sign::ShutOut { service, share_left: self.now.sum(&requests) / self.scaled(self.before.sum(&requests)) }
        })
    }

    fn has_lost(&self, requests: &[f64], deviations: f64) -> bool {
        let expected = self.scaled(self.before.sum(requests));
        expected - self.now.sum(requests) > (LOST_SHARE_MIN * expected).max(deviations * expected.sqrt())
    }

    /// Whether the requests were missing without the marks. It takes clear evidence. Marks may well come first,
    /// since users on old connections are served until those close.
    fn are_apart(&self, marks: &[f64], requests: &[f64]) -> bool {
        let (recent, spell) = (self.timeline.recent(), self.spell_of(marks));
        let seconds = |steps: Steps| steps.sum(&self.timeline.seconds);
        let has_lost = |now, before, deviations| Comparison { now, before, ..*self }.has_lost(requests, deviations);
        let earlier = self.stretch(recent.filter(|step| Some(step) < spell.first()).iter().rev());
        let later = self.stretch(recent.filter(|step| Some(step) > spell.last()).iter().rev()).filter(|_| {
            seconds(recent.filter(|step| Some(step) > spell.last())) >= BACK_OFF_SHARE_MAX * seconds(spell)
        });
        let are_missing_anyway = |beside| has_lost(beside, self.before, 3.0) && !has_lost(spell, beside, 2.0);
        earlier.into_iter().chain(later).any(are_missing_anyway)
    }

    /// The run of steps that holds the rise in marks, which may have begun before the later steps.
    fn spell_of(&self, marks: &[f64]) -> Steps {
        let (recent, seconds) = (self.timeline.recent(), &self.timeline.seconds);
        let [rate, usual] = [self.now, self.before].map(|steps| steps.sum(marks) / steps.sum(seconds));
        let excess = |steps: &Steps| steps.sum(marks) - (usual + 0.25 * (rate - usual)) * steps.sum(seconds);
        let runs = self.now.iter().flat_map(|last| (0..=last).map(move |first| recent & (first..=last).collect()));
        runs.max_by(|a, b| excess(a).total_cmp(&excess(b))).unwrap_or(self.now)
    }

    /// The first of these steps that are long enough together.
    fn stretch(&self, steps: impl Iterator<Item = usize>) -> Option<Steps> {
        let mut stretches = steps.scan(Steps::default(), |taken, step| {
            *taken = *taken | Steps::from_iter([step]);
            Some(*taken)
        });
        stretches.find(|steps| steps.sum(&self.timeline.seconds) >= STRETCH_SECONDS_MIN)
    }
}
