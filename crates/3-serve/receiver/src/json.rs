//! Turns OTLP's JSON into its protobuf, field by field and with no tree between.
//!
//! It takes whatever protobuf's JSON mapping allows, and what real senders write beyond that. A span, scope or resource
//! that still makes no sense becomes one that protobuf cannot decode either, so it is rejected alone.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use bytes::Bytes;
use prost::encoding::{WireType, encode_key, encode_varint};
use reqpath_otlp::proto::trace::v1::{span::SpanKind, status::StatusCode};
use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use self::Type::*;
use crate::request::write_part;

#[derive(Clone, Copy)]
enum Type {
    Text,
    /// In hex.
    Id,
    Base64,
    Bool,
    /// JavaScript's SDK sends any number without a fraction as one. If it does not fit, it becomes a double.
    Whole,
    Double,
    Count,
    Fixed32,
    Fixed64,
    /// Gives the number for a name.
    Enum(fn(&str) -> Option<i32>),
    Message(&'static [Field]),
    /// A message that may be unsound by itself.
    Alone(&'static [Field]),
    List(&'static Type),
}

/// Its name and its tag.
struct Field(&'static str, u32, Type);

const DOUBLE_TAG: u32 = 4;
/// No field has the tag zero.
const UNDECODABLE: [u8; 1] = [0];

static REQUEST: [Field; 1] = [Field("resourceSpans", 1, List(&Message(&RESOURCE_SPANS)))];
static RESOURCE_SPANS: [Field; 2] =
    [Field("resource", 1, Alone(&RESOURCE)), Field("scopeSpans", 2, List(&Message(&SCOPE_SPANS)))];
static SCOPE_SPANS: [Field; 2] = [Field("scope", 1, Alone(&SCOPE)), Field("spans", 2, List(&Alone(&SPAN)))];
static RESOURCE: [Field; 3] = [
    Field("attributes", 1, List(&PAIR)),
    Field("droppedAttributesCount", 2, Count),
    Field("entityRefs", 3, List(&Message(&ENTITY))),
];
static ENTITY: [Field; 4] = [
    Field("schemaUrl", 1, Text),
    Field("type", 2, Text),
    Field("idKeys", 3, List(&Text)),
    Field("descriptionKeys", 4, List(&Text)),
];
static SCOPE: [Field; 4] = [
    Field("name", 1, Text),
    Field("version", 2, Text),
    Field("attributes", 3, List(&PAIR)),
    Field("droppedAttributesCount", 4, Count),
];
static SPAN: [Field; 16] = [
    Field("traceId", 1, Id),
    Field("spanId", 2, Id),
    Field("traceState", 3, Text),
    Field("parentSpanId", 4, Id),
    Field("name", 5, Text),
    Field("kind", 6, Enum(|name| SpanKind::from_str_name(name).map(i32::from))),
    Field("startTimeUnixNano", 7, Fixed64),
    Field("endTimeUnixNano", 8, Fixed64),
    Field("attributes", 9, List(&PAIR)),
    Field("droppedAttributesCount", 10, Count),
    Field("events", 11, List(&Message(&EVENT))),
    Field("droppedEventsCount", 12, Count),
    Field("links", 13, List(&Message(&LINK))),
    Field("droppedLinksCount", 14, Count),
    Field("status", 15, Message(&STATUS)),
    Field("flags", 16, Fixed32),
];
static EVENT: [Field; 4] = [
    Field("timeUnixNano", 1, Fixed64),
    Field("name", 2, Text),
    Field("attributes", 3, List(&PAIR)),
    Field("droppedAttributesCount", 4, Count),
];
static LINK: [Field; 6] = [
    Field("traceId", 1, Id),
    Field("spanId", 2, Id),
    Field("traceState", 3, Text),
    Field("attributes", 4, List(&PAIR)),
    Field("droppedAttributesCount", 5, Count),
    Field("flags", 6, Fixed32),
];
static STATUS: [Field; 2] =
    [Field("message", 2, Text), Field("code", 3, Enum(|name| StatusCode::from_str_name(name).map(i32::from)))];
static PAIR: Type = Message(&[Field("key", 1, Text), Field("value", 2, Message(&VALUE))]);
static VALUE: [Field; 7] = [
    Field("stringValue", 1, Text),
    Field("boolValue", 2, Bool),
    Field("intValue", 3, Whole),
    Field("doubleValue", DOUBLE_TAG, Double),
    Field("arrayValue", 5, Message(&[Field("values", 1, List(&Message(&VALUE)))])),
    Field("kvlistValue", 6, Message(&[Field("values", 1, List(&PAIR))])),
    Field("bytesValue", 7, Base64),
];

#[derive(Default)]
pub(crate) struct Transcoded {
    pub protobuf: Vec<u8>,
    /// Why the last unsound part is so.
    pub complaint: Option<String>,
}

pub(crate) fn transcode(json: &str) -> serde_json::Result<Transcoded> {
    let (mut output, mut input) = (Transcoded::default(), serde_json::Deserializer::from_str(json));
    input.deserialize_map(Writer { output: &mut output, tag: 0, of: Message(&REQUEST) })?;
    input.end().map(|()| output)
}

/// Writes one JSON value as a field. With the tag zero, it writes a message's fields bare.
struct Writer<'a> {
    output: &'a mut Transcoded,
    tag: u32,
    of: Type,
}

impl<'de> DeserializeSeed<'de> for Writer<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
        if let Message(_) | List(_) = self.of {
            return input.deserialize_any(self);
        }
        let (Writer { output, tag, of }, json) = (self, <&RawValue>::deserialize(input)?.get());
        let start = output.protobuf.len();
        match of {
            _ if json == "null" => {}
            Alone(fields) => {
                let writer = Writer { output, tag, of: Message(fields) };
                if let Err(cause) = writer.deserialize(&mut serde_json::Deserializer::from_str(json)) {
                    output.protobuf.truncate(start);
                    write_part(&mut output.protobuf, tag, &UNDECODABLE);
                    output.complaint = Some(cause.to_string());
                }
            }
            _ => write_scalar(&mut output.protobuf, tag, of, json)
                .ok_or_else(|| Error::custom(format_args!("{json:.80} is not of its field's type")))?,
        }
        Ok(())
    }
}

/// Lua and PHP do not tell an empty list from an empty object, so either stands for the other.
impl<'de> Visitor<'de> for Writer<'_> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(if let List(_) = self.of { "a list" } else { "an object" })
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let List(&of) = self.of else {
            return elements.next_element::<IgnoredAny>()?.map_or(Ok(()), |_| Err(Error::custom("expected an object")));
        };
        while elements.next_element_seed(Writer { output: self.output, tag: self.tag, of })?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let Message(fields) = self.of else {
            return members.next_key::<IgnoredAny>()?.map_or(Ok(()), |_| Err(Error::custom("expected a list")));
        };
        let start = self.output.protobuf.len();
        while let Some(key) = members.next_key::<Bytes>()? {
            match fields.iter().find(|field| is_spelling_of(&key, field.0)) {
                Some(&Field(_, tag, of)) => members.next_value_seed(Writer { output: self.output, tag, of })?,
                None => drop(members.next_value::<IgnoredAny>()?),
            }
        }
        if self.tag > 0 {
            let mut prefix = Vec::new();
            encode_key(self.tag, WireType::LengthDelimited, &mut prefix);
            encode_varint((self.output.protobuf.len() - start) as u64, &mut prefix);
            self.output.protobuf.splice(start..start, prefix);
        }
        Ok(())
    }
}

