//! The facts that have few values, each with its tag.

use std::hash::BuildHasher;
use std::num::NonZeroU32;

use super::{Facts, Intern};
use crate::flags::{Flag, Flags};
use crate::wire::{Reader, Writer};
use crate::{Chance, DecodeError, Endpoint, Exchange, Kin, Labels, Name, Outcome, Protocol, Rule, Strains, Unproven};

/// The value of a field that has few, which formats keep in a dictionary.
trait Repeats: Copy {
    /// Writes nothing if it is absent.
    fn write_section(self, tag: usize, out: &mut Writer);
    fn read(input: &mut Reader, intern: Intern) -> Result<Self, DecodeError>;
    /// Equal for equal values.
    fn summary(self) -> u64;
}

impl<T: Repeats> Repeats for Option<T> {
    #[inline(always)]
    fn write_section(self, tag: usize, out: &mut Writer) {
        self.into_iter().for_each(|value| value.write_section(tag, out));
    }

    #[inline(always)]
    fn read(input: &mut Reader, intern: Intern) -> Result<Self, DecodeError> {
        T::read(input, intern).map(Some)
    }

    #[inline(always)]
    fn summary(self) -> u64 {
        self.map_or(0, T::summary)
    }
}

macro_rules! repeats_as_byte {
    ($($word:ty),*) => {$(
        impl Repeats for $word {
            #[inline(always)]
            fn write_section(self, tag: usize, out: &mut Writer) {
                out.byte_section(tag, self as u8);
            }

            #[inline(always)]
            fn read(input: &mut Reader, _: Intern) -> Result<Self, DecodeError> {
                Ok(input.take(1)?[0].into())
            }

            #[inline(always)]
            fn summary(self) -> u64 {
                self as u64 + 1
            }
        }
    )*};
}
repeats_as_byte!(Protocol, Outcome, Exchange, Rule, Kin);

impl Repeats for Chance {
    #[inline(always)]
    fn write_section(self, tag: usize, out: &mut Writer) {
        out.byte_section(tag, self.percent());
    }

    #[inline(always)]
    fn read(input: &mut Reader, _: Intern) -> Result<Self, DecodeError> {
        Ok(Chance::of_percent(input.take(1)?[0]))
    }

    #[inline(always)]
    fn summary(self) -> u64 {
        u64::from(self.percent()) + 1
    }
}

impl<Word: Flag> Repeats for Flags<Word> {
    #[inline(always)]
    fn write_section(self, tag: usize, out: &mut Writer) {
        if !self.is_empty() {
            out.byte_section(tag, self.0);
        }
    }

    #[inline(always)]
    fn read(input: &mut Reader, _: Intern) -> Result<Self, DecodeError> {
        Ok(Flags::of_bits(input.take(1)?[0]))
    }

    #[inline(always)]
    fn summary(self) -> u64 {
        self.0.into()
    }
}

impl Repeats for Option<NonZeroU32> {
    #[inline(always)]
    fn write_section(self, tag: usize, out: &mut Writer) {
        self.into_iter().for_each(|check| out.section(tag, |out| out.number(check.get().into())));
    }

    #[inline(always)]
    fn read(input: &mut Reader, _: Intern) -> Result<Self, DecodeError> {
        input.number().map(|check| NonZeroU32::new(check as u32))
    }

    #[inline(always)]
    fn summary(self) -> u64 {
        self.map_or(0, |check| check.get().into())
    }
}

impl Repeats for Endpoint {
    fn write_section(self, tag: usize, out: &mut Writer) {
        out.section(tag, |out| out.endpoint(self));
    }

    fn read(input: &mut Reader, _: Intern) -> Result<Self, DecodeError> {
        input.endpoint()
    }

    fn summary(self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one(self)
    }
}

impl Repeats for Name {
    fn write_section(self, tag: usize, out: &mut Writer) {
        out.section(tag, |out| out.name(self));
    }

    fn read(input: &mut Reader, intern: Intern) -> Result<Self, DecodeError> {
        intern(input.text()?)
    }

    #[inline(always)]
    fn summary(self) -> u64 {
        self.stable_hash()
    }
}

impl Repeats for Labels {
    fn write_section(self, tag: usize, out: &mut Writer) {
        self.name().write_section(tag, out);
    }

    fn read(input: &mut Reader, intern: Intern) -> Result<Self, DecodeError> {
        Name::read(input, intern).map(Labels::of_name)
    }

    #[inline(always)]
    fn summary(self) -> u64 {
        self.name().summary()
    }
}

macro_rules! repeating {
    ($($tag:literal => $field:ident: $type:ty,)*) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub(super) struct Repeating {
            $($field: $type,)*
        }

        impl Repeating {
            #[inline(always)]
            pub fn of(facts: &Facts) -> Self {
                Repeating { $($field: facts.$field,)* }
            }

            #[inline(always)]
            pub fn set(&self, facts: &mut Facts) {
                $(facts.$field = self.$field;)*
            }

            #[inline(always)]
            pub fn is_empty(&self) -> bool {
                $((self.$field == <$type>::default()))&*
            }

            #[inline(always)]
            pub fn summary(&self) -> u64 {
                0 $(^ self.$field.summary().rotate_left(5 * $tag))*
            }

            #[inline(always)]
            pub fn write(&self, out: &mut Writer) {
                $(self.$field.write_section($tag, out);)*
            }

            #[inline(always)]
            pub fn read(&mut self, tag: usize, section: &mut Reader, intern: Intern) -> Result<(), DecodeError> {
                match tag {
                    $($tag => self.$field = Repeats::read(section, intern)?,)*
                    _ => {}
                }
                Ok(())
            }
        }
    };
}

repeating! {
    0 => protocol: Option<Protocol>,
    1 => outcome: Option<Outcome>,
    2 => exchange: Option<Exchange>,
    3 => observed_by: Option<Rule>,
    4 => real_peer: Option<Endpoint>,
    5 => statement: Option<Name>,
    6 => labels: Option<Labels>,
    7 => observed_as: Option<Kin>,
    8 => observed_chance: Option<Chance>,
    9 => unproven: Unproven,
    10 => key_check: Option<NonZeroU32>,
    11 => strain: Strains,
}
