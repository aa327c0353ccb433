//! Packs integers into few bits, with a code fitted to each context.
//!
//! The writer gives each value a context, such as "the duration of this operation". Once all values are known, each
//! context gets the code that suits them, which for a constant is no bits at all. The codes never adapt, so reading
//! can start at any mark, and one trace is decoded without its neighbours.

use std::hash::Hash;

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize, Serializer};

use super::bits::{BitReader, BitWriter, bit_length};
use super::{Corrupt, run};

/// Times that were captured in microseconds are all multiples of this.
const COARSE_UNIT: i64 = 1_000;
/// By whether a code is coarse: the shift and the wrapping factor that divide a multiple of its unit by that.
const DIVISIONS: [(u8, i64); 2] = [(0, 1), (3, 0x1cac_0831_26e9_78d5)];

const CONSTANT: u32 = u32::MAX;

/// A value is `base` plus the number that was written, times the unit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Code {
    base: i64,
    bits: u8,
    open: bool,
    coarse: bool,
}

impl Code {
    /// A base need not be more exact than a small share of the values' spread.
    fn base_shift(self) -> u32 {
        u32::from(self.bits).saturating_sub(4)
    }
}

/// A code as the writer needs it.
#[derive(Clone, Copy)]
struct Pen {
    base: i64,
    factor: i64,
    shift: u8,
    bits: u8,
    open: bool,
}

impl Pen {
    fn of(&Code { base, bits, open, coarse }: &Code) -> Self {
        let (shift, factor) = DIVISIONS[usize::from(coarse)];
        Pen { base, factor, shift, bits, open }
    }
}

/// Of one context.
#[derive(Clone, Copy)]
struct Extremes {
    min: i64,
    max: i64,
}

impl Extremes {
    const NONE: Extremes = Extremes { min: i64::MAX, max: i64::MIN };
}

/// Of a context that has several values.
#[derive(Clone, Copy)]
struct Seen {
    min: i64,
    /// Of the values' distances from `min`.
    bit_lengths: u64,
    count: u32,
    at_min: u32,
    context: u32,
    coarse: bool,
}

impl Seen {
    fn fit(&self, max: i64, may_be_open: bool) -> Code {
        let (unit, unit_bits) = if self.coarse { (COARSE_UNIT, 10.0) } else { (1, 0.0) };
        let (min, max) = (self.min / unit, max / unit);
        let mostly_min = self.at_min > self.count / 2;
        let mean_bits = self.bit_lengths as f64 / f64::from(self.count);
        let typical_bits = if mostly_min { 0.0 } else { (mean_bits - unit_bits).max(0.0) };
        let width = bit_length(max.abs_diff(min));
        let open =
            may_be_open && f64::from(width) > if mostly_min { 1.0 + 2.0 * mean_bits } else { typical_bits + 2.0 };
        let mut code =
            Code { base: min, bits: if open { typical_bits as u8 } else { width as u8 }, open, coarse: self.coarse };
        loop {
            code.base = min >> code.base_shift() << code.base_shift();
            if open || bit_length(max.abs_diff(code.base)) <= code.bits.into() {
                return code;
            }
            code.bits += 1;
        }
    }
}

#[derive(Default)]
pub struct Packer {
    values: Vec<i64>,
    contexts: Vec<u32>,
    extremes: Vec<Extremes>,
    /// Indexes into `values`.
    marks: Vec<usize>,
}

pub struct Packed {
    pub codes: Codes,
    pub bytes: Vec<u8>,
    /// Where each mark fell.
    pub ends: Vec<u32>,
}

impl Packer {
    pub fn with_capacity(values: usize) -> Self {
        Packer { values: Vec::with_capacity(values), contexts: Vec::with_capacity(values), ..Packer::default() }
    }

    /// Makes room for so many contexts at once.
    pub fn with_contexts(mut self, contexts: u32) -> Self {
        self.extremes.resize(contexts as usize, Extremes::NONE);
        self
    }

    /// Contexts are small numbers.
    #[inline(always)]
    pub fn put(&mut self, context: u32, value: impl Into<i64>) {
        let value = value.into();
        match self.extremes.get_mut(context as usize) {
            Some(Extremes { min, max }) => (*min, *max) = (value.min(*min), value.max(*max)),
            None => self.add_context(context, value),
        }
        self.values.push(value);
        self.contexts.push(context);
    }

    #[cold]
    fn add_context(&mut self, context: u32, value: i64) {
        self.extremes.resize(context as usize, Extremes::NONE);
        self.extremes.push(Extremes { min: value, max: value });
    }

    /// Ends a run of values, so that the next run can be read alone.
    pub fn mark(&mut self) {
        self.marks.push(self.values.len());
    }

