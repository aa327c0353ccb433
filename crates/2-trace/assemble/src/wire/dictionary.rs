//! What spans have in common, as numbers. Each shard numbers its own, and tells every worker once.

use std::hash::Hash;

use reqpath_records::{Exchange, Facts, Form, Instance, Kind, Labels, Name, Span, WorkerId, WorkerIds};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::span::{Base, ports};
use crate::dense_map::{DenseMap, Key};
use crate::inbox::{shard_at, worker_at};
use crate::roles::Roles;
use crate::side::Pairing;
use crate::warm::{Depth, warm_interned};

/// The values of a site's first span, which its others mostly share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Usual {
    pub address: [u8; 16],
    pub server_port: u16,
    pub status: u16,
    pub base: Base,
}

/// The requests or the calls of one instance.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Site {
    pub instance: Instance,
    pub kind: Kind,
    pub usual: Usual,
    pub labels: Option<Labels>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Entry {
    Site(u32, Site),
    /// With the service that serves or calls it, and whether it was read.
    Method(u32, Use, bool),
    Form(u32, #[serde(with = "form_as_bytes")] Form),
}

mod form_as_bytes {
    use reqpath_records::Form;
    use reqpath_records::wire::{Reader, Writer};
    use serde::de::Error as _;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(form: &Form, out: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Writer::default();
        form.write(&mut bytes);
        out.serialize_bytes(&bytes.0)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Form, D::Error> {
        Form::read(&mut Reader(<&[u8]>::deserialize(input)?)).map_err(D::Error::custom)
    }
}

/// A service, its side and a method.
type Use = (Name, Kind, Name);
type SiteKey = (Instance, Kind, Option<Labels>);

impl Key for Use {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        (self.0.as_ptr(), self.1, self.2.as_ptr())
    }
}

impl Key for SiteKey {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        (self.0.as_ptr(), self.1, self.2.map(|labels| labels.name().as_ptr()))
    }
}

impl Key for Form {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        self
    }
}

#[inline(always)]
fn use_of(span: &Span) -> Use {
    (span.instance.service(), span.kind, span.method)
}

fn site_key_of(span: &Span) -> SiteKey {
    (span.instance, span.kind, span.facts.labels)
}

/// One shard's entries, by number. A number is given again once its entry has long been out of use.
#[derive(Default)]
pub(crate) struct Dictionary {
    /// Each with its host, which saves a wait for its instance.
    sites: Vec<(Name, Site)>,
    methods: Vec<Name>,
    forms: Vec<Form>,
}

fn define<T: Copy>(values: &mut Vec<T>, number: u32, value: T) {
    values.resize(values.len().max(number as usize + 1), value);
    values[number as usize] = value;
}

impl Dictionary {
    pub fn extend(&mut self, news: Vec<Entry>, roles: &mut Roles) {
        for entry in news {
            match entry {
                Entry::Site(number, site) => {
                    define(&mut self.sites, number, (site.instance.host(), site));
                    roles.note_service(site.instance.host(), site.instance.service());
                }
                Entry::Form(number, form) => define(&mut self.forms, number, form),
                Entry::Method(number, (service, kind, method), is_read) => {
                    define(&mut self.methods, number, method);
                    roles.note_work(service, (kind, is_read.then_some(method)));
                }
            }
        }
    }

    #[inline(always)]
    pub(super) fn site(&self, number: u64) -> &(Name, Site) {
        &self.sites[number as usize]
    }

    #[inline(always)]
    pub(super) fn form(&self, number: u64) -> &Form {
        &self.forms[number as usize]
    }

    #[inline(always)]
    pub(super) fn method(&self, number: u64) -> &Name {
        &self.methods[number as usize]
    }
}

/// By worker, then by shard.
#[derive(Default)]
pub(crate) struct Dictionaries(Vec<Vec<Dictionary>>);

impl Dictionaries {
    pub fn of_worker(&mut self, WorkerId(worker_id): WorkerId, shards: usize) -> &mut [Dictionary] {
        let worker_id = usize::from(worker_id);
        self.0.resize_with(self.0.len().max(worker_id + 1), Vec::new);
        self.0[worker_id].resize_with(shards, Dictionary::default);
        &mut self.0[worker_id]
    }

    /// Zero if the worker has not been heard.
    pub fn shards_of(&self, WorkerId(worker_id): WorkerId) -> usize {
        self.0.get(usize::from(worker_id)).map_or(0, Vec::len)
    }

    pub fn keep_only(&mut self, workers: &WorkerIds) {
        (0..)
            .zip(&mut self.0)
            .filter(|(worker_id, _)| !workers.contains(WorkerId(*worker_id)))
            .for_each(|(_, lost)| lost.clear());
    }

    #[inline(always)]
    pub fn at(&self, place: u32) -> &Dictionary {
        &self.0[usize::from(worker_at(place).0)][shard_at(place)]
    }
}

/// In place of a sweep's time.
const JUST_USED: i64 = i64::MAX;

#[derive(Default)]
pub(crate) struct Encoder {
    sites: Numbers<SiteKey, Usual>,
    /// The latest of each kind, and its place. A linker gives each process's fragments together.
    latest_sites: [Option<(SiteKey, usize)>; 2],
    methods: Numbers<Use, Method>,
    forms: Numbers<Form, ()>,
    log: Log,
    /// How many entries had been made when each worker was last told.
    told: FxHashMap<WorkerId, u64>,
}

