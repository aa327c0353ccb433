//! The routes, over real sockets and a store in memory.

mod description;
mod export;
mod jaeger;
mod overview;
mod support;
mod traces;
