//! A query without its literals. Wherever a word stands, it is shown only as a keyword, as a short alias, or as far as
//! the rule for names allows.

use std::sync::LazyLock;

use rustc_hash::FxHashSet;

use super::lexer::Token;
use super::outline::{Outline, QUERIES};
use crate::names::{Spelling, Words, write_identifier};
use crate::routes::vocabulary;

const SHAPE_BYTES_MAX: usize = 800;
/// In a shape's text, an identifier stands between one of these and `END`.
const MARKS: [(char, Spelling); 3] =
    [('\x01', Spelling::Schema), ('\x02', Spelling::Resource), ('\x03', Spelling::Column)];
const END: char = '\0';
const COLUMN_CLAUSES: &str = "SELECT WHERE SET BY HAVING ON CONFLICT RETURNING OUTPUT";
const TABLE_CLAUSES: &str =
    "FROM JOIN STRAIGHT_JOIN APPLY USING INTO TABLE OF FOR WITH INSERT UPDATE DELETE MERGE REPLACE CONSTRAINT TRIGGER";

static KEYWORDS: LazyLock<FxHashSet<&[u8]>> =
    LazyLock::new(|| include_str!("keywords.txt").split_whitespace().map(str::as_bytes).collect());

/// It has its identifiers in clear, since the rules that hide them can change.
#[derive(Hash)]
pub(super) struct Shape {
    text: String,
    /// Its schemas and tables, also those past the text's end. Mappers make labels of their words.
    owners: Vec<(Box<[u8]>, Spelling)>,
}

impl Shape {
    /// With `?` for each literal, and for each list of them.
    pub fn of(outline: &Outline) -> Option<Shape> {
        let tokens = outline.tokens;
        let is_clear = tokens.last()?.1 != Token::Unclear && outline.tables().next().is_some();
        crate::listed(outline.verb.as_bytes(), QUERIES).filter(|_| is_clear)?;
        let (spellings, mut text) = (spellings(outline), String::new());
        for (index, &(is_spaced, token)) in tokens.iter().enumerate() {
            if token == Token::Cut || text.len() > SHAPE_BYTES_MAX {
                text.push_str(" ...");
                break;
            }
            text.extend((is_spaced && index > 0).then_some(' '));
            let is_operand = outline.before(index) == Token::Sign(b'=') && !outline.qualifies(index);
            match (token, MARKS.iter().find(|(_, spelling)| Some(*spelling) == spellings[index])) {
                (Token::Sign(b'-'), _) if is_sign_of_number(outline, index) => {}
                (Token::Sign(sign), _) => text.push(sign.into()),
                // A string in the wrong quotes.
                (Token::Quoted(_), _) if is_operand => text.push('?'),
                (Token::Word(word) | Token::Quoted(word), None) => text.extend(word.iter().copied().map(char::from)),
                (Token::Word(name) | Token::Quoted(name), Some(&(mark, _))) => {
                    text.push(mark);
                    text.extend(name.iter().map(|&byte| if byte.is_ascii_graphic() { byte.into() } else { ' ' }));
                    text.push(END);
                }
                _ => text.push('?'),
            }
            for (list, item) in [("?, ?", "?"), ("?,?", "?"), ("(?), (?)", "(?)"), ("(?),(?)", "(?)")] {
                if text.ends_with(list) {
                    text.truncate(text.len() - list.len() + item.len());
                }
            }
        }
        let owner = |index| Some((outline.name_at(index)?, spellings[index].filter(|it| *it != Spelling::Column)?));
        let owners = FxHashSet::from_iter((0..tokens.len()).filter_map(owner));
        Some(Shape { text, owners: owners.into_iter().map(|(name, spelling)| (name.into(), spelling)).collect() })
    }

    pub fn write(&self, words: &mut Words) -> String {
        let (mut hidden, mut out) = (FxHashSet::default(), String::new());
        for (name, spelling) in &self.owners {
            write_identifier(name, *spelling, words, &mut out);
            let shown = FxHashSet::from_iter(lowered_words(out.as_bytes()));
            hidden.extend(lowered_words(name).filter(|word| !shown.contains(word)));
            out.clear();
        }
        for piece in self.text.split(END) {
            let marked = MARKS.iter().find_map(|&(mark, spelling)| Some((piece.split_once(mark)?, spelling)));
            out.push_str(marked.map_or(piece, |((text, _), _)| text));
            if let Some(((_, name), spelling)) = marked {
                let has_hidden = lowered_words(name.as_bytes()).any(|word| hidden.contains(&word));
                let spelling = if has_hidden { Spelling::Schema } else { spelling };
                write_identifier(name.as_bytes(), spelling, words, &mut out);
            }
        }
        if out.len() > SHAPE_BYTES_MAX {
            out.truncate(out[..SHAPE_BYTES_MAX].rfind([' ', ',']).unwrap_or_default());
            out.push_str(" ...");
        }
        out
    }

