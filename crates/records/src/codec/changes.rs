//! An encoded batch as changes from an earlier one of its host, for copying it to a node that has that one.
//!
//! Half of a batch repeats the one before: its names, most open spans, and the connections on which new calls go on.
//! Both batches are read into one list of rows, and each new row is written by an earlier one. No name is interned and
//! no span is made. The bytes come back exactly if [`Batch::encode`](crate::Batch::encode) wrote them. Other spellings
//! of a batch may not, so whoever applies changes checks the result.

mod rows;

use self::rows::{Header, Row, Rows, Shape, read_address};
use super::wire::{Reader, Writer};
use super::{BATCH_SPANS_MAX, DecodeError, check_limit};

/// A row opens with a number: its kind, two flags, and how far back the row lies that it goes by.
const KIND: u64 = 3;
/// It goes by no other.
const NEW: u64 = 0;
/// It has the other's peer and port.
const SAME_CONNECTION: u64 = 1;
/// It has the other's sequence number, id and start too.
const SAME_SPAN: u64 = 2;
/// It is the other in all. A count follows of the next rows that repeat the other's next.
const REPEATED: u64 = 3;
const OWN_SHAPE: u64 = 4;
/// Its request does not begin where the other's ended.
const OWN_SEQ: u64 = 8;
const DISTANCE_SHIFT: u32 = 4;

const UNKNOWN_REFERENCE: DecodeError = DecodeError::Malformed("a change refers to nothing");

/// Appends the changes from `base` to `batch`. Nothing is appended if either cannot be read.
pub fn write_changes(base: &[u8], batch: &[u8], out: &mut Vec<u8>) -> Result<(), DecodeError> {
    let mut rows = Rows::new(base.len() + batch.len(), true);
    let earlier = rows.read_batch(base)?;
    let (known, first) = ([rows.names.len(), rows.shapes.len(), rows.peers.len()], rows.list.len());
    let outline = rows.read_batch(batch)?;

    let mut writer = Writer(std::mem::take(out));
    writer.0.extend_from_slice(outline.header.bytes);
    write_definitions(&rows, known, &mut writer);
    outline.counts.into_iter().for_each(|count| writer.number(count as u64));
    write_rows(&rows.list, earlier.counts[0]..first, &outline.header, &mut writer);
    writer.list(&outline.sections, |section @ &(tag, bytes), out| {
        out.number(tag as u64);
        // No section is empty, so that stands for the earlier one.
        out.bytes(if earlier.sections.contains(section) { &[] } else { bytes });
    });
    *out = writer.0;
    Ok(())
}

/// Appends the batch that [`write_changes`] was given.
pub fn apply_changes(base: &[u8], changes: &[u8], out: &mut Vec<u8>) -> Result<(), DecodeError> {
    let (mut rows, input) = (Rows::new(base.len() + 2 * changes.len(), false), &mut Reader(changes));
    let mut outline = rows.read_batch(base)?;
    let first = rows.list.len();

    outline.header = Header::read(input)?;
    read_definitions(&mut rows, input)?;
    for count in &mut outline.counts {
        *count = check_limit(input.number()?, BATCH_SPANS_MAX, "spans in a batch")?;
    }
    read_rows(&mut rows, outline.counts.iter().sum(), &outline.header, input)?;
    let mut earlier = std::mem::take(&mut outline.sections);
    outline.sections =
        input.list(rows::SECTIONS_MAX, "sections in a batch", |input| match (input.narrow()?, input.narrow()?) {
            (tag, 0) => Ok(earlier.swap_remove(earlier.iter().position(|it| it.0 == tag).ok_or(UNKNOWN_REFERENCE)?)),
            (tag, length) => Ok((tag, input.take(length)?)),
        })?;
    Reader(input.0).finish()?;

    let mut writer = Writer(std::mem::take(out));
    rows.write_batch(first, &outline, &mut writer);
    *out = writer.0;
    Ok(())
}

/// The names, shapes and peers after the known ones.
fn write_definitions(rows: &Rows, [names, shapes, peers]: [usize; 3], out: &mut Writer) {
    out.list(&rows.names[names..], |name, out| out.bytes(name));
    out.list(&rows.shapes[shapes..], |shape, out| {
        shape.names.into_iter().for_each(|name| out.number(name.into()));
        out.0.extend_from_slice(shape.rest);
    });
    out.list(&rows.peers[peers..], |peer, out| out.0.extend_from_slice(peer));
}

fn read_definitions<'a>(rows: &mut Rows<'a>, input: &mut Reader<'a>) -> Result<(), DecodeError> {
    let (limit, what) = (8 * BATCH_SPANS_MAX, "definitions in a batch");
    input.list::<_, ()>(limit, what, |input| input.text_bytes().map(|name| _ = rows.names.number(name)))?;
    input.list::<_, ()>(limit, what, |input| {
        let shape = Shape::read(input, |input| read_index(input, rows.names.len()))?;
        rows.shapes.number(shape);
        Ok(())
    })?;
    input.list(limit, what, |input| read_address(input).map(|peer| _ = rows.peers.number(peer)))
}

#[inline(always)]
fn read_index(input: &mut Reader, count: usize) -> Result<u32, DecodeError> {
    input.narrow().and_then(|index| if (index as usize) < count { Ok(index) } else { Err(UNKNOWN_REFERENCE) })
}

