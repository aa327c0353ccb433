//! Names last as long as their process, so input may add only so many, and each host only its share of those.
//!
//! A host's share is a fixed part of the room that is left. So a few greedy hosts take little, and however many there
//! are, they stop before a modest one does. Names that lie in [files](NameStorage) take none of that room.

use std::sync::LazyLock;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::DecodeError;
use super::wire::Reader;
use crate::name::ENTRY_OVERHEAD_BYTES;
use crate::{Instance, Name, NameStorage};

pub const NAME_TABLE_BYTES_MAX: usize = 512 << 20;

static SPENT: LazyLock<Mutex<Spent>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Spent {
    bytes: usize,
    by_host: FxHashMap<Name, usize>,
}

/// Gives each host a new share of the room that is left, so that one whose pods keep changing is never refused for good.
pub fn renew_name_shares() {
    SPENT.lock().by_host.clear();
}

#[derive(Clone, Copy)]
pub(super) enum Allowance {
    /// For what some node has accepted, which must not be refused because this one holds more names.
    Unlimited,
    /// For a host's own name.
    NewHost,
    Spans(Name),
    /// Larger, so that a host that has used up its share can still report.
    Report(Name),
}

impl Allowance {
    pub fn name(self, text: &str) -> Result<Name, DecodeError> {
        Name::existing(text).map_or_else(|| self.spend(text.len()).map(|()| Name::new(text)), Ok)
    }

    /// Checks only text that is new.
    pub fn read_name(self, input: &mut Reader) -> Result<Name, DecodeError> {
        let mut rest = Reader(input.0);
        let known = Name::find(rest.text_bytes()?).inspect(|_| input.0 = rest.0);
        known.map_or_else(|| self.name(input.text()?), Ok)
    }

    pub fn instance(self, host: Name, service: Name, name: Name) -> Result<Instance, DecodeError> {
        let add = || self.spend(0).map(|()| Instance::new(host, service, name));
        Instance::existing(host, service, name).map_or_else(add, Ok)
    }

    fn spend(self, text_bytes: usize) -> Result<(), DecodeError> {
        let (host, parts) = match self {
            Allowance::Unlimited => return Ok(()),
            Allowance::NewHost => (None, 1),
            Allowance::Spans(host) => (Some(host), 16),
            Allowance::Report(host) => (Some(host), 8),
        };
        let (spent, bytes) = (&mut *SPENT.lock(), text_bytes + ENTRY_OVERHEAD_BYTES);
        let own_bytes = host.and_then(|host| spent.by_host.get(&host)).unwrap_or(&0) + bytes;
        spent.bytes = spent.bytes.min(NameStorage::heap_bytes());
        if own_bytes > (NAME_TABLE_BYTES_MAX - spent.bytes) / parts {
            return Err(DecodeError::NameTableFull);
        }
        spent.bytes += bytes;
        spent.by_host.extend(host.map(|host| (host, own_bytes)));
        Ok(())
    }
}
