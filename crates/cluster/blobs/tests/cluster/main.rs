//! The blob store on simulated machines.

mod absence;
mod backups;
mod catalog;
mod chaos;
mod failures;
mod formats;
mod reads_and_writes;
mod rig;
mod series;
mod settings;
mod upkeep;
