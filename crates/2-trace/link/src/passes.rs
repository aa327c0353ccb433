//! What is done to an engine's fragments before they leave, and in which order.
//!
//! The passes that move calls come first, so that those that judge see each call where it stays. From then on a
//! [`Rating`](reqpath_records::Rating) can only fall. Caps and factors do not commute, so the order is part of the result.

use reqpath_records::Span;

use crate::abandoned::Abandoned;
use crate::blind::Blind;
use crate::claims::Claims;
use crate::early_starts::EarlyStarts;
use crate::holders::Holders;
use crate::horizon::Horizon;
use crate::late_calls::LateCalls;
use crate::lone::LoneCalls;
use crate::model::Model;
use crate::orphans::Orphans;
use crate::queues::Queues;
use crate::track_record::TrackRecord;
use crate::unproven::Unproven;
use crate::window::Window;
use crate::workers::Workers;

/// A round that an engine has decided.
pub struct Decided<'a> {
    pub finished: &'a [&'a Span],
    pub open: &'a [&'a Span],
    pub window: &'a mut Window,
    /// The round's fragments are the window's from this place on.
    pub first: usize,
    pub horizon: Horizon,
    pub model: &'a Model,
}

#[derive(Default)]
pub struct Passes {
    queues: Queues,
    pub late_calls: LateCalls,
    pub holders: Holders,
    unproven: Unproven,
    pub workers: Workers,
    abandoned: Abandoned,
    blind: Blind,
    early_starts: EarlyStarts,
    orphans: Orphans,
    pub claims: Claims,
    lone_calls: LoneCalls,
    pub track_record: TrackRecord,
}

impl Passes {
    pub fn run(&mut self, Decided { finished, open, window, first, horizon, model }: Decided) {
        let (spans, now_ns) = ([finished, open], horizon.watermark_ns);
        let Window { fragments, tally, may_lack_calls, .. } = window;

        // 1. Calls that timing cannot place get their parents: by a message's content, or by their lag after a response.
        self.queues.free_polls(finished, fragments, first);
        self.queues.follow_sends(spans, fragments, first, tally, now_ns);
        self.late_calls.follow(spans, &mut fragments[first..], tally, now_ns);

        // 2. The lone calls that remain are judged.
        let decided = &mut fragments[first..];
        self.holders.follow(spans, decided, now_ns);

        // 3. Links and requests are lowered for what the engines do not model.
        self.unproven.follow(decided);
        self.workers.rate(decided);
        self.abandoned.follow(finished, decided);
        self.blind.follow(spans, decided, now_ns);
        self.early_starts.follow(spans, decided, now_ns);
        self.orphans.follow(decided, now_ns, || model.shapes.reaction.quantile_ns(0.99) as i64, may_lack_calls);
        // Polls follow their messages' ends just as late calls would, so step 1 may have linked some again.
        self.queues.free_polls(finished, fragments, first);

        // 4. A request waits for the undecided calls that may be its own. It follows the doubts above, since only a sure one waits.
        self.claims.follow(window, first, horizon, model.shapes.typical_ns as i64);

        // 5. What is leaving is bounded by what has been proved: of each lone call, and of the process.
        self.lone_calls.follow(spans, window, first, &self.late_calls, now_ns);
        self.track_record.bound(spans, window, first, now_ns);
    }

    /// What is left of the share of links that an engine expects to be right.
    pub fn discount(&self, accuracy: f32) -> f32 {
        self.holders.discount(self.track_record.discount(accuracy))
            * self.workers.accuracy_factor()
            * self.late_calls.accuracy_factor()
            * self.unproven.accuracy_factor()
    }
}
