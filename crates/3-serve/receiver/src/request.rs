//! From the body of an `ExportTraceServiceRequest` to the entries of a parcel.

use std::io::Read;

use bytes::Bytes;
use prost::encoding::{
    DecodeContext, WireType, check_wire_type, decode_key, decode_varint, encode_key, encode_varint, skip_field,
};
use prost::{DecodeError, Message};
use reqpath_access::otlp::BODY_BYTES_MAX;
use reqpath_otlp::fit::Request;
use reqpath_otlp::proto::common::v1::InstrumentationScope;
use reqpath_otlp::proto::resource::v1::Resource;
use reqpath_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData};
use reqpath_platform::{Reservation, Shortage};
use reqpath_segments::Bounds;

use crate::footprint::Kind;
use crate::json::transcode;
use crate::parcel::{Entry, PAGE_BYTES, root_key};

/// JSON takes several times as long to read as protobuf does.
const JSON_BYTES_MAX: usize = 4 << 20;
const SPAN_BYTES_MAX: usize = 256 << 10;
/// Each trace is stored with its own copy of its resource.
pub(crate) const CONTENTS_BYTES_MAX: usize = 64 << 20;
/// Of JSON while it is mended and turned into protobuf.
const TRANSCODING_BYTES_PER_BYTE: usize = 5;
/// A span's place in the list by which they are sorted.
const LISTED_SPAN_BYTES: usize = 64;
/// A shorter message takes under a megabyte when decoded, whatever it holds.
const WEIGHED_BYTES_MIN: usize = 8 << 10;
const UNPACKED_AT_ONCE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Protobuf,
    Json,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unusable {
    Malformed(String),
    TooLarge(usize),
    Memory(Shortage),
}

impl From<Shortage> for Unusable {
    fn from(shortage: Shortage) -> Self {
        Unusable::Memory(shortage)
    }
}

#[derive(Debug, Default)]
pub struct Contents {
    /// By trace id. Each holds a `TracesData`, and a large trace has many.
    pub(crate) traces: Vec<Entry>,
    /// The requests that were served, by their start.
    pub(crate) roots: Vec<Entry>,
    pub(crate) start_ns: Bounds,
    pub(crate) bytes: usize,
    /// Enough to make a parcel of them.
    pub(crate) memory: Reservation,
    /// What decoding holds besides.
    working_bytes: usize,
    pub spans: u64,
    /// The spans that can never be taken, and why the last cannot.
    pub rejected: u64,
    pub complaint: String,
}

/// In `ResourceSpans` and `ScopeSpans`: the resource or the scope, and what it has. The request's own list has the first.
const OWNER_TAG: u32 = 1;
const PARTS_TAG: u32 = 2;

