//! Which calls go on from the return of which other, whatever else the request is doing.
//!
//! A plan learns each interleaving of independent branches apart. An unseen one takes several novel steps at once, so it
//! is never found, and the plan learns to leave a call out. But a step that a branch takes in one interleaving, it takes
//! in all.

use rustc_hash::FxHashMap;

use super::Board;
use crate::belief::cursor::Move;
use crate::belief::track::Track;
use crate::model::plans::Trigger;
use crate::model::{Class, Method};

const ENTRIES_MAX: usize = 4096;
const LEAD_MIN: i8 = 3;
const LEAD_MAX: i8 = 12;
/// A call after a fan-out follows whichever returned last, and must not pass for the sequel of one of them.
const DISSENT: i8 = 4;

#[derive(Default)]
pub struct Sequels {
    /// By call: the class that has lately set it off, and how far that leads the others.
    sources: FxHashMap<(Method, Class), (Class, i8)>,
    /// The reverse, for those that lead by enough.
    sequels: FxHashMap<(Method, Class), Class>,
}

impl Sequels {
    pub fn after(&self, method: Method, returned: Class) -> Option<Class> {
        self.sequels.get(&(method, returned)).copied()
    }

    fn observe(&mut self, method: Method, returned: Class, sent: Class) {
        if self.sources.len() == ENTRIES_MAX {
            *self = Sequels::default();
        }
        let (source, lead) = self.sources.entry((method, sent)).or_insert((returned, 0));
        let was_known = *lead >= LEAD_MIN;
        *lead = if *source == returned { LEAD_MAX.min(*lead + 1) } else { *lead - DISSENT };
        match (was_known, *lead >= LEAD_MIN) {
            (false, true) => _ = self.sequels.insert((method, *source), sent),
            (true, false) => _ = self.sequels.remove(&(method, *source)),
            _ => {}
        }
        if *lead < 0 {
            (*source, *lead) = (returned, 0);
        }
    }
}

impl Board {
    pub fn learn_sequels(&mut self, track: &Track) {
        let believed = || track.lattice.arcs.iter().filter(|arc| arc.belief > 0.5).map(|arc| &arc.taken);
        if believed().all(|taken| taken.step.trigger == Trigger::Join) {
            return;
        }
        let moves: Vec<&Move> = believed().filter(|taken| taken.message != track.request).collect();
        let count = |class| moves.iter().filter(|taken| taken.step.class == class).count();
        for taken in moves.iter().filter(|taken| taken.step.trigger.is_input() && taken.trouble.is_none()) {
            let (returned, sent) = (self[taken.source].class, taken.step.class);
            // One call after many like ones has waited for them all.
            if taken.source != track.request && !taken.step.is_aside && 2 * count(sent) > count(returned) {
                self.sequels.observe(track.method, returned, sent);
            }
        }
    }
}
