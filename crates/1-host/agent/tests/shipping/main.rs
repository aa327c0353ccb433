//! The shipper against a model of the cluster's ingest.

mod chaos;
mod cluster;
mod coverage;
mod crash;
mod gaps;
mod http;
mod limits;
mod rig;
mod spool;
mod timing;
