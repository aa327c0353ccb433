//! The real machine.

mod client;
mod disk;
mod machine;
mod server;
mod tcp;
mod tls;
mod wire;

pub use disk::LocalDisk;
pub use machine::LocalMachine;
pub use tcp::{TcpNetwork, UNANSWERED_CALLS, listen};
pub use tls::PeerTls;