/// A message's parts that have this tag, left encoded and never listed. So a span is stored as it came, with the fields
/// that this release does not know, one that is unsound is rejected alone, and a million empty ones take no memory.
fn parts(mut message: &[u8], wanted: u32) -> impl Iterator<Item = Result<&[u8], DecodeError>> {
    let mut next = move || {
        while !message.is_empty() {
            let (tag, wire_type) = decode_key(&mut message)?;
            let mut field = message;
            skip_field(wire_type, tag, &mut message, DecodeContext::default())?;
            if tag == wanted {
                check_wire_type(WireType::LengthDelimited, wire_type)?;
                return decode_varint(&mut field).map(|length| Some(&field[..length as usize]));
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || next().transpose())
}

fn owner(message: &[u8]) -> Result<&[u8], DecodeError> {
    parts(message, OWNER_TAG).try_fold(&[][..], |_, later| later)
}

pub(crate) fn write_part(message: &mut Vec<u8>, tag: u32, part: &[u8]) {
    encode_key(tag, WireType::LengthDelimited, message);
    encode_varint(part.len() as u64, message);
    message.extend(part);
}

/// A `TracesData`.
fn encode_stored<'a>(resource: &[u8], scope: &[u8], spans: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let (mut of_scope, mut of_resource, mut all) = (Vec::new(), Vec::new(), Vec::new());
    for (message, owner) in [(&mut of_scope, scope), (&mut of_resource, resource)] {
        if !owner.is_empty() {
            write_part(message, OWNER_TAG, owner);
        }
    }
    spans.for_each(|span| write_part(&mut of_scope, PARTS_TAG, span));
    write_part(&mut of_resource, PARTS_TAG, &of_scope);
    write_part(&mut all, OWNER_TAG, &of_resource);
    all
}

fn malformed(cause: impl ToString) -> Unusable {
    Unusable::Malformed(cause.to_string())
}

fn small<T: Message + Default>(bytes: &[u8], what: &str) -> Result<T, String> {
    if bytes.len() > SPAN_BYTES_MAX {
        return Err(format!("a {what} may take up to {SPAN_BYTES_MAX} bytes"));
    }
    T::decode(bytes).map_err(|cause| cause.to_string())
}

/// What decoding a usual request takes. The end of a gzip member states its length, which is only a hint here.
pub(crate) fn likely_bytes(body: &[u8], is_gzip: bool) -> usize {
    let stated = body.last_chunk().filter(|_| is_gzip).map(|&end| BODY_BYTES_MAX.min(u32::from_le_bytes(end) as usize));
    body.len() + stated.map_or(body.len(), |plain_bytes| 2 * plain_bytes)
}

fn check_ids(span: Span) -> Result<Span, String> {
    let is_id = |id: &[u8], length| id.len() == length && id.iter().any(|&byte| byte != 0);
    let is_sound = is_id(&span.trace_id, 16) && is_id(&span.span_id, 8) && matches!(span.parent_span_id.len(), 0 | 8);
    if is_sound { Ok(span) } else { Err("a trace id must have 16 bytes and a span id 8, not all of them zero".into()) }
}

/// Decodes each level alone, as it was checked. Decoded as one message, a deeply nested value would pass the limit on depth.
pub(crate) fn decode_stored(entry: &[u8]) -> Result<TracesData, DecodeError> {
    let of_scope = |message| {
        let spans = parts(message, PARTS_TAG).map(|span| Span::decode(span?)).collect::<Result<_, _>>()?;
        Ok(ScopeSpans { scope: Some(InstrumentationScope::decode(owner(message)?)?), spans, ..ScopeSpans::default() })
    };
    let of_resource = |message| {
        let scope_spans = parts(message, PARTS_TAG).map(|it| of_scope(it?)).collect::<Result<_, DecodeError>>()?;
        Ok(ResourceSpans {
            resource: Some(Resource::decode(owner(message)?)?),
            scope_spans,
            ..ResourceSpans::default()
        })
    };
    let resource_spans = parts(entry, OWNER_TAG).map(|it| of_resource(it?)).collect::<Result<_, DecodeError>>()?;
    Ok(TracesData { resource_spans })
}

pub(crate) fn count_stored_spans(entry: &[u8]) -> Result<u64, DecodeError> {
    let mut count = 0;
    for of_resource in parts(entry, OWNER_TAG) {
        for of_scope in parts(of_resource?, PARTS_TAG) {
            count += parts(of_scope?, PARTS_TAG).try_fold(0, |count, span| span.map(|_| count + 1))?;
        }
    }
    Ok(count)
}

impl Contents {
    pub fn decode(body: Bytes, encoding: Encoding, is_gzip: bool) -> Result<Contents, Unusable> {
        Self::decode_within(body, encoding, is_gzip, Reservation::default())
    }

    /// The reservation grows if it must, and what is spare of it is given back at the end.
    pub(crate) fn decode_within(
        mut body: Bytes,
        encoding: Encoding,
        is_gzip: bool,
        memory: Reservation,
    ) -> Result<Contents, Unusable> {
        let bytes_max = if encoding == Encoding::Json { JSON_BYTES_MAX } else { BODY_BYTES_MAX };
        let mut contents = Contents { memory, working_bytes: body.len(), ..Contents::default() };
        if is_gzip {
            body = contents.unpack(&body, bytes_max + 1)?.into();
        }
        let mut json_complaint = None;
        if body.len() > bytes_max {
            return Err(Unusable::TooLarge(bytes_max));
        } else if encoding == Encoding::Json && !body.is_empty() {
            contents.reserve(body.len() * TRANSCODING_BYTES_PER_BYTE)?;
            let transcoded = transcode(&String::from_utf8_lossy(&body)).map_err(malformed)?;
            (body, json_complaint) = (transcoded.protobuf.into(), transcoded.complaint);
        }
        contents.working_bytes = body.len();
        for of_resource in parts(&body, OWNER_TAG) {
            let of_resource = of_resource.map_err(malformed)?;
            let encoded = owner(of_resource).map_err(malformed)?;
            contents.reserve_to_decode(Kind::Resource, encoded)?;
            let resource = small(encoded, "resource").map(|resource| Request::names_in(&resource));
            for of_scope in parts(of_resource, PARTS_TAG) {
                contents.add(encoded, resource.as_ref(), of_scope.map_err(malformed)?)?;
            }
        }
        drop(body);
        contents.memory.try_resize(contents.bytes + contents.bytes / 2)?;
        Ok(Contents { complaint: json_complaint.unwrap_or(contents.complaint), ..contents })
    }

    /// For all that it holds, and for so many bytes that it needs for a moment.
    fn reserve(&mut self, passing_bytes: usize) -> Result<(), Shortage> {
        let bytes = self.bytes + self.working_bytes + passing_bytes;
        if bytes > self.memory.bytes() { self.memory.try_resize(bytes + bytes / 32) } else { Ok(()) }
    }

    fn reserve_to_decode(&mut self, kind: Kind, message: &[u8]) -> Result<(), Shortage> {
        match (WEIGHED_BYTES_MIN..=SPAN_BYTES_MAX).contains(&message.len()) {
            true => self.reserve(2 * kind.decoded_bytes(message)),
            false => Ok(()),
        }
    }

    fn unpack(&mut self, packed: &[u8], bytes_max: usize) -> Result<Vec<u8>, Unusable> {
        let (mut plain, mut reader) = (Vec::new(), flate2::read::MultiGzDecoder::new(packed).take(bytes_max as u64));
        loop {
            // A list that grows is there twice for a moment.
            self.reserve(2 * plain.len() + UNPACKED_AT_ONCE_BYTES)?;
            if reader.by_ref().take(UNPACKED_AT_ONCE_BYTES as u64).read_to_end(&mut plain).map_err(malformed)? == 0 {
                return Ok(plain);
            }
        }
    }

    fn add(
        &mut self,
        encoded_resource: &[u8],
        resource: Result<&Resource, &String>,
        of_scope: &[u8],
    ) -> Result<(), Unusable> {
        let scope = owner(of_scope).map_err(malformed)?;
        self.reserve_to_decode(Kind::Scope, scope)?;
        let resource = small::<InstrumentationScope>(scope, "scope").and(resource.map_err(String::clone));
        let mut spans = Vec::new();
        for bytes in parts(of_scope, PARTS_TAG) {
            let bytes = bytes.map_err(malformed)?;
            self.reserve_to_decode(Kind::Span, bytes)?;
            let (resource, span) = match resource.clone().and_then(|it| Ok((it, check_ids(small(bytes, "span")?)?))) {
                Ok(both) => both,
                Err(complaint) => {
                    (self.rejected, self.complaint) = (self.rejected + 1, complaint);
                    continue;
                }
            };
            self.working_bytes += LISTED_SPAN_BYTES;
            self.reserve(0)?;
            // Only a first request is stored with its names, and they may be long.
            let nameless = Resource::default();
            let request = Request::of(if Request::is_indexed(&span) { resource } else { &nameless }, &span);
            (self.spans, self.start_ns) = (self.spans + 1, self.start_ns.union(Bounds::at(request.start_ns)));
            spans.push((request.trace.0, bytes));
            if Request::is_indexed(&span) {
                let value = postcard::to_stdvec(&request).expect("a request serializes");
                self.grow(self.bytes + value.len())?;
                self.roots.push(Entry { key: root_key(request.start_ns), value });
            }
        }
        spans.sort_by_key(|&(trace, _)| trace);
        // An entry is unpacked whole, so it ends at the size of a page. It is never mostly a copy of its resource.
        let (entry_bytes_max, mut entry_bytes) = (PAGE_BYTES.max(encoded_resource.len() + scope.len()), 0);
        let share_entry = |(trace, span): &(u128, &[u8]), next: &(u128, &[u8])| {
            let is_shared = *trace == next.0 && entry_bytes + span.len() < entry_bytes_max;
            entry_bytes = if is_shared { entry_bytes + span.len() } else { 0 };
            is_shared
        };
        for spans in spans.chunk_by(share_entry) {
            let (key, value) = (spans[0].0, encode_stored(encoded_resource, scope, spans.iter().map(|it| it.1)));
            self.grow(self.bytes + value.len())?;
            self.traces.push(Entry { key, value });
        }
        self.working_bytes -= spans.len() * LISTED_SPAN_BYTES;
        Ok(())
    }

    fn grow(&mut self, bytes: usize) -> Result<(), Unusable> {
        self.bytes = bytes + size_of::<Entry>();
        if self.bytes > CONTENTS_BYTES_MAX { Err(Unusable::TooLarge(CONTENTS_BYTES_MAX)) } else { Ok(self.reserve(0)?) }
    }

    pub(crate) fn absorb(&mut self, other: Contents) {
        self.traces.extend(other.traces);
        self.roots.extend(other.roots);
        (self.spans, self.start_ns) = (self.spans + other.spans, self.start_ns.union(other.start_ns));
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::io::Write;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use reqpath_otlp::proto::common::v1::{AnyValue, ArrayValue, any_value};
    use reqpath_otlp::text;

    use super::*;

    const JSON: &str = r#"{"unknown":1,"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"cart"}}]},
        "scopeSpans":[{"scope":{"name":"flask"},"spans":[{"traceId":"5B8EFFF798038103d269b633813fc60c","spanId":"EEE19B7EC3C1B174",
        "name":"GET /","kind":2,"startTimeUnixNano":"1544712660000000000","endTimeUnixNano":1544712661000000000,"later":{"a":[]},
        "attributes":[{"key":"client.port","value":{"intValue":"4711"}}],"status":{"code":2}}]}]}]}"#;

    pub fn request(resource_bytes: usize, spans: impl Iterator<Item = Span>) -> Vec<u8> {
        let resource =
            Some(Resource { attributes: vec![text("a", "b".repeat(resource_bytes))], ..Resource::default() });
        let scope_spans = vec![ScopeSpans { spans: spans.collect(), ..ScopeSpans::default() }];
        TracesData { resource_spans: vec![ResourceSpans { resource, scope_spans, schema_url: String::new() }] }
            .encode_to_vec()
    }

    pub fn span(trace: u128, name: &str) -> Span {
        Span { trace_id: trace.to_be_bytes().into(), span_id: vec![1; 8], name: name.into(), ..Span::default() }
    }

    pub fn gzip(bytes: &[u8]) -> Bytes {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap().into()
    }

    #[test]
    fn json_is_read_as_the_specification_writes_it() {
        let contents = Contents::decode(gzip(JSON.as_bytes()), Encoding::Json, true).unwrap();
        let root: Request = postcard::from_bytes(&contents.roots[0].value).unwrap();
        assert_eq!((contents.traces[0].key, root.peer_port), (0x5b8efff798038103d269b633813fc60c, Some(4711)));
        assert_eq!((root.service.as_deref(), root.end_ns - root.start_ns), (Some("cart"), 1_000_000_000));
        for (body, encoding) in [("{}", Encoding::Json), ("", Encoding::Json), ("", Encoding::Protobuf)] {
            assert_eq!(Contents::decode(body.into(), encoding, false).unwrap().spans, 0);
        }
    }

    #[test]
    fn an_unsound_span_is_rejected_alone() {
        let long = "x".repeat(SPAN_BYTES_MAX);
        let mut body =
            request(1, [span(1, "kept"), span(0, "no id"), span(2, &long), span(3, "é"), span(1, "also")].into_iter());
        let accent = body.windows(2).rposition(|pair| pair == "é".as_bytes()).unwrap();
        body[accent] = 0xff;
        let contents = Contents::decode(body.into(), Encoding::Protobuf, false).unwrap();
        assert_eq!((contents.spans, contents.rejected, contents.traces.len()), (2, 3, 1));
        assert_eq!(contents.traces[0].value, request(1, [span(1, "kept"), span(1, "also")].into_iter()));
    }

    #[test]
    fn a_span_with_deeply_nested_values_is_either_rejected_or_readable() {
        let mut attribute = text("k", "v");
        for _ in 0..60 {
            let array = any_value::Value::ArrayValue(ArrayValue { values: Vec::from_iter(attribute.value) });
            attribute.value = Some(AnyValue { value: Some(array) });
            let body = request(1, [Span { attributes: vec![attribute.clone()], ..span(1, "deep") }].into_iter());
            let contents = Contents::decode(body.into(), Encoding::Protobuf, false).unwrap();
            assert_eq!(contents.read_back().map(|spans| spans.len() as u64), Ok(1 - contents.rejected));
        }
    }

    #[test]
    fn what_grows_too_large_is_refused() {
        let too_large = |body, is_gzip| Contents::decode(body, Encoding::Protobuf, is_gzip).unwrap_err();
        assert_eq!(too_large(gzip(&vec![0; BODY_BYTES_MAX + 1]), true), Unusable::TooLarge(BODY_BYTES_MAX));
        let repeated = request(200_000, (1..1_000).map(|trace| span(trace, "")));
        assert_eq!(too_large(repeated.into(), false), Unusable::TooLarge(CONTENTS_BYTES_MAX));
    }

    #[test]
    fn a_large_trace_is_cut_into_entries_of_about_a_page() {
        let spans = (1..=3_000_u64).map(|id| Span { span_id: id.to_be_bytes().into(), ..span(1, &"x".repeat(1_000)) });
        let contents = Contents::decode(request(1, spans).into(), Encoding::Protobuf, false).unwrap();
        assert!(contents.traces.len() < 30 && contents.traces.iter().all(|it| it.value.len() < PAGE_BYTES + 2_000));
        assert_eq!(contents.read_back().unwrap().len(), 3_000);
    }

    #[test]
    fn empty_spans_take_no_memory() {
        let json = format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{}{{}}]}}]}}]}}"#, "{},".repeat(99_999));
        let protobuf = request(1, (0..100_000).map(|_| Span::default()));
        for (body, encoding) in [(Bytes::from(json), Encoding::Json), (protobuf.into(), Encoding::Protobuf)] {
            let decode = || assert_eq!(Contents::decode(body.clone(), encoding, false).unwrap().rejected, 100_000);
            assert!(allocation_counter::measure(decode).bytes_max < 2 * body.len() as u64);
        }
    }

    /// A short, seeded form of `fuzz/targets/request.rs`.
    #[test]
    fn whatever_is_taken_can_be_read_back() {
        let (mut random, mut taken) = (SmallRng::seed_from_u64(1), 0);
        let protobuf =
            request(9, (1..4).map(|trace| Span { kind: 2, attributes: vec![text("k", "v")], ..span(trace, "a") }));
        for (body, encoding) in [(JSON.as_bytes(), Encoding::Json), (&protobuf, Encoding::Protobuf)].repeat(10_000) {
            let mut body = body.to_vec();
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..body.len());
                if random.random() { body[at] = random.random() } else { _ = body.remove(at) }
            }
            for entry in Contents::decode(body.into(), encoding, false).into_iter().flat_map(|it| it.traces) {
                taken += TracesData::decode(&*entry.value).unwrap().resource_spans.len();
            }
        }
        assert!(taken > 3_000, "{taken}");
    }
}
