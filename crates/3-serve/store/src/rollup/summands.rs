//! The parts of a sum, as they come from this node and from others.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::pages::pour_page;
use super::{Cells, Scope, Sink};
use crate::format::Corrupt;

/// Between nodes cells travel as pages. Those stay as they came until it is known what they are added to.
#[derive(Default)]
pub(crate) struct Summands {
    pub cells: Cells,
    pages: Vec<Bytes>,
}

impl Summands {
    pub fn merge(&mut self, other: Summands) {
        self.cells.merge(other.cells);
        self.pages.extend(other.pages);
    }

    pub fn into_cells(mut self) -> Result<Cells, Corrupt> {
        self.pages.iter().try_for_each(|page| self.cells.add_page(page, &Scope::Everything))?;
        Ok(self.cells)
    }

    pub(super) fn pour(&self, sink: &mut impl Sink) -> Result<(), Corrupt> {
        self.cells.pour(&Scope::Everything, sink);
        let pour = |page: &Bytes| if sink.is_too_large() { Ok(()) } else { pour_page(page, &Scope::Everything, sink) };
        self.pages.iter().try_for_each(pour)
    }
}

impl Serialize for Summands {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let own = self.cells.encode().into_iter().map(|(.., page)| Bytes::from(page));
        serializer.collect_seq(Vec::from_iter(own.chain(self.pages.iter().cloned())))
    }
}

impl<'de> Deserialize<'de> for Summands {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(|pages| Summands { cells: Cells::default(), pages })
    }
}
