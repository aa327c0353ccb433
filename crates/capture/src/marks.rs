//! Spans that stand for no call, but show what the calls cannot: that a service is spoken to in a way that cannot be
//! read, or that its port refuses connections. Each kind comes at most once a second.

use foldhash::HashMap;
use reqpath_records::{Endpoint, Instance, Kind, Name, SECOND_NS, Span};

const PERIOD_NS: i64 = SECOND_NS;
const RECENT_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Marks {
    /// By the server's endpoint, among the rest.
    made_ns: HashMap<(Instance, Kind, Endpoint, Name), i64>,
}

impl Marks {
    /// False if a like one is recent.
    pub fn admit(&mut self, span: &Span) -> bool {
        let server = if span.kind == Kind::Server { span.local } else { span.peer };
        let key = (span.instance, span.kind, server, span.method);
        let has_room = self.made_ns.len() < RECENT_MAX;
        let is_due = self.made_ns.get(&key).map_or(has_room, |made_ns| span.start_ns - made_ns >= PERIOD_NS);
        if is_due {
            self.made_ns.insert(key, span.start_ns);
        }
        is_due
    }

    pub fn forget_old(&mut self, now_ns: i64) {
        self.made_ns.retain(|_, made_ns| now_ns - *made_ns < PERIOD_NS);
    }
}
