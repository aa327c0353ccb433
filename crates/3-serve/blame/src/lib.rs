//! The model of blame, which docs/internals/blame.md explains. It reads no clock, socket or disk.
//!
//! One trace names its first failure (`walk`). Over a period those, and the places that have become slower
//! (`slowness`), are only accusations. Each is followed down the graph of services (`inquiry`) for as long as a callee
//! has changed in a way that explains it (`lead`), and `verdict` says which of the culprits is the news.

mod attribution;
mod change;
mod company;
mod conviction;
mod culprit;
mod directory;
mod evidence;
mod flow;
mod hidden_errors;
mod inquiry;
mod lead;
mod network;
mod purpose;
mod queueing;
mod shut_out;
mod slowness;
mod stalls;
mod steps;
mod strays;
mod succession;
mod symptoms;
mod unusual;
mod verdict;

pub use attribution::{Blame, Earlier};
pub use culprit::{Culprit, Doubt, Fault};
pub use directory::Directory;
pub use evidence::{Evidence, Party, Timeline};
pub use purpose::{is_probe, is_web};
use reqpath_records::Trouble;
use reqpath_store::figures::{self, Answer, Beyond, Durations, Figures, Listener, Sheet};
pub use reqpath_store::figures::{Accusation, Site};
pub use slowness::{Expense, Slowdown};
pub use stalls::Stalls;
pub use steps::Steps;
pub use unusual::{Sign, Unusual};
pub use verdict::{Case, Charge, Failed, Symptom, Verdict};
