//! What one of OTLP's messages will take when it is decoded. An empty attribute grows from 2 bytes to over 50.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use reqpath_otlp::proto::common::v1::{AnyValue, InstrumentationScope, KeyValue};
use reqpath_otlp::proto::resource::v1::Resource;
use reqpath_otlp::proto::trace::v1::span::{Event, Link};
use reqpath_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span};

/// Of a text beyond its own bytes. It may be one in a list.
const TEXT_BYTES: usize = size_of::<String>();
/// Decoding refuses what is deeper.
const DEPTH_MAX: usize = 100;

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Traces,
    OfResource,
    OfScope,
    Resource,
    /// One of a resource's `entity_refs`.
    Entity,
    Scope,
    Span,
    Event,
    Link,
    Attribute,
    Value,
    Values,
    Attributes,
}

impl Kind {
    /// The message in this field, by `trace.proto`, `resource.proto` and `common.proto`.
    fn part(self, tag: u32) -> Option<Kind> {
        Some(match (self, tag) {
            (Kind::Traces, 1) => Kind::OfResource,
            (Kind::OfResource, 1) => Kind::Resource,
            (Kind::OfResource, 2) => Kind::OfScope,
            (Kind::OfScope, 1) => Kind::Scope,
            (Kind::OfScope, 2) => Kind::Span,
            (Kind::Resource, 3) => Kind::Entity,
            (Kind::Span, 11) => Kind::Event,
            (Kind::Span, 13) => Kind::Link,
            (Kind::Resource | Kind::Attributes, 1) | (Kind::Scope | Kind::Event, 3) => Kind::Attribute,
            (Kind::Link, 4) | (Kind::Span, 9) => Kind::Attribute,
            (Kind::Attribute, 2) | (Kind::Values, 1) => Kind::Value,
            (Kind::Value, 5) => Kind::Values,
            (Kind::Value, 6) => Kind::Attributes,
            _ => return None,
        })
    }

    fn own_bytes(self) -> usize {
        match self {
            Kind::Traces | Kind::Values | Kind::Attributes => 0,
            Kind::OfResource => size_of::<ResourceSpans>(),
            Kind::OfScope => size_of::<ScopeSpans>(),
            Kind::Resource => size_of::<Resource>(),
            Kind::Entity => 4 * size_of::<String>(),
            Kind::Scope => size_of::<InstrumentationScope>(),
            Kind::Span => size_of::<Span>(),
            Kind::Event => size_of::<Event>(),
            Kind::Link => size_of::<Link>(),
            Kind::Attribute => size_of::<KeyValue>(),
            Kind::Value => size_of::<AnyValue>(),
        }
    }

    /// Without the spare room of lists, which can be as much again. It counts a malformed message up to its fault.
    pub fn decoded_bytes(self, message: &[u8]) -> usize {
        self.bytes_at(0, message)
    }

    fn bytes_at(self, depth: usize, mut message: &[u8]) -> usize {
        let mut bytes = self.own_bytes();
        while depth <= DEPTH_MAX
            && !message.is_empty()
            && let Ok((tag, wire_type)) = decode_key(&mut message)
        {
            let mut field = message;
            if skip_field(wire_type, tag, &mut message, DecodeContext::default()).is_err() {
                break;
            } else if wire_type == WireType::LengthDelimited
                && let Ok(length) = decode_varint(&mut field)
            {
                let field = &field[..length as usize];
                bytes += self.part(tag).map_or(TEXT_BYTES + field.len(), |part| part.bytes_at(depth + 1, field));
            }
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use reqpath_otlp::proto::common::v1::{ArrayValue, KeyValueList, any_value};

    use super::*;

    #[test]
    fn empty_parts_count_with_their_decoded_size_wherever_they_are() {
        let many = || vec![KeyValue::default(); 1000];
        let holding = |value| vec![KeyValue { value: Some(AnyValue { value: Some(value) }), ..KeyValue::default() }];
        let values = ArrayValue { values: vec![AnyValue::default(); 1000] };
        let cases = [
            (Span { attributes: many(), ..Span::default() }, size_of::<KeyValue>()),
            (Span { events: vec![Event::default(); 1000], ..Span::default() }, size_of::<Event>()),
            (Span { links: vec![Link::default(); 1000], ..Span::default() }, size_of::<Link>()),
            (
                Span { events: vec![Event { attributes: many(), ..Event::default() }], ..Span::default() },
                size_of::<KeyValue>(),
            ),
            (
                Span { links: vec![Link { attributes: many(), ..Link::default() }], ..Span::default() },
                size_of::<KeyValue>(),
            ),
            (
                Span { attributes: holding(any_value::Value::ArrayValue(values)), ..Span::default() },
                size_of::<AnyValue>(),
            ),
            (
                Span {
                    attributes: holding(any_value::Value::KvlistValue(KeyValueList { values: many() })),
                    ..Span::default()
                },
                size_of::<KeyValue>(),
            ),
        ];
        for (span, each_bytes) in cases {
            assert_eq!(Kind::Span.decoded_bytes(&span.encode_to_vec()) / 1000, each_bytes);
        }
    }
}
