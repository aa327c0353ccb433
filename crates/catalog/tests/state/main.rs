//! The catalog as a state machine, with no Raft and no nodes.

mod doubts;
mod intake;
mod rig;
mod settings;
mod views;
mod write_off;
