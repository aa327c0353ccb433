//! The routes, over real sockets and a store in memory.

mod blame;
mod client;
mod description;
mod export;
mod jaeger;
mod overview;
mod scene;
mod status;
mod support;
mod traces;
