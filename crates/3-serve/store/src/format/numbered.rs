//! A table of spans, with the numbers and the orders that all the pages of a part go by.

use reqpath_records::{Instance, Name};
use reqpath_segments::SpanTable;

use super::draft::sorted;
use super::packing::Numbering;
use crate::Operation;

pub(crate) struct Numbered<'a> {
    pub table: &'a SpanTable,
    /// The trace of each of the part's rows.
    pub traces: Vec<u32>,
    /// The rows, in the order in which they are worked on. Traces with the same root are taken together, since they use
    /// the same entries of every table.
    pub turns: Vec<u32>,
    pub services: Vec<Name>,
    /// These two have the number of each one's service.
    pub operations: Vec<(Operation, u32)>,
    pub instances: Vec<(Instance, u32)>,
    pub operation_of_class: Vec<u32>,
    pub instance_of_source: Vec<u32>,
}

impl<'a> Numbered<'a> {
    /// `traces` lists each of the table's once.
    pub fn new(table: &'a SpanTable, traces: Vec<u32>) -> Self {
        let (classes, sources) = (table.classes(), table.sources());
        let (mut operations, mut instances) =
            (Numbering::with_capacity(classes.len()), Numbering::with_capacity(sources.len()));
        let operation_of_class = Vec::from_iter(
            classes
                .iter()
                .map(|it| operations.number(Operation { service: it.service, method: it.method, kind: it.kind })),
        );
        let instance_of_source = Vec::from_iter(sources.iter().map(|source| instances.number(source.instance)));
        let mut services = Numbering::default();
        let operations = operations.list.into_iter().map(|it| (it, services.number(it.service))).collect();
        let instances = instances.list.into_iter().map(|it| (it, services.number(it.service()))).collect();
        let likeness = |(row, &trace): (u32, &u32)| {
            let root = &table.rows_of(trace as usize)[0];
            (
                classes[root.class as usize].method.stable_hash(),
                sources[root.source as usize].instance.stable_hash(),
                row,
            )
        };
        let turns = sorted((0..).zip(&traces).map(likeness)).into_iter().map(|(.., row)| row).collect();
        let services = services.list;
        Numbered { table, traces, turns, services, operations, instances, operation_of_class, instance_of_source }
    }

    /// Each row with its trace, turn by turn.
    pub fn in_turn(&self) -> impl Iterator<Item = (usize, usize)> {
        self.turns.iter().enumerate().map(|(turn, &row)| {
            self.turns
                .get(turn + 2)
                .into_iter()
                .for_each(|&later| self.table.warm(self.traces[later as usize] as usize));
            (row as usize, self.traces[row as usize] as usize)
        })
    }
}
