//! What a checkpoint adds for a host that is handed over, so that its heir goes on in both pipelines where its giver
//! stopped. A next owner after a loss has no use for it, since that loss has ended the view and the live window.

use reqpath_link::MayLackCalls;
use serde::{Deserialize, Serialize};

use super::{HostState, Loan, Marks};
use crate::packed;

/// Where the giver's live pipeline has left a host.
#[derive(Serialize, Deserialize)]
pub(crate) struct LiveLoan {
    /// Of its live window.
    pub epoch: u64,
    /// The spans that it has linked, of the batches that it has not [passed](Marks::is_passed).
    #[serde(with = "packed")]
    pub loan: Loan,
    /// How many of the batches that it had copied it had yet to link.
    pub unlinked: usize,
    pub may_lack_calls: MayLackCalls,
}

impl Marks {
    fn handed_over(&mut self) -> [&mut bool; 4] {
        [&mut self.is_inherited, &mut self.is_copied, &mut self.is_foreign, &mut self.is_passed]
    }
}

impl HostState {
    /// A byte for each of its batches, or none.
    pub(super) fn encode_marks(&self) -> Vec<u8> {
        let is_handed_over = self.live_loan.is_some() || self.batches().next().is_some_and(|it| it.marks.is_inherited);
        let encode = |mut marks: Marks| (0..).zip(marks.handed_over()).map(|(bit, it)| u8::from(*it) << bit).sum();
        self.batches().take_while(|_| is_handed_over).map(|batch| encode(batch.marks)).collect()
    }

    pub(super) fn decode_marks(&mut self, marks: &[u8]) {
        for (batch, byte) in self.batches_mut().zip(marks) {
            (0..).zip(batch.marks.handed_over()).for_each(|(bit, it)| *it = byte >> bit & 1 == 1);
        }
    }

    /// For when the live window has ended, and all of its receipts have been read.
    pub fn take_back_from_live(&mut self) {
        self.live_loan = None;
        self.ahead.iter_mut().for_each(|ahead| ahead.is_lent = false);
        for marks in self.batches_mut().map(|batch| &mut batch.marks).filter(|marks| marks.is_copied) {
            *marks = Marks { salted: marks.salted, is_inherited: marks.is_inherited, ..Marks::default() };
        }
    }

    /// How many of its next batches are inherited.
    pub fn inherited(&self) -> usize {
        self.unlinked.iter().take_while(|batch| batch.marks.is_inherited).count()
    }

    /// A new view forgets what the giver had told, so its batches then count like any others.
    pub fn follow_view(&mut self, view: u64) {
        if view != self.inherited_view {
            let inherited = self.batches_mut().take_while(|batch| batch.marks.is_inherited);
            inherited.for_each(|batch| batch.marks.is_inherited = false);
        }
    }
}
