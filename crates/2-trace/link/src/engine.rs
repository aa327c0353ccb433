//! What decides the spans in a process's window.

use reqpath_records::Span;

use crate::PlanReport;
use crate::holders::Holders;
use crate::horizon::Horizon;
use crate::window::{Changes, Window};
use crate::workers::Workers;

/// One step of a process's input, which its window has admitted.
#[derive(Clone, Copy)]
pub struct Round<'a> {
    pub finished: &'a [&'a Span],
    pub open: &'a [&'a Span],
    pub changes: &'a Changes,
    pub horizon: Horizon,
    pub holders: &'a Holders,
    pub workers: &'a Workers,
}

pub trait Engine {
    /// Links, releases and forgets the spans that are due. In a final round all are.
    fn advance(&mut self, window: &mut Window, round: Round);

    /// Keeps only what it has learned. Its next round starts from every span that the window then holds.
    fn forget_spans(&mut self);

    /// The share of recent calls that are expected to have their true parent.
    fn expected_accuracy(&self) -> f32;

    fn describe_plans(&self) -> Vec<PlanReport> {
        Vec::new()
    }
}
