//! A parcel's bytes: two sorted tables in compressed pages, and then a head that lists the pages.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use reqpath_segments::Corrupt;
use serde::{Deserialize, Serialize};

/// Before it is compressed.
const PAGE_BYTES: usize = 128 << 10;
const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub key: u128,
    pub value: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Head {
    pub traces: Vec<Page>,
    pub roots: Vec<Page>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Page {
    keys: RangeInclusive<u128>,
    extent: Range<u64>,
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

pub(crate) fn decode_page(page: &[u8]) -> Result<Vec<Entry>, Corrupt> {
    postcard::from_bytes(&zstd::decode_all(page).map_err(Corrupt::new)?).map_err(Corrupt::new)
}

impl Head {
    pub fn decode(bytes: &[u8]) -> Result<Head, Corrupt> {
        match bytes.split_last() {
            Some((&VERSION, head)) => postcard::from_bytes(head).map_err(Corrupt::new),
            _ => Err(Corrupt::new(format!("it is no parcel of version {VERSION}"))),
        }
    }
}

/// The entries are in order.
fn write_table(
    bytes: &mut Vec<u8>,
    entries: impl Iterator<Item = Result<Entry, Corrupt>>,
) -> Result<Vec<Page>, Corrupt> {
    let (mut pages, mut entries) = (Vec::new(), entries.peekable());
    while entries.peek().is_some() {
        let (mut page, mut page_bytes, start) = (Vec::new(), 0, bytes.len() as u64);
        while page_bytes < PAGE_BYTES
            && let Some(entry) = entries.next().transpose()?
        {
            page_bytes += page.push_mut(entry).value.len();
        }
        let plain = postcard::to_stdvec(&page).expect("entries serialize");
        bytes.extend(zstd::bulk::compress(&plain, 1).expect("compressing in memory cannot fail"));
        pages.push(Page { keys: page[0].key..=page[page.len() - 1].key, extent: start..bytes.len() as u64 });
    }
    Ok(pages)
}

fn write([traces, roots]: [impl Iterator<Item = Result<Entry, Corrupt>>; 2]) -> Result<Encoded, Corrupt> {
    let mut bytes = Vec::new();
    let head = Head { traces: write_table(&mut bytes, traces)?, roots: write_table(&mut bytes, roots)? };
    let head = [postcard::to_stdvec(&head).expect("a head serializes"), vec![VERSION]].concat();
    bytes.extend(&head);
    Ok(Encoded { bytes: bytes.into(), head_bytes: head.len() as u32 })
}

/// Takes the traces and the roots.
pub(crate) fn encode(mut tables: [Vec<Entry>; 2]) -> Encoded {
    tables.iter_mut().for_each(|table| table.sort_by_key(|entry| entry.key));
    write(tables.map(|table| table.into_iter().map(Ok))).expect("no entry is an error")
}

/// It holds one page of each input at a time.
pub(crate) fn merge(inputs: &[Encoded]) -> Result<Encoded, Corrupt> {
    let head =
        |input: &Encoded| Head::decode(&input.bytes[input.bytes.len().saturating_sub(input.head_bytes as usize)..]);
    let heads = inputs.iter().map(head).collect::<Result<Vec<_>, _>>()?;
    let tables: [fn(&Head) -> &[Page]; 2] = [|head| &head.traces, |head| &head.roots];
    write(tables.map(|table| {
        let mut rests = Vec::from_iter(
            inputs.iter().zip(&heads).map(|(input, head)| entries(&input.bytes, table(head)).peekable()),
        );
        std::iter::from_fn(move || {
            let keys = rests.iter_mut().filter_map(|rest| Some((rest.peek()?.as_ref().ok().map(|it| it.key), rest)));
            keys.min_by_key(|(key, _)| *key)?.1.next()
        })
    }))
}

fn entries(bytes: &[u8], table: &[Page]) -> impl Iterator<Item = Result<Entry, Corrupt>> {
    table.iter().flat_map(|Page { extent, .. }| {
        match bytes.get(extent.start as usize..extent.end as usize).ok_or(Corrupt::BAD_REFERENCE).and_then(decode_page)
        {
            Ok(entries) => entries.into_iter().map(Ok).collect(),
            Err(cause) => vec![Err(cause)],
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merged_parcel_has_every_entry_under_its_key() {
        let entry = |number: u128| Entry { key: number * 7 % 50, value: vec![number as u8; 9_000] };
        let inputs =
            [0..0, 0..300, 300..310, 310..700].map(|numbers| encode([numbers.map(entry).collect(), vec![entry(1)]]));
        let Encoded { bytes, head_bytes } = merge(&inputs).unwrap();
        let head = Head::decode(&bytes[bytes.len() - head_bytes as usize..]).unwrap();
        assert_eq!(entries(&bytes, &head.roots).count(), 4);
        for key in 0..52 {
            let pages = Vec::from_iter(extents(&head.traces, &(key..=key)));
            let found = pages.iter().flat_map(|it| decode_page(&bytes[it.start as usize..it.end as usize]).unwrap());
            assert!(
                pages.len() <= 2 && found.filter(|it| it.key == key).eq((0..700).map(entry).filter(|it| it.key == key))
            );
        }
    }
}
