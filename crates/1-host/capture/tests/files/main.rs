//! Made-up traffic, written to a capture file and read back as the agent would.

mod attempts;
mod copies;
mod databases;
mod departures;
mod formats;
mod http1;
mod http2;
mod ids;
mod limits;
mod lookups;
mod mail;
mod opaque;
mod order;
mod privacy;
mod queues;
mod recording;
mod refusals;
mod routes;
mod stalls;
mod stores;
mod tcp;
mod undecoded;
mod unread;
mod values;
mod web;
mod wrappings;