    /// Values after the last mark are left out.
    pub fn finish(self) -> Packed {
        self.pack(true)
    }

    /// With codes of fixed width, so that records that use each context once can be read in any order.
    pub fn finish_records(mut self) -> Packed {
        self.mark();
        self.pack(false)
    }

    /// Nearly half of a segment's values are the only one of their context, and so take no bits. The others' contexts
    /// become places in the list that this returns, which is far shorter and stays in the cache.
    fn drop_constants(&mut self) -> Vec<Seen> {
        let mut varying = Vec::new();
        let places = Vec::from_iter((0..).zip(&self.extremes).map(|(context, &Extremes { min, max })| {
            if min >= max {
                return CONSTANT;
            }
            varying.push(Seen { min, bit_lengths: 0, count: 0, at_min: 0, context, coarse: true });
            varying.len() as u32 - 1
        }));
        let (contexts, mut start, mut kept) = (&mut self.contexts[..], 0, 0);
        let values = &mut self.values[..contexts.len()];
        for end in &mut self.marks {
            for at in std::mem::replace(&mut start, *end)..*end {
                // Cheaper than a branch that cannot be predicted.
                let place = places[contexts[at] as usize];
                (contexts[kept], values[kept]) = (place, values[at]);
                kept += usize::from(place != CONSTANT);
            }
            *end = kept;
        }
        self.values.truncate(kept);
        varying
    }

    fn pack(mut self, may_be_open: bool) -> Packed {
        let mut varying = self.drop_constants();
        for (&place, &value) in self.contexts.iter().zip(&self.values) {
            let seen = &mut varying[place as usize];
            seen.bit_lengths += u64::from(bit_length(value.wrapping_sub(seen.min) as u64));
            seen.count += 1;
            seen.at_min += u32::from(value == seen.min);
            seen.coarse &= value % COARSE_UNIT == 0;
        }
        let constant = |&Extremes { min, max }: &_| Code { base: if min == max { min } else { 0 }, ..Code::default() };
        let mut codes = Vec::from_iter(self.extremes.iter().map(constant));
        let pens = Vec::from_iter(varying.iter().map(|seen| {
            let context = seen.context as usize;
            codes[context] = seen.fit(self.extremes[context].max, may_be_open);
            Pen::of(&codes[context])
        }));
        let (mut writer, mut start, mut ends) = (BitWriter::default(), 0, Vec::with_capacity(self.marks.len()));
        writer.make_room(self.values.len() / 8);
        for end in self.marks {
            writer.make_room(end - start);
            // Neighbours' codes differ at random, so nothing here branches on them.
            for (&place, &value) in self.contexts[start..end].iter().zip(&self.values[start..end]) {
                let Pen { base, factor, shift, bits, open } = pens[place as usize];
                writer.write((value >> shift).wrapping_mul(factor).wrapping_sub(base) as u64, bits.into(), open);
            }
            start = end;
            ends.push(writer.align() as u32);
        }
        Packed { ends, codes: Codes(codes), bytes: writer.finish() }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "StoredCodes")]
pub struct Codes(Vec<Code>);

/// In columns, which compress better.
#[derive(Serialize, Deserialize)]
struct StoredCodes {
    forms: Vec<u16>,
    bases: Vec<i64>,
}

impl Serialize for Codes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let codes = &self.0;
        let form = |code: &Code| u16::from(code.bits) << 1 | u16::from(code.open) | u16::from(code.coarse) << 8;
        let bases = codes.iter().map(|code| code.base >> code.base_shift());
        StoredCodes { forms: codes.iter().map(form).collect(), bases: bases.collect() }.serialize(serializer)
    }
}

impl From<StoredCodes> for Codes {
    fn from(stored: StoredCodes) -> Self {
        let code = |(form, base): (u16, i64)| {
            let code = Code { base, bits: (form as u8 >> 1).min(64), open: form & 1 == 1, coarse: form >> 8 == 1 };
            Code { base: base << code.base_shift(), ..code }
        };
        Codes(stored.forms.into_iter().zip(stored.bases).map(code).collect())
    }
}

impl Codes {
    pub fn record_bits(&self) -> usize {
        self.0.iter().map(|code| usize::from(code.bits)).sum()
    }

    pub fn unpack_at<'a>(&'a self, bytes: &'a [u8], bit: usize) -> Unpacker<'a> {
        Unpacker { codes: &self.0, reader: BitReader::at(bytes, bit) }
    }

    /// Reads from a mark.
    pub fn unpack<'a>(&'a self, bytes: &'a [u8]) -> Unpacker<'a> {
        self.unpack_at(bytes, 0)
    }
}

pub struct Unpacker<'a> {
    codes: &'a [Code],
    reader: BitReader<'a>,
}

