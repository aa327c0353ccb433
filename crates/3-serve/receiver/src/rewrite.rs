//! Makes one parcel of several, or of what is not yet too old in one.
//!
//! Beside the packed inputs and the packed output, this holds one unpacked entry and one page.

use reqpath_segments::{Bounds, Corrupt};

use crate::parcel::{Encoded, Entry, Head, Header, Page, PageReader, Table, Version, Writer};
use crate::request::count_stored_spans;

pub(crate) struct Input {
    pub encoded: Encoded,
    /// The latest that the catalog has. It stands for entries that are undated, so that none goes early.
    pub received_ns: i64,
}

pub(crate) struct Output {
    pub encoded: Encoded,
    pub received_ns: Bounds,
    pub spans_expired: u64,
}

/// Takes as many of the inputs as give at most `bytes_max`, and at least one. Says how many it took.
///
/// Their sizes do not tell: what repeats within each input's pages may not once they are shuffled together.
pub(crate) fn merge(inputs: &[Input], version: Version, bytes_max: usize) -> Result<(Encoded, usize), Corrupt> {
    match rewrite(inputs, version, i64::MIN, if inputs.len() > 1 { bytes_max } else { usize::MAX })? {
        Some(output) => Ok((output.encoded, inputs.len())),
        None => merge(&inputs[..inputs.len() / 2], version, bytes_max),
    }
}

/// Leaves out what was received before this time.
pub(crate) fn trim(input: Input, until_ns: i64) -> Result<Output, Corrupt> {
    Ok(rewrite(&[input], Version::Dated, until_ns, usize::MAX)?.expect("no size is too large"))
}

/// Gives up once the output is over `bytes_max`.
fn rewrite(inputs: &[Input], version: Version, until_ns: i64, bytes_max: usize) -> Result<Option<Output>, Corrupt> {
    let heads = inputs.iter().map(|input| input.encoded.head()).collect::<Result<Vec<_>, _>>()?;
    let (mut writer, mut pages) = (Writer::new(version), [Vec::new(), Vec::new()]);
    let (mut kept_ns, mut spans_expired) = (Bounds::default(), 0);
    let tables: [(Table, bool); 2] = [(|head| &head.traces, true), (|head| &head.roots, false)];
    for ((table, holds_spans), pages) in tables.into_iter().zip(&mut pages) {
        let cursors = inputs.iter().zip(&heads).map(|(input, head)| Cursor::new(input, head, table));
        let mut cursors = cursors.collect::<Result<Vec<_>, _>>()?;
        while let Some((_, cursor)) =
            cursors.iter_mut().filter_map(|it| Some((it.next.as_ref()?.0.key, it))).min_by_key(|(key, _)| *key)
        {
            let (entry, received_ns) = cursor.take()?;
            if received_ns >= until_ns {
                kept_ns = kept_ns.union(Bounds::at(received_ns));
                writer.push(entry, received_ns);
            } else if holds_spans {
                spans_expired += count_stored_spans(&entry.value).map_err(Corrupt::new)?;
            }
            if writer.written_bytes() > bytes_max {
                return Ok(None);
            }
        }
        *pages = writer.end_table();
    }
    Ok(Some(Output { encoded: writer.finish(pages), received_ns: kept_ns, spans_expired }))
}

/// A place in one table of an input.
struct Cursor<'a> {
    input: &'a Input,
    version: Version,
    pages: std::slice::Iter<'a, Page>,
    /// The next entry's header, and the reader that stands before its value.
    next: Option<(Header, PageReader<'a>)>,
}

impl<'a> Cursor<'a> {
    fn new(input: &'a Input, head: &'a Head, table: Table) -> Result<Self, Corrupt> {
        let mut cursor = Cursor { input, version: head.version, pages: table(head).iter(), next: None };
        cursor.next = cursor.open_page()?;
        Ok(cursor)
    }

    /// The next entry, with its time.
    fn take(&mut self) -> Result<(Entry, i64), Corrupt> {
        let (header, mut reader) = self.next.take().expect("only a cursor with an entry is chosen");
        let entry = Entry { key: header.key, value: reader.value()? };
        self.next = match reader.next_header()? {
            Some(header) => Some((header, reader)),
            None => self.open_page()?,
        };
        Ok((entry, header.received_ns.unwrap_or(self.input.received_ns)))
    }

    fn open_page(&mut self) -> Result<Option<(Header, PageReader<'a>)>, Corrupt> {
        let Some(Page { extent, .. }) = self.pages.next() else { return Ok(None) };
        let page = self.input.encoded.bytes.get(extent.start as usize..extent.end as usize);
        let mut reader = PageReader::new(page.ok_or(Corrupt::BAD_REFERENCE)?, self.version)?;
        Ok(Some((reader.next_header()?.ok_or(Corrupt::BAD_REFERENCE)?, reader)))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};

    use super::*;
    use crate::parcel::{encode, extents};
    use crate::request::tests::{request, span};

    fn input(traces: impl IntoIterator<Item = Entry>, received_ns: i64) -> Input {
        Input { encoded: encode([traces.into_iter().collect(), vec![Entry { key: 1, value: vec![1] }]]), received_ns }
    }

