//! Notices that all a matcher knows was learned in an overload which has passed.
//!
//! Plans learned behind a backlog are chance, but they explain enough to keep the true ones out, and so do the gaps, the
//! lag and each class's habits. A `trial` replaces only the plans. So such a matcher starts again from nothing.

use reqpath_records::Kind;

use super::Belief;
use crate::health::kept_over;
use crate::window::{Changes, Window};

/// A model is formed by its first requests, in at least this long.
const FORMING_NS: f32 = 2e9;
/// The backlog has eased when it is under this share of what it then was, less a few requests.
const EASED_SHARE_MAX: f32 = 0.6;
const BACKLOG_HARMLESS: f32 = 3.0;
/// A matcher that has once expected more has little to gain.
const ACCURACY_MAX: f32 = 0.85;

#[derive(Default)]
pub struct FalseStart {
    age_ns: f32,
    /// The open requests less the open calls: lately, and at most while the model was formed.
    backlog: f32,
    first_backlog: f32,
    has_done_well: bool,
    is_found: bool,
}

impl Belief {
    /// Call it after each round.
    pub(super) fn watch_for_false_start(&mut self, window: &Window, changes: &Changes, round_ns: f32) {
        let (is_queued, start) = (self.is_queued(), &mut self.false_start);
        if start.has_done_well {
            return;
        }
        start.age_ns += round_ns;
        start.backlog += (1.0 - kept_over(round_ns)) * (window.open_surplus().max(0) as f32 - start.backlog);
        if start.age_ns < FORMING_NS || self.model.is_cold() && start.backlog > start.first_backlog {
            start.first_backlog = start.first_backlog.max(start.backlog);
            return;
        }
        let is_poor = self.health.expected_accuracy() < ACCURACY_MAX;
        start.has_done_well = !is_poor && !self.model.is_cold() && !is_queued;
        // A backlog also eases when traffic stops, and its requests still need the model.
        let arrivals = changes.admitted.iter().filter(|&&slot| window.span(slot).kind == Kind::Server).count();
        let has_eased = start.backlog + BACKLOG_HARMLESS < EASED_SHARE_MAX * start.first_backlog;
        start.is_found = is_poor && has_eased && !is_queued && arrivals as f32 > start.backlog;
    }

    pub fn has_started_falsely(&self) -> bool {
        self.false_start.is_found
    }

    /// A cold matcher, which will not borrow the model that this one has lent to its service.
    pub fn successor(&mut self) -> Self {
        let mut successor = Belief { health: std::mem::take(&mut self.health), ..Belief::default() };
        successor.model.revisions = self.model.revisions + 1;
        successor
    }
}
