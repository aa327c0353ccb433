//! The part of a path that tells one service from another, and stays the same from release to release.

use std::path::{Component, Path};

use super::options::is_among;

const SCRIPT_ENDINGS: &str = "py pyc pyz js mjs cjs ts mts cts tsx jsx jar war ear java rb ru php phar pl psgi dll exe";

/// Entry points, launchers, and the folders of builds and installations, which many services share.
const VAGUE_NAMES: &str = "main index app apps application server service __main__ wsgi asgi manage config create make get \
    cluster www src dist bin lib libs build current releases release debug publish code srv opt usr var local home \
    target out output .output .next .nuxt standalone classes install deployments workspace quarkus-run quarkus-app \
    boot-inf web-inf run start entry entrypoint bootstrap launcher program mainkt appkt applicationkt artisan console \
    public html java kotlin scala *";

/// What build tools add to an archive's name.
const CLASSIFIERS: [&str; 8] =
    ["-jar-with-dependencies", "-all", "-fat", "-shaded", "-exec", "-runner", "-standalone", "-assembly"];

pub(crate) fn is_script(word: &str) -> bool {
    word.rsplit_once('.').is_some_and(|(_, ending)| is_among(ending, SCRIPT_ENDINGS))
}

/// Whether it could be a path or a module. An address, which may hold a password, could not.
pub(super) fn is_plain(word: &str) -> bool {
    !word.is_empty() && word.chars().all(|letter| letter.is_alphanumeric() || "/._-@+ ".contains(letter))
}

pub(super) fn is_vague(name: &str) -> bool {
    name.is_empty() || is_among(&name.to_lowercase(), VAGUE_NAMES) || is_release(name)
}

/// `20260108`, `v1.4.2`, `net8.0` or a commit's hash.
fn is_release(name: &str) -> bool {
    let number = name.strip_prefix("net").or(name.strip_prefix('v')).unwrap_or(name);
    let is_hash = name.len() >= 7 && name.bytes().all(|letter| letter.is_ascii_hexdigit());
    let is_number = number.bytes().all(|letter| letter.is_ascii_digit() || b".-_TZ".contains(&letter));
    (is_hash || is_number) && name.bytes().any(|letter| letter.is_ascii_digit())
}

/// `orders` for `orders-1.4.2-SNAPSHOT-all`. A lone small number, as in `shard-2`, is part of the name.
fn without_release(name: &str) -> &str {
    let begins_release = |&dash: &usize| {
        let part = name[dash + 1..].split(['-', '_', '+']).next().unwrap_or_default();
        let is_dotted = part.split_once('.').is_some_and(|(major, _)| is_release(major));
        is_dotted || (part.len() >= 7 && is_release(part)) || part == "SNAPSHOT"
    };
    let name = &name[..name.match_indices(['-', '_']).map(|(dash, _)| dash).find(begins_release).unwrap_or(name.len())];
    CLASSIFIERS.iter().find_map(|classifier| name.strip_suffix(classifier)).unwrap_or(name)
}

pub(super) fn script_name(script: &str, folder: &Path) -> Option<String> {
    let path = folder.join(script);
    telling_name(&if is_script(script) { path.with_extension("") } else { path })
}

/// The last part that is not vague.
pub(super) fn telling_name(path: &Path) -> Option<String> {
    let mut names = Vec::new();
    for component in path.components() {
        match component {
            Component::Normal(name) => names.push(name.to_str()?),
            Component::ParentDir => drop(names.pop()),
            _ => {}
        }
    }
    names.into_iter().map(without_release).rfind(|name| !is_vague(name)).map(str::to_owned)
}
