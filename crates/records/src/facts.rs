//! The optional fields of a span, which every format carries by tag.
//!
//! To add one, declare it in [`Facts`] and append it to `repeating!` or to `numbers!`. Call records, trace lines,
//! batches, checkpoints, messages and segments then carry it, and a reader that does not know it skips it.

use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::text::{Text, parse_hex, serialize_as_text, with_hex};
use crate::wire::{Reader, Writer};
use crate::{DecodeError, Endpoint, Exchange, Labels, Name, Outcome, Protocol, Rule, Span, SpanId};

/// What an agent observed of a span beyond its packets' times and sizes. Each is absent where it is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Facts {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protocol: Option<Protocol>,
    /// Read it by [`Span::outcome`], which also serves records that lack it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
    /// Read it by [`Span::exchange`], likewise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exchange: Option<Exchange>,
    /// The peer beyond this host's own translation of addresses, if that differs from `peer`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub real_peer: Option<Endpoint>,
    /// A query's text, without its literals and comments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statement: Option<Name>,
    /// On a call: the request that it was seen to be made for, or another call of that request. Not stored.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub observed: Option<SpanId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub observed_by: Option<Rule>,
    /// From `start_ns` to when the process read the request, or wrote it, which makes this negative.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start_lag_us: Option<i32>,
    /// The same from `end_ns`, for the response.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_lag_us: Option<i32>,
    /// The same to the start of the millisecond in which a send's message was made, by its producer's stamp. Not stored.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub made_lag_us: Option<i32>,
    /// The same where a message is sent and where it is processed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message_key: Option<Fingerprint>,
    #[serde(skip_serializing_if = "Ids::is_empty")]
    pub ids: Ids,
    /// Of its instance. Batches, messages and segments write each instance's once.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "crate::labels::deserialize_some")]
    pub labels: Option<Labels>,
}

impl Facts {
    #[inline]
    pub fn is_empty(&self) -> bool {
        *self == Facts::default()
    }

    /// Without those that only serve to build the tree.
    #[inline]
    pub fn stored(self) -> Facts {
        Facts { observed: None, made_lag_us: None, ..self }
    }
}

type Intern<'a> = &'a dyn Fn(&str) -> Result<Name, DecodeError>;

/// A field with few values, which formats keep in a dictionary.
trait Repeats: Sized {
    fn write(self, out: &mut Writer);
    fn read(input: &mut Reader, intern: Intern) -> Result<Self, DecodeError>;
}

macro_rules! repeats {
    ($($word:ty),+) => {$(
        repeats!($word => |out: &mut Writer, word| out.0.push(word as u8), |input, _| (input.fixed(1)? as u8).into());
    )+};
    ($type:ty => $write:expr, |$input:pat_param, $intern:pat_param| $read:expr) => {
        impl Repeats for $type {
            fn write(self, out: &mut Writer) {
                $write(out, self)
            }

            fn read($input: &mut Reader, $intern: Intern) -> Result<Self, DecodeError> {
                Ok($read)
            }
        }
    };
}

repeats!(Protocol, Outcome, Exchange, Rule);
repeats!(Endpoint => Writer::endpoint, |input, _| input.endpoint()?);
repeats!(Name => Writer::name, |input, intern| intern(input.text()?)?);
repeats!(Labels => |out: &mut Writer, it: Labels| out.name(it.name()), |input, intern| {
    Labels::of_name(intern(input.text()?)?)
});

macro_rules! repeating {
    ($($tag:literal $field:ident: $type:ty),+) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
        struct Repeating {
            $($field: Option<$type>),+
        }

        impl Repeating {
            #[inline(always)]
            fn of(facts: &Facts) -> Self {
                Repeating { $($field: facts.$field),+ }
            }

            #[inline(always)]
            fn set_in(&self, facts: &mut Facts) {
                $(facts.$field = self.$field;)+
            }

            fn write(&self, out: &mut Writer) {
                $(self.$field.into_iter().for_each(|value| out.section($tag, |out| value.write(out)));)+
            }

            fn read(&mut self, tag: usize, input: &mut Reader, intern: Intern) -> Result<(), DecodeError> {
                match tag {
                    $($tag => self.$field = Some(Repeats::read(input, intern)?),)+
                    _ => {}
                }
                Ok(())
            }
        }
    };
}

