//! Who may talk to a node.
//!
//! Nodes know each other by certificates from the cluster's own [`Authority`]. Agents, readers and operators show a
//! token over HTTPS, of which a node holds only the digest. Every HTTP request passes the [`Gate`].

mod access_log;
mod authority;
mod browser;
mod callers;
mod files;
mod gate;
mod hash_keys;
mod keys;
mod limits;
pub mod otlp;
mod refusal;
mod server;
mod urls;
mod vault;

pub use access_log::{AccessLog, OrderName};
pub use authority::{Authority, Rotation, is_host};
pub use callers::{Caller, NamedToken, NamedTokens, Token};
pub use files::{ClientCredentials, NodeCredentials, Role, line_of};
pub use gate::{Gate, READY_PATH, REFUSED_REQUESTS, TRANSFER_PATH};
pub use hash_keys::{KeySource, MachineKeys, machine_hash_key};
pub use keys::{Keys, install_crypto};
pub use server::Server;
pub use urls::{Urls, parse_url};
pub use vault::Vault;