    pub fn heap_bytes(&self) -> usize {
        self.text.capacity() + self.owners.iter().map(|owner| size_of_val(owner) + owner.0.len()).sum::<usize>()
    }
}

/// How each token that is an identifier is to be written. Keywords and short aliases are none.
fn spellings(outline: &Outline) -> Vec<Option<Spelling>> {
    let places = 0..outline.tokens.len();
    let tables = FxHashSet::from_iter(outline.tables());
    let table_names = FxHashSet::from_iter(tables.iter().filter_map(|&index| outline.name_at(index)));
    let declared = places.clone().filter(|&index| declares_alias(outline, index));
    let aliases = FxHashSet::from_iter(declared.filter_map(|index| outline.name_at(index)));
    let is_among_columns = among_columns(outline, &tables);
    let spelling = |index: usize| match outline.name_at(index)? {
        _ if tables.contains(&index) => Some(Spelling::Resource),
        _ if outline.qualifies(index) && (tables.contains(&(index + 2)) || outline.qualifies(index + 2)) => {
            Some(Spelling::Schema)
        }
        name if aliases.contains(name) => None,
        name if table_names.contains(name) => Some(Spelling::Resource),
        _ if outline.qualifies(index) && outline.at(index).among("EXCLUDED INSERTED DELETED").is_none() => {
            Some(Spelling::Schema)
        }
        _ if is_keyword(outline.at(index)) => None,
        _ if is_among_columns[index] && outline.at(index + 1) != Token::Sign(b'(') => Some(Spelling::Column),
        _ => Some(Spelling::Resource),
    };
    places.map(spelling).collect()
}

/// For each token, whether its clause is known to name no table.
fn among_columns(outline: &Outline, tables: &FxHashSet<usize>) -> Vec<bool> {
    let (mut clause, mut outer) = ("", Vec::new());
    let is_among = |index: usize| {
        match outline.at(index) {
            Token::Sign(b'(') => {
                outer.push(clause);
                clause = if tables.contains(&index.wrapping_sub(1)) { "SET" } else { clause };
            }
            Token::Sign(b')') => clause = outer.pop().unwrap_or_default(),
            Token::Sign(b',') if clause == "ON" => clause = "FROM",
            // As in `FORCE INDEX FOR ORDER BY` and `DISABLE TRIGGER name ON`.
            token if matches!(clause, "FOR" | "TRIGGER") && token.among("BY ON").is_some() => {}
            token => clause = token.among(COLUMN_CLAUSES).or(token.among(TABLE_CLAUSES)).unwrap_or(clause),
        }
        crate::listed(clause.as_bytes(), COLUMN_CLAUSES).is_some()
    };
    (0..outline.tokens.len()).map(is_among).collect()
}

fn is_keyword(token: Token) -> bool {
    matches!(token, Token::Word(word) if KEYWORDS.contains(&*word.to_ascii_lowercase()))
}

/// Such as Hibernate's `o1_0` or Django's `T3`, behind what it stands for.
fn declares_alias(outline: &Outline, index: usize) -> bool {
    let before = outline.before(index);
    let is_behind_name = outline.name_at(index.wrapping_sub(1)).is_some() && !is_keyword(before);
    let is_declared = is_behind_name || before == Token::Sign(b')') || before.among("AS").is_some();
    let is_short = |name: &[u8]| {
        let (letters, rest) = name.split_at(name.iter().take_while(|byte| byte.is_ascii_alphabetic()).count());
        letters.len() <= 2 && rest.len() <= 3 && rest.iter().all(|byte| byte.is_ascii_digit() || *byte == b'_')
    };
    is_declared && !outline.qualifies(index) && outline.name_at(index).is_some_and(is_short)
}

fn is_sign_of_number(outline: &Outline, index: usize) -> bool {
    let follows_operator = matches!(outline.before(index), Token::Sign(sign) if sign != b')');
    outline.tokens.get(index + 1) == Some(&(false, Token::Literal)) && (follows_operator || outline.tokens[index].0)
}

fn lowered_words(name: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    vocabulary::words(name).map(<[u8]>::to_ascii_lowercase)
}
