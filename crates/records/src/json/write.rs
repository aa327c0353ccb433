//! Writes structs, lists and their plain values, without searching each field's name for what needs escaping.

use serde::Serialize;
use serde::ser::{Impossible, SerializeMap, SerializeSeq, SerializeStruct, Serializer};

use super::{Unusual, plain_length};

type Result<T = ()> = std::result::Result<T, Unusual>;
type Never = Impossible<(), Unusual>;

pub(super) struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    #[inline(always)]
    fn put(self, text: &str) -> Result {
        self.0.extend_from_slice(text.as_bytes());
        Ok(())
    }

    fn leave_to_serde_json(self, value: impl Serialize) -> Result {
        serde_json::to_writer(self.0, &value).map_err(|_| Unusual)
    }

    /// Every item is followed by a comma, so the last has one too many.
    #[inline(always)]
    fn close(self, bracket: &str) -> Result {
        self.0.pop_if(|last| *last == b',');
        self.put(bracket)
    }
}

macro_rules! integers {
    ($($method:ident($type:ty))*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result {
            self.put(itoa::Buffer::new().format(value))
        }
    )*};
}

macro_rules! unusual {
    ($($method:ident $(<$value:ident>)? ($($argument:ty),*) -> $result:ty;)*) => {$(
        fn $method $(<$value: ?Sized + Serialize>)? (self, $(_: $argument),*) -> Result<$result> {
            Err(Unusual)
        }
    )*};
}

impl Serializer for Writer<'_> {
    type Ok = ();
    type Error = Unusual;
    type SerializeSeq = Self;
    type SerializeStruct = Self;
    type SerializeTuple = Never;
    type SerializeTupleStruct = Never;
    type SerializeTupleVariant = Never;
    type SerializeMap = Self;
    type SerializeStructVariant = Never;

    integers! {
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
    }

    unusual! {
        serialize_char(char) -> ();
        serialize_bytes(&[u8]) -> ();
        serialize_unit() -> ();
        serialize_unit_struct(&'static str) -> ();
        serialize_newtype_struct<T>(&'static str, &T) -> ();
        serialize_newtype_variant<T>(&'static str, u32, &'static str, &T) -> ();
        serialize_tuple(usize) -> Never;
        serialize_tuple_struct(&'static str, usize) -> Never;
        serialize_tuple_variant(&'static str, u32, &'static str, usize) -> Never;
        serialize_struct_variant(&'static str, u32, &'static str, usize) -> Never;
    }

    #[inline]
    fn serialize_bool(self, value: bool) -> Result {
        if value { self.put("true") } else { self.put("false") }
    }

    fn serialize_f32(self, value: f32) -> Result {
        self.leave_to_serde_json(value)
    }

    fn serialize_f64(self, value: f64) -> Result {
        self.leave_to_serde_json(value)
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Result {
        if plain_length(text.as_bytes()) < text.len() {
            return self.leave_to_serde_json(text);
        }
        self.0.push(b'"');
        self.0.extend_from_slice(text.as_bytes());
        self.put("\"")
    }

    #[inline]
    fn serialize_none(self) -> Result {
        self.put("null")
    }

    #[inline]
    fn serialize_some<T: ?Sized + Serialize>(self, value: &T) -> Result {
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit_variant(self, _: &'static str, _: u32, variant: &'static str) -> Result {
        self.serialize_str(variant)
    }

    #[inline]
    fn serialize_seq(self, _: Option<usize>) -> Result<Self> {
        self.0.push(b'[');
        Ok(self)
    }

    #[inline]
    fn serialize_map(self, _: Option<usize>) -> Result<Self> {
        self.serialize_struct("", 0)
    }

    #[inline]
    fn serialize_struct(self, _: &'static str, _: usize) -> Result<Self> {
        self.0.push(b'{');
        Ok(self)
    }
}

impl SerializeSeq for Writer<'_> {
    type Ok = ();
    type Error = Unusual;

    #[inline(always)]
    fn serialize_element<T: ?Sized + Serialize>(&mut self, value: &T) -> Result {
        value.serialize(Writer(self.0))?;
        Writer(self.0).put(",")
    }

    fn end(self) -> Result {
        self.close("]")
    }
}

/// A struct with a flattened field is written as a map.
impl SerializeMap for Writer<'_> {
    type Ok = ();
    type Error = Unusual;

    #[inline(always)]
    fn serialize_key<T: ?Sized + Serialize>(&mut self, key: &T) -> Result {
        let start = self.0.len();
        key.serialize(Writer(self.0))?;
        if self.0[start] == b'"' { Writer(self.0).put(":") } else { Err(Unusual) }
    }

    #[inline(always)]
    fn serialize_value<T: ?Sized + Serialize>(&mut self, value: &T) -> Result {
        self.serialize_element(value)
    }

    fn end(self) -> Result {
        self.close("}")
    }
}

impl SerializeStruct for Writer<'_> {
    type Ok = ();
    type Error = Unusual;

    #[inline(always)]
    fn serialize_field<T: ?Sized + Serialize>(&mut self, name: &'static str, value: &T) -> Result {
        debug_assert_eq!(plain_length(name.as_bytes()), name.len());
        self.0.push(b'"');
        self.0.extend_from_slice(name.as_bytes());
        self.0.extend_from_slice(b"\":");
        self.serialize_element(value)
    }

    fn end(self) -> Result {
        self.close("}")
    }
}
