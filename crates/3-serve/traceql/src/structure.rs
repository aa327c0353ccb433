//! The operators on a tree's shape. Each is one pass over the spans, since parents come before their children.

use reqpath_records::PlacedSpan;

use crate::mask::Mask;
use crate::{Mode, Relation};

pub(crate) fn relate(spans: &[PlacedSpan], mut left: Mask, relation: Relation, mode: Mode, mut right: Mask) -> Mask {
    let related = relatives(spans, &left, relation);
    match mode {
        Mode::Negated => right.remove_all(&related),
        Mode::Plain => right.keep_all(&related),
        Mode::Union => {
            left.keep_all(&relatives(spans, &right, inverse(relation)));
            right.keep_all(&related);
            right.add_all(&left);
        }
    }
    right
}

fn inverse(relation: Relation) -> Relation {
    match relation {
        Relation::Child => Relation::Parent,
        Relation::Parent => Relation::Child,
        Relation::Descendant => Relation::Ancestor,
        Relation::Ancestor => Relation::Descendant,
        Relation::Sibling => Relation::Sibling,
    }
}

/// The spans that have this relation to one of `of`.
fn relatives(spans: &[PlacedSpan], of: &Mask, relation: Relation) -> Mask {
    let links = spans.iter().enumerate().filter_map(|(child, placed)| Some((child, placed.parent? as usize)));
    let mut found = Mask::none(spans.len());
    match relation {
        Relation::Child => links.for_each(|(child, parent)| found.add_if(child, of.has(parent))),
        Relation::Parent => links.for_each(|(child, parent)| found.add_if(parent, of.has(child))),
        Relation::Descendant => {
            links.for_each(|(child, parent)| found.add_if(child, of.has(parent) || found.has(parent)));
        }
        Relation::Ancestor => {
            links.rev().for_each(|(child, parent)| found.add_if(parent, of.has(child) || found.has(child)));
        }
        Relation::Sibling => {
            let (mut has_one, mut has_two) = (found.clone(), found.clone());
            for (_, parent) in links.clone().filter(|&(child, _)| of.has(child)) {
                has_two.add_if(parent, has_one.has(parent));
                has_one.add_if(parent, true);
            }
            links.for_each(|(child, parent)| {
                found.add_if(child, if of.has(child) { &has_two } else { &has_one }.has(parent));
            });
        }
    }
    found
}
