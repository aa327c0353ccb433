//! The catalog as a state machine, with no Raft and no nodes.

mod budget;
mod first_tables;
mod hosts;
mod live_windows;
mod log_room;
mod parcels;
mod releases;
mod rig;
mod settings;
mod sites;
mod speeds;
mod spools;
mod views;
mod write_off;
