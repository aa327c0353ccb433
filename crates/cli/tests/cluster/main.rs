//! The built program as an operator runs it. Nothing here is timed.

mod backups;
mod chart;
mod descriptors;
mod losses;
mod mistakes;
mod old_data;
mod people;
mod receivers;
mod retention;
mod second_tries;
mod secrets;
mod secured;
mod support;
mod unmonitored;
