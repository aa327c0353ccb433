//! What counting needs to know of a span, asked once for its whole class.

use std::num::NonZeroU32;

use reqpath_records::{Exchange, PlacedSpan, Span, Trouble};

use crate::figures::{Site, StatusClass, always_waits};

#[derive(Clone, Copy)]
pub(super) struct Traits {
    /// Its address, if it has one, is only the example's.
    pub site: Site,
    pub status: u16,
    pub key_check: Option<NonZeroU32>,
    pub unobserved_beyond: bool,
    pub has_end: bool,
    /// It ended with a success that was seen. Of any other span, more than its class must be asked.
    pub went_well: bool,
    pub failed: bool,
    pub has_web_outcome: bool,
    pub is_web: bool,
    pub has_counted_status: bool,
    /// It lasts until there is work, which says nothing of its callee's speed.
    pub is_wait: bool,
    pub is_message: bool,
    pub is_mark: bool,
    pub is_blind_mark: bool,
    pub is_failed_connection: bool,
    pub has_process_age: bool,
}

impl Traits {
    pub fn of(placed: &PlacedSpan, counts_statuses: bool) -> Self {
        let (span, site, is_web) = (&placed.span, Site::alone(placed), placed.span.is_web());
        Traits {
            site,
            status: span.status,
            key_check: span.facts.key_check,
            unobserved_beyond: placed.unobserved_beyond,
            has_end: placed.end_ns.is_some(),
            went_well: span.error == Some(false) && Trouble::of(span).is_none(),
            failed: span.failed(),
            has_web_outcome: is_web && span.error.is_some(),
            is_web,
            has_counted_status: counts_statuses && is_web && StatusClass::of(span.status).is_some(),
            is_wait: is_wait(span),
            is_message: is_message(span),
            is_mark: site.is_mark(),
            is_blind_mark: span.is_blind_mark(),
            is_failed_connection: site.is_failed_connection(),
            has_process_age: span.facts.process_age_s.is_some(),
        }
    }
}

/// One without facts has only its name.
fn is_wait(span: &Span) -> bool {
    match span.facts.exchange {
        Some(exchange) => exchange == Exchange::Wait,
        None => span.facts.is_empty() && always_waits(span.method),
    }
}

/// Until an upgrade is finished, agents leave out all facts. A consumer's work then has only its name.
fn is_message(root: &Span) -> bool {
    let is_named = || root.method.as_str().split(' ').next() == Some(Exchange::Process.word());
    match root.facts.exchange {
        Some(exchange) => exchange == Exchange::Process,
        None => root.facts.is_empty() && is_named(),
    }
}