/// The place of the latest row with each key. Keys that share a slot displace each other, which costs only bytes.
struct Latest {
    places: Vec<u32>,
    shift: u32,
}

impl Latest {
    fn for_rows(count: usize) -> Self {
        let slots = (4 * count).next_power_of_two().max(2);
        Latest { places: vec![0; slots], shift: u64::BITS - slots.ilog2() }
    }

    #[inline(always)]
    fn of(&mut self, key: u64) -> &mut u32 {
        &mut self.places[(key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift) as usize]
    }
}

/// Writes the rows after `open`, which are the earlier batch's open ones.
fn write_rows(rows: &[Row], open: std::ops::Range<usize>, header: &Header, out: &mut Writer) {
    let (mut on_connection, mut with_id) = (Latest::for_rows(rows.len()), Latest::for_rows(open.len()));
    (0..).zip(&rows[..open.end]).for_each(|(place, row)| *on_connection.of(row.connection()) = place);
    open.clone().for_each(|place| *with_id.of(rows[place].id) = place as u32);
    let (mut place, mut id, mut start_ns) = (open.end, header.id_high, header.watermark_ns);
    // The open row that would be repeated next.
    let mut next = open.start;
    while let Some(row) = rows.get(place) {
        let earlier =
            |other: usize| rows[..place].get(other).map(|it| (it, ((place - other) as u64) << DISTANCE_SHIFT));
        let same = if next < open.end && rows[next].id == row.id { next } else { *with_id.of(row.id) as usize };
        let mut count = 1;
        match earlier(same).filter(|(other, _)| other.is_same_span(row)) {
            Some((other, distance)) if other == row => {
                count = rows[place..].iter().zip(&rows[same..]).take_while(|(row, other)| row == other).count();
                out.number(distance | REPEATED);
                out.number(count as u64 - 1);
                next = same + count;
            }
            Some((_, distance)) => {
                out.number(distance | SAME_SPAN | OWN_SHAPE);
                out.number(row.shape.into());
                out.0.extend_from_slice(row.rest);
            }
            None => {
                let latest = std::mem::replace(on_connection.of(row.connection()), place as u32) as usize;
                match earlier(latest).filter(|(other, _)| other.connection() == row.connection()) {
                    Some((other, distance)) => {
                        let (has_own_shape, gap) = (row.shape != other.shape, row.seq.wrapping_sub(other.next_seq));
                        let flags = u64::from(has_own_shape) * OWN_SHAPE + u64::from(gap != 0) * OWN_SEQ;
                        out.number(distance | SAME_CONNECTION | flags);
                        if has_own_shape {
                            out.number(row.shape.into());
                        }
                        if gap != 0 {
                            out.signed(gap.cast_signed().into());
                        }
                    }
                    None => {
                        out.number(u64::from(row.peer) << DISTANCE_SHIFT | NEW | OWN_SHAPE);
                        out.number(row.shape.into());
                        out.fixed(row.port_and_seq(), 6);
                    }
                }
                out.signed(row.id.wrapping_sub(std::mem::replace(&mut id, row.id)) as i64);
                out.signed(row.start_ns.wrapping_sub(std::mem::replace(&mut start_ns, row.start_ns)));
                out.0.extend_from_slice(row.rest);
            }
        }
        place += count;
    }
}

fn read_rows<'a>(rows: &mut Rows<'a>, count: usize, header: &Header, all: &mut Reader<'a>) -> Result<(), DecodeError> {
    let (Rows { list, shapes, peers, .. }, input) = (rows, &mut Reader(all.0));
    let (end, mut id, mut start_ns) = (list.len() + count, header.id_high, header.watermark_ns);
    while list.len() < end {
        let opening = input.number()?;
        let (kind, distance) = (opening & KIND, (opening >> DISTANCE_SHIFT) as usize);
        let place = list.len().wrapping_sub(distance);
        let mut row = match kind {
            NEW if distance < peers.len() && opening & OWN_SHAPE != 0 => {
                Row { peer: distance as u32, ..Row::default() }
            }
            NEW => return Err(UNKNOWN_REFERENCE),
            _ => *list.get(place).ok_or(UNKNOWN_REFERENCE)?,
        };
        if kind == REPEATED {
            let more = check_limit(input.number()?, end - list.len() - 1, "repeated spans")?;
            (place..=place + more).for_each(|place| list.push(list[place]));
            continue;
        }
        if opening & OWN_SHAPE != 0 {
            row.shape = read_index(input, shapes.len())?;
        }
        if kind == NEW {
            row.set_port_and_seq(input.fixed(6)?);
        } else if kind == SAME_CONNECTION {
            row.seq = row.next_seq.wrapping_add(if opening & OWN_SEQ != 0 { input.signed()? as u32 } else { 0 });
        }
        if kind != SAME_SPAN {
            (id, start_ns) = (id.wrapping_add_signed(input.signed()?), start_ns.wrapping_add(input.signed()?));
            (row.id, row.start_ns) = (id, start_ns);
        }
        row.read_rest(shapes[row.shape as usize].numbers, input)?;
        list.push(row);
    }
    all.0 = input.0;
    Ok(())
}
