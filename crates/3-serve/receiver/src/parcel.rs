//! A parcel's bytes: two sorted tables in compressed pages, and then a head that lists the pages.
//!
//! A page is a count and so many entries, each with its key, its time if the parcel is dated, and its value. It is read as
//! a stream, since one that release 0.3.0 wrote may be as large as a whole request.

use std::io::{self, BufReader, Read, Write};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use reqpath_segments::Corrupt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Before it is compressed.
pub(crate) const PAGE_BYTES: usize = 128 << 10;

/// Its number is a parcel's last byte.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Version {
    /// Only the catalog says when its entries were received.
    #[default]
    Undated = 1,
    /// Each entry says so, and can expire apart from the rest. From level 6.
    Dated = 2,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Entry {
    pub key: u128,
    pub value: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Head {
    pub traces: Vec<Page>,
    pub roots: Vec<Page>,
    #[serde(skip)]
    pub version: Version,
}

pub(crate) type Table = fn(&Head) -> &[Page];

#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    keys: RangeInclusive<u128>,
    pub extent: Range<u64>,
}

pub(crate) struct Encoded {
    pub bytes: Bytes,
    pub head_bytes: u32,
}

pub(crate) fn root_key(start_ns: i64) -> u128 {
    start_ns.max(0) as u128
}

/// Those of a table's pages that may hold these keys.
pub(crate) fn extents<'a>(
    table: &'a [Page],
    keys: &RangeInclusive<u128>,
) -> impl Iterator<Item = Range<u64>> + use<'a> {
    let [first, end] = [
        table.partition_point(|it| it.keys.end() < keys.start()),
        table.partition_point(|it| it.keys.start() <= keys.end()),
    ];
    table[first..end.max(first)].iter().map(|page| page.extent.clone())
}

impl Head {
    pub fn decode(bytes: &[u8]) -> Result<Head, Corrupt> {
        let (version, head) = match bytes.split_last() {
            Some((1, head)) => (Version::Undated, head),
            Some((2, head)) => (Version::Dated, head),
            _ => return Err(Corrupt::new("it is no parcel of a known version")),
        };
        Ok(Head { version, ..postcard::from_bytes(head).map_err(Corrupt::new)? })
    }
}

impl Encoded {
    pub fn head(&self) -> Result<Head, Corrupt> {
        Head::decode(&self.bytes[self.bytes.len().saturating_sub(self.head_bytes as usize)..])
    }
}

/// What stands before an entry's value.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub key: u128,
    pub received_ns: Option<i64>,
    pub bytes: usize,
}

/// Unpacks only the values that are asked for, one at a time.
pub(crate) struct PageReader<'a> {
    plain: BufReader<zstd::Decoder<'static, &'a [u8]>>,
    version: Version,
    entries_left: usize,
    /// Of the last header's value.
    unread_bytes: usize,
}

impl<'a> PageReader<'a> {
    pub fn new(page: &'a [u8], version: Version) -> Result<Self, Corrupt> {
        let plain = BufReader::new(zstd::Decoder::with_buffer(page).map_err(Corrupt::new)?);
        let mut reader = PageReader { plain, version, entries_left: 0, unread_bytes: 0 };
        reader.entries_left = reader.number()?;
        Ok(reader)
    }

    pub fn next_header(&mut self) -> Result<Option<Header>, Corrupt> {
        let Some(entries_left) = self.entries_left.checked_sub(1) else { return Ok(None) };
        self.entries_left = entries_left;
        self.copy_value(&mut io::sink())?;
        let key = self.number()?;
        let received_ns = (self.version == Version::Dated).then(|| self.number()).transpose()?;
        self.unread_bytes = self.number()?;
        Ok(Some(Header { key, received_ns, bytes: self.unread_bytes }))
    }

    /// Of the last header.
    pub fn value(&mut self) -> Result<Vec<u8>, Corrupt> {
        let mut value = Vec::new();
        value.try_reserve_exact(self.unread_bytes).map_err(Corrupt::new)?;
        self.copy_value(&mut value).map(|()| value)
    }

    fn copy_value(&mut self, to: &mut impl Write) -> Result<(), Corrupt> {
        let bytes = std::mem::take(&mut self.unread_bytes) as u64;
        let copied = io::copy(&mut (&mut self.plain).take(bytes), to).map_err(Corrupt::new)?;
        if copied == bytes { Ok(()) } else { Err(Corrupt::BAD_REFERENCE) }
    }

    fn number<T: DeserializeOwned>(&mut self) -> Result<T, Corrupt> {
        postcard::from_io((&mut self.plain, &mut [])).map(|(number, _)| number).map_err(Corrupt::new)
    }
}

/// Takes the entries of the traces in order, and then those of the roots.
pub(crate) struct Writer {
    version: Version,
    bytes: Vec<u8>,
    table: Vec<Page>,
    /// Those of the page that is being filled, with their times.
    entries: Vec<(Entry, i64)>,
    entry_bytes: usize,
}

impl Writer {
    pub fn new(version: Version) -> Self {
        Writer { version, bytes: Vec::new(), table: Vec::new(), entries: Vec::new(), entry_bytes: 0 }
    }

    pub fn written_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn push(&mut self, entry: Entry, received_ns: i64) {
        self.entry_bytes += entry.value.len();
        self.entries.push((entry, received_ns));
        if self.entry_bytes >= PAGE_BYTES {
            self.end_page();
        }
    }

    pub fn end_table(&mut self) -> Vec<Page> {
        self.end_page();
        std::mem::take(&mut self.table)
    }

    pub fn finish(mut self, [traces, roots]: [Vec<Page>; 2]) -> Encoded {
        let (start, version) = (self.bytes.len(), self.version);
        postcard::to_io(&Head { traces, roots, version }, &mut self.bytes).expect("a head serializes");
        self.bytes.push(version as u8);
        Encoded { head_bytes: (self.bytes.len() - start) as u32, bytes: self.bytes.into() }
    }

    fn end_page(&mut self) {
        let Some(((first, _), (last, _))) = self.entries.first().zip(self.entries.last()) else { return };
        let (keys, start) = (first.key..=last.key, self.bytes.len() as u64);
        self.compress().expect("compressing in memory cannot fail");
        self.table.push(Page { keys, extent: start..self.bytes.len() as u64 });
        self.entry_bytes = 0;
    }

    fn compress(&mut self) -> io::Result<()> {
        fn write_number(to: impl Write, number: &impl Serialize) -> io::Result<()> {
            postcard::to_io(number, to).map(drop).map_err(io::Error::other)
        }
        let mut plain = io::BufWriter::new(zstd::Encoder::new(&mut self.bytes, 1)?);
        write_number(&mut plain, &self.entries.len())?;
        for (Entry { key, value }, received_ns) in self.entries.drain(..) {
            write_number(&mut plain, &key)?;
            if self.version == Version::Dated {
                write_number(&mut plain, &received_ns)?;
            }
            write_number(&mut plain, &value.len())?;
            plain.write_all(&value)?;
        }
        plain.into_inner()?.finish().map(drop)
    }
}

/// Takes the traces and the roots.
pub(crate) fn encode(tables: [Vec<Entry>; 2]) -> Encoded {
    let mut writer = Writer::new(Version::Undated);
    let tables = tables.map(|mut table| {
        table.sort_by_key(|entry| entry.key);
        table.into_iter().for_each(|entry| writer.push(entry, 0));
        writer.end_table()
    });
    writer.finish(tables)
}
