//! What spans have in common, as numbers. Each shard numbers its own, and tells every seat once.

use reqpath_records::{DecodeError, Instance, Kind, Name, Seat, Seats, Span};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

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
}

/// One shard's entries, by number.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Glossary {
    sites: Vec<Site>,
    methods: Vec<Name>,
    /// For each service that serves or calls a method: one such site's number, and the method's if it was read.
    uses: Vec<(u32, Option<u32>)>,
}

impl Glossary {
    pub fn is_empty(&self) -> bool {
        self.sites.is_empty() && self.uses.is_empty()
    }

    pub fn extend(&mut self, news: Glossary, roles: &mut Roles) {
        news.sites.iter().for_each(|site| roles.note_service(site.instance.host(), site.instance.service()));
        self.sites.extend(news.sites);
        self.methods.extend(news.methods);
        for (site, method) in news.uses {
            let Site { instance, kind, .. } = self.sites[site as usize];
            roles.note_work(instance.service(), (kind, method.map(|method| self.methods[method as usize])));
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

#[derive(Default)]
pub(crate) struct Encoder {
    glossary: Glossary,
    site_numbers: FxHashMap<(Instance, Kind), u32>,
    method_numbers: FxHashMap<Name, u32>,
    /// The same, by service and kind too.
    used_methods: FxHashMap<(Name, Kind, Name), u32>,
    /// How many of each list each seat has been told.
    told: FxHashMap<Seat, [usize; 3]>,
}

impl Encoder {
    pub fn keep_only(&mut self, seats: &Seats) {
        self.told.retain(|&seat, _| seats.contains(seat));
    }

    #[inline]
    pub(super) fn method_number(&mut self, span: &Span) -> u32 {
        let known = self.used_methods.get(&(span.instance.service(), span.kind, span.method));
        known.copied().unwrap_or_else(|| self.add_use(span))
    }

    #[cold]
    fn add_use(&mut self, span: &Span) -> u32 {
        let (site, method) = (self.site_of(span).0, span.method);
        let number = *self.method_numbers.entry(method).or_insert_with(|| append(&mut self.glossary.methods, method));
        self.used_methods.insert((span.instance.service(), span.kind, method), number);
        self.glossary.uses.push((site, (!span.opaque).then_some(number)));
        number
    }

    #[inline]
    pub(super) fn site_of(&mut self, span: &Span) -> (u32, &Site) {
        let &Span { instance, kind, local, status, .. } = span;
        let number = *self.site_numbers.entry((instance, kind)).or_insert_with(|| {
            let (address, server_port, base) = (local.octets, ports(span)[1], Base::of(span));
            append(&mut self.glossary.sites, Site { instance, kind, address, server_port, status, base })
        });
        (number, &self.glossary.sites[number as usize])
    }

    /// The entries that the seat has not been told yet.
    pub fn news_for(&mut self, seat: Seat) -> Glossary {
        let Glossary { sites, methods, uses } = &self.glossary;
        let told = self.told.insert(seat, [sites.len(), methods.len(), uses.len()]).unwrap_or_default();
        Glossary {
            sites: sites[told[0]..].to_vec(),
            methods: methods[told[1]..].to_vec(),
            uses: uses[told[2]..].to_vec(),
        }
    }
}

#[cold]
fn append<T>(entries: &mut Vec<T>, entry: T) -> u32 {
    entries.push(entry);
    entries.len() as u32 - 1
}