    fn entries(input: &Input, table: Table) -> Vec<(Entry, i64)> {
        let head = input.encoded.head().unwrap();
        let mut cursor = Cursor::new(input, &head, table).unwrap();
        std::iter::from_fn(|| cursor.next.is_some().then(|| cursor.take().unwrap())).collect()
    }

    #[test]
    fn a_merged_parcel_has_every_entry_under_its_key() {
        let entry = |number: u128| Entry { key: number * 7 % 50, value: vec![number as u8; 9_000] };
        let inputs = [0..0, 0..300, 300..310, 310..700].map(|numbers| input(numbers.map(entry), 0));
        for version in [Version::Undated, Version::Dated] {
            let merged = Input { encoded: merge(&inputs, version, usize::MAX).unwrap().0, received_ns: 0 };
            assert_eq!(entries(&merged, |head| &head.roots).len(), 4);
            for key in 0..52 {
                let pages = Vec::from_iter(extents(&merged.encoded.head().unwrap().traces, &(key..=key)));
                let mut found = Vec::new();
                for page in pages.iter().map(|it| &merged.encoded.bytes[it.start as usize..it.end as usize]) {
                    let mut reader = PageReader::new(page, version).unwrap();
                    while let Some(header) = reader.next_header().unwrap() {
                        found.extend((header.key == key).then(|| Entry { key, value: reader.value().unwrap() }));
                    }
                }
                assert!(pages.len() <= 2 && found.into_iter().eq((0..700).map(entry).filter(|it| it.key == key)));
            }
        }
    }

    #[test]
    fn an_undated_page_is_as_release_0_3_0_writes_and_reads_it() {
        let listed = vec![(3_u128, vec![1_u8, 2]), (u128::MAX, vec![9; 300])];
        let Input { encoded, .. } = input(listed.iter().cloned().map(|(key, value)| Entry { key, value }), 0);
        let page = &encoded.bytes[..encoded.head().unwrap().traces[0].extent.end as usize];
        assert_eq!(zstd::decode_all(page).unwrap(), postcard::to_stdvec(&listed).unwrap());
        assert_eq!(encoded.bytes.last(), Some(&1));
    }

    #[test]
    fn a_merge_unpacks_one_large_entry_at_a_time() {
        const ENTRY_BYTES: usize = 4 << 20;
        let entries =
            |number| [(number, 10), (99, ENTRY_BYTES)].map(|(key, bytes)| Entry { key, value: vec![7; bytes] });
        let inputs = Vec::from_iter((0..16).map(|number| input(entries(number), 0)));
        let held = allocation_counter::measure(|| assert_eq!(merge(&inputs, Version::Dated, 1 << 20).unwrap().1, 16));
        assert!(held.bytes_max < 2 * ENTRY_BYTES as u64, "{held:?}");
    }

    #[test]
    fn a_merge_takes_fewer_inputs_if_they_pack_worse_together() {
        let inputs = Vec::from_iter((0..16).map(|seed| {
            let mut value = vec![0; 8_000];
            SmallRng::seed_from_u64(seed).fill_bytes(&mut value);
            input((0..160).map(|key| Entry { key, value: value.clone() }), 0)
        }));
        let bytes_max = 2 * inputs.iter().map(|input| input.encoded.bytes.len()).sum::<usize>();
        let (merged, count) = merge(&inputs, Version::Dated, bytes_max).unwrap();
        assert!(merged.bytes.len() <= bytes_max && (2..16).contains(&count), "{count}");
        assert_eq!(merge(&inputs, Version::Dated, 0).unwrap().1, 1);
    }

    #[test]
    fn entries_keep_their_times_through_merges_and_expire_by_them() {
        let received = |at: i64| {
            let value = request(1, (0..at).map(|_| span(7, "a")));
            input([Entry { key: 7, value }], at)
        };
        let merged = |inputs: &[Input], version| Input {
            encoded: merge(inputs, version, usize::MAX).unwrap().0,
            received_ns: inputs.last().unwrap().received_ns,
        };
        let dated = merged(&[received(1), received(2), received(4)], Version::Dated);
        let undated = merged(&[received(8), received(16)], Version::Undated);
        let all = || {
            merged(
                &[
                    merged(std::slice::from_ref(&dated), Version::Dated),
                    merged(std::slice::from_ref(&undated), Version::Dated),
                ],
                Version::Dated,
            )
        };
        for (until_ns, spans, first_ns, count) in [(1, 0, 1, 5), (3, 3, 4, 3), (16, 7, 16, 2)] {
            let Output { encoded, received_ns, spans_expired } = trim(all(), until_ns).unwrap();
            assert_eq!((spans_expired, received_ns), (spans, Bounds { min: first_ns, max: 16 }));
            let rest = Input { encoded, received_ns: 0 };
            assert_eq!(
                [entries(&rest, |head| &head.traces).len(), entries(&rest, |head| &head.roots).len()],
                [count; 2]
            );
        }
    }
}
