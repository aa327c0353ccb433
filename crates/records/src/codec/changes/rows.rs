//! Encoded batches, taken apart only as far as comparing their rows needs. It follows the layout of [`batch`](crate::codec::batch).

use std::hash::Hash;
use std::ops::Deref;

use rustc_hash::FxHashMap;

use crate::Batch;
use crate::codec::batch::{ROW_BYTES_TYPICAL, read_indexed};
use crate::codec::wire::{Reader, Writer, low_bytes_mask};
use crate::codec::{BATCH_ADDRESSES_MAX, BATCH_SPANS_MAX, DecodeError, check_limit};

pub const SECTIONS_MAX: usize = 256;
const ENTRIES_TYPICAL: usize = 96;
const UNUSED: u32 = u32::MAX;

/// The rows of several batches, with one numbering of all that they name.
pub struct Rows<'a> {
    pub names: Numbered<&'a [u8]>,
    pub shapes: Numbered<Shape<'a>>,
    pub peers: Numbered<&'a [u8]>,
    pub list: Vec<Row<'a>>,
}

pub struct Numbered<T> {
    list: Vec<T>,
    /// `None` where each value is known to be new.
    numbers: Option<FxHashMap<T, u32>>,
}

/// What a batch has besides its rows.
pub struct Outline<'a> {
    pub header: Header<'a>,
    /// Of its ended rows, and of its open ones.
    pub counts: [usize; 2],
    /// With their tags.
    pub sections: Vec<(usize, &'a [u8])>,
}

pub struct Header<'a> {
    pub bytes: &'a [u8],
    pub watermark_ns: i64,
    id_bytes: usize,
    pub id_high: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Shape<'a> {
    pub names: [u32; 4],
    pub rest: &'a [u8],
    pub numbers: Numbers,
}

/// Those that end each of a shape's rows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Numbers {
    has_end: bool,
    has_sizes: bool,
    /// After the two sizes.
    others: u8,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Row<'a> {
    pub id: u64,
    pub start_ns: i64,
    pub shape: u32,
    pub peer: u32,
    pub seq: u32,
    /// Where its request ends.
    pub next_seq: u32,
    pub port: u16,
    /// All that follows its start.
    pub rest: &'a [u8],
}

impl<T: Copy + Eq + Hash> Numbered<T> {
    fn new(finds_repeats: bool) -> Self {
        let numbers = finds_repeats.then(|| FxHashMap::with_capacity_and_hasher(ENTRIES_TYPICAL, Default::default()));
        Numbered { list: Vec::with_capacity(ENTRIES_TYPICAL), numbers }
    }

    pub fn number(&mut self, value: T) -> u32 {
        let next = self.list.len() as u32;
        let number = self.numbers.as_mut().map_or(next, |numbers| *numbers.entry(value).or_insert(next));
        self.list.extend((number == next).then_some(value));
        number
    }
}

impl<T> Deref for Numbered<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.list
    }
}

/// The bytes that `input` has passed since it was at `start`.
#[inline(always)]
fn since<'a>(start: &'a [u8], input: &Reader) -> &'a [u8] {
    &start[..start.len() - input.0.len()]
}

pub fn read_address<'a>(input: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let start = input.0;
    input.address().map(|_| since(start, input))
}

impl<'a> Header<'a> {
    pub fn read(input: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let start = input.0;
        Batch::check_version(input.take(1)?)?;
        let (_host, watermark_ns, [_lossy, _last, anchored]) = (input.text_bytes()?, input.signed()?, input.flags()?);
        if anchored {
            let (_offset_ns, _uncertainty_ns) = (input.number()?, input.number()?);
        }
        input.list::<_, ()>(BATCH_ADDRESSES_MAX, "addresses in a batch", |input| input.address().map(drop))?;
        let (id_bytes, id_high) = (check_limit(input.number()?, 8, "bytes in an id")?, input.number()?);
        Ok(Header { bytes: since(start, input), watermark_ns, id_bytes, id_high })
    }
}

impl<'a> Shape<'a> {
    pub fn read(
        input: &mut Reader<'a>,
        mut name: impl FnMut(&mut Reader<'a>) -> Result<u32, DecodeError>,
    ) -> Result<Self, DecodeError> {
        let (names, start) = ([name(input)?, name(input)?, name(input)?, name(input)?], input.0);
        let (_address, _server_port, _status) = (input.address()?, input.number()?, input.number()?);
        let [.., has_end, has_sizes, has_threads, has_shares] = input.flags::<8>()?;
        let others = 2 * u8::from(has_threads) + u8::from(has_shares);
        Ok(Shape { names, rest: since(start, input), numbers: Numbers { has_end, has_sizes, others } })
    }
}

impl<'a> Row<'a> {
    #[inline(always)]
    pub fn connection(&self) -> u64 {
        u64::from(self.peer) << 16 | u64::from(self.port)
    }

    #[inline(always)]
    pub fn port_and_seq(&self) -> u64 {
        u64::from(self.port) << 32 | u64::from(self.seq)
    }

    #[inline(always)]
    pub fn set_port_and_seq(&mut self, both: u64) {
        (self.port, self.seq) = ((both >> 32) as u16, both as u32);
    }

    #[inline(always)]
    pub fn is_same_span(&self, other: &Row) -> bool {
        let identity = |row: &Row| (row.id, row.start_ns, row.seq, row.connection());
        identity(self) == identity(other)
    }

