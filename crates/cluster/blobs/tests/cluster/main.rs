//! The blob store on simulated machines.

mod catalog;
mod chaos;
mod formats;
mod reads_and_writes;
mod rig;
mod settings;
mod upkeep;
