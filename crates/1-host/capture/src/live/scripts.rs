//! What an interpreter or an application server runs, from its command line.
//!
//! Only an argument that is plainly a script, a module, a class or a proxy's configuration is used, as any other may be a secret.

use std::path::{Component, Path};

const INTERPRETERS: [&str; 10] = ["python", "pypy", "node", "java", "ruby", "php", "perl", "dotnet", "bun", "deno"];
const SCRIPT_ENDINGS: [&str; 11] = ["py", "js", "mjs", "cjs", "ts", "jar", "java", "rb", "php", "pl", "dll"];
/// These run somebody's app, which is what the service is named for.
const SERVERS: [&str; 24] = [
    "gunicorn",
    "uvicorn",
    "hypercorn",
    "daphne",
    "granian",
    "waitress-serve",
    "uwsgi",
    "flask",
    "fastapi",
    "sanic",
    "puma",
    "unicorn",
    "rails",
    "rackup",
    "bundle",
    "npm",
    "yarn",
    "pnpm",
    "tsx",
    "ts-node",
    "nodemon",
    "pm2-runtime",
    "next",
    "next-server",
];
/// These run an app's background jobs, beside the app itself.
const JOB_RUNNERS: [&str; 4] = ["celery", "rq", "dramatiq", "sidekiq"];
const APP_OPTIONS: [&str; 4] = ["-A", "--app", "--module", "--wsgi-file"];
const FOLDER_OPTIONS: [&str; 3] = ["--chdir", "--app-dir", "--pythonpath"];
const CONFIGURATION_ENDINGS: [&str; 7] = ["cfg", "conf", "ini", "yaml", "yml", "toml", "json"];
const VAGUE_CONFIGURATIONS: [&str; 6] = ["conf", "default", "defaults", "global", "bootstrap", "rev"];
/// These say nothing, so the folder above names the service.
const VAGUE_NAMES: [&str; 29] = [
    "main",
    "index",
    "app",
    "apps",
    "application",
    "server",
    "__main__",
    "wsgi",
    "asgi",
    "manage",
    "config",
    "create",
    "make",
    "get",
    "cluster",
    "www",
    "src",
    "dist",
    "bin",
    "lib",
    "build",
    "current",
    "releases",
    "code",
    "srv",
    "opt",
    "usr",
    "var",
    "local",
];

pub(super) fn name(program: &str, arguments: &[String], folder: &Path) -> Option<String> {
    // A program that sets its title leaves its whole command line in one argument.
    let words: Vec<&str> = match arguments {
        [title] => title.split_whitespace().collect(),
        _ => arguments.iter().map(String::as_str).collect(),
    };
    let program = program.split([':', ' ']).next().unwrap_or(program);
    // The title of PHP's FastCGI server names no script, and `node_exporter` is not Node.js.
    let is_version = |rest: &str| rest == "js" || !rest.starts_with(|next: char| !next.is_ascii_digit());
    let is_interpreter = INTERPRETERS.iter().any(|name| program.strip_prefix(name).is_some_and(is_version));
    let target = is_interpreter.then(|| target_of(program, &words)).flatten();
    let runner = target.map_or(program, |index| words[index].rsplit('/').next().unwrap_or_default());
    let rest = words.get(target.unwrap_or(0) + 1..).unwrap_or_default();
    if SERVERS.contains(&runner) {
        return app_name(rest, folder).or(Some(runner.to_owned()));
    }
    if JOB_RUNNERS.contains(&runner) {
        return Some(app_name(rest, folder).map_or(runner.to_owned(), |app| format!("{app}-{runner}")));
    }
    let (before, target) = (words[target? - 1], words[target?]);
    match before {
        "-m" if !target.split('.').all(is_vague) => Some(target.to_owned()),
        "-m" => telling_name(folder).or(Some(target.to_owned())),
        _ if program == "java" && !is_script(target) => target.rsplit('.').next().map(str::to_owned),
        _ => script_name(target, folder).or_else(|| Some(Path::new(target).file_stem()?.to_str()?.to_owned())),
    }
}

/// A proxy is what its configuration makes it, so `haproxy -f lb.cfg` is `haproxy-lb`. A title may hold its arguments.
pub(super) fn configured_name(program: &str, arguments: &[String]) -> Option<String> {
    let words: Vec<_> = arguments.iter().flat_map(|argument| argument.split([' ', '='])).collect();
    let files = words.into_iter().filter(|word| is_plain(word)).map(Path::new);
    let files =
        files.filter(|file| CONFIGURATION_ENDINGS.iter().any(|ending| file.extension() == Some(ending.as_ref())));
    let parts = files.filter_map(|file| file.file_stem()?.to_str()).flat_map(|stem| stem.split(['-', '_', '.']));
    let is_telling = |part: &&str| !is_vague(part) && !program.contains(part) && !VAGUE_CONFIGURATIONS.contains(part);
    let parts: Vec<_> = parts.filter(|part| part.chars().all(char::is_alphabetic)).filter(is_telling).collect();
    (!parts.is_empty()).then(|| format!("{program}-{}", parts.join("-")))
}

