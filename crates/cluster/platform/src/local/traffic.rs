//! Counts of the calls that this process made to other nodes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;

use crate::{NetError, Service};

/// As many as a connection's greeting can name.
const SERVICES_MAX: usize = 16;

pub static TRAFFIC: Traffic =
    Traffic { unanswered_calls: AtomicU64::new(0), bytes: [const { AtomicU64::new(0) }; SERVICES_MAX] };

pub struct Traffic {
    /// They ran out of time, in a queue or at the peer, or lost their connection.
    pub unanswered_calls: AtomicU64,
    bytes: [AtomicU64; SERVICES_MAX],
}

impl Traffic {
    /// Of requests and their answers.
    pub fn bytes(&self, service: Service) -> &AtomicU64 {
        &self.bytes[service as usize]
    }

    pub(super) fn count(&self, service: Service, request_bytes: usize, answer: &Result<Bytes, NetError>) {
        self.bytes(service).fetch_add((request_bytes + answer.as_ref().map_or(0, Bytes::len)) as u64, Relaxed);
        self.unanswered_calls.fetch_add(matches!(answer, Err(NetError::NoAnswer(_))).into(), Relaxed);
    }
}