/// As `traceId` or as `trace_id`.
fn is_spelling_of(key: &[u8], name: &str) -> bool {
    let letters = key.iter().filter(|&&byte| byte != b'_').map(u8::to_ascii_lowercase);
    letters.eq(name.bytes().map(|byte| byte.to_ascii_lowercase()))
}

fn write_scalar(out: &mut Vec<u8>, tag: u32, of: Type, json: &str) -> Option<()> {
    use prost::encoding::{bool, double, fixed32, fixed64, int32, int64, uint32};
    let text = text_of(json);
    // Numbers may stand in quotes.
    let word = text.as_deref().unwrap_or(json);
    match of {
        Text => write_part(out, tag, text?.as_bytes()),
        Id => write_part(out, tag, &hex::decode(text?).ok()?),
        Base64 => {
            let standard = text?.trim_end_matches('=').replace('-', "+").replace('_', "/");
            write_part(out, tag, &STANDARD_NO_PAD.decode(standard).ok()?);
        }
        Bool => bool::encode(tag, &word.parse().ok()?, out),
        Whole => match whole(word) {
            Some(number) => int64::encode(tag, &number, out),
            None => double::encode(DOUBLE_TAG, &word.parse().ok()?, out),
        },
        Double => double::encode(tag, &word.parse().ok()?, out),
        Count => uint32::encode(tag, &whole(word)?, out),
        Fixed32 => fixed32::encode(tag, &whole(word)?, out),
        Fixed64 => fixed64::encode(tag, &whole(word)?, out),
        Enum(number_of) => int32::encode(tag, &whole(word).or_else(|| number_of(word))?, out),
        Message(_) | Alone(_) | List(_) => unreachable!("these are no scalars"),
    }
    Some(())
}

