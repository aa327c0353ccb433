//! The shipping side of an agent, shared by captured, replayed and simulated hosts.
//!
//! A [`Shipper`] numbers batches, keeps them in a bounded spool, and sends them until a node acknowledges them.

mod clock;
mod coverage;
mod gaps;
mod http;
mod nodes;
mod request_size;
mod sender;
mod shipper;
mod split;
mod spool;

pub use clock::{Boot, HostClock};
pub use http::{HttpTransport, http_client, http_client_with};
pub use reqpath_access::{Urls, parse_url};
pub use sender::Transport;
pub use shipper::{Shipper, ShipperConfig, ShipperStatus, UNWRITTEN_BYTES_MAX};
pub use spool::Tally;
