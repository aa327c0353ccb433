//! The roll-ups of all entries together for some slices of time, kept in memory and added to as commits come.
//!
//! Slices have nearly the same facts, so those are numbered once. A slice that has settled is packed, in a tenth of the memory.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::pages::{Field, KnownMembers, get_tally, put_tally};
use super::{Cells, Fact, Group, Scope, Sink, Summands, Tally, Window};
use crate::format::Corrupt;
use crate::format::packing::{Numbering, Packed, Packer, Unpacker};
use crate::{OPERATION_GRAIN_NS, Rollup};

/// What a cell takes before it is packed, and a numbered fact, roughly.
const LOOSE_CELL_BYTES: usize = 250;
const FACT_BYTES: usize = 150;
/// A slice is packed once so many additions have passed it by, or brought it little.
const QUIET_ADDITIONS: u32 = 3;

type Loose = FxHashMap<Group, FxHashMap<u32, Tally>>;

#[derive(Default)]
pub(crate) struct Slices {
    facts: Numbering<Fact>,
    known_members: KnownMembers,
    /// By their numbers since 1970.
    slices: BTreeMap<i64, Slice>,
    /// While it is being added to: the cells that have addresses, which get numbers only if those are kept.
    addressed: Option<Cells>,
}

#[derive(Default)]
struct Slice {
    /// With its groups in the order of their marks.
    packed: Option<(Vec<Group>, Packed)>,
    packed_cells: usize,
    /// What has been added since.
    loose: Loose,
    added_cells: usize,
    quiet_additions: u32,
}

/// The numbers of the slices that hold a window.
pub(crate) fn slices_of(window: &Window) -> Range<i64> {
    window.query.from_ns / OPERATION_GRAIN_NS..(window.query.until_ns - 1) / OPERATION_GRAIN_NS + 1
}

fn unpack(mut values: Unpacker, mut add: impl FnMut(u32, &Tally)) {
    let mut tally = Tally::default();
    for _ in 0..values.get(Field::Cells as u32) {
        let fact = values.get(Field::Fact as u32) as u32;
        get_tally(&mut values, &mut tally);
        add(fact, &tally);
    }
}

impl Slice {
    fn loose_cells(&self) -> usize {
        self.loose.values().map(FxHashMap::len).sum()
    }

    fn packed_groups(&self) -> impl Iterator<Item = (Group, Unpacker<'_>)> {
        self.packed.iter().flat_map(|(groups, Packed { codes, bytes, ends })| {
            let starts = [&0].into_iter().chain(ends);
            groups.iter().zip(starts).map(|(&group, &start)| (group, codes.unpack(&bytes[start as usize..])))
        })
    }

    /// Packing costs as much as the whole slice, so a few late cells stay as they are.
    fn settle(&mut self) {
        let loose_cells = self.loose_cells();
        let is_quiet = 8 * std::mem::take(&mut self.added_cells) <= self.packed_cells + loose_cells;
        self.quiet_additions = if is_quiet { self.quiet_additions + 1 } else { 0 };
        if self.quiet_additions >= QUIET_ADDITIONS && 8 * loose_cells > self.packed_cells {
            self.pack();
        }
    }

    fn pack(&mut self) {
        let (mut all, mut packer) = (std::mem::take(&mut self.loose), Packer::default());
        for (group, values) in self.packed_groups() {
            let cells = all.entry(group).or_default();
            unpack(values, |fact, tally| cells.entry(fact).or_default().merge(tally));
        }
        for cells in all.values() {
            packer.put(Field::Cells as u32, cells.len() as u32);
            let mut cells = Vec::from_iter(cells);
            // Each reading then goes through the facts in the order of memory.
            cells.sort_unstable_by_key(|&(&fact, _)| fact);
            for (&fact, tally) in cells {
                packer.put(Field::Fact as u32, fact);
                put_tally(&mut packer, tally);
            }
            packer.mark();
        }
        self.packed_cells = all.values().map(FxHashMap::len).sum();
        self.packed = Some((all.into_keys().collect(), packer.finish()));
    }
}

impl Sink for Slices {
    fn known_members(&mut self) -> &mut KnownMembers {
        &mut self.known_members
    }

    fn group(&mut self, group: Group, count: usize) -> impl FnMut(&Fact, &Tally) {
        let mut cells = self.slices.get_mut(&group.start_ns().div_euclid(OPERATION_GRAIN_NS)).map(|slice| {
            slice.added_cells += count;
            slice.loose.entry(group).or_default()
        });
        let (facts, addressed) = (&mut self.facts, &mut self.addressed);
        move |fact, tally| match (&mut cells, addressed.as_mut().filter(|_| fact.has_address())) {
            (None, _) => {}
            (Some(_), Some(addressed)) => addressed.add(group, *fact, tally),
            (Some(cells), None) => cells.entry(facts.number(*fact)).or_default().merge(tally),
        }
    }
}

impl Slices {
    fn take_in(&mut self, summands: &Summands) -> Result<(), Corrupt> {
        self.addressed = Some(Cells::default());
        summands.pour(self)?;
        let mut addressed = self.addressed.take().unwrap_or_default();
        addressed.bound_addresses();
        addressed.pour(&Scope::Everything, self);
        Ok(())
    }

    /// What belongs to no slice is passed over.
    pub fn add(&mut self, summands: &Summands) -> Result<(), Corrupt> {
        self.take_in(summands)?;
        self.slices.values_mut().for_each(Slice::settle);
        Ok(())
    }

    /// Begins these slices with all that they have so far.
    pub fn fill(&mut self, numbers: Range<i64>, summands: &Summands) -> Result<(), Corrupt> {
        self.slices.extend(numbers.clone().map(|number| (number, Slice::default())));
        self.take_in(summands)?;
        self.slices.range_mut(numbers).for_each(|(_, slice)| slice.pack());
        Ok(())
    }

    pub fn remove(&mut self, number: i64) {
        self.slices.remove(&number);
    }

    pub fn bytes(&self) -> usize {
        let packed = |it: &Slice| it.packed.as_ref().map_or(0, |(_, packed)| packed.bytes.len());
        let slices = self.slices.values().map(|it| packed(it) + it.loose_cells() * LOOSE_CELL_BYTES);
        slices.sum::<usize>() + self.facts.list.len() * FACT_BYTES
    }

    /// Whether most numbers are of facts that no slice has any more.
    pub fn has_stale_facts(&self) -> bool {
        self.facts.list.len() > 2 * self.slices.values().map(|it| it.packed_cells + it.loose_cells()).sum::<usize>()
    }

    /// It must have all of the window's slices.
    pub fn answer(&self, window: &Window) -> Rollup {
        let (mut answer, facts) = (window.begin_answer(), &self.facts.list);
        for (_, slice) in self.slices.range(slices_of(window)) {
            for (group, values) in slice.packed_groups().filter_map(|(it, values)| Some((window.regroup(it)?, values)))
            {
                let mut add = answer.group(group, 0);
                unpack(values, |fact, tally| add(&facts[fact as usize], tally));
            }
            for (group, cells) in slice.loose.iter().filter_map(|(&it, cells)| Some((window.regroup(it)?, cells))) {
                let mut add = answer.group(group, 0);
                cells.iter().for_each(|(&fact, tally)| add(&facts[fact as usize], tally));
            }
        }
        answer.finish(None)
    }
}
