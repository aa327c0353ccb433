//! A route as the user wrote it, in the spelling of any usual framework.

use std::str::FromStr;

use super::{REST, VARIABLE};

#[derive(Clone, Debug)]
pub(super) enum Part {
    Literal(String),
    /// Such as `{name}`, `@{name}` or `{name}.json`.
    Variable {
        before: String,
        shown: String,
        after: String,
        is_named: bool,
    },
    /// One or more segments, up to the end.
    Rest,
}

#[derive(Clone, Debug)]
pub struct RoutePattern(pub(super) Vec<Part>);

impl FromStr for RoutePattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let path = text.trim().strip_prefix('/').ok_or("a route must begin with /")?;
        let unclear = |part| format!("cannot tell what {part:?} stands for; write a variable as {{name}}");
        let parts = path
            .strip_suffix('/')
            .unwrap_or(path)
            .split('/')
            .map(|part| Part::parse(part).ok_or_else(|| unclear(part)));
        let parts: Vec<Part> = parts.collect::<Result<_, _>>()?;
        match parts.iter().rev().skip(1).any(|part| matches!(part, Part::Rest)) {
            true => Err("only a route's last part can stand for several segments".into()),
            false => Ok(RoutePattern(parts)),
        }
    }
}

fn is_name_char(char: char) -> bool {
    char.is_alphanumeric() || char == '_'
}

fn is_literal(text: &str) -> bool {
    text.chars().all(|char| char.is_ascii_alphanumeric() || "-._~%@:,=!".contains(char))
}

impl Part {
    fn parse(text: &str) -> Option<Part> {
        let Some(start) =
            text.find(['{', '<', '[', '*']).or(text.find(':').filter(|at| !text[..*at].ends_with(is_name_char)))
        else {
            return is_literal(text).then(|| Part::Literal(text.into()));
        };
        let (before, marked) = text.split_at(start);
        let (mark, inner) = marked.split_at(1);
        let (inner, after) = match mark {
            "{" => inner.rsplit_once('}')?,
            "<" => inner.split_once('>')?,
            "[" => inner.split_once(']')?,
            _ => inner.split_at(inner.find(|char| !is_name_char(char) && char != '*').unwrap_or(inner.len())),
        };
        let is_rest = inner.starts_with('*')
            || inner.contains("...")
            || (mark == "*" && !inner.is_empty())
            || inner.split(':').any(|kind| kind == "path" && inner != "path");
        if is_rest {
            return (before.is_empty() && after.is_empty()).then_some(Part::Rest);
        }
        // Flask writes `<int:id>`, and others `{id:int}`.
        let name = if mark == "<" { inner.rsplit(':').next() } else { inner.split(':').next() }?;
        let is_clear =
            name.chars().all(|char| is_name_char(char) || char == '-') && is_literal(before) && is_literal(after);
        let shown = if name.is_empty() { VARIABLE.into() } else { format!("{{{name}}}") };
        (is_clear && !after.contains(".:") && !after.contains("-:")).then(|| Part::Variable {
            before: before.into(),
            shown,
            after: after.into(),
            is_named: !name.is_empty(),
        })
    }

    pub(super) fn fits_the_same(&self, other: &Part) -> bool {
        match (self, other) {
            (Part::Variable { before, after, .. }, Part::Variable { before: other_before, after: other_after, .. }) => {
                (before, after) == (other_before, other_after)
            }
            _ => matches!((self, other), (Part::Rest, Part::Rest)),
        }
    }

    pub(super) fn fits(&self, segment: &[u8]) -> bool {
        match self {
            Part::Literal(text) => text.as_bytes() == segment,
            Part::Variable { before, after, .. } => {
                let value =
                    segment.strip_prefix(before.as_bytes()).and_then(|rest| rest.strip_suffix(after.as_bytes()));
                value.is_some_and(|value| !value.is_empty())
            }
            Part::Rest => true,
        }
    }
}

impl RoutePattern {
    /// A path fits with or without a last slash, and keeps it.
    pub(super) fn write_if_fits(&self, path: &[u8], template: &mut String) -> bool {
        let bare = path[1..].strip_suffix(b"/");
        let mut segments = bare.unwrap_or(&path[1..]).split(|byte| *byte == b'/');
        let takes_rest = matches!(self.0.last(), Some(Part::Rest));
        let all_fit = self.0.iter().all(|part| segments.next().is_some_and(|segment| part.fits(segment)));
        if !all_fit || (segments.next().is_some() && !takes_rest) {
            return false;
        }
        for part in &self.0 {
            match part {
                Part::Literal(text) => template.extend(["/", text]),
                Part::Variable { before, shown, after, .. } => template.extend(["/", before, shown, after]),
                Part::Rest => template.extend(["/", REST]),
            }
        }
        template.extend((bare.is_some() && !takes_rest).then_some('/'));
        true
    }

    /// What stands for its named variables, in a path that begins as it does.
    pub(crate) fn values<'a>(&'a self, path: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.0.iter().zip(path[1..].split(|byte| *byte == b'/')).filter_map(|(part, segment)| match part {
            Part::Variable { before, after, is_named: true, .. } => {
                segment.get(before.len()..segment.len() - after.len())
            }
            _ => None,
        })
    }

    pub fn has_named_variable(&self) -> bool {
        self.0.iter().any(|part| matches!(part, Part::Variable { is_named: true, .. }))
    }
}
