//! A process may write any text over its command line and its short name, such as its own arguments. So a word of a
//! title counts only if it is on a fixed list, stands where a known server puts a name, or is a script on the disk.

use super::options::is_among;
use super::paths::{is_plain, is_script, is_vague};
use super::{Facts, app_servers, proxies, runtimes};

/// Beside the servers and proxies that are listed elsewhere, these begin their titles with their names.
const TITLED: &str = "PM2 php-fpm postgres redis-server redis-sentinel valkey-server";
const SCRIPT_FOLDERS: &str = ". src dist bin";
const SCRIPT_ENDINGS: &str = "js mjs cjs py rb php pl";

/// `started_as` is the file that `exec` was given, and `executable` the one that runs. Either may be unreadable.
pub(in crate::live) fn program(
    short_name: &str,
    executable: Option<&str>,
    started_as: Option<&str>,
    arguments: &[String],
) -> String {
    let is_abridged = |file: &&str| !short_name.is_empty() && file.starts_with(short_name);
    let word = short_name.split([':', ' ']).next().unwrap_or_default();
    let is_listed = [word, runtimes::without_version(word)].iter().any(|name| is_among(name, TITLED))
        || app_servers::is_known(word)
        || proxies::is_known(word);
    // An agent that may not look at the process has only its command line. One of several words is no title.
    let paths = arguments.iter().take(3).enumerate().filter(|(index, word)| *index == 0 || word.contains('/'));
    let mut files = paths.filter(|_| started_as.is_none() && arguments.len() > 1).map(|(_, path)| file_name(path));
    let is_bare =
        started_as.is_none() && matches!(arguments, [path] if path.contains('/') && is_abridged(&file_name(path)));
    // A script that is run by its own name, or a link to a program with many uses, is better known by that name.
    let is_a_file =
        started_as.is_some_and(|path| is_abridged(&file_name(path))) || is_bare || files.any(|it| is_abridged(&it));
    let own = is_a_file.then_some(short_name).or(is_listed.then_some(word));
    executable.filter(is_abridged).or(own).or(executable).unwrap_or("unknown").to_owned()
}

fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

impl Facts {
    pub(super) fn title(&self) -> Option<&str> {
        let first = self.arguments.first()?;
        let is_own_name = !first.contains(' ') && self.executable_name.starts_with(file_name(first));
        (self.has_rewritten_arguments || (self.arguments.len() == 1 && !is_own_name)).then_some(first)
    }

    /// Those of a title that may be read as the program's arguments.
    pub(super) fn words_of<'a>(&self, title: &'a str) -> Vec<&'a str> {
        let words = Vec::from_iter(title.split_whitespace());
        match (self.program(), &words[..]) {
            ("gunicorn", ["gunicorn:", "master" | "worker", app, ..]) if app.starts_with('[') => vec![app],
            ("nginx", ["nginx:", "master", "process", _, arguments @ ..]) => arguments.to_vec(),
            (program, _) if !runtimes::is_known(program) => Vec::new(),
            // As PM2 has it.
            (_, [runtime, script, ..]) if runtimes::is_known(file_name(runtime)) && self.has_script(script) => {
                vec![script]
            }
            (_, [script, ..]) if self.has_script(script) => vec![script],
            _ => Vec::new(),
        }
    }

    /// A title's first word, if the process's folder has a script of that name.
    pub(super) fn namesake_script(&self) -> Option<String> {
        let word = self
            .title()?
            .split([':', ' '])
            .next()
            .filter(|word| is_plain(word) && !is_vague(word) && !word.contains('/'))?;
        let places = SCRIPT_FOLDERS
            .split(' ')
            .flat_map(|folder| SCRIPT_ENDINGS.split(' ').map(move |ending| format!("{folder}/{word}.{ending}")));
        places.chain([format!("bin/{word}")]).any(|path| self.has_file(&path) == Some(true)).then(|| word.to_owned())
    }

    fn has_script(&self, word: &str) -> bool {
        (is_script(word) || word.starts_with('/')) && self.has_file(word) == Some(true)
    }
}
