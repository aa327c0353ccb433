//! What an interpreter or a virtual machine runs. Only the word at which the runtime itself looks for its program is
//! used. Later words are the program's own arguments, and are read only if that program is a known server.

use std::path::Path;

use super::options::{Grammar, Others, Word, is_among};
use super::paths::{is_plain, is_script, is_vague, script_name};
use super::{Facts, app_servers, java_servers};

struct Runtime {
    names: &'static str,
    grammar: Grammar,
    /// Options whose value is what runs.
    targets: &'static str,
    /// Options with which no file runs, so that every operand is an argument.
    inline: &'static str,
    /// Operands that stand before the target.
    commands: &'static str,
}

const JAVA: Grammar = Grammar {
    flags: "--enable-preview --show-version --disable-@files",
    valued: "-jar -m --module -cp -classpath --class-path -p --module-path --upgrade-module-path --add-modules \
        --add-opens --add-exports --add-reads --patch-module --limit-modules --enable-native-access --source",
    others: Others::Java,
};

const RUNTIMES: [Runtime; 8] = [
    Runtime { names: "java", grammar: JAVA, targets: "-jar -m --module", inline: "", commands: "" },
    Runtime {
        names: "python pypy",
        grammar: Grammar { flags: "", valued: "-c -m -W -X --check-hash-based-pycs", others: Others::Letters },
        targets: "-m",
        inline: "-c",
        commands: "",
    },
    Runtime {
        names: "node nodejs tsx ts-node nodemon pm2-runtime",
        grammar: Grammar {
            flags: "--inspect --inspect-brk --enable-source-maps --expose-gc --trace-warnings --trace-deprecation \
                --trace-uncaught --watch --preserve-symlinks --use-openssl-ca --use-system-ca --harmony \
                --openssl-legacy-provider --abort-on-uncaught-exception --experimental-modules --transpile-only \
                --experimental-strip-types --experimental-transform-types --experimental-vm-modules --permission",
            valued: "-e --eval -p --print -pe -r --require --import --loader --experimental-loader -C --conditions \
                --env-file --title --run",
            others: Others::Unknown,
        },
        targets: "",
        inline: "-e --eval -p --print -pe --run",
        commands: "start watch",
    },
    Runtime {
        names: "deno bun",
        grammar: Grammar {
            flags: "-A --allow-all -N --allow-net -R --allow-read -W --allow-write -E --allow-env --allow-sys \
                --allow-run --allow-ffi --unstable --cached-only -q --quiet --watch --hot --smol --bun",
            valued: "-e --eval -p --print -c --config -r --preload --import-map --cert --port",
            others: Others::Unknown,
        },
        targets: "",
        inline: "-e --eval -p --print",
        commands: "run serve task",
    },
    Runtime {
        names: "ruby",
        grammar: Grammar { flags: "--yjit --jit --disable-gems", valued: "-e -I -r -C -E", others: Others::Letters },
        targets: "",
        inline: "-e",
        commands: "",
    },
    Runtime {
        names: "perl",
        grammar: Grammar { flags: "", valued: "-e -E -I -M -m", others: Others::Letters },
        targets: "",
        inline: "-e -E",
        commands: "",
    },
    Runtime {
        names: "php",
        grammar: Grammar { flags: "", valued: "-f -F -r -R -B -E -d -c -z -S -t", others: Others::Letters },
        targets: "-f -F",
        inline: "-r -R -B -E --run --process-code --process-begin --process-end --file --process-file",
        commands: "",
    },
    Runtime {
        names: "dotnet",
        grammar: Grammar {
            flags: "",
            valued: "--runtimeconfig --depsfile --additionalprobingpath --roll-forward --fx-version",
            others: Others::Unknown,
        },
        targets: "",
        inline: "",
        commands: "exec",
    },
];

/// Main classes by their beginning, and the product that they start. A launcher, which starts any app, has none.
const JAVA_PRODUCTS: [(&str, &str); 12] = [
    ("org.springframework.boot.loader.", ""),
    ("io.quarkus.", ""),
    ("io.vertx.", ""),
    ("io.ktor.", ""),
    ("play.core.", ""),
    ("clojure.main", ""),
    ("org.codehaus.plexus.", ""),
    ("kafka.Kafka", "kafka"),
    ("org.apache.zookeeper.", "zookeeper"),
    ("org.apache.cassandra.", "cassandra"),
    ("org.apache.catalina.", "tomcat"),
    ("org.elasticsearch.", "elasticsearch"),
];

/// `python` for `python3.11`.
pub(super) fn without_version(program: &str) -> &str {
    program.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '.')
}

pub(super) fn is_known(program: &str) -> bool {
    Runtime::of(program).is_some()
}

enum Target<'a> {
    /// With the option that it is the value of, if any, and the words behind it.
    At {
        option: &'a str,
        word: &'a str,
        rest: &'a [&'a str],
    },
    Unclear,
}