    #[inline(always)]
    pub fn read_rest(&mut self, numbers: Numbers, input: &mut Reader<'a>) -> Result<(), DecodeError> {
        let start = input.0;
        if numbers.has_end {
            input.skip_number()?;
        }
        self.next_seq = self.seq;
        if numbers.has_sizes {
            self.next_seq = self.seq.wrapping_add(input.number()? as u32);
            input.skip_number()?;
        }
        for _ in 0..numbers.others {
            input.skip_number()?;
        }
        self.rest = since(start, input);
        Ok(())
    }
}

/// The indexes that one batch gives to what it names, in the order of first use.
struct Indexes {
    by_number: Vec<u32>,
    count: u32,
}

impl Indexes {
    fn among(count: usize) -> Self {
        Indexes { by_number: vec![UNUSED; count], count: 0 }
    }

    /// Says whether it is new, so that its definition must follow.
    #[inline(always)]
    fn write(&mut self, number: u32, out: &mut Writer) -> bool {
        let index = &mut self.by_number[number as usize];
        let is_new = *index == UNUSED;
        (*index, self.count) = (self.count.min(*index), self.count + u32::from(is_new));
        out.index((*index).into());
        is_new
    }
}

impl<'a> Rows<'a> {
    /// For batches of about so many bytes. One batch names nothing twice, so only a second needs repeats to be found.
    pub fn new(bytes: usize, finds_repeats: bool) -> Self {
        let list = Vec::with_capacity((2 * bytes / ROW_BYTES_TYPICAL).min(BATCH_SPANS_MAX));
        let [names, peers] = [finds_repeats; 2].map(Numbered::new);
        Rows { names, shapes: Numbered::new(finds_repeats), peers, list }
    }

    /// Appends its rows.
    pub fn read_batch(&mut self, bytes: &'a [u8]) -> Result<Outline<'a>, DecodeError> {
        let mut after_header = Reader(bytes);
        let (header, input) = (Header::read(&mut after_header)?, &mut Reader(after_header.0));
        let [mut names, mut peers] = [(); 2].map(|()| Vec::with_capacity(ENTRIES_TYPICAL));
        let (mut shapes, mut counts, mut start_ns) = (Vec::with_capacity(ENTRIES_TYPICAL), [0; 2], header.watermark_ns);
        for count in &mut counts {
            *count = check_limit(input.number()?, BATCH_SPANS_MAX, "spans in a batch")?;
            for _ in 0..*count {
                let &(shape, numbers) = read_indexed(&mut shapes, input, |input| self.read_shape(&mut names, input))?;
                let peer = *read_indexed(&mut peers, input, |input| Ok(self.peers.number(read_address(input)?)))?;
                let mut row = Row { shape, peer, id: header.id_high | input.fixed(header.id_bytes)?, ..Row::default() };
                row.set_port_and_seq(input.fixed(6)?);
                start_ns = start_ns.wrapping_add(input.signed()?);
                row.read_rest(numbers, input)?;
                self.list.push(Row { start_ns, ..row });
            }
        }
        let mut sections = Vec::new();
        while Batch::has_sections(bytes)
            && let Some((tag, section)) = input.section()?
        {
            sections.push((tag, section.0));
            check_limit(sections.len() as u64, SECTIONS_MAX, "sections in a batch")?;
        }
        Reader(input.0).finish().map(|()| Outline { header, counts, sections })
    }

    /// `names` has the numbers of those that the batch has spelled out.
    #[inline(never)]
    fn read_shape(&mut self, names: &mut Vec<u32>, input: &mut Reader<'a>) -> Result<(u32, Numbers), DecodeError> {
        let shape = Shape::read(input, |input| {
            read_indexed(names, input, |input| Ok(self.names.number(input.text_bytes()?))).copied()
        })?;
        Ok((self.shapes.number(shape), shape.numbers))
    }

    /// The batch whose rows begin at `first`.
    pub fn write_batch(&self, first: usize, Outline { header, counts, sections }: &Outline, out: &mut Writer) {
        let [mut names, mut shapes, mut peers] =
            [self.names.len(), self.shapes.len(), self.peers.len()].map(Indexes::among);
        let (mut start_ns, id_mask) = (header.watermark_ns, low_bytes_mask(header.id_bytes));
        out.0.extend_from_slice(header.bytes);
        for rows in <[_; 2]>::from(self.list[first..].split_at(counts[0])) {
            out.number(rows.len() as u64);
            for row in rows {
                if shapes.write(row.shape, out) {
                    self.write_shape(&self.shapes[row.shape as usize], &mut names, out);
                }
                if peers.write(row.peer, out) {
                    out.0.extend_from_slice(self.peers[row.peer as usize]);
                }
                let id_and_more =
                    u128::from(row.id & id_mask) | u128::from(row.port_and_seq()) << (8 * header.id_bytes);
                let end = out.0.len() + header.id_bytes + 6;
                out.0.extend_from_slice(&id_and_more.to_le_bytes());
                out.0.truncate(end);
                out.signed(row.start_ns.wrapping_sub(std::mem::replace(&mut start_ns, row.start_ns)));
                out.0.extend_from_slice(row.rest);
            }
        }
        if Batch::has_sections(header.bytes) {
            sections.iter().for_each(|&(tag, bytes)| out.section(tag, |out| out.0.extend_from_slice(bytes)));
            out.end_sections();
        }
    }

    fn write_shape(&self, shape: &Shape, names: &mut Indexes, out: &mut Writer) {
        for name in shape.names {
            if names.write(name, out) {
                out.bytes(self.names[name as usize]);
            }
        }
        out.0.extend_from_slice(shape.rest);
    }
}