struct Method {
    /// The name alone may say that a span is no call.
    is_reserved: bool,
    /// That of its latest span since the last sweep, with its number unless it is empty.
    form: (Form, Option<u32>),
}

struct Numbers<K, V> {
    /// Each number is with the first sweep after its last use.
    by_key: DenseMap<K, (u32, i64, V)>,
    taken: Slab<()>,
}

impl<K, V> Default for Numbers<K, V> {
    fn default() -> Self {
        Numbers { by_key: DenseMap::default(), taken: Slab::new() }
    }
}

impl<K: Key, V> Numbers<K, V> {
    /// The place holds until the next sweep.
    #[inline(always)]
    fn place_or_define(&mut self, key: K, define: impl FnOnce(u32) -> V) -> usize {
        let place = self.by_key.place_or_insert_with(key, || {
            let number = self.taken.insert(()) as u32;
            (number, JUST_USED, define(number))
        });
        self.by_key.at(place).1 = JUST_USED;
        place
    }

    #[inline(always)]
    fn at(&mut self, place: usize) -> (u32, &mut V) {
        let (number, _, value) = self.by_key.at(place);
        (*number, value)
    }

    fn sweep(&mut self, now_ns: i64, stale_ns: i64) {
        self.by_key.retain(|_, (number, used_ns, _)| {
            *used_ns = now_ns.min(*used_ns);
            if *used_ns < stale_ns {
                self.taken.remove(*number as usize);
            }
            *used_ns >= stale_ns
        });
    }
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
    pub fn keep_only(&mut self, workers: &WorkerIds) {
        self.told.retain(|&worker_id, _| workers.contains(worker_id));
    }

    /// For writing the span, at depths 0 to 2.
    #[inline(always)]
    pub fn warm(&self, span: &Span, depth: Depth) {
        if depth == 0 {
            warm_interned(span.instance.as_ptr());
        }
        self.sites.by_key.warm(site_key_of(span), depth);
        self.methods.by_key.warm(use_of(span), depth - 1);
    }

    /// Its place and its number.
    #[inline(always)]
    pub(super) fn method_of(&mut self, span: &Span) -> (usize, u32, Pairing) {
        let key = use_of(span);
        let place = self.methods.place_or_define(
            key,
            #[cold]
            |number| {
                self.log.add(Entry::Method(number, key, !span.opaque));
                let is_reserved = Span { opaque: true, facts: Facts::default(), ..*span }.exchange() != Exchange::Call;
                Method { is_reserved, form: Default::default() }
            },
        );
        let (number, &mut Method { is_reserved, .. }) = self.methods.at(place);
        (place, number, if is_reserved || span.facts.exchange.is_some() { Pairing::of(span) } else { Pairing::Usual })
    }

    #[inline(always)]
    pub(super) fn site_of(&mut self, span: &Span) -> (u32, &Usual) {
        let place = match self.latest_sites[span.kind as usize] {
            Some(((instance, _, labels), place)) if instance == span.instance && labels == span.facts.labels => place,
            _ => self.find_site(span),
        };
        let (number, usual) = self.sites.at(place);
        (number, usual)
    }

    #[inline(never)]
    fn find_site(&mut self, span: &Span) -> usize {
        let key @ (instance, kind, labels) = site_key_of(span);
        let place = self.sites.place_or_define(key, |number| {
            let (address, server_port) = (span.local.octets, ports(span)[1]);
            let usual = Usual { address, server_port, status: span.status, base: Base::of(span) };
            self.log.add(Entry::Site(number, Site { instance, kind, usual, labels }));
            usual
        });
        self.latest_sites[kind as usize].insert((key, place)).1
    }

    /// For a span of the method at that place. `None` if it is empty.
    #[inline(always)]
    pub(super) fn form_number(&mut self, method: usize, form: Form) -> Option<u32> {
        let Encoder { methods, forms, log, .. } = self;
        let (_, Method { form: latest, .. }) = methods.at(method);
        if latest.0 != form {
            let number = |form| {
                let place = forms.place_or_define(form, |number| log.add(Entry::Form(number, form)));
                forms.at(place).0
            };
            *latest = (form, Some(form).filter(|form| !form.is_empty()).map(number));
        }
        latest.1
    }

    /// The entries that the worker has not been told yet.
    pub fn news_for(&mut self, worker_id: WorkerId) -> Vec<Entry> {
        let (told, entries) = (self.told.insert(worker_id, self.log.made).unwrap_or(0), &self.log.entries);
        if told == self.log.made {
            return Vec::new();
        }
        entries[entries.partition_point(|it| it.0 < told)..].iter().map(|it| it.1).collect()
    }

    /// Frees the numbers that no sweep has found used since `stale_ns`.
    pub fn sweep(&mut self, now_ns: i64, stale_ns: i64) {
        // Whatever is used from now on must be looked up, and so marked, again.
        self.latest_sites = [None; 2];
        self.methods.by_key.values_mut().for_each(|(.., method)| method.form = Default::default());
        self.sites.sweep(now_ns, stale_ns);
        self.methods.sweep(now_ns, stale_ns);
        self.forms.sweep(now_ns, stale_ns);
        self.log.entries.retain(|&(_, entry)| match entry {
            Entry::Form(number, _) => self.forms.taken.contains(number as usize),
            Entry::Site(number, _) => self.sites.taken.contains(number as usize),
            Entry::Method(number, ..) => self.methods.taken.contains(number as usize),
        });
    }
}
