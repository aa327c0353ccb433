//! Background work that comes on a timer: how one is found, and when its next call is due.

pub mod beat;
pub mod rhythm;
