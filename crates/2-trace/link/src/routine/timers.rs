//! Notices a timer among the calls that no request takes, of a class that requests call too.
//!
//! Only the full matcher lets a timer bid for its ticks, so the process goes back to that.

use reqpath_records::Instance;
use rustc_hash::FxHashMap;

use super::timeline::Call;
use crate::belief::{NEVER_NS, Rhythms};
use crate::model::beat::{Beat, Beats, Tick};
use crate::model::{Class, Model};

/// Calls that have merely lost their requests fall into a weaker rhythm now and then.
const TICKS_MIN: usize = 4;
const LOG_ODDS_MIN: f32 = 3.0;

#[derive(Default)]
pub struct Lookout {
    classes: FxHashMap<Class, Rhythms>,
    pub has_found: bool,
}

impl Lookout {
    /// Notes a timer in the model, for the full matcher to go on from.
    pub fn observe(&mut self, call: &Call, instance: Instance, model: &mut Model) {
        let rhythms = self.classes.entry(call.class).or_default();
        let end_ns = Some(call.end_ns).filter(|&end_ns| end_ns != NEVER_NS);
        rhythms.observe_lone(Tick { turn: 0, start_ns: call.start_ns, end_ns });
        if let Some((ticks, _)) = rhythms.take_rhythm(TICKS_MIN).filter(|it| it.1 > LOG_ODDS_MIN) {
            model.callee_mut(call.class).beats = Beats { instance: Some(instance), beats: vec![Beat::through(&ticks)] };
            self.has_found = true;
        }
    }
}
