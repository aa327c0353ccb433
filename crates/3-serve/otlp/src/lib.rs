//! Final traces in OpenTelemetry's format (OTLP), and their delivery to a collector over HTTP or gRPC.

mod collector;
mod convert;
mod failure;
pub mod fit;
mod grpc;
mod http;
mod links;
pub mod parentage;
pub mod placement;
pub mod sdk;

pub use collector::{Collector, CollectorError, Delivery, Protocol, Settings};
pub use convert::{
    instance_id, of_value, resource_attributes, resource_spans, resource_spans_as_propagated, span, span_id, spans_of,
    text, texts,
};
pub use links::{Links, Messages};
pub use opentelemetry_proto::tonic as proto;
