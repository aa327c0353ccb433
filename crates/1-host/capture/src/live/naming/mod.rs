//! A service's name from what the system says of its process.
//!
//! A name comes only from a place that is known to hold one. Any other argument may be a secret.

mod app_servers;
mod java_servers;
mod kubernetes;
mod manifests;
mod options;
mod paths;
mod proxies;
mod runtimes;
#[cfg(test)]
mod tests;
mod titles;

use std::path::{Path, PathBuf};

pub(super) use self::kubernetes::Pod;
pub(crate) use self::paths::is_script;
pub(super) use self::proxies::is_sidecar;
pub(super) use self::titles::program;

const NAME_BYTES_MAX: usize = 100;

#[derive(Default)]
pub(super) struct Facts {
    pub executable_name: String,
    pub arguments: Vec<String>,
    /// They are no longer as many as it was started with.
    pub has_rewritten_arguments: bool,
    /// Where the agent finds the process's root folder.
    pub root: PathBuf,
    pub working_folder: PathBuf,
    pub cgroup: String,
    pub started_by_systemd: bool,
    /// `OTEL_SERVICE_NAME` and `OTEL_RESOURCE_ATTRIBUTES` from its environment.
    pub declared_name: Option<String>,
    pub attributes: String,
    pub pod: Option<Pod>,
    /// Its container's other processes get no names of their own.
    pub stands_for_container: bool,
}

impl Facts {
    pub fn service(&self) -> String {
        let declared = self.declared_name.as_deref().filter(|name| !name.is_empty());
        let name = declared.map(str::to_owned).or_else(|| self.workload()).or(self.unit().map(str::to_owned));
        let name = name.or_else(|| self.script()).or_else(|| proxies::name(self.program(), &self.words()));
        let hides_script = self.title().is_some() && runtimes::is_known(self.program());
        let name = name.or_else(|| hides_script.then(|| self.namesake_script().or_else(|| self.folder_name()))?);
        self.qualify(name.as_deref().unwrap_or(self.program()))
    }

    /// The words of its command line that its name is made from: the program and its script, with their folders.
    pub fn program_words(&self) -> String {
        let words = self.words();
        // With a `#!` line, those are the interpreter and the script.
        let leading = self.arguments.iter().take(self.arguments.len().saturating_sub(words.len()));
        let is_path = |word: &&str| paths::is_plain(word) && !word.starts_with('-') && self.title().is_none();
        let mut shown = Vec::from_iter(leading.map(String::as_str).filter(is_path));
        shown.extend(runtimes::script_word(self.program(), &words));
        let script = self.script();
        for name in [self.program()].into_iter().chain(script.as_deref()) {
            if !shown.iter().any(|word| word.contains(name)) {
                shown.push(name);
            }
        }
        shown.join(" ")
    }

    /// The pod's name, or the container's short id.
    pub fn container(&self) -> Option<String> {
        self.pod.as_ref().map(|pod| self.qualify(&pod.name)).or(self.container_id())
    }

    pub fn container_id(&self) -> Option<String> {
        let mut words = self.cgroup.split(|letter: char| !letter.is_ascii_alphanumeric());
        words.rfind(|word| word.len() == 64).map(|id| id[..12].to_owned())
    }

    /// It stands for its container, but perhaps only while the app is down.
    pub fn is_stand_in(&self) -> bool {
        self.stands_for_container && is_sidecar(self.program())
    }

    /// What an interpreter or an application server runs.
    pub fn script(&self) -> Option<String> {
        runtimes::name(self.program(), &self.words(), self)
    }

    fn qualify(&self, name: &str) -> String {
        let name = &name[..name.floor_char_boundary(NAME_BYTES_MAX)];
        self.pod.as_ref().map_or_else(|| name.to_owned(), |pod| pod.qualify(name))
    }

    /// A process may have set its short name to a title that goes on with its arguments.
    fn program(&self) -> &str {
        let program = self.executable_name.split([':', ' ']).find(|word| !word.is_empty()).unwrap_or("unknown");
        Some(runtimes::without_version(program)).filter(|name| *name == "php-fpm").unwrap_or(program)
    }

    /// Those after the program's name.
    fn words(&self) -> Vec<&str> {
        if let Some(title) = self.title() {
            return self.words_of(title);
        }
        // A script that is run by its `#!` line has its interpreter before it, and perhaps one option.
        let is_itself = |word: &String| word.rsplit_once('/').is_some_and(|(_, file)| file == self.program());
        let own = self.arguments.iter().take(3).rposition(is_itself).unwrap_or(0);
        self.arguments.iter().skip(own + 1).map(String::as_str).collect()
    }

    fn workload(&self) -> Option<String> {
        let workload = self.pod.as_ref()?.workload();
        let is_beside_app = is_sidecar(self.program()) && !self.stands_for_container;
        Some(if is_beside_app { format!("{workload}-{}", self.program()) } else { workload.to_owned() })
    }

    /// Programs that a unit's own process started, as cron and sshd do, are not that service.
    fn unit(&self) -> Option<&str> {
        let unit = self.cgroup.lines().find_map(|path| path.rsplit('/').next()?.strip_suffix(".service"))?;
        unit.split('@').next().filter(|_| self.started_by_systemd)
    }

    /// `None` if the agent cannot see the process's files.
    fn has_file(&self, path: &str) -> Option<bool> {
        let inside = |path: &Path| Some(self.root.join(path.strip_prefix("/").ok()?));
        inside(&self.working_folder)?.is_dir().then_some(inside(&self.working_folder.join(path))?.exists())
    }

    /// For an app whose command line says nothing.
    fn folder_name(&self) -> Option<String> {
        let from_manifest = || manifests::name_in(&self.root.join(self.working_folder.strip_prefix("/").ok()?));
        paths::telling_name(&self.working_folder).or_else(from_manifest)
    }
}
