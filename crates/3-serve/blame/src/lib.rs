//! The verdict on a period, which docs/internals/blame.md explains. It reads no clock, socket or disk.
//!
//! Every series is held against its own baseline by one test (`change`). What has changed for the worse is harm (`harm`).
//! Harm moves from a service to its callees for as long as they explain it (`inquiry`), and the party that is left with
//! most is named (`verdict`). If there is none, the all-clear must still be earned (`calm`).

mod calm;
mod change;
mod culprit;
mod directory;
mod evidence;
mod flow;
mod harm;
mod inquiry;
mod open;
mod purpose;
mod recovery;
mod scale;
mod share;
mod steps;
mod tail;
mod verdict;

pub use calm::{Sign, Stalls, Unusual};
pub use culprit::{Culprit, Doubt, Fault};
pub use directory::{Directory, Party};
pub use evidence::Evidence;
pub use harm::{Expense, Harm, Part, Slowdown, Symptom};
pub use open::Present;
pub use purpose::topic;
pub use recovery::{Reading, Recovery};
pub use steps::{Steps, Timeline};
pub use tail::Tail;
pub use verdict::{Case, Verdict};