impl<'a> Unpacker<'a> {
    /// What follows the run that was read.
    pub fn rest(&self) -> &'a [u8] {
        self.reader.rest()
    }

    #[inline(always)]
    pub fn get(&mut self, context: u32) -> i64 {
        let code = self.codes.get(context as usize).copied().unwrap_or_default();
        let bits = code.bits.into();
        let distance = if code.open { self.reader.open(bits) } else { self.reader.fixed(bits) };
        code.base.wrapping_add(distance as i64).wrapping_mul(if code.coarse { COARSE_UNIT } else { 1 })
    }

    /// Reads a place in a list.
    #[inline]
    pub fn pick<'list, T>(&mut self, context: u32, list: &'list [T]) -> Result<&'list T, Corrupt> {
        list.get(self.get(context) as usize).ok_or(Corrupt::BAD_REFERENCE)
    }
}

/// Numbers values in the order in which they are first seen.
pub struct Numbering<T> {
    pub list: Vec<T>,
    numbers: FxHashMap<T, u32>,
}

impl<T> Default for Numbering<T> {
    fn default() -> Self {
        Numbering { list: Vec::new(), numbers: FxHashMap::default() }
    }
}

impl<T: Clone + Eq + Hash> Numbering<T> {
    pub fn with_capacity(values: usize) -> Self {
        Numbering {
            list: Vec::with_capacity(values),
            numbers: FxHashMap::with_capacity_and_hasher(values, FxBuildHasher),
        }
    }

    #[inline(always)]
    pub fn get(&self, value: &T) -> Option<u32> {
        self.numbers.get(value).copied()
    }

    #[inline(always)]
    pub fn number(&mut self, value: T) -> u32 {
        self.get(&value).unwrap_or_else(|| self.add(value))
    }

    #[inline(never)]
    fn add(&mut self, value: T) -> u32 {
        let number = self.list.len() as u32;
        self.numbers.insert(value.clone(), number);
        self.list.push(value);
        number
    }
}

/// Values by their keys, each key's in the order in which they came.
pub struct Grouped<T> {
    ends: Vec<u32>,
    values: Vec<T>,
}

/// A counting sort. Every key is below `keys`.
pub fn grouped<T: Copy + Default>(keys: usize, pairs: impl Iterator<Item = (u32, T)> + Clone) -> Grouped<T> {
    let (mut ends, mut end) = (vec![0; keys], 0);
    pairs.clone().for_each(|(key, _)| ends[key as usize] += 1);
    for count in &mut ends {
        (*count, end) = (end, end + *count);
    }
    let mut values = vec![T::default(); end as usize];
    pairs.for_each(|(key, value)| {
        values[ends[key as usize] as usize] = value;
        ends[key as usize] += 1;
    });
    Grouped { ends, values }
}

impl<T> Grouped<T> {
    #[inline]
    pub fn of(&self, key: usize) -> &[T] {
        &self.values[run(&self.ends, key)]
    }

    #[inline]
    pub fn of_mut(&mut self, key: usize) -> &mut [T] {
        &mut self.values[run(&self.ends, key)]
    }
}

/// A short list of values for each owner, such as the addresses of each instance.
pub struct Menus<T> {
    pub lists: Vec<Vec<T>>,
    /// Of the values that are too far down their lists to be searched for.
    places: FxHashMap<(u32, T), u32>,
    has_choice: bool,
}

const SEARCHED_MAX: usize = 4;

impl<T> Default for Menus<T> {
    fn default() -> Self {
        Menus { lists: Vec::new(), places: FxHashMap::default(), has_choice: false }
    }
}

impl<T: Copy + Eq + Hash> Menus<T> {
    #[inline(always)]
    pub fn place(&mut self, owner: u32, value: T) -> u32 {
        let listed = menu(&self.lists, owner).iter().take(SEARCHED_MAX).position(|known| *known == value);
        listed.map_or_else(|| self.place_further(owner, value), |place| place as u32)
    }

    #[inline(never)]
    fn place_further(&mut self, owner: u32, value: T) -> u32 {
        self.lists.resize_with(self.lists.len().max(owner as usize + 1), Vec::new);
        let list = &mut self.lists[owner as usize];
        let (is_short, mut add) = (list.len() < SEARCHED_MAX, || {
            list.push(value);
            list.len() as u32 - 1
        });
        let place = if is_short { add() } else { *self.places.entry((owner, value)).or_insert_with(add) };
        self.has_choice |= place > 0;
        place
    }

    /// Whether any owner has more than one value.
    pub fn has_choice(&self) -> bool {
        self.has_choice
    }
}

pub fn menu<T>(lists: &[Vec<T>], owner: u32) -> &[T] {
    lists.get(owner as usize).map_or(&[], Vec::as_slice)
}
