//! An event that may set off a message, and the requests that it may belong to.

use smallvec::SmallVec;

use super::lattice::NodeId;
use super::plans::{ContextId, Plans};
use super::progress::Progress;
use super::time::Time;
use super::track::TrackId;
use crate::model::gaps;
use crate::window::Slot;

/// Twice a span's slot, plus one for a call's return.
pub type SourceId = u32;

/// Holds what no request does: background work, and paths that were too faint to follow.
pub const NOBODY: TrackId = TrackId::MAX;

/// The end of some paths of one request.
#[derive(Clone)]
pub struct Token {
    pub track: TrackId,
    pub node: NodeId,
    /// The belief that the source is this request's latest event, on such a path.
    pub mass: f32,
    /// The chance that it sent nothing between its node's call and the source.
    pub carry: f32,
    pub context: ContextId,
    pub progress: Progress,
    pub open_calls: SmallVec<[Slot; 4]>,
}

#[derive(Clone, Default)]
pub struct Source {
    pub at: Time,
    /// The weight of its having been answered, against its tokens' masses times the chances of their silence.
    pub gone: f32,
    pub is_alert: bool,
    /// The tokens' masses, summed by context.
    pub groups: SmallVec<[(ContextId, f32); 2]>,
    pub tokens: Vec<Token>,
}

impl Source {
    pub fn regroup(&mut self) {
        self.groups.clear();
        for token in &self.tokens {
            match self.groups.iter_mut().find(|(context, _)| *context == token.context) {
                Some((_, mass)) => *mass += token.mass,
                None => self.groups.push((token.context, token.mass)),
            }
        }
    }

    pub fn silence(&self, context: ContextId, plans: &Plans, now: Time) -> [f32; 3] {
        let context = &plans.contexts[context as usize];
        context.silence[gaps::bin(context.gap_ns(self.at, now) as f32)]
    }

    pub fn total(&self, plans: &Plans, now: Time) -> f32 {
        (self.gone
            + self.groups.iter().map(|&(context, mass)| mass * self.silence(context, plans, now)[0]).sum::<f32>())
        .max(1e-20)
    }

    /// The belief that it is waiting for a prompt answer.
    pub fn owed(&self, plans: &Plans, now: Time) -> f32 {
        self.groups.iter().map(|&(context, mass)| mass * self.silence(context, plans, now)[2]).sum::<f32>()
            / self.total(plans, now)
    }
}
