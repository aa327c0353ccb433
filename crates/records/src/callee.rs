//! Who served a call whose other side is in another trace, as after a timeout.

use std::hash::BuildHasher;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use crate::name::Interner;
use crate::{Instance, Labels, Member, Name, PlacedSpan};

static CALLEES: Interner<Member> = Interner::new();

/// Interned, since nearly no span has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Fields", into = "Fields")]
pub struct Callee(&'static Member);

#[derive(Serialize, Deserialize)]
struct Fields {
    host: Name,
    service: Name,
    instance: Name,
    #[serde(default, deserialize_with = "crate::labels::deserialize_some")]
    labels: Option<Labels>,
}

impl Callee {
    pub fn new(member: Member) -> Self {
        Callee(CALLEES.find_or_add(Xxh3DefaultBuilder.hash_one(member), |known| *known == member, || member))
    }

    pub fn member(self) -> Member {
        *self.0
    }
}

impl From<Fields> for Callee {
    fn from(Fields { host, service, instance, labels }: Fields) -> Self {
        Callee::new(Member { instance: Instance::new(host, service, instance), labels })
    }
}

impl From<Callee> for Fields {
    fn from(Callee(&Member { instance, labels }): Callee) -> Self {
        Fields { host: instance.host(), service: instance.service(), instance: instance.name(), labels }
    }
}

impl PlacedSpan {
    /// Those that it shows a request to have passed through: its own, and its callee.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        [self.span.member()].into_iter().chain(self.callee.map(Callee::member))
    }
}