repeating! {
    0 protocol: Protocol, 1 outcome: Outcome, 2 exchange: Exchange, 3 observed_by: Rule, 4 real_peer: Endpoint,
    5 statement: Name, 6 labels: Labels
}

/// A field that differs from span to span. Both functions are given the span's id.
trait Number {
    const IS_HASH: bool = false;
    fn to_number(self, id: SpanId) -> i64;
    fn of_number(number: i64, id: SpanId) -> Self;
}

impl Number for i32 {
    fn to_number(self, _: SpanId) -> i64 {
        self.into()
    }

    fn of_number(number: i64, _: SpanId) -> Self {
        number as i32
    }
}

impl Number for SpanId {
    fn to_number(self, id: SpanId) -> i64 {
        id.0.wrapping_sub(self.0) as i64
    }

    fn of_number(back: i64, id: SpanId) -> Self {
        SpanId(id.0.wrapping_sub(back as u64))
    }
}

impl Number for Fingerprint {
    const IS_HASH: bool = true;

    #[inline]
    fn to_number(self, _: SpanId) -> i64 {
        self.bits() as i64
    }

    #[inline]
    fn of_number(number: i64, _: SpanId) -> Self {
        Fingerprint::of(number as u64)
    }
}

fn holds_hash<T: Number>(_: Option<T>) -> bool {
    T::IS_HASH
}

macro_rules! numbers {
    ($($tag:literal [$($field:tt)+]),+) => {
        const NUMBERS: usize = [$($tag),+].len();

        impl Facts {
            /// Those that it has, with their tags, in order. `id` is its span's.
            #[inline(always)]
            pub fn for_each_number(&self, id: SpanId, mut take: impl FnMut(usize, i64)) {
                for tag in tags(self.number_tags()) {
                    let value = match tag {
                        $($tag => self.$($field)+.map(|value| value.to_number(id)),)+
                        _ => None,
                    };
                    take(tag, value.unwrap_or(0));
                }
            }

            /// A bit for each.
            #[inline(always)]
            fn number_tags(&self) -> u64 {
                0 $(| u64::from(self.$($field)+.is_some()) << $tag)+
            }

            #[inline(always)]
            fn set_number(&mut self, id: SpanId, tag: usize, number: i64) {
                match tag {
                    $($tag => self.$($field)+ = Some(Number::of_number(number, id)),)+
                    _ => {}
                }
            }
        }

        impl Form {
            /// Such a number cannot be packed, but often repeats within a trace.
            #[inline]
            pub fn is_hash(tag: usize) -> bool {
                (0 $(| u64::from(holds_hash(Facts::default().$($field)+)) << $tag)+) >> tag & 1 == 1
            }
        }
    };
}

numbers! {
    0 [observed], 1 [start_lag_us], 2 [end_lag_us], 3 [message_key], 4 [ids.0[0]], 5 [ids.0[1]], 6 [ids.0[2]],
    7 [ids.0[3]], 8 [ids.0[4]], 9 [ids.0[5]], 10 [made_lag_us]
}

/// What many spans' facts have in common: the repeating fields, and which numbers they have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Form {
    /// A bit for each tag.
    numbers: u64,
    repeating: Repeating,
}

impl Form {
    pub const TAGS: usize = u64::BITS as usize;
    /// This build writes no others.
    pub const KNOWN_TAGS: usize = NUMBERS;

    #[inline(always)]
    pub fn of(facts: &Facts) -> Form {
        Form { numbers: facts.number_tags(), repeating: Repeating::of(facts) }
    }

    /// A span's form, and its numbers with their tags, in order.
    #[inline]
    pub fn split(span: &Span) -> (Form, impl Iterator<Item = (usize, i64)> + use<>) {
        let (form, mut values) = (Form::of(&span.facts), [0; NUMBERS]);
        span.facts.for_each_number(span.id, |tag, value| values[tag] = value);
        (form, tags(form.numbers).map(move |tag| (tag, values[tag])))
    }

