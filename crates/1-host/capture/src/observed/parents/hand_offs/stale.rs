//! Whether a Java pool's roots may be stale words.
//!
//! A thread that completes a future leaves words on its stack that point to those which still wait. If its next task is
//! of a kind that gives no root, one of them may pass for it: 3% of such calls did in one service. Nothing tells those from
//! true roots, so all are in doubt while many of the pool's calls have none.

use super::LINGERING_KEPT;
use crate::observed::parents::budget::Recent;

/// Up to this, under half a percent of the roots are stale.
const ROOTLESS_SHARE_MAX: f32 = 0.15;
const AVERAGED_CALLS: f32 = 256.0;
/// Just enough that such a link is not sure.
const DOUBT: f32 = 0.12;

#[derive(Default)]
pub(super) struct StaleRoots {
    /// The threads on whose stacks one has been found.
    writers: Recent<u32, (), LINGERING_KEPT>,
    /// Of their calls.
    rootless_share: f32,
}

impl StaleRoots {
    pub fn note_call(&mut self, writer: u32, has_root: bool) {
        if has_root {
            self.writers.insert(writer, ());
        }
        if has_root || self.writers.get(writer).is_some() {
            self.rootless_share += (f32::from(!has_root) - self.rootless_share) / AVERAGED_CALLS;
        }
    }

    pub fn doubt(&self) -> f32 {
        if self.rootless_share > ROOTLESS_SHARE_MAX { DOUBT } else { 0.0 }
    }
}
