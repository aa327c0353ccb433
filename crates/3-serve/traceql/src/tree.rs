//! A trace as a query sees it.

use std::cell::OnceCell;

use reqpath_records::{PlacedSpan, Protocol, Trace};

/// From this confidence on, a link or a trace is called sure.
pub const SURE_MIN: f32 = 0.9;

/// Keeps what is worked out about the whole trace.
pub struct Tree<'a> {
    pub trace: &'a Trace,
    nesting: OnceCell<Vec<Nest>>,
}

/// A span's numbers in a depth-first walk that counts from one, on its way down and on its way up.
#[derive(Clone, Copy, Default)]
pub(crate) struct Nest {
    pub left: u32,
    pub right: u32,
    pub children: u32,
}

/// One span of a tree.
pub struct Node<'a> {
    pub(crate) trace: &'a Trace,
    tree: &'a Tree<'a>,
    pub(crate) index: usize,
    pub(crate) placed: &'a PlacedSpan,
    pub(crate) protocol: OnceCell<Option<Protocol>>,
}

impl<'a> Tree<'a> {
    pub fn new(trace: &'a Trace) -> Self {
        Tree { trace, nesting: OnceCell::new() }
    }

    #[inline]
    pub fn node(&self, index: usize) -> Node<'_> {
        Node { trace: self.trace, tree: self, index, placed: &self.trace.spans[index], protocol: OnceCell::new() }
    }

    /// Whether its links may be wrong, or some of its spans missing.
    pub fn is_unsure(&self) -> bool {
        let links = self.trace.spans.iter().filter_map(|placed| Some(placed.inference.as_ref()?.confidence));
        !self.trace.is_complete() || self.trace.confidence.into_iter().chain(links).any(|it| it < SURE_MIN)
    }

    fn nesting(&self) -> &[Nest] {
        self.nesting.get_or_init(|| {
            let spans = &self.trace.spans;
            let (mut nests, mut sizes) = (vec![Nest::default(); spans.len()], vec![1; spans.len()]);
            for (index, placed) in spans.iter().enumerate().rev() {
                if let Some(parent) = placed.parent {
                    sizes[parent as usize] += sizes[index];
                    nests[parent as usize].children += 1;
                }
            }
            // Until all its children are numbered, a span's `right` is the next free number below it.
            for (index, placed) in spans.iter().enumerate() {
                let left = placed.parent.map_or(1, |parent| {
                    let next = &mut nests[parent as usize].right;
                    std::mem::replace(next, *next + 2 * sizes[index])
                });
                (nests[index].left, nests[index].right) = (left, left + 1);
            }
            nests
        })
    }
}

impl Node<'_> {
    pub(crate) fn nest(&self) -> Nest {
        self.tree.nesting()[self.index]
    }

    pub(crate) fn parent_nest(&self) -> Option<Nest> {
        self.placed.parent.map(|parent| self.tree.nesting()[parent as usize])
    }
}
