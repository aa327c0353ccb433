//! How many calls each kind of request makes and how long it waits for them, as far as one shard has seen.

use reqpath_records::{Call, Name, Span};

use crate::dense_map::DenseMap;
use crate::fleet::Fleet;
use crate::side::Side;
use crate::warm::Depth;

const OPERATIONS_MAX: usize = 1 << 14;
const REQUESTS_TO_BELIEVE: u32 = 8;
/// Larger numbers of calls count as this one.
const CALLS_MAX: usize = 31;
const IN_A_ROW_TO_BELIEVE: u8 = 32;
const LENGTH_MEMORY_REQUESTS: f32 = 32.0;

#[derive(Clone, Default)]
pub(crate) struct Habits {
    /// By service and method.
    operations: DenseMap<[Name; 2], Operation>,
    /// For the operations of which too little is known.
    services: DenseMap<Name, Visibility>,
}

/// How many requests in a row made only calls that [would show](Fleet::would_show) if they were lost, and whether any did not.
#[derive(Clone, Copy, Default)]
struct Visibility {
    visible: u8,
    has_hidden: bool,
}

impl Visibility {
    fn learn(&mut self, is_visible: Option<bool>) {
        self.visible = if is_visible == Some(true) { self.visible.saturating_add(1) } else { 0 };
        self.has_hidden |= is_visible == Some(false);
    }

    fn is_sure(self) -> bool {
        !self.has_hidden && self.visible >= IN_A_ROW_TO_BELIEVE
    }
}

#[derive(Clone, Default)]
struct Operation {
    /// How many requests made each number of calls.
    counts: [u8; CALLS_MAX + 1],
    /// Of those that made any: the mean logarithms of their length, and of its part outside their calls.
    log_lengths: Option<[f32; 2]>,
    visibility: Visibility,
    /// How many in a row made several calls, and one at a time.
    sequential: u8,
}

/// Of the requests of a kind that got as far as some number of calls.
#[derive(Clone, Copy)]
pub(crate) struct Habit {
    pub stopped: u32,
    pub went_on: u32,
}

/// What a request teaches.
#[derive(Clone, Copy)]
pub(crate) struct Conduct {
    operation: [Name; 2],
    calls: usize,
    log_lengths: [f32; 2],
    is_visible: Option<bool>,
    is_sequential: bool,
}

fn operation(request: &Span) -> [Name; 2] {
    [request.instance.service(), request.method]
}

fn log_length(from_ns: i64, until_ns: i64) -> f32 {
    (until_ns.saturating_sub(from_ns).max(1) as f32).ln()
}

impl Conduct {
    pub fn of(request: &Span, calls: &[Call], fleet: &Fleet) -> Self {
        let (start_ns, end_ns) = (request.start_ns, request.last_ns());
        let returned_ns = calls.iter().map(|call| call.span.last_ns()).max().unwrap_or(0);
        let waited_ns = calls.first().map_or(0, |first| returned_ns.saturating_sub(first.span.start_ns));
        let log_lengths = [start_ns, start_ns.saturating_add(waited_ns)].map(|from_ns| log_length(from_ns, end_ns));
        let shows = |call: &Call| {
            if call.span.local.octets == request.local.octets {
                fleet.would_show(&Side::of(&call.span))
            } else {
                Some(false)
            }
        };
        let is_visible = calls.iter().map(shows).min().unwrap_or(Some(true));
        let is_sequential = calls.windows(2).all(|pair| pair[0].span.last_ns() <= pair[1].span.start_ns);
        Conduct {
            operation: operation(request),
            calls: calls.len().min(CALLS_MAX),
            log_lengths,
            is_visible,
            is_sequential,
        }
    }
}

impl Habits {
    /// The request's instance must be warm.
    #[inline(always)]
    pub fn warm(&self, request: &Span, depth: Depth) {
        self.operations.warm(operation(request), depth);
        self.services.warm(request.instance.service(), depth);
    }

    pub fn learn(&mut self, Conduct { operation, calls, log_lengths: seen, is_visible, is_sequential }: Conduct) {
        if self.operations.len() >= OPERATIONS_MAX {
            *self = Habits::default();
        }
        let Operation { counts, log_lengths, visibility, sequential } = self.operations.get_or_default(operation);
        *sequential = if is_sequential { sequential.saturating_add(u8::from(calls > 1)) } else { 0 };
        visibility.learn(is_visible);
        self.services.get_or_default(operation[0]).learn(is_visible);
        if counts[calls] == u8::MAX {
            *counts = counts.map(|count| count / 2);
        }
        counts[calls] += 1;
        if calls > 0 {
            let means = log_lengths.get_or_insert(seen).iter_mut().zip(seen);
            means.for_each(|(mean, seen)| *mean += (seen - *mean) / LENGTH_MEMORY_REQUESTS);
        }
    }

    /// `None` if too little is known.
    pub fn after(&self, request: &Span, calls: usize) -> Option<Habit> {
        let total = |counts: &[u8]| counts.iter().copied().map(u32::from).sum::<u32>();
        let counts = &self.operations.get(operation(request))?.counts;
        (calls < CALLS_MAX && total(counts) >= REQUESTS_TO_BELIEVE)
            .then(|| Habit { stopped: counts[calls].into(), went_on: total(&counts[calls + 1..]) })
    }

    pub fn has_served(&self, service: Name) -> bool {
        self.services.get(service).is_some()
    }

    pub fn calls_one_at_a_time(&self, request: &Span) -> bool {
        self.operations.get(operation(request)).is_some_and(|it| it.sequential >= IN_A_ROW_TO_BELIEVE)
    }

    /// Whether any call that a request like this one lost would leave a callee with no caller.
    pub fn has_only_visible_calls(&self, request: &Span) -> bool {
        self.operations.get(operation(request)).is_some_and(|it| it.visibility.is_sure())
            || self.services.get(request.instance.service()).is_some_and(|it| it.is_sure())
    }

    /// Whether a request lasted more like those of its kind that make calls than like their own work. `None` if the two are alike.
    pub fn lasts_as_if_calling(&self, request: &Span) -> Option<bool> {
        let [whole, own] = self.operations.get(operation(request))?.log_lengths?;
        (whole - own > 1.0).then(|| 2.0 * log_length(request.start_ns, request.last_ns()) > whole + own)
    }
}