impl Runtime {
    fn of(program: &str) -> Option<&'static Runtime> {
        RUNTIMES.iter().find(|runtime| is_among(without_version(program), runtime.names))
    }

    /// `None` if it runs no file.
    fn target<'a>(&'a self, program: &str, arguments: &'a [&'a str]) -> Option<Target<'a>> {
        let (mut words, mut commands) = (self.grammar.read(arguments), self.commands);
        let (option, word) = loop {
            match words.next()? {
                Word::Option { name, .. } if is_among(name, self.inline) => return None,
                Word::Option { name, value } if is_among(name, self.targets) => break (name, value),
                // PHP then reads its script from the standard input.
                Word::Separator if self.names == "php" => return None,
                Word::Separator if words.rest.first()?.starts_with('-') => return None,
                Word::Option { .. } | Word::Separator => {}
                // Node.js itself has no commands, so its script may be called `start`.
                Word::Operand(word) if is_among(word, commands) && !program.starts_with("node") => commands = "",
                Word::Operand(target) => break ("", target),
                Word::Unclear => return Some(Target::Unclear),
            }
        };
        Some(Target::At { option, word, rest: words.rest })
    }
}

/// The path, module or class that a runtime runs, as it was typed. A bare word might be an argument.
pub(super) fn script_word<'a>(program: &str, arguments: &'a [&'a str]) -> Option<&'a str> {
    let Target::At { option, word, .. } = Runtime::of(program)?.target(program, arguments)? else { return None };
    (is_plain(word) && (!option.is_empty() || program == "java" || is_script(word) || word.contains('/')))
        .then_some(word)
}

/// `arguments` are those after the program's own name.
pub(super) fn name(program: &str, arguments: &[&str], facts: &Facts) -> Option<String> {
    if program.starts_with("beam") {
        return erlang_node(arguments);
    }
    let Some(runtime) = Runtime::of(program) else {
        return app_servers::name(program, arguments, facts);
    };
    let (option, target, rest) = match runtime.target(program, arguments)? {
        Target::At { option, word, rest } => (option, word, rest),
        Target::Unclear => return facts.folder_name(),
    };
    // Java reads further arguments from `@file`, and the main class may be among them.
    if !is_plain(target) || target.starts_with('@') {
        return facts.folder_name();
    }
    // A grammar can be wrong, as for another program of the same name. Node adds a missing ending itself.
    // A path is taken on trust, since its process may have left the folder that it starts from.
    let is_absent = ["", ".js"].iter().all(|ending| facts.has_file(&format!("{target}{ending}")) == Some(false));
    if option.is_empty() && program != "java" && !is_script(target) && !target.contains('/') && is_absent {
        return facts.folder_name();
    }
    if let Some(app) = (program == "java").then(|| java_servers::name(target, arguments, rest, facts)).flatten() {
        return Some(app);
    }
    let file = Path::new(target).file_stem().and_then(|stem| stem.to_str());
    let own = match option {
        _ if program == "java" && option != "-jar" && !is_script(target) => {
            return java_class(target, arguments, facts);
        }
        "-m" if target.split('.').all(is_vague) => None,
        "-m" => name(target, rest, facts).or(Some(target.to_owned())),
        _ if target.contains("node_modules/") => file.and_then(|tool| name(tool, rest, facts)),
        _ => {
            let tool = target.rsplit('/').next().and_then(|tool| name(tool, rest, facts));
            tool.or_else(|| script_name(target, &facts.working_folder))
        }
    };
    own.or_else(|| facts.folder_name()).or(file.map(str::to_owned))
}

/// The class, or else the first that tells of: its package below the owner's domain, the class path and the folder.
fn java_class(target: &str, arguments: &[&str], facts: &Facts) -> Option<String> {
    let class = target.rsplit('/').next()?;
    let parts: Vec<_> = class.split('.').collect();
    let product = JAVA_PRODUCTS.iter().find(|(prefix, _)| class.starts_with(prefix)).map(|(_, product)| *product);
    let own = product.or_else(|| parts[2.min(parts.len() - 1)..].iter().copied().rfind(|part| !is_vague(part)));
    let from_class_path = || {
        let entry =
            JAVA.read(arguments).take_while(|word| matches!(word, Word::Option { .. })).find_map(|word| match word {
                Word::Option { name: "-cp" | "-classpath" | "--class-path", value } => value.split(':').next(),
                _ => None,
            });
        script_name(entry.filter(|_| class == target)?, &facts.working_folder)
    };
    let name = own.filter(|name| !name.is_empty()).map(str::to_owned).or_else(from_class_path);
    name.or_else(|| facts.folder_name()).or(parts.last().map(|&class| class.to_owned()))
}

/// Erlang's flags begin with a dash and their values never do. What follows `-extra` is the app's own.
fn erlang_node(arguments: &[&str]) -> Option<String> {
    let flags = || arguments.windows(2).take_while(|pair| pair[0] != "-extra");
    if flags().any(|pair| pair == ["-s", "rabbit"]) {
        return Some("rabbitmq".to_owned());
    }
    let node = flags().find(|pair| is_among(pair[0], "-name -sname"))?[1];
    node.split('@').next().filter(|name| is_plain(name)).map(str::to_owned)
}
