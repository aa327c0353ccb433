//! Roll-ups as pages of a segment. A page holds whole groups of one detail, in order of time.

use std::borrow::Cow;
use std::cmp::Reverse;

use crate::figures::{Beyond, Site};
use reqpath_records::{Instance, Kind, Labels, Member, Name, TraceId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{Cells, Detail, Fact, Group, Scope, Sink, Tally};
use crate::Bounds;
use crate::format::names::Names;
use crate::format::packing::{Codes, Numbering, Packer, Unpacker};
use crate::format::{Corrupt, unpack_page, write_page};

/// A page ends with the group that reaches this many cells.
const PAGE_CELLS: usize = 30_000;
const VALUES_PER_CELL: usize = 16;

/// Its detail, the starts of its groups, and its bytes.
pub(crate) type Page = (Detail, Bounds, Vec<u8>);

#[derive(Serialize, Deserialize)]
struct Directory<'a> {
    codes: Codes,
    names: Names,
    #[serde(borrow)]
    facts: Vec<StoredFact<'a>>,
    /// Each with the end of its cells.
    groups: Vec<(Group, u32)>,
}

/// Most facts are about spans, and these are much quicker to read with numbers for their names.
#[derive(Serialize, Deserialize)]
enum StoredFact<'a> {
    Spans {
        service: u32,
        method: u32,
        kind: Kind,
        beyond: Result<u32, Beyond>,
    },
    Other(Fact),
    /// A fleet has thousands, which are passed over unread unless their service is wanted.
    Member {
        service: u32,
        #[serde(borrow)]
        name: Cow<'a, str>,
        #[serde(borrow)]
        labels: Cow<'a, str>,
        #[serde(borrow)]
        host: Cow<'a, str>,
    },
}

/// The members that a sum has met, by a hash of their texts. Each page names thousands, and nearly all again.
#[derive(Clone, Default)]
pub(super) struct KnownMembers {
    by_hash: FxHashMap<u128, Member>,
    text: Vec<u8>,
}

impl KnownMembers {
    pub fn len(&self) -> usize {
        self.by_hash.len()
    }

    fn get(&mut self, texts @ [service, name, labels, host]: [&str; 4]) -> Member {
        self.text.clear();
        for text in texts {
            self.text.extend_from_slice(text.as_bytes());
            // No text has this byte.
            self.text.push(0xff);
        }
        *self.by_hash.entry(xxh3_128(&self.text)).or_insert_with(|| {
            let instance = Instance::named(host, service, name);
            Member { instance, labels: Labels::from_stored_text(labels, instance.name()) }
        })
    }
}

#[derive(Clone, Copy)]
pub(super) enum Field {
    Cells,
    Fact,
    Count,
    Failed,
    Amount,
    Buckets,
    SumUs,
    FirstBucket,
    BucketCount,
    Examples,
    Doubt,
    IdHigh,
    IdLow,
}

impl Cells {
    pub fn encode(&self) -> Vec<Page> {
        let mut known = Numbering::default();
        let cells = Vec::from_iter(self.groups.values().flatten().map(|(&fact, tally)| (known.number(fact), tally)));
        let mut rest = &cells[..];
        let groups =
            self.groups.iter().map(|(&group, facts)| (group, rest.split_off(..facts.len()).unwrap_or_default()));
        encode_pages(groups.collect(), &known.list, |cell| cell.0, |cell, packer| put_tally(packer, cell.1))
    }

    /// It adds nothing to a sum that is past its window's limit, and so will be given up.
    pub fn add_page(&mut self, page: &[u8], scope: &Scope) -> Result<(), Corrupt> {
        if matches!(scope, Scope::Window(window) if self.is_too_large_for(window)) {
            return Ok(());
        }
        pour_page(page, scope, self)
    }
}

/// Groups outside the scope are passed over unread.
pub(super) fn pour_page(page: &[u8], scope: &Scope, sink: &mut impl Sink) -> Result<(), Corrupt> {
    let (plain, bytes) = unpack_page(page)?;
    let directory: Directory = postcard::from_bytes(&plain).map_err(Corrupt::new)?;
    let known = directory.facts.iter().map(|fact| fact.resolve(&directory.names, scope, sink.known_members()));
    let known: Vec<Option<Fact>> = known.collect::<Result<_, _>>()?;
    let (mut start, mut tally) = (0, Tally::default());
    for &(group, end) in &directory.groups {
        let cells = bytes.get(std::mem::replace(&mut start, end as usize)..).ok_or(Corrupt::BAD_REFERENCE)?;
        let Some(group) = scope.regroup(group) else { continue };
        let mut values = directory.codes.unpack(cells);
        let count = (values.get(Field::Cells as u32) as usize).min(known.len());
        let mut add = sink.group(group, count);
        for _ in 0..count {
            let fact = values.pick(Field::Fact as u32, &known)?;
            get_tally(&mut values, &mut tally);
            fact.iter().for_each(|fact| add(fact, &tally));
        }
    }
    Ok(())
}

