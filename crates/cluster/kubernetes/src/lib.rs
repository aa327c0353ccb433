//! What reqpath asks of a Kubernetes API server.
//!
//! An agent follows only its own machine and the pods on it, and only the cluster's leader follows the Services. So each
//! change is sent to one watcher, however large the fleet is.

mod api;
mod mirror;
mod object;
mod own_node;
mod secrets;
mod services;

pub use api::Api;
pub use own_node::{OwnNode, Placement};
pub use secrets::Files;
pub use services::Service;
