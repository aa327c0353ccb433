//! Reads a command line the way that its program does, since any word but a few may be a secret.

/// How a program spells its options. Each list is separated by spaces.
#[derive(Clone, Copy)]
pub(super) struct Grammar {
    /// Options that take no value.
    pub flags: &'static str,
    /// Options that take the next word, unless a value is attached.
    pub valued: &'static str,
    pub others: Others,
}

/// What an option in neither list is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Others {
    /// A word that follows it may be its value or an operand, so the reading ends there.
    Unknown,
    /// The same for long options. Short ones are flags, and may be joined, as in `-um`.
    Letters,
    /// The same for options with two dashes. Those with one are flags, as `-Xmx1g` is.
    Java,
    /// It takes a value. This suits a program with one operand, which is at worst missed.
    Valued,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Word<'a> {
    Option {
        name: &'a str,
        value: &'a str,
    },
    Operand(&'a str),
    /// `--`, after which no option follows.
    Separator,
    /// No later word's meaning is known.
    Unclear,
}

pub(super) fn is_among(word: &str, list: &str) -> bool {
    list.split_whitespace().any(|listed| listed == word)
}

#[derive(Clone)]
pub(super) struct Words<'a> {
    grammar: Grammar,
    /// Those that are still unread.
    pub rest: &'a [&'a str],
}

impl Grammar {
    pub fn read<'a>(self, words: &'a [&'a str]) -> Words<'a> {
        Words { grammar: self, rest: words }
    }
}

impl<'a> Words<'a> {
    pub fn values_of(self, options: &'static str) -> impl Iterator<Item = &'a str> {
        self.filter_map(move |word| match word {
            Word::Option { name, value } if is_among(name, options) => Some(value),
            _ => None,
        })
    }

    pub fn operands(self) -> impl Iterator<Item = &'a str> {
        self.filter_map(|word| if let Word::Operand(operand) = word { Some(operand) } else { None })
    }

    fn with_next(&mut self, name: &'a str) -> Option<Word<'a>> {
        self.rest.split_off_first().map(|value| Word::Option { name, value })
    }

    /// The first of some joined letters that takes a value, and what is attached to it.
    fn valued_letter(&self, letters: &'a str) -> Option<(&'static str, &'a str)> {
        let short = || self.grammar.valued.split_whitespace().filter(|option| option.len() == 2);
        letters.char_indices().skip(1).find_map(|(index, letter)| {
            short().find(|option| option.ends_with(letter)).map(|option| (option, &letters[index + 1..]))
        })
    }
}

impl<'a> Iterator for Words<'a> {
    type Item = Word<'a>;

    fn next(&mut self) -> Option<Word<'a>> {
        let Grammar { flags, valued, others } = self.grammar;
        loop {
            let word = *self.rest.split_off_first()?;
            let is_short = !word.starts_with("--");
            let may_have_value = self.rest.first().is_some_and(|next| !next.starts_with('-'));
            return match word.split_once('=') {
                _ if !word.starts_with('-') => Some(Word::Operand(word)),
                // The program comes from the standard input, or the rest is the app's own.
                _ if word == "-" || (word == "--" && others == Others::Valued) => {
                    self.rest = &[];
                    None
                }
                _ if word == "--" => Some(Word::Separator),
                _ if is_among(word, flags) || word.starts_with("--no-") => continue,
                _ if is_among(word, valued) => self.with_next(word),
                _ if is_short && others == Others::Java => continue,
                _ if is_short && others == Others::Letters => match self.valued_letter(word) {
                    Some((name, "")) => self.with_next(name),
                    Some((name, value)) => Some(Word::Option { name, value }),
                    None => continue,
                },
                Some((name, value)) => Some(Word::Option { name, value }),
                None if !may_have_value => continue,
                None if others == Others::Valued => self.with_next(word),
                None => {
                    self.rest = &[];
                    Some(Word::Unclear)
                }
            };
        }
    }
}
