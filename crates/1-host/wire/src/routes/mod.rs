//! Turns paths into route templates, in which no user's value stays.
//!
//! Traffic alone cannot tell `/users/alice` from `/users/search`: one person may send any number of requests, and many
//! may look at one person's page. So a segment is a variable unless it is made of the common words of routes
//! (`vocabulary`), or of words that are nobody's name (`dictionary`) and has proved itself where values seldom stand
//! (`trials`). Any other word that behaves as a route does is a keyed hash.

mod caller;
pub(crate) mod dictionary;
mod pattern;
mod tree;
mod trials;
pub(crate) mod vocabulary;

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

pub(crate) use self::caller::Caller;
pub use self::pattern::RoutePattern;
pub use self::tree::RouteTree;
pub(crate) use self::trials::Ticket;
use self::trials::{Standing, Terms, Trials, Word};
use self::vocabulary::{Class, Follows};
use crate::names::{VARIABLE, Words};

/// Stands for the rest of a path that is too deep, or that the capture cut off.
const REST: &str = "{rest}";

const DEPTH_MAX: usize = 8;

/// What is known of a request besides its path.
pub(crate) struct Visit<'a> {
    pub server_port: u16,
    pub time_ns: i64,
    /// The path's last segment is incomplete.
    pub cut: bool,
    /// Asked only for a word that is on trial.
    pub caller: &'a dyn Fn() -> Caller,
}

#[derive(Default)]
pub(crate) struct Routes {
    pub patterns: RouteTree,
    pub trials: Trials,
    /// The last template hides a word where routes have their names, or one that behaves as a route's does.
    pub has_hidden_word: bool,
}

impl Routes {
    pub fn new(patterns: &[RoutePattern]) -> Self {
        Routes { patterns: patterns.iter().cloned().collect(), ..Routes::default() }
    }

    /// `path` begins with a slash. The ticket is for [`Trials::conclude`].
    pub fn write_template(
        &mut self,
        path: &[u8],
        visit: &Visit,
        words: &mut Words,
        template: &mut String,
    ) -> Option<Ticket> {
        self.has_hidden_word = false;
        if !visit.cut && self.patterns.beginning(path).any(|pattern| pattern.write_if_fits(path, template)) {
            return None;
        }
        // A caller and its callee agree on a port more often than on an address. The number of segments keeps
        // `/track/pending` apart from the crowd of `/track/{id}/{id}`.
        let mut place = FxBuildHasher.hash_one((visit.server_port, memchr::memchr_iter(b'/', path).count()));
        let (mut follows, mut ticket) = (Follows::Nothing, None);
        let mut segments = path[1..].split(|byte| *byte == b'/').enumerate().peekable();
        while let Some((depth, segment)) = segments.next() {
            template.push('/');
            if depth == DEPTH_MAX || (visit.cut && segments.peek().is_none()) {
                template.push_str(REST);
                break;
            }
            let word_key = FxBuildHasher.hash_one((place, segment));
            let mut is_hashed = false;
            let (is_literal, has_own_places) = match (vocabulary::classify(segment), follows) {
                (Class::Action, _) | (Class::Common, Follows::Nothing | Follows::Prefix) => (true, true),
                _ if follows != Follows::Owner && words.is_revealed(segment) => (true, true),
                (_, Follows::Owner) | (Class::Value, Follows::Nothing) => (false, false),
                (Class::Value, _) => {
                    self.trials.note_value(place);
                    (false, false)
                }
                (Class::Common, _) => (!self.trials.is_crowded(place), !self.trials.is_crowded(place)),
                (Class::Unknown, _) => {
                    let is_ruled_out = self.patterns.has_variable_at(depth, path);
                    let terms = Terms::after(if is_ruled_out { Follows::Owner } else { follows });
                    let next = segments.peek().map(|(_, next)| *next);
                    let value = next
                        .filter(|next| vocabulary::classify(next) == Class::Value)
                        .map(|value| FxBuildHasher.hash_one(value) as u32);
                    let tried = self.trials.hear(
                        place,
                        Word { text: segment, key: word_key, value },
                        terms,
                        visit,
                        &mut ticket,
                    );
                    is_hashed = tried == Some(Standing::Hashed);
                    let is_at_start = matches!(follows, Follows::Nothing | Follows::Prefix) && !is_ruled_out;
                    self.has_hidden_word |= is_hashed || is_at_start && tried != Some(Standing::Named);
                    (tried == Some(Standing::Named), tried.is_some())
                }
            };
            let literal = str::from_utf8(segment).ok().filter(|_| is_literal);
            match is_hashed {
                true => words.write_hash(segment, template),
                false => template.push_str(literal.unwrap_or(VARIABLE)),
            }
            follows = literal.map_or(Follows::Other, vocabulary::follows);
            place = if has_own_places { word_key } else { FxBuildHasher.hash_one(place) };
        }
        ticket
    }
}
