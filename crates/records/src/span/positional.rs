//! A span's form under serde, for checkpoints and other positional encodings.
//!
//! Facts ride in a further variant of the kind. So a span without any has the bytes that every release reads.

use serde::{Deserialize, Serialize};

use crate::wire::{Reader, Writer};
use crate::{DecodeError, Endpoint, Facts, Instance, Kind, Name, Span, SpanId};

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindAndFacts {
    Server,
    Client,
    WithFacts(Kind, Vec<u8>),
}

macro_rules! positional {
    ($($before:ident: $before_type:ty),*; kind; $($after:ident: $after_type:ty),*) => {
        #[derive(Serialize, Deserialize)]
        pub(super) struct Positional {
            $($before: $before_type,)*
            kind: KindAndFacts,
            $($after: $after_type,)*
        }

        impl From<Span> for Positional {
            fn from(span: Span) -> Self {
                Positional { kind: KindAndFacts::of(&span), $($before: span.$before,)* $($after: span.$after,)* }
            }
        }

        impl Positional {
            fn span(&self, kind: Kind) -> Span {
                Span { kind, shares: None, facts: Facts::default(), $($before: self.$before,)* $($after: self.$after,)* }
            }
        }
    };
}

positional! {
    id: SpanId, ordinal: u64, instance: Instance; kind; method: Name, start_ns: i64, end_ns: Option<i64>,
    local: Endpoint, peer: Endpoint, seq: u32, status: u16, error: Option<bool>, opaque: bool,
    req_bytes: u32, resp_bytes: u32, thread: u32, end_thread: u32
}

impl KindAndFacts {
    fn of(span: &Span) -> Self {
        match (span.facts.is_empty(), span.kind) {
            (true, Kind::Server) => Self::Server,
            (true, Kind::Client) => Self::Client,
            (false, kind) => {
                let mut facts = Writer::default();
                span.facts.write(span.id, &mut facts);
                Self::WithFacts(kind, facts.0)
            }
        }
    }
}

impl TryFrom<Positional> for Span {
    type Error = DecodeError;

    fn try_from(fields: Positional) -> Result<Span, DecodeError> {
        match &fields.kind {
            KindAndFacts::Server => Ok(fields.span(Kind::Server)),
            KindAndFacts::Client => Ok(fields.span(Kind::Client)),
            KindAndFacts::WithFacts(kind, facts) => {
                let mut span = fields.span(*kind);
                span.read_facts(&mut Reader(facts)).map(|()| span)
            }
        }
    }
}
