//! What is known of each service, for its other instances to start from.

use reqpath_records::{Name, SECOND_NS};
use rustc_hash::FxHashMap;

use crate::HostLinker;
use crate::contest::Contest;
use crate::learned::{Experience, Learned};

/// A model is replaced by any mature one after this many offers, so that the library follows deploys.
const OFFERS_MAX: u32 = 100;
const MATURE_REQUESTS: f32 = 2000.0;
/// A model that has seen fewer requests is not worth lending.
const LENT_REQUESTS_MIN: f32 = 100.0;
const KNOWN_SHARE_MIN: f32 = 0.9;
/// A service that has had no instance for this long makes room for new ones.
const KEPT_NS: i64 = 24 * 3600 * SECOND_NS;

/// The best-informed model of each service. One whose plans have been learned afresh beats one that may be outdated.
#[derive(Clone, Default)]
pub struct Library {
    services: FxHashMap<Name, Entry>,
}

#[derive(Clone)]
struct Entry {
    model: Learned,
    experience: Experience,
    offers: u32,
    offered_ns: i64,
}

impl Library {
    /// Cheap unless it finds a much better model, so it can be called for every host every few seconds.
    pub fn learn_from(&mut self, linker: &HostLinker) {
        let now_ns = linker.watermark_ns();
        for (instance, contest) in linker.contests().filter(|it| it.1.experience().requests >= LENT_REQUESTS_MIN) {
            let experience = contest.experience();
            let is_better = self.services.get_mut(&instance.service()).is_none_or(|known| {
                (known.offers, known.offered_ns) = (known.offers + 1, now_ns);
                let (seen, known_seen) = (experience.requests, known.experience.requests);
                let is_wiser = experience > Experience { requests: 2.0 * known_seen, ..known.experience };
                is_wiser || known.offers > OFFERS_MAX && seen >= known_seen.min(MATURE_REQUESTS)
            });
            if is_better {
                let entry = Entry { model: contest.learned().for_lending(), experience, offers: 0, offered_ns: now_ns };
                if self.services.insert(instance.service(), entry).is_none() {
                    self.services.retain(|_, known| now_ns - known.offered_ns < KEPT_NS);
                }
            }
        }
    }

    /// The service's model, if an instance with this one would be better off with it.
    pub(crate) fn better_model(&self, service: Name, contest: &Contest) -> Option<&Learned> {
        let own = contest.experience();
        let Entry { model, experience, .. } = self.services.get(&service).filter(|_| own.requests < MATURE_REQUESTS)?;
        let is_wiser = experience.revisions >= own.revisions && experience.requests > 4.0 * own.requests;
        // Instances of one service may serve different routes, as gateways and canaries do.
        let known_share = || {
            let known =
                contest.requests_by_method().into_iter().filter(|&(name, seen)| model.requests_of(name) >= seen);
            (known.map(|it| it.1).sum::<f32>() + 1.0) / (own.requests + 1.0)
        };
        (is_wiser && known_share() > KNOWN_SHARE_MIN).then_some(model)
    }
}
