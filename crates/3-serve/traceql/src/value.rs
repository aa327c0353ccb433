//! What a field or an expression gives.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Value<'a> {
    /// The span has no such field.
    #[default]
    Nil,
    Bool(bool),
    Int(i64),
    Float(f64),
    /// In nanoseconds.
    Duration(i64),
    Text(Cow<'a, str>),
    Status(Status),
    Kind(SpanKind),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    Bool,
    Int,
    Float,
    Duration,
    Text,
    Status,
    Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    Unset,
    Ok,
    Error,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpanKind {
    Unspecified,
    Internal,
    Server,
    Client,
    Producer,
    Consumer,
}

/// The values that are written as bare words.
pub(crate) const KEYWORDS: [(&str, Value<'static>); 12] = [
    ("nil", Value::Nil),
    ("true", Value::Bool(true)),
    ("false", Value::Bool(false)),
    ("unset", Value::Status(Status::Unset)),
    ("ok", Value::Status(Status::Ok)),
    ("error", Value::Status(Status::Error)),
    ("unspecified", Value::Kind(SpanKind::Unspecified)),
    ("internal", Value::Kind(SpanKind::Internal)),
    ("server", Value::Kind(SpanKind::Server)),
    ("client", Value::Kind(SpanKind::Client)),
    ("producer", Value::Kind(SpanKind::Producer)),
    ("consumer", Value::Kind(SpanKind::Consumer)),
];

impl Type {
    pub fn is_number(self) -> bool {
        matches!(self, Type::Int | Type::Float | Type::Duration)
    }

    /// As Tempo's API names it.
    pub fn word(self) -> &'static str {
        match self {
            Type::Bool => "bool",
            Type::Int => "int",
            Type::Float => "float",
            Type::Duration => "duration",
            Type::Text => "string",
            Type::Status | Type::Kind => "keyword",
        }
    }

    pub(crate) fn described(self) -> &'static str {
        match self {
            Type::Bool => "true or false",
            Type::Int | Type::Float => "a number",
            Type::Duration => "a duration",
            Type::Text => "text",
            Type::Status => "a status (error, ok or unset)",
            Type::Kind => "a kind (server, client, producer or consumer)",
        }
    }
}

impl Value<'_> {
    pub fn kind(&self) -> Option<Type> {
        Some(match self {
            Value::Nil => return None,
            Value::Bool(_) => Type::Bool,
            Value::Int(_) => Type::Int,
            Value::Float(_) => Type::Float,
            Value::Duration(_) => Type::Duration,
            Value::Text(_) => Type::Text,
            Value::Status(_) => Type::Status,
            Value::Kind(_) => Type::Kind,
        })
    }

    pub fn is_nil(&self) -> bool {
        matches!(self, Value::Nil)
    }

    pub fn as_text(&self) -> Option<&str> {
        if let Value::Text(text) = self { Some(text) } else { None }
    }

    /// A duration gives its nanoseconds, here and in [`as_number`](Self::as_number).
    pub fn as_whole(&self) -> Option<i64> {
        if let Value::Int(whole) | Value::Duration(whole) = *self { Some(whole) } else { None }
    }

    #[inline]
    pub fn as_number(&self) -> Option<f64> {
        if let Value::Float(number) = *self { Some(number) } else { self.as_whole().map(|whole| whole as f64) }
    }

    /// As a query writes it.
    pub fn literal(&self) -> String {
        let quoted = |text: &str| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
        self.as_text().map_or_else(|| self.to_string(), quoted)
    }

    pub(crate) fn borrowed(&self) -> Value<'_> {
        self.as_text().map_or_else(|| self.clone(), |text| Value::Text(text.into()))
    }

    /// `None` if either is missing or their types differ. Unequal keywords have no true order.
    #[inline]
    pub(crate) fn order(&self, other: &Value) -> Option<Ordering> {
        match (self, other) {
            (Value::Text(text), Value::Text(other)) => Some(text.cmp(other)),
            (Value::Bool(flag), Value::Bool(other)) => Some(flag.cmp(other)),
            (Value::Status(status), Value::Status(other)) => Some((*status as u8).cmp(&(*other as u8))),
            (Value::Kind(kind), Value::Kind(other)) => Some((*kind as u8).cmp(&(*other as u8))),
            (Value::Int(whole) | Value::Duration(whole), Value::Int(other) | Value::Duration(other)) => {
                Some(whole.cmp(other))
            }
            _ => self.as_number()?.partial_cmp(&other.as_number()?),
        }
    }

    /// The same on every node. For text it equals `Name::stable_hash`.
    pub(crate) fn fingerprint(&self) -> u64 {
        match *self {
            Value::Text(ref text) => xxh3_64(text.as_bytes()),
            Value::Nil => 0x9e37_79b9_7f4a_7c15,
            Value::Bool(flag) => flag.into(),
            Value::Int(whole) | Value::Duration(whole) => whole as u64,
            Value::Float(number) => number.to_bits(),
            Value::Status(status) => status as u64,
            Value::Kind(kind) => kind as u64,
        }
    }
}

/// Text has no quotes.
impl fmt::Display for Value<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Text(text) => f.write_str(text),
            Value::Int(whole) => write!(f, "{whole}"),
            Value::Float(number) => write!(f, "{number}"),
            Value::Duration(ns) => {
                write!(f, "{}{:?}", if *ns < 0 { "-" } else { "" }, Duration::from_nanos(ns.unsigned_abs()))
            }
            keyword => f.write_str(KEYWORDS.iter().find(|it| it.1 == *keyword).map_or("", |it| it.0)),
        }
    }
}

macro_rules! convert {
    ($($from:ty => |$it:ident| $to:expr,)*) => {
        $(impl From<$from> for Value<'static> {
            #[inline]
            fn from($it: $from) -> Self {
                $to
            }
        })*
    };
}

convert! {
    bool => |it| Value::Bool(it),
    u16 => |it| Value::Int(it.into()),
    u32 => |it| Value::Int(it.into()),
    i32 => |it| Value::Int(it.into()),
    i64 => |it| Value::Int(it),
    // A confidence of 0.9 must equal the 0.9 of a query.
    f32 => |it| Value::Float((f64::from(it) * 1e6).round() / 1e6),
    &'static str => |it| Value::Text(it.into()),
    String => |it| Value::Text(it.into()),
    reqpath_records::Name => |it| Value::Text(it.as_str().into()),
    std::net::IpAddr => |it| it.to_string().into(),
    Status => |it| Value::Status(it),
    SpanKind => |it| Value::Kind(it),
}

impl<T: Into<Value<'static>>> From<Option<T>> for Value<'static> {
    #[inline]
    fn from(it: Option<T>) -> Self {
        it.map_or(Value::Nil, Into::into)
    }
}