impl StoredFact<'_> {
    fn new(fact: Fact, names: &mut Numbering<Name>) -> Self {
        if let Fact::Member(Member { instance, labels }) = fact {
            let (service, labels) = (names.number(instance.service()), Labels::stored_text(labels, instance.name()));
            let [name, host] = [instance.name(), instance.host()].map(|name| name.as_str().into());
            return StoredFact::Member { service, name, labels: labels.into(), host };
        }
        let Fact::Spans(Site { service, method, kind, beyond }) = fact else { return StoredFact::Other(fact) };
        let (service, method) = (names.number(service), names.number(method));
        let beyond = if let Beyond::Service(callee) = beyond { Ok(names.number(callee)) } else { Err(beyond) };
        StoredFact::Spans { service, method, kind, beyond }
    }

    /// `None` if it is outside the scope.
    fn resolve(&self, names: &Names, scope: &Scope, members: &mut KnownMembers) -> Result<Option<Fact>, Corrupt> {
        let fact = match *self {
            StoredFact::Other(fact) => fact,
            StoredFact::Spans { service, method, kind, beyond } => Fact::Spans(Site {
                service: names.get(service)?,
                method: names.get(method)?,
                kind,
                beyond: beyond.map_or_else(Ok, |callee| names.get(callee).map(Beyond::Service))?,
            }),
            StoredFact::Member { service, .. } if !scope.wants_service(names.text(service)?) => return Ok(None),
            StoredFact::Member { service, ref name, ref labels, ref host } => {
                Fact::Member(members.get([names.text(service)?, name, labels, host]))
            }
        };
        Ok(Some(fact).filter(|fact| scope.wants(fact)))
    }
}

/// `fact_of` gives the place of a cell's fact in `facts`.
pub(super) fn encode_pages<Cell>(
    mut groups: Vec<(Group, &[Cell])>,
    facts: &[Fact],
    fact_of: impl Fn(&Cell) -> u32,
    mut put: impl FnMut(&Cell, &mut Packer),
) -> Vec<Page> {
    groups.sort_unstable_by_key(|&(group, _)| group);
    let mut cells = 0;
    let pages = groups.chunk_by(|(group, of_group), (next, _)| {
        cells += of_group.len();
        let goes_on = group.detail == next.detail && cells < PAGE_CELLS;
        cells *= usize::from(goes_on);
        goes_on
    });
    let mut places = vec![None; facts.len()];
    let page = |groups: &[(Group, &[Cell])]| {
        let cells = groups.iter().flat_map(|(_, cells)| *cells);
        let listed = list_facts(cells.clone().map(&fact_of), facts, &mut places);
        let mut packer = Packer::with_capacity(cells.count() * VALUES_PER_CELL);
        for (_, cells) in groups {
            packer.put(Field::Cells as u32, cells.len() as u32);
            for cell in *cells {
                packer.put(Field::Fact as u32, places[fact_of(cell) as usize].expect("it is listed"));
                put(cell, &mut packer);
            }
            packer.mark();
        }
        listed.iter().for_each(|&fact| places[fact as usize] = None);
        let (packed, mut names) = (packer.finish(), Numbering::default());
        let facts = listed.into_iter().map(|fact| StoredFact::new(facts[fact as usize], &mut names)).collect();
        let (first, last) = (groups[0].0, groups[groups.len() - 1].0);
        let groups = groups.iter().map(|&(group, _)| group).zip(packed.ends).collect();
        let directory = Directory { codes: packed.codes, names: Names::of(&names.list), facts, groups };
        (first.detail, Bounds { min: first.start_ns(), max: last.start_ns() }, write_page(&directory, &packed.bytes))
    };
    pages.map(page).collect()
}

/// Each of the used facts once, and notes its place in that list.
fn list_facts(used: impl Iterator<Item = u32>, facts: &[Fact], places: &mut [Option<u32>]) -> Vec<u32> {
    let mut listed = Vec::from_iter(used.filter(|&fact| places[fact as usize].replace(0).is_none()));
    // Neighbours then have most of their text in common.
    listed.sort_by_cached_key(|&fact| match facts[fact as usize] {
        Fact::Member(member) => Some((member.instance.service().stable_hash(), member.instance.name())),
        _ => None,
    });
    (0..).zip(&listed).for_each(|(place, &fact)| places[fact as usize] = Some(place));
    listed
}

pub(super) fn put_tally(packer: &mut Packer, tally: &Tally) {
    let mut put = |field: Field, value: u64| packer.put(field as u32, value as i64);
    put(Field::Count, tally.count);
    put(Field::Failed, tally.failed);
    put(Field::Amount, tally.amount);
    put(Field::SumUs, tally.latency.sum_us);
    put(Field::FirstBucket, tally.latency.first_bucket.into());
    put(Field::Buckets, tally.latency.counts.len() as u64);
    tally.latency.counts.iter().for_each(|&count| put(Field::BucketCount, count));
    put(Field::Examples, tally.examples.len() as u64);
    for &(doubt, Reverse(id)) in &tally.examples {
        put(Field::Doubt, doubt.into());
        put(Field::IdHigh, (id.0 >> 64) as u64);
        put(Field::IdLow, id.0 as u64);
    }
}

pub(super) fn get_tally(values: &mut Unpacker, tally: &mut Tally) {
    let mut get = |field: Field| values.get(field as u32) as u64;
    tally.count = get(Field::Count);
    tally.failed = get(Field::Failed);
    tally.amount = get(Field::Amount);
    tally.latency.sum_us = get(Field::SumUs);
    tally.latency.first_bucket = get(Field::FirstBucket) as u8;
    tally.latency.counts.clear();
    tally.latency.counts.extend((0..get(Field::Buckets) as u8).map(|_| get(Field::BucketCount)));
    tally.examples.clear();
    for _ in 0..get(Field::Examples) as u8 {
        let doubt = get(Field::Doubt) as u16;
        let id = TraceId(u128::from(get(Field::IdHigh)) << 64 | u128::from(get(Field::IdLow)));
        tally.examples.push((doubt, Reverse(id)));
    }
}
