//! Interned names, so that a span is plain data that is copied and compared without touching text.
//!
//! Hashes and order depend on the text alone, never on addresses, so every process agrees on them.

mod interner;
mod storage;

use std::cell::Cell;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::thread::LocalKey;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::interner::Interner;
pub use self::storage::NameStorage;
use self::storage::keep_text;

/// The longest name that input may carry.
pub const NAME_BYTES_MAX: usize = 1024;

const RECENT_SLOTS: usize = 4096;
/// What its entry adds to each name, roughly.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = 82;

static NAMES: Interner<NameEntry> = Interner::new();
static INSTANCES: Interner<InstanceEntry> = Interner::new();

/// Each thread's latest finds, by hash. Taking even a read lock makes cores fight over its cache line.
type Recent<T> = [Cell<Option<T>>; RECENT_SLOTS];

thread_local! {
    static RECENT_NAMES: Recent<Name> = const { [const { Cell::new(None) }; RECENT_SLOTS] };
    static RECENT_INSTANCES: Recent<Instance> = const { [const { Cell::new(None) }; RECENT_SLOTS] };
}

#[inline]
fn recall<T: Copy>(
    recent: &'static LocalKey<Recent<T>>,
    hash: u64,
    is_it: impl Fn(T) -> bool,
    look_up: impl FnOnce() -> Option<T>,
) -> Option<T> {
    recent.with(|recent| {
        let slot = &recent[(hash >> 32) as usize % RECENT_SLOTS];
        slot.get().filter(|&found| is_it(found)).or_else(|| look_up().inspect(|&found| slot.set(Some(found))))
    })
}

/// A host, service, instance, method or reason. Names live as long as the process.
#[derive(Clone, Copy)]
pub struct Name(&'static NameEntry);

struct NameEntry {
    hash: u64,
    text: &'static str,
    /// In quotes. The text is its inside, unless that has escapes.
    json: &'static str,
}

impl Name {
    pub fn new(text: &str) -> Self {
        Self::existing(text).unwrap_or_else(|| {
            let hash = xxh3_64(text.as_bytes());
            let entry = || {
                let json = keep_text(&serde_json::to_string(text).expect("text serializes"));
                let text = if json.len() == text.len() + 2 { &json[1..=text.len()] } else { keep_text(text) };
                NameEntry { hash, text, json }
            };
            Name(NAMES.find_or_add(hash, |entry| entry.text == text, entry))
        })
    }

    /// Looks a name up without adding it, for text that must not grow the table.
    pub fn existing(text: &str) -> Option<Self> {
        Self::find(text.as_bytes())
    }

    /// Checks only text that is new.
    pub(crate) fn from_utf8(text: &[u8]) -> Option<Self> {
        Self::find(text).or_else(|| str::from_utf8(text).ok().map(Self::new))
    }

    #[inline]
    pub(crate) fn find(text: &[u8]) -> Option<Self> {
        let hash = xxh3_64(text);
        let is_it = |name: Name| name.stable_hash() == hash && name.as_str().as_bytes() == text;
        recall(&RECENT_NAMES, hash, is_it, || NAMES.find(hash, |entry| entry.text.as_bytes() == text).map(Name))
    }

    #[inline]
    pub fn as_str(self) -> &'static str {
        self.0.text
    }

    #[inline]
    pub(crate) fn as_json(self) -> &'static [u8] {
        self.0.json.as_bytes()
    }

    #[inline]
    pub fn stable_hash(self) -> u64 {
        self.0.hash
    }
}

/// One process of a service on a host.
#[derive(Clone, Copy)]
pub struct Instance(&'static InstanceEntry);

struct InstanceEntry {
    hash: u64,
    names: [Name; 3],
}

impl Instance {
    pub fn new(host: Name, service: Name, name: Name) -> Self {
        Self::existing(host, service, name).unwrap_or_else(|| {
            let names = [host, service, name];
            let hash = Self::hash_of(names);
            Instance(INSTANCES.find_or_add(hash, |entry| entry.names == names, || InstanceEntry { hash, names }))
        })
    }

    /// Looks an instance up without adding it.
    pub fn existing(host: Name, service: Name, name: Name) -> Option<Self> {
        let names = [host, service, name];
        let hash = Self::hash_of(names);
        let is_it = |instance: Instance| instance.0.names == names;
        recall(&RECENT_INSTANCES, hash, is_it, || INSTANCES.find(hash, |entry| entry.names == names).map(Instance))
    }

    fn hash_of(names: [Name; 3]) -> u64 {
        xxh3_64(names.map(|name| name.stable_hash().to_le_bytes()).as_flattened())
    }

    pub fn named(host: &str, service: &str, name: &str) -> Self {
        Self::new(host.into(), service.into(), name.into())
    }

    #[inline]
    pub fn host(self) -> Name {
        self.0.names[0]
    }

    #[inline]
    pub fn service(self) -> Name {
        self.0.names[1]
    }

    #[inline]
    pub fn name(self) -> Name {
        self.0.names[2]
    }

    #[inline]
    pub fn stable_hash(self) -> u64 {
        self.0.hash
    }
}

macro_rules! compare_interned {
    ($type:ty, $content:ident) => {
        impl $type {
            /// Tells it from all others without a read of memory. It differs between runs, so no result may depend on it.
            #[inline]
            pub fn as_ptr(self) -> *const u8 {
                std::ptr::from_ref(self.0).cast()
            }
        }
        impl PartialEq for $type {
            #[inline]
            fn eq(&self, other: &Self) -> bool {
                std::ptr::eq(self.0, other.0)
            }
        }
        impl Eq for $type {}
        impl Hash for $type {
            #[inline]
            fn hash<H: Hasher>(&self, state: &mut H) {
                state.write_u64(self.0.hash);
            }
        }
        impl Ord for $type {
            fn cmp(&self, other: &Self) -> Ordering {
                self.0.$content.cmp(&other.0.$content)
            }
        }
        impl PartialOrd for $type {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }
        impl fmt::Debug for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.$content.fmt(f)
            }
        }
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                self.0.$content.serialize(serializer)
            }
        }
    };
}
compare_interned!(Name, text);
compare_interned!(Instance, names);

impl From<&str> for Name {
    fn from(text: &str) -> Self {
        Name::new(text)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        crate::text::parse_text(deserializer, |text| {
            if text.len() > NAME_BYTES_MAX {
                return Err(format!("a name is longer than {NAME_BYTES_MAX} bytes"));
            }
            Ok(Name::new(text))
        })
    }
}

impl<'de> Deserialize<'de> for Instance {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <[Name; 3]>::deserialize(deserializer).map(|[host, service, name]| Instance::new(host, service, name))
    }
}
