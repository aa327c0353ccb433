//! What is known of each service, for its other instances to start from.

use reqpath_records::{Instance, Name, SECOND_NS};
use rustc_hash::FxHashMap;

use crate::model::Model;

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
    model: Model,
    offers: u32,
    offered_ns: i64,
}

impl Library {
    pub(crate) fn offer<'a>(&mut self, models: impl Iterator<Item = (Instance, &'a Model)>, now_ns: i64) {
        for (instance, model) in models.filter(|(_, model)| model.evidence.seen >= LENT_REQUESTS_MIN) {
            let is_better = self.services.get_mut(&instance.service()).is_none_or(|known| {
                (known.offers, known.offered_ns) = (known.offers + 1, now_ns);
                let (seen, known_seen) = (model.evidence.seen, known.model.evidence.seen);
                let is_wiser = (model.revisions, seen) > (known.model.revisions, 2.0 * known_seen);
                is_wiser || known.offers > OFFERS_MAX && seen >= known_seen.min(MATURE_REQUESTS)
            });
            if is_better {
                let entry = Entry { model: model.clone(), offers: 0, offered_ns: now_ns };
                if self.services.insert(instance.service(), entry).is_none() {
                    self.services.retain(|_, known| now_ns - known.offered_ns < KEPT_NS);
                }
            }
        }
    }

    /// The service's model, if an instance with this one would be better off with it.
    pub(crate) fn better_model(&self, service: Name, own: &Model) -> Option<&Model> {
        let model = &self.services.get(&service).filter(|_| own.evidence.seen < MATURE_REQUESTS)?.model;
        let is_wiser = model.revisions >= own.revisions && model.evidence.seen > 4.0 * own.evidence.seen;
        // Instances of one service may serve different routes, as gateways and canaries do.
        (is_wiser && model.share_known_of(own) > KNOWN_SHARE_MIN).then_some(model)
    }
}