    /// The reverse of [`split`](Self::split). It asks for each of its numbers by tag, unknown ones too.
    #[inline]
    pub fn fill<E>(&self, id: SpanId, number: impl FnMut(usize) -> Result<i64, E>) -> Result<Facts, E> {
        let mut facts = Facts::default();
        self.fill_in(&mut facts, id, number).map(|()| facts)
    }

    /// The same in place, for facts that have no number yet.
    #[inline(always)]
    pub fn fill_in<E>(
        &self,
        facts: &mut Facts,
        id: SpanId,
        mut number: impl FnMut(usize) -> Result<i64, E>,
    ) -> Result<(), E> {
        self.repeating.set_in(facts);
        for tag in tags(self.numbers) {
            facts.set_number(id, tag, number(tag)?);
        }
        Ok(())
    }

    pub fn write(&self, out: &mut Writer) {
        out.number(self.numbers);
        self.repeating.write(out);
        out.end_sections();
    }

    pub fn read(input: &mut Reader) -> Result<Form, DecodeError> {
        Self::read_with(input, &|text| Ok(Name::new(text)))
    }

    pub(crate) fn read_with(input: &mut Reader, intern: Intern) -> Result<Form, DecodeError> {
        let mut form = Form { numbers: input.number()?, ..Form::default() };
        while let Some((tag, mut section)) = input.section()? {
            form.repeating.read(tag, &mut section, intern)?;
        }
        Ok(form)
    }
}

#[inline(always)]
fn tags(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let tag = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(tag)
    })
}

impl Span {
    /// For a span that travels alone, with no dictionary.
    pub fn write_facts(&self, out: &mut Writer) {
        let (form, numbers) = Form::split(self);
        form.write(out);
        numbers.for_each(|(_, value)| out.signed(value));
    }

    /// The span must have its id.
    pub fn read_facts(&mut self, input: &mut Reader) -> Result<(), DecodeError> {
        self.facts = Form::read(input)?.fill(self.id, |_| input.signed())?;
        Ok(())
    }
}

/// 48 bits of a hash. Among the ids of six hours at the fleet's peak, one look-up in 40,000 finds a stranger too.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Fingerprint([u8; 6]);

impl Fingerprint {
    #[inline]
    pub fn of(hash: u64) -> Self {
        let [_, _, low @ ..] = hash.to_be_bytes();
        Fingerprint(low)
    }

    #[inline]
    pub fn bits(self) -> u64 {
        let [a, b, c, d, e, f] = self.0;
        u64::from_be_bytes([0, 0, a, b, c, d, e, f])
    }
}

impl Text for Fingerprint {
    fn with_text<T>(&self, take: impl FnOnce(&str) -> T) -> T {
        with_hex(self.0, take)
    }
}

impl FromStr for Fingerprint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_hex(text).map(Fingerprint)
    }
}

serialize_as_text!(Fingerprint, u64, Fingerprint::bits, Fingerprint::of);

/// Keyed hashes of the values that people find a request by, such as its `X-Request-Id`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<Fingerprint>", into = "Vec<Fingerprint>")]
pub struct Ids([Option<Fingerprint>; Ids::MAX]);

impl Ids {
    pub const MAX: usize = 6;

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Fingerprint> + use<> {
        self.0.into_iter().flatten()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    /// Says whether it now holds the id, which a full one may not.
    pub fn insert(&mut self, id: Fingerprint) -> bool {
        self.0.iter_mut().any(|slot| *slot.get_or_insert(id) == id)
    }
}

impl From<Ids> for Vec<Fingerprint> {
    fn from(ids: Ids) -> Self {
        ids.iter().collect()
    }
}

impl TryFrom<Vec<Fingerprint>> for Ids {
    type Error = String;

    fn try_from(list: Vec<Fingerprint>) -> Result<Self, String> {
        let mut ids = Ids::default();
        let is_held = list.into_iter().all(|id| ids.insert(id));
        if is_held { Ok(ids) } else { Err(format!("a span has more than {} ids", Ids::MAX)) }
    }
}
