//! One node of a cluster. Every node does every job.
//!
//! [`Node`] is all of the cluster code on any [`Platform`](reqpath_platform::Platform), real or simulated.
//! [`serve`] runs one on this machine, behind HTTP.

pub mod backup;
mod config;
mod founding;
mod health;
mod http;
mod kubernetes;
mod membership;
mod name_files;
mod node;
pub mod operator;
mod tokens;
mod withdrawals;

pub use config::Config;
pub use founding::Founding;
pub use http::{Restart, serve};
pub use node::Node;
pub use tokens::{ListedToken, TokenOrder};
