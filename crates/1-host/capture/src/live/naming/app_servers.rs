//! Servers that run somebody's app, which is what the service is named for.

use super::Facts;
use super::options::{Grammar, Others, Word, is_among};
use super::paths::{is_plain, is_script, is_vague, script_name, telling_name};

/// Their first operand is the app.
const WITH_OPERAND: &str = "gunicorn uvicorn hypercorn daphne granian waitress-serve fastapi sanic dramatiq";
/// These have options for it.
const WITH_OPTION: [(&str, &str); 3] =
    [("flask", "-A --app"), ("celery", "-A --app"), ("uwsgi", "-w --module --wsgi --wsgi-file")];
/// These run the app in their folder.
const IN_FOLDER: &str = "puma unicorn rails rackup bundle npm yarn pnpm next next-server nuxt nest rq sidekiq";
/// These run an app's background jobs, beside the app itself.
const JOB_RUNNERS: &str = "celery rq dramatiq sidekiq";

const GRAMMAR: Grammar = Grammar {
    flags: "--reload --preload -D --daemon --capture-output --reuse-port --factory --proxy-headers --call --dev --debug",
    valued: "",
    others: Others::Valued,
};

pub(super) fn is_known(server: &str) -> bool {
    is_among(server, WITH_OPERAND) || is_among(server, IN_FOLDER) || WITH_OPTION.iter().any(|(name, _)| *name == server)
}

pub(super) fn name(server: &str, arguments: &[&str], facts: &Facts) -> Option<String> {
    let mut words = GRAMMAR.read(arguments);
    // What follows one of Flask's commands is that command's own, and an app may add any.
    if server == "flask" {
        words.find(|word| matches!(word, Word::Operand(_)));
        words = GRAMMAR.read(&arguments[..arguments.len() - words.rest.len()]);
    }
    let app = match WITH_OPTION.iter().find(|(name, _)| *name == server) {
        Some((_, options)) => words.clone().values_of(options).next(),
        // Gunicorn's title is `gunicorn: master [APP]`.
        None if is_among(server, WITH_OPERAND) => {
            words.clone().operands().find(|operand| !is_among(operand, "run dev master worker"))
        }
        None if is_among(server, IN_FOLDER) => None,
        None => return None,
    };
    // A package manager passes its arguments on to a script.
    let inner = words.values_of("--chdir --app-dir --pythonpath").next().filter(|_| !is_among(server, IN_FOLDER));
    let folder = facts.working_folder.join(inner.unwrap_or_default());
    let own = app.and_then(|app| match app.split(':').next().filter(|path| is_script(path) && is_plain(path)) {
        Some(script) => script_name(script, &folder),
        None => module_name(app, server),
    });
    Some(match own.or_else(|| telling_name(&folder)).or_else(|| facts.folder_name()) {
        Some(app) if is_among(server, JOB_RUNNERS) => format!("{app}-{server}"),
        app => app.unwrap_or_else(|| server.to_owned()),
    })
}

/// The telling parts of `package.module` or `package.module:callable(arguments)`.
fn module_name(word: &str, server: &str) -> Option<String> {
    let word = word.trim_matches(['[', ']']).split('(').next()?;
    let (module, callable) = word.split_once(':').unwrap_or((word, "app"));
    let is_identifier = |part: &str| {
        part.starts_with(|letter: char| letter.is_alphabetic() || letter == '_')
            && part.chars().all(|letter| letter.is_alphanumeric() || letter == '_')
    };
    let is_valid = module.split('.').chain(callable.split('.')).all(is_identifier);
    let tells = |part: &&str| !is_vague(part) && *part != "api" && !server.starts_with(part);
    let callable = callable.split(['_', '.']).filter(tells).collect::<Vec<_>>().join("_");
    let parts = module.split('.').chain([callable.as_str()]).filter(|part| !is_vague(part) && *part != server);
    Some(parts.collect::<Vec<_>>().join(".")).filter(|name| is_valid && !name.is_empty())
}
