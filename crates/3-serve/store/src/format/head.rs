//! The directory at the end of a segment.

use std::ops::Range;

use reqpath_records::TraceId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::index::Terms;
use super::keys::Prefixes;
use super::{Corrupt, read_page, write_page};
use crate::rollup::Detail;
use crate::{Bounds, Coverage};

const MAGIC: [u8; 4] = *b"rqps";
/// Each version only adds to the one before.
pub(crate) const VERSION: u8 = 2;

/// Where some bytes lie in the segment.
pub(crate) type Extent = Range<u64>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Head {
    pub parts: Vec<Part>,
    pub rows: Vec<RowPage>,
    pub sorts: Extent,
    pub index: Vec<(Terms, Extent)>,
    pub rollups: Vec<RollupPage>,
    /// A page with the operations of all spans.
    pub operations: Extent,
    /// A page with the number of spans from each host.
    pub hosts: Extent,
    #[serde(skip)]
    pub keys: Vec<(Prefixes, Extent)>,
    /// Whether the index has the terms of errors and of status codes for every row.
    #[serde(skip)]
    pub indexes_outcomes: bool,
}

/// A second page, which release 0.1.0 passes over.
#[derive(Default, Serialize, Deserialize)]
struct Addendum {
    keys: Vec<(Prefixes, Extent)>,
    rollups: Vec<RollupPage>,
}

/// A third page, which earlier releases pass over. A segment that one of those has merged lacks it.
#[derive(Default, Serialize, Deserialize)]
struct Shortcuts {
    indexes_outcomes: bool,
    /// For each part.
    timings: Vec<Option<TimingsPage>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    pub dictionary: Extent,
    pub bodies: Extent,
    #[serde(skip)]
    pub timings: Option<TimingsPage>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TimingsPage {
    pub directory: Extent,
    pub timings: Extent,
    /// The numbers of the part's rows.
    pub rows: Range<u32>,
    /// The first and the last second in which a span began.
    pub start_ns: Bounds,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RowPage {
    pub extent: Extent,
    pub coverage: Coverage,
    /// The sequence number, as stored, and the id of its last row.
    pub last: (u64, TraceId),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RollupPage {
    pub extent: Extent,
    pub detail: Detail,
    pub start_ns: Bounds,
}

impl Head {
    pub fn encode(mut self) -> Vec<u8> {
        let rollups = self.rollups.extract_if(.., |page| page.detail > Detail::Operations).collect();
        let addendum = Addendum { keys: std::mem::take(&mut self.keys), rollups };
        let timings = self.parts.iter_mut().map(|part| part.timings.take()).collect();
        let shortcuts = Shortcuts { indexes_outcomes: self.indexes_outcomes, timings };
        write_page(&self, &write_page(&addendum, &write_page(&shortcuts, &[MAGIC.as_slice(), &[VERSION]].concat())))
    }

    fn read(pages: &[u8]) -> Result<Self, Corrupt> {
        let (mut head, rest) = read_page::<Head>(pages)?;
        let (Addendum { keys, rollups }, rest) = optional_page(rest)?;
        let (Shortcuts { indexes_outcomes, timings }, _) = optional_page(rest)?;
        head.rollups.extend(rollups);
        head.parts.iter_mut().zip(timings).for_each(|(part, timings)| part.timings = timings);
        Ok(Head { keys, indexes_outcomes, ..head })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Corrupt> {
        match bytes.split_last() {
            Some((1..=VERSION, rest)) if rest.ends_with(&MAGIC) => Self::read(rest),
            Some((version, rest)) if rest.ends_with(&MAGIC) => {
                Err(Corrupt::new(format!("its format has version {version}, and this build reads up to {VERSION}")))
            }
            _ => Err(Corrupt::new("it does not end as a segment does")),
        }
    }

    pub fn part(&self, number: u32) -> Result<&Part, Corrupt> {
        self.parts.get(number as usize).ok_or(Corrupt::BAD_REFERENCE)
    }
}

fn optional_page<T: Default + DeserializeOwned>(pages: &[u8]) -> Result<(T, &[u8]), Corrupt> {
    if pages == MAGIC { Ok((T::default(), pages)) } else { read_page(pages) }
}

pub(crate) fn slice<'a>(bytes: &'a [u8], extent: &Extent) -> Result<&'a [u8], Corrupt> {
    bytes.get(extent.start as usize..extent.end as usize).ok_or(Corrupt::BAD_REFERENCE)
}
