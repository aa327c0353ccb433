//! The searches that a benchmark asks, and what meets them.

use rand::Rng;
use rand::seq::IndexedRandom;
use reqpath_api::v1::Selection;
use reqpath_api::{Length, Moment};
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, Name, SECOND_NS};

use crate::hit::{Hit, Place};
use crate::seen::Outline;

/// More than the error of the measured cluster time.
const DEADLINE_MARGIN_NS: i64 = 100 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, Default)]
pub struct Question {
    role: Role,
    service: Option<Name>,
    method: Option<Name>,
    failed: bool,
    complete: Option<bool>,
    duration_ns_min: Option<i64>,
    /// In cluster time, and a whole millisecond.
    pub until_ns: Option<i64>,
}

/// Which span of a trace must have the service and method.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Role {
    #[default]
    Any,
    Entry,
    FirstFailure,
}

/// The latest end of a trace whose deadline has surely passed at this cluster time.
pub fn overdue_until_ns(now_ns: i64) -> i64 {
    now_ns - FINAL_WITHIN_NS - DEADLINE_MARGIN_NS
}

impl Question {
    /// Common and rare conditions alike: a rare one cannot stop at the newest traces. Half of the questions are about
    /// traces whose deadline has just passed, which is too late for the cluster to favour them.
    pub fn draw(operations: &[(Name, Name)], now_ns: i64) -> Self {
        let (mut rng, any) = (rand::rng(), Question::default());
        let (service, method) = operations.choose(&mut rng).copied().unzip();
        let duration_ns_min = Some(rng.random_range(500..5000) * MILLISECOND_NS);
        let question = match rng.random_range(0..11) {
            0 => Question { service, ..any },
            1 => Question { service, method, ..any },
            2 => Question { failed: true, ..any },
            3 => Question { service, failed: true, ..any },
            4 => Question { duration_ns_min, ..any },
            5 => Question { service, duration_ns_min, ..any },
            6 => Question { role: Role::Entry, service, ..any },
            7 => Question { role: Role::FirstFailure, service, ..any },
            8 => Question { complete: Some(rng.random()), ..any },
            _ => any,
        };
        let longest_ns = rng.random_range(0..SECOND_NS / 2) + question.duration_ns_min.unwrap_or(0);
        let until_ns = (overdue_until_ns(now_ns) - longest_ns) / MILLISECOND_NS * MILLISECOND_NS;
        Question { until_ns: rng.random_bool(0.5).then_some(until_ns), ..question }
    }

    pub fn selection(self, since: Moment, limit: usize) -> Selection {
        let names =
            |role| [self.service, self.method].map(|it| it.filter(|_| role == self.role).map(|it| it.to_string()));
        let ([service, method], [entry_service, entry_method]) = (names(Role::Any), names(Role::Entry));
        let [failure_service, failure_method] = names(Role::FirstFailure);
        Selection {
            since: Some(since),
            until: self.until_ns.map(Moment::UnixNs),
            service,
            method,
            entry_service,
            entry_method,
            failure_service,
            failure_method,
            failed: self.failed.then_some(true),
            complete: self.complete,
            min_duration: self.duration_ns_min.map(Length),
            limit: Some(limit),
            ..Selection::default()
        }
    }

    pub fn is_about_all(self) -> bool {
        self.service.is_none() && !self.failed && self.complete.is_none() && self.duration_ns_min.is_none()
    }

    /// As far as a hit can show.
    pub fn allows(self, hit: &Hit) -> bool {
        let is_named = |place: Place| self.names(place.service, place.method);
        hit.duration_ns >= self.duration_ns_min
            && (hit.first_failure.is_some() || !self.failed)
            && self.complete.is_none_or(|complete| complete == hit.complete)
            && self.until_ns.is_none_or(|until_ns| hit.start_ns() < until_ns)
            && match self.role {
                Role::Any => true,
                Role::Entry => is_named(hit.entry),
                Role::FirstFailure => hit.first_failure.is_some_and(|blame| is_named(blame.place)),
            }
    }

    pub fn is_met_by(self, trace: &Outline) -> bool {
        self.allows(&trace.hit) && trace.operations.iter().any(|&(service, method)| self.names(service, method))
    }

    fn names(self, service: Name, method: Name) -> bool {
        self.service.is_none_or(|it| it == service) && self.method.is_none_or(|it| it == method)
    }
}
