//! The real machine.

mod cached;
mod client;
mod congestion;
mod disk;
mod gate;
mod machine;
mod memory;
mod notes;
mod notices;
mod places;
mod reading;
mod server;
mod shares;
mod tcp;
mod tls;
mod traffic;
mod wire;

pub use disk::LocalDisk;
pub use machine::LocalMachine;
pub use notes::note_path;
pub use notices::is_dialled_by_node;
pub use places::{Place, Places};
pub use reading::{reading_priority, reading_threads};
pub use tcp::{TcpNetwork, listen};
pub use tls::PeerTls;
pub use traffic::TRAFFIC;
