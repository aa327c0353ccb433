//! What a runtime gives the probes so that they can walk its heap: a layout, and a description of each class.

use std::sync::Arc;

use crate::abi::{Class, Guard, Heap, kind, root};

pub(crate) trait Describe: Send + Sync {
    /// `class` is from an object's header, or from a word that only looked like one. `None` ends a walk.
    fn describe(&self, class: u64) -> Option<Class>;
}

pub(crate) struct Objects {
    pub heap: Heap,
    pub describer: Arc<dyn Describe>,
}

impl PartialEq for Objects {
    fn eq(&self, other: &Self) -> bool {
        self.heap == other.heap
    }
}

impl std::fmt::Debug for Objects {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.heap.fmt(out)
    }
}

/// A line of a runtime's table of classes. It names fields, since their offsets differ between processes.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    kind: u8,
    /// In the order in which they are followed. A version may lack some.
    fields: &'static str,
    own: Option<&'static str>,
    /// A field, and its bits.
    unset: Option<(&'static str, u32)>,
    connection: Option<&'static str>,
    is_made_for_call: bool,
    is_thread: bool,
}

pub(super) const fn step(fields: &'static str) -> Entry {
    Entry {
        kind: kind::STEP,
        fields,
        own: None,
        unset: None,
        connection: None,
        is_made_for_call: false,
        is_thread: false,
    }
}

/// A walk ends there, with the numbers in these fields.
pub(super) const fn end(kind: u8, fields: &'static str) -> Entry {
    Entry { kind, ..step(fields) }
}

impl Entry {
    /// It is a root if this field leads to the call's socket.
    pub const fn channel(self, own: &'static str) -> Entry {
        Entry { own: Some(own), ..self }
    }

    /// It is a root while this field is zero.
    pub const fn task(self, unset: &'static str) -> Entry {
        self.task_without(unset, u32::MAX)
    }

    /// The same while the field lacks these bits.
    pub const fn task_without(self, field: &'static str, bits: u32) -> Entry {
        Entry { unset: Some((field, bits)), ..self.made_for_call() }
    }

    pub const fn thread(self) -> Entry {
        Entry { is_thread: true, ..self }
    }

    /// This field has the id of a served connection.
    pub const fn connection(self, id: &'static str) -> Entry {
        Entry { connection: Some(id), ..self }
    }

    pub const fn made_for_call(self) -> Entry {
        Entry { is_made_for_call: true, ..self }
    }

    /// `None` if the class lacks a field that a root or an end needs.
    pub fn class(&self, offset_of: impl Fn(&str) -> Option<u32>) -> Option<Class> {
        let mut class = Class { kind: self.kind, ..following(self.fields.split_whitespace().filter_map(&offset_of)) };
        class.is_made_for_call = self.is_made_for_call.into();
        class.connection = self.connection.and_then(&offset_of).unwrap_or(0);
        class.root = if self.is_thread { root::THREAD } else { 0 };
        if let Some(own) = self.own {
            (class.root, class.own) = (root::CHANNEL, offset_of(own)?);
        }
        if let Some((unset, mask)) = self.unset {
            (class.root, class.guards[0]) = (root::TASK, Guard { at: offset_of(unset)?, mask, value: 0 });
        }
        (self.kind == kind::STEP || usize::from(class.count) == self.fields.split_whitespace().count()).then_some(class)
    }
}

/// The first few of these references.
pub(super) fn following(offsets: impl IntoIterator<Item = u32>) -> Class {
    let mut class = Class { kind: kind::STEP, ..Class::default() };
    for (field, offset) in class.fields.iter_mut().zip(offsets) {
        (*field, class.count) = (offset, class.count + 1);
    }
    class
}

pub(super) fn array() -> Class {
    Class { kind: kind::ARRAY, ..Class::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_may_lack_a_field_that_is_followed_but_none_that_proves_a_root_or_ends_a_walk() {
        let offset_of = |name: &str| ["stack", "next"].iter().position(|it| *it == name).map(|at| 12 + 4 * at as u32);
        assert_eq!(step("next dep stack").class(offset_of), Some(following([16, 12])));
        for entry in [step("stack").task("result"), step("stack").channel("socket"), end(kind::SOCKET, "fd")] {
            assert_eq!(entry.class(offset_of), None);
        }
    }
}
