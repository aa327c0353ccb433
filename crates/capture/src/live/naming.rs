//! A service's name from what the system says of its process.

use std::path::Path;

const NAME_BYTES_MAX: usize = 100;
const INTERPRETERS: [&str; 9] = ["python", "node", "java", "ruby", "php", "perl", "dotnet", "bun", "deno"];
const SCRIPT_ENDINGS: [&str; 11] = ["py", "js", "mjs", "cjs", "ts", "jar", "java", "rb", "php", "pl", "dll"];
/// These say nothing, so the folder above names the service.
const VAGUE_NAMES: [&str; 10] = ["main", "index", "app", "server", "__main__", "src", "dist", "bin", "lib", "build"];

#[derive(Default)]
pub(super) struct Facts {
    pub executable_name: String,
    pub arguments: Vec<String>,
    pub working_folder: std::path::PathBuf,
    pub cgroup: String,
    pub started_by_systemd: bool,
    /// `OTEL_SERVICE_NAME` and `HOSTNAME` from its environment.
    pub declared_name: Option<String>,
    pub hostname: Option<String>,
}

impl Facts {
    pub fn service(&self) -> String {
        let declared = self.declared_name.as_deref().filter(|name| !name.is_empty());
        let name =
            declared.or(self.pod().map(workload_of)).or(self.unit()).map(str::to_owned).or_else(|| self.script());
        let name = name.as_deref().unwrap_or(&self.executable_name);
        name[..name.floor_char_boundary(NAME_BYTES_MAX)].to_owned()
    }

    /// The pod's name, or the container's short id.
    pub fn container(&self) -> Option<&str> {
        let mut words = self.cgroup.split(|letter: char| !letter.is_ascii_alphanumeric());
        self.pod().or(words.rfind(|word| word.len() == 64).map(|id| &id[..12]))
    }

    fn pod(&self) -> Option<&str> {
        self.hostname.as_deref().filter(|name| self.cgroup.contains("kubepods") && name.len() <= NAME_BYTES_MAX)
    }

    /// Programs that a unit's own process started, as cron and sshd do, are not that service.
    fn unit(&self) -> Option<&str> {
        let unit = self.cgroup.lines().find_map(|path| path.rsplit('/').next()?.strip_suffix(".service"))?;
        unit.split('@').next().filter(|_| self.started_by_systemd)
    }

    /// Only an argument that is plainly a script, a module or a class is used, as any other may be a secret.
    fn script(&self) -> Option<String> {
        INTERPRETERS.iter().find(|interpreter| self.executable_name.starts_with(*interpreter))?;
        self.arguments.windows(2).find_map(|pair| {
            let (before, argument) = (pair[0].as_str(), pair[1].as_str());
            let is_plain = argument.chars().all(|letter| letter.is_alphanumeric() || "/._-@".contains(letter));
            let last_part = argument.rsplit_once('.').map(|(_, last)| last);
            match before {
                _ if argument.starts_with('-') || !is_plain => None,
                "-m" => Some(argument.to_owned()),
                "-cp" | "-classpath" | "--class-path" | "-r" | "--require" | "--import" => None,
                _ if last_part.is_some_and(|ending| SCRIPT_ENDINGS.contains(&ending)) => {
                    telling_name(&self.working_folder.join(argument).with_extension(""))
                }
                _ if self.executable_name == "java" && !before.starts_with("--") => Some(last_part.unwrap_or(argument))
                    .filter(|class| class.starts_with(char::is_uppercase))
                    .map(str::to_owned),
                _ => None,
            }
        })
    }
}

fn telling_name(script: &Path) -> Option<String> {
    let mut names = script.ancestors().filter_map(|path| path.file_name()?.to_str());
    let own = names.clone().next();
    names.find(|name| !VAGUE_NAMES.contains(&name.to_lowercase().as_str())).or(own).map(str::to_owned)
}

/// Drops what Kubernetes adds to a workload's name: an ordinal, or up to two parts from its alphabet without vowels.
fn workload_of(pod: &str) -> &str {
    fn strip(name: &str, lengths: std::ops::RangeInclusive<usize>, alphabet: &str) -> Option<usize> {
        let (stem, suffix) = name.rsplit_once('-')?;
        (lengths.contains(&suffix.len()) && suffix.chars().all(|letter| alphabet.contains(letter)))
            .then_some(stem.len())
    }
    const GENERATED: &str = "bcdfghjklmnpqrstvwxz2456789";
    const DIGITS: &str = "0123456789";
    let owner =
        |end: usize| strip(&pod[..end], 6..=10, GENERATED).or(strip(&pod[..end], 8..=10, DIGITS)).unwrap_or(end);
    &pod[..strip(pod, 5..=5, GENERATED).map(owner).or(strip(pod, 1..=4, DIGITS)).unwrap_or(pod.len())]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn command(line: &str) -> Facts {
        let arguments: Vec<_> = line.split(' ').map(str::to_owned).collect();
        Facts {
            executable_name: arguments[0].clone(),
            arguments,
            working_folder: "/srv/cart".into(),
            ..Facts::default()
        }
    }

    #[test]
    fn a_program_is_named_by_its_script_and_never_by_another_argument() {
        for (line, name) in [
            ("nginx -c shop.js", "nginx"),
            ("python3.11 -u /opt/billing.py --port 80", "billing"),
            ("python3 -m http.server", "http.server"),
            ("python3 -c print('secret')", "python3"),
            ("node --token hunter2 dist/server.js", "cart"),
            ("java -Xmx1g -jar ledger.jar", "ledger"),
            ("java -cp lib.jar com.shop.Payments", "Payments"),
        ] {
            assert_eq!(command(line).service(), name);
        }
    }

    #[test]
    fn a_pod_is_named_by_its_workload() {
        for (pod, name) in [
            ("cart-7d9c5b6f4d-x2k9q", "cart"),
            ("kafka-12", "kafka"),
            ("log-agent-b7zzq", "log-agent"),
            ("web-proxy", "web-proxy"),
        ] {
            let facts = Facts { cgroup: "/kubepods.slice/x".into(), hostname: Some(pod.into()), ..command("node") };
            assert_eq!((facts.service().as_str(), facts.container()), (name, Some(pod)));
        }
    }

    #[test]
    fn a_unit_names_only_its_own_process() {
        let facts = Facts { cgroup: "/system.slice/api@2.service".into(), ..command("curl") };
        assert_eq!(facts.service(), "curl");
        assert_eq!(Facts { started_by_systemd: true, ..facts }.service(), "api");
    }
}
