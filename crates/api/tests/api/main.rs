//! The routes, over real sockets and a store in memory.

mod client;
mod description;
mod export;
mod jaeger;
mod overview;
mod support;
mod traces;
