//! The blob store on simulated machines.

mod catalog;
mod chaos;
mod reads_and_writes;
mod rig;
mod upkeep;