/// Which word is the interpreter's script, module or class.
fn target_of(program: &str, words: &[&str]) -> Option<usize> {
    (1..words.len()).find(|&index| match (words[index - 1], words[index]) {
        (_, word) if word.starts_with('-') || !is_plain(word) => false,
        ("-m", _) => true,
        ("-cp" | "-classpath" | "--class-path" | "-r" | "--require" | "--import", _) => false,
        (_, word) if is_script(word) => true,
        (before, word) if program == "java" => {
            !before.starts_with("--")
                && word.rsplit('.').next().is_some_and(|class| class.starts_with(char::is_uppercase))
        }
        // Deno and Bun take a command there.
        (_, word) => index == 1 && (!["deno", "bun"].contains(&program) || word.contains('/')),
    })
}

/// From a server's arguments: `shop.orders:app`, `--app orders` or `orders.py`, or else the folder that it runs in.
fn app_name(words: &[&str], folder: &Path) -> Option<String> {
    let words: Vec<_> =
        words.iter().flat_map(|word| word.splitn(if word.starts_with("--") { 2 } else { 1 }, '=')).collect();
    let value_of = |options: &[&str]| words.windows(2).find(|pair| options.contains(&pair[0])).map(|pair| pair[1]);
    let folder = value_of(&FOLDER_OPTIONS).map_or(folder.to_owned(), |inner| folder.join(inner));
    let is_positional = |index: usize| index == 0 || !words[index - 1].starts_with('-');
    let positional = || (0..words.len()).filter(|&index| is_positional(index)).map(|index| words[index]);
    let is_callable = |word: &&str| word.contains(':') && module_name(word).is_some();
    let app = value_of(&APP_OPTIONS)
        .or_else(|| positional().find(is_callable))
        .or_else(|| words.last().copied().filter(is_callable))
        .or_else(|| {
            positional()
                .find(|word| is_plain(word) && word.contains('.') && (is_script(word) || module_name(word).is_some()))
        });
    let own = app.and_then(|app| match app.split(':').next().filter(|path| is_script(path) && is_plain(path)) {
        Some(script) => script_name(script, &folder),
        None => module_name(app).filter(|name| !name.is_empty()),
    });
    own.or_else(|| telling_name(&folder))
}

/// The telling parts of `package.module` or `package.module:callable()`. `None` if the word is no such thing.
fn module_name(word: &str) -> Option<String> {
    let word = word.trim_matches(['[', ']']).split('(').next()?;
    let (module, callable) = word.split_once(':').unwrap_or((word, "app"));
    let is_identifier = |part: &str| {
        part.starts_with(|letter: char| letter.is_alphabetic() || letter == '_')
            && part.chars().all(|letter| letter.is_alphanumeric() || letter == '_')
    };
    let is_valid =
        module.split('.').chain(callable.split('.')).all(is_identifier) && !["unix", "python"].contains(&module);
    let callable: Vec<_> = callable.split(['_', '.']).filter(|part| !is_vague(part) && *part != "api").collect();
    let callable = callable.join("_");
    let parts: Vec<_> = module.split('.').chain([callable.as_str()]).filter(|part| !is_vague(part)).collect();
    is_valid.then(|| parts.join("."))
}

fn script_name(script: &str, folder: &Path) -> Option<String> {
    let path = folder.join(script);
    telling_name(&if is_script(script) { path.with_extension("") } else { path })
}

fn telling_name(path: &Path) -> Option<String> {
    let mut names = Vec::new();
    for component in path.components() {
        match component {
            Component::Normal(name) => names.push(name.to_str()?),
            Component::ParentDir => drop(names.pop()),
            _ => {}
        }
    }
    names.into_iter().rfind(|name| !is_vague(name)).map(str::to_owned)
}

/// Digits alone are the folder of a release.
fn is_vague(name: &str) -> bool {
    VAGUE_NAMES.contains(&name.to_lowercase().as_str()) || name.bytes().all(|letter| letter.is_ascii_digit())
}

fn is_plain(word: &str) -> bool {
    word.chars().all(|letter| letter.is_alphanumeric() || "/._-@".contains(letter))
}

fn is_script(word: &str) -> bool {
    word.rsplit_once('.').is_some_and(|(_, ending)| SCRIPT_ENDINGS.contains(&ending))
}