/// It may have an exponent, or a fraction of zero.
fn whole<T: TryFrom<i128>>(word: &str) -> Option<T> {
    let as_double = || word.parse::<f64>().ok().filter(|number| number.fract() == 0.0).map(|number| number as i128);
    word.parse().ok().or_else(as_double)?.try_into().ok()
}

/// `None` if it is no string. Half of a surrogate pair, as in text that was cut within an emoji, becomes U+FFFD.
fn text_of(json: &str) -> Option<String> {
    let bytes = serde_json::from_str::<Bytes>(json.starts_with('"').then_some(json)?).ok()?;
    // The parser gives such a half as three invalid bytes, of which only the first is 0xED.
    let pieces = bytes.utf8_chunks().flat_map(|it| [it.valid(), if it.invalid() == [0xed] { "\u{fffd}" } else { "" }]);
    Some(pieces.collect())
}

#[cfg(test)]
mod tests {
    use prost::Message as _;
    use reqpath_otlp::proto::common::v1::any_value::Value;
    use reqpath_otlp::proto::common::v1::{
        AnyValue, ArrayValue, EntityRef, InstrumentationScope, KeyValue, KeyValueList,
    };
    use reqpath_otlp::proto::resource::v1::Resource;
    use reqpath_otlp::proto::trace::v1::span::{Event, Link};
    use reqpath_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, Status, TracesData};
    use reqpath_otlp::sdk::text_of;

    use super::transcode;
    use crate::{Contents, Encoding};

    /// The middle one of three spans has these members too.
    fn decode(members: &str) -> Contents {
        let span = |id: u8, more| format!(r#"{{"traceId":"{:032x}","spanId":"{id:016x}"{more}}}"#, 1);
        let spans = [span(1, String::new()), span(2, format!(",{members}")), span(3, String::new())].join(",");
        let body = format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{spans}]}}]}}]}}"#);
        Contents::decode(body.into(), Encoding::Json, false).unwrap()
    }

    fn odd_span(members: &str) -> Span {
        let contents = decode(members);
        assert_eq!((contents.spans, &*contents.complaint), (3, ""), "{members}");
        contents.read_back().unwrap().into_iter().find(|it| it.id().0 == 2).unwrap().span
    }

    #[test]
    fn every_field_comes_out_as_the_reference_types_have_it() {
        let any = |value| AnyValue { value: Some(value) };
        let pair = |value| KeyValue { key: "k\"é\n".into(), value: Some(any(value)), ..KeyValue::default() };
        let nested = [
            Value::ArrayValue(ArrayValue {
                values: vec![any(Value::IntValue(i64::MIN)), any(Value::BoolValue(false))],
            }),
            Value::KvlistValue(KeyValueList { values: vec![pair(Value::StringValue("x".repeat(300)))] }),
        ];
        let attributes = Vec::from_iter(
            nested.into_iter().chain([Value::DoubleValue(0.1), Value::BytesValue(vec![251, 255])]).map(pair),
        );
        let (all, text) = (|| attributes.clone(), |text: &str| text.to_owned());
        let span = Span {
            trace_id: vec![1; 16],
            span_id: vec![2; 8],
            trace_state: text("state"),
            parent_span_id: vec![3; 8],
            flags: 257,
            name: text("name"),
            kind: 3,
            start_time_unix_nano: 4,
            end_time_unix_nano: u64::MAX,
            attributes: all(),
            dropped_attributes_count: 5,
            events: vec![
                Event {
                    time_unix_nano: 6,
                    name: text("event"),
                    attributes: all(),
                    dropped_attributes_count: 7
                };
                2
            ],
            dropped_events_count: 8,
            links: vec![Link {
                trace_id: vec![9; 16],
                span_id: vec![10; 8],
                trace_state: text("its"),
                attributes: all(),
                dropped_attributes_count: 11,
                flags: 12,
            }],
            dropped_links_count: 13,
            status: Some(Status { message: text("message"), code: 2 }),
        };
        let scope = InstrumentationScope {
            name: text("scope"),
            version: text("1"),
            attributes: all(),
            dropped_attributes_count: 14,
        };
        let entity = EntityRef {
            schema_url: text("url"),
            r#type: text("type"),
            id_keys: vec![text("id")],
            description_keys: vec![text("key")],
        };
        let resource = Resource { attributes: all(), dropped_attributes_count: 15, entity_refs: vec![entity] };
        let scope_spans = vec![ScopeSpans { scope: Some(scope), spans: vec![span], ..ScopeSpans::default() }];
        let resource_spans = vec![ResourceSpans { resource: Some(resource), scope_spans, ..ResourceSpans::default() }];
        let sent = TracesData { resource_spans };
        let transcoded = transcode(&serde_json::to_string(&sent).unwrap()).unwrap();
        assert_eq!(TracesData::decode(&*transcoded.protobuf), Ok(sent));
    }

    #[test]
    fn what_real_senders_write_is_kept() {
        for (value, shown) in [
            (r#""stringValue":"thanks \ud83d""#, "thanks \u{fffd}"),
            (r#""stringValue":"\ude00\ud83d\ud83d\ude00 한\ud83d\n""#, "\u{fffd}\u{fffd}😀 한\u{fffd}\n"),
            (r#""intValue":1e21"#, "1000000000000000000000"),
            (r#""intValue":"9223372036854775807""#, "9223372036854775807"),
            (r#""intValue":2.5"#, "2.5"),
            (r#""doubleValue":"NaN""#, "NaN"),
            (r#""doubleValue":"-Infinity""#, "-inf"),
            (r#""doubleValue":1e999"#, "inf"),
            (r#""doubleValue":"1.5""#, "1.5"),
            (r#""doubleValue":null"#, ""),
            (r#""arrayValue":{}"#, "[]"),
            (r#""arrayValue":{"values":[{},{"boolValue":true}]}"#, "[, true]"),
            (r#""kvlistValue":{"values":{}}"#, "{}"),
            (r#""bytesValue":"-_8""#, "2 bytes"),
            (r#""string_value":"a","\ud83d":"\ud83d""#, "a"),
        ] {
            let span = odd_span(&format!(r#""attributes":[{{"key":"k","value":{{{value}}}}}]"#));
            assert_eq!(text_of(&span.attributes[0].value), shown);
        }
        odd_span(r#""parentSpanId":null,"attributes":null,"traceState":null,"status":[],"links":{},"events":[null]"#);
        let span =
            odd_span(r#""flags":"257","droppedEventsCount":"2","kind":"SPAN_KIND_SERVER","endTimeUnixNano":1.5e18"#);
        assert_eq!((span.flags, span.dropped_events_count, span.kind), (257, 2, 2));
        assert_eq!(span.end_time_unix_nano, 1_500_000_000_000_000_000);
    }

    #[test]
    fn what_makes_no_sense_is_rejected_alone_and_counted() {
        let deep = r#"{"arrayValue":{"values":["#.repeat(500) + &"]}}".repeat(500);
        let deep = format!(r#""attributes":[{{"value":{deep}}}]"#);
        for members in
            [r#""parentSpanId":"xyz""#, r#""name":[1]"#, r#""events":7"#, r#""flags":-1"#, r#""kind":"odd""#, &deep]
        {
            let contents = decode(members);
            assert_eq!((contents.spans, contents.rejected), (2, 1), "{members}");
        }
        assert!(decode(r#""parentSpanId":"xyz""#).complaint.contains("xyz"));
        let spans = format!(r#""scopeSpans":[{{"spans":[{{"traceId":"{:032x}","spanId":"{:016x}"}}]}}]"#, 1, 1);
        let body = format!(r#"{{"resourceSpans":[{{"resource":{{"attributes":1}},{spans}}},{{{spans}}}]}}"#);
        let contents = Contents::decode(body.into(), Encoding::Json, false).unwrap();
        assert_eq!((contents.spans, contents.rejected), (1, 1));
    }
}
