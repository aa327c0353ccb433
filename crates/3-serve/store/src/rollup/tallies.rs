//! The cells of one commit, as arrays. Counting a span allocates nothing, and mostly hashes nothing.

use std::cmp::Reverse;

use reqpath_records::TraceId;
use rustc_hash::FxHashMap;

use super::pages::{Page, encode_pages, put_tally};
use super::tally::{Tally, bucket_of, microseconds};
use super::{Fact, Group};
use crate::format::packing::{Numbering, grouped};

#[derive(Default)]
pub(super) struct Tallies {
    groups: Numbering<Group>,
    group_sizes: Vec<usize>,
    facts: Numbering<Fact>,
    /// For each fact, the group in which it was last counted, and its cell there.
    latest: Vec<(u32, u32)>,
    /// By group and fact, but for each fact's latest.
    earlier: FxHashMap<(u32, u32), u32>,
    cells: Vec<Cell>,
    /// Each with its cell. Histograms are made at the end, when their widths are known.
    buckets: Vec<(u32, u8)>,
    examples: FxHashMap<u32, Tally>,
}

pub(super) struct Cell {
    group: u32,
    fact: u32,
    pub count: u32,
    pub failed: u32,
    pub amount: u64,
    sum_us: u64,
    first_bucket: u8,
    last_bucket: u8,
    has_examples: bool,
}

const NO_GROUP: u32 = u32::MAX;

impl Cell {
    fn width(&self) -> usize {
        (usize::from(self.last_bucket) + 1).saturating_sub(self.first_bucket.into())
    }
}

impl Tallies {
    pub fn with_capacity(facts: usize, spans: usize) -> Self {
        let (cells, buckets) = (Vec::with_capacity(2 * facts), Vec::with_capacity(2 * spans));
        Tallies { facts: Numbering::with_capacity(facts), cells, buckets, ..Tallies::default() }
    }

    #[inline]
    pub fn group(&mut self, group: Group) -> u32 {
        let number = self.groups.number(group);
        self.group_sizes.resize(self.groups.list.len(), 0);
        number
    }

    pub fn group_size(&self, group: u32) -> usize {
        self.group_sizes[group as usize]
    }

    pub fn fact(&mut self, fact: Fact) -> u32 {
        let number = self.facts.number(fact);
        self.latest.resize(self.facts.list.len(), (NO_GROUP, 0));
        number
    }

    pub fn has(&self, group: u32, fact: &Fact) -> bool {
        let has = |fact: u32| self.latest[fact as usize].0 == group || self.earlier.contains_key(&(group, fact));
        self.facts.get(fact).is_some_and(has)
    }

    #[inline]
    pub fn cell(&mut self, group: u32, fact: u32) -> u32 {
        match self.latest[fact as usize] {
            (latest, cell) if latest == group => cell,
            _ => self.change_group(group, fact),
        }
    }

    pub fn cell_of(&mut self, group: u32, fact: Fact) -> u32 {
        let fact = self.fact(fact);
        self.cell(group, fact)
    }

    fn change_group(&mut self, group: u32, fact: u32) -> u32 {
        let (latest, cell) = self.latest[fact as usize];
        let known = (latest != NO_GROUP).then(|| {
            self.earlier.insert((latest, fact), cell);
            self.earlier.get(&(group, fact)).copied()
        });
        let cell = known.flatten().unwrap_or_else(|| {
            let (count, failed, amount, sum_us, last_bucket, has_examples) = Default::default();
            let first_bucket = u8::MAX;
            self.cells.push(Cell {
                group,
                fact,
                count,
                failed,
                amount,
                sum_us,
                first_bucket,
                last_bucket,
                has_examples,
            });
            self.group_sizes[group as usize] += 1;
            self.cells.len() as u32 - 1
        });
        self.latest[fact as usize] = (group, cell);
        cell
    }

    #[inline]
    pub fn at(&mut self, cell: u32) -> &mut Cell {
        &mut self.cells[cell as usize]
    }

    #[inline]
    pub fn count_one(&mut self, cell: u32, failed: bool, duration_ns: Option<i64>) -> &mut Cell {
        let duration_us = duration_ns.map(microseconds);
        duration_us.into_iter().for_each(|duration_us| self.add_to(cell, bucket_of(duration_us)));
        let cell = self.at(cell);
        (cell.count, cell.failed) = (cell.count + 1, cell.failed + u32::from(failed));
        cell.sum_us = cell.sum_us.saturating_add(duration_us.unwrap_or(0));
        cell
    }

    /// Only to its histogram.
    #[inline]
    pub fn add_to(&mut self, cell: u32, bucket: u8) {
        self.buckets.push((cell, bucket));
        let cell = self.at(cell);
        (cell.first_bucket, cell.last_bucket) = (cell.first_bucket.min(bucket), cell.last_bucket.max(bucket));
    }

    pub fn add_example(&mut self, cell: u32, doubt: u16, trace: TraceId) {
        self.at(cell).has_examples = true;
        self.examples.entry(cell).or_default().add_examples(&[(doubt, Reverse(trace))]);
    }

    pub fn encode(self) -> Vec<Page> {
        let (starts, histograms) = self.histograms();
        let by_group =
            grouped(self.groups.list.len(), (0..).zip(&self.cells).map(|(number, cell)| (cell.group, number)));
        let groups = self.groups.list.iter().enumerate().map(|(number, &group)| (group, by_group.of(number)));
        let mut tally = Tally::default();
        let fact_of = |&cell: &u32| self.cells[cell as usize].fact;
        encode_pages(
            groups.filter(|(_, cells)| !cells.is_empty()).collect(),
            &self.facts.list,
            fact_of,
            |number, packer| {
                let cell = &self.cells[*number as usize];
                (tally.count, tally.failed, tally.amount) = (cell.count.into(), cell.failed.into(), cell.amount);
                (tally.latency.sum_us, tally.latency.first_bucket) =
                    (cell.sum_us, cell.first_bucket.min(cell.last_bucket));
                tally.latency.counts.clear();
                tally
                    .latency
                    .counts
                    .extend(histograms[starts[*number as usize]..][..cell.width()].iter().map(|&it| u64::from(it)));
                tally.examples.clear();
                if cell.has_examples {
                    tally.examples.clone_from(&self.examples[number].examples);
                }
                put_tally(packer, &tally);
            },
        )
    }

    /// Where each cell's counts begin, and all of them.
    fn histograms(&self) -> (Vec<usize>, Vec<u32>) {
        let mut end = 0;
        let starts = Vec::from_iter(self.cells.iter().map(|cell| {
            end += cell.width();
            end - cell.width()
        }));
        let mut counts = vec![0; end];
        for &(cell, bucket) in &self.buckets {
            counts[starts[cell as usize] + usize::from(bucket - self.cells[cell as usize].first_bucket)] += 1;
        }
        (starts, counts)
    }
}
