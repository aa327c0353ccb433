//! What spans have in common, as numbers. Each shard numbers its own, and tells every seat once.

use reqpath_records::{DecodeError, Facts, Instance, Kind, Labels, Name, Seat, Seats, Span};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::Result;
use super::span::{Base, ports};
use crate::mail::{seat_at, shard_at};
use crate::roles::Roles;

const UNDEFINED: DecodeError = DecodeError::Malformed("a span uses a number that was not defined");

/// The requests or the calls of one instance, with the values of its first, which the others mostly share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Site {
    pub instance: Instance,
    pub kind: Kind,
    pub address: [u8; 16],
    pub server_port: u16,
    pub status: u16,
    pub base: Base,
    /// They follow in an entry of their own, which the previous release is never sent.
    #[serde(skip)]
    pub labels: Option<Labels>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Entry {
    Site(u32, Site),
    /// With the service that serves or calls it, and whether it was read.
    Method(u32, Use, bool),
    Labels(u32, Labels),
}

/// A service, its side and a method.
type Use = (Name, Kind, Name);

/// One shard's entries, by number. A number is given again once its entry has long been out of use.
#[derive(Default)]
pub(crate) struct Glossary {
    sites: Vec<Site>,
    methods: Vec<Name>,
}

fn define<T: Copy>(values: &mut Vec<T>, number: u32, value: T) {
    values.resize(values.len().max(number as usize + 1), value);
    values[number as usize] = value;
}

impl Glossary {
    pub fn extend(&mut self, news: Vec<Entry>, roles: &mut Roles) {
        for entry in news {
            match entry {
                Entry::Site(number, site) => {
                    define(&mut self.sites, number, site);
                    roles.note_service(site.instance.host(), site.instance.service());
                }
                Entry::Labels(number, labels) => {
                    self.sites.get_mut(number as usize).into_iter().for_each(|site| site.labels = Some(labels));
                }
                Entry::Method(number, (service, kind, method), is_read) => {
                    define(&mut self.methods, number, method);
                    roles.note_work(service, (kind, is_read.then_some(method)));
                }
            }
        }
    }

    #[inline]
    pub(super) fn site(&self, number: u64) -> Result<&Site> {
        self.sites.get(number as usize).ok_or(UNDEFINED)
    }

    #[inline]
    pub(super) fn method(&self, number: u64) -> Result<Name> {
        self.methods.get(number as usize).copied().ok_or(UNDEFINED)
    }
}

/// By seat, then by shard.
#[derive(Default)]
pub(crate) struct Glossaries(Vec<Vec<Glossary>>);

impl Glossaries {
    pub fn of_seat(&mut self, Seat(seat): Seat, shards: usize) -> &mut [Glossary] {
        let seat = usize::from(seat);
        self.0.resize_with(self.0.len().max(seat + 1), Vec::new);
        self.0[seat].resize_with(shards, Glossary::default);
        &mut self.0[seat]
    }

    /// Zero if the seat has not been heard.
    pub fn shards_of(&self, Seat(seat): Seat) -> usize {
        self.0.get(usize::from(seat)).map_or(0, Vec::len)
    }

    pub fn keep_only(&mut self, seats: &Seats) {
        (0..).zip(&mut self.0).filter(|(seat, _)| !seats.contains(Seat(*seat))).for_each(|(_, lost)| lost.clear());
    }

    #[inline]
    pub fn at(&self, place: u32) -> &Glossary {
        &self.0[usize::from(seat_at(place).0)][shard_at(place)]
    }
}

/// In place of a sweep's time.
const JUST_USED: i64 = i64::MAX;

#[derive(Default)]
pub(crate) struct Encoder {
    sites: Slab<Site>,
    methods: Slab<()>,
    /// Each number is with the first sweep after its last use.
    site_numbers: FxHashMap<(Instance, Kind, Option<Labels>), (u32, i64)>,
    method_numbers: FxHashMap<Use, (u32, i64)>,
    log: Log,
    /// How many entries had been made when each seat was last told.
    told: FxHashMap<Seat, u64>,
}

#[derive(Default)]
struct Log {
    /// Those in use, each after how many were made before it.
    entries: Vec<(u64, Entry)>,
    made: u64,
}

impl Log {
    #[cold]
    fn add(&mut self, entry: Entry) {
        self.entries.push((self.made, entry));
        self.made += 1;
    }
}

impl Encoder {
    pub fn keep_only(&mut self, seats: &Seats) {
        self.told.retain(|&seat, _| seats.contains(seat));
    }

    #[inline]
    pub(super) fn method_number(&mut self, span: &Span) -> u32 {
        let key = (span.instance.service(), span.kind, span.method);
        let (number, used_ns) = self.method_numbers.entry(key).or_insert_with(|| {
            let number = self.methods.insert(()) as u32;
            self.log.add(Entry::Method(number, key, !span.opaque));
            (number, JUST_USED)
        });
        *used_ns = JUST_USED;
        *number
    }

    #[inline]
    pub(super) fn site_of(&mut self, span: &Span) -> (u32, &Site) {
        let &Span { instance, kind, local, status, facts: Facts { labels, .. }, .. } = span;
        let (number, used_ns) = self.site_numbers.entry((instance, kind, labels)).or_insert_with(|| {
            let (address, server_port, base) = (local.octets, ports(span)[1], Base::of(span));
            let site = Site { instance, kind, address, server_port, status, base, labels };
            let number = self.sites.insert(site) as u32;
            self.log.add(Entry::Site(number, site));
            labels.into_iter().for_each(|labels| self.log.add(Entry::Labels(number, labels)));
            (number, JUST_USED)
        });
        *used_ns = JUST_USED;
        (*number, &self.sites[*number as usize])
    }

    /// The entries that the seat has not been told yet.
    pub fn news_for(&mut self, seat: Seat) -> Vec<Entry> {
        let (told, entries) = (self.told.insert(seat, self.log.made).unwrap_or(0), &self.log.entries);
        entries[entries.partition_point(|it| it.0 < told)..].iter().map(|it| it.1).collect()
    }

    /// Frees the numbers that no sweep has found used since `stale_ns`.
    pub fn sweep(&mut self, now_ns: i64, stale_ns: i64) {
        let is_stale = |(_, used_ns): &mut (u32, i64)| {
            *used_ns = now_ns.min(*used_ns);
            *used_ns < stale_ns
        };
        self.site_numbers.extract_if(|_, it| is_stale(it)).for_each(|(_, it)| _ = self.sites.remove(it.0 as usize));
        self.method_numbers.extract_if(|_, it| is_stale(it)).for_each(|(_, it)| self.methods.remove(it.0 as usize));
        self.log.entries.retain(|&(_, entry)| match entry {
            Entry::Site(number, _) | Entry::Labels(number, _) => self.sites.contains(number as usize),
            Entry::Method(number, ..) => self.methods.contains(number as usize),
        });
    }
}
