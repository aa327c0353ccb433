//! Which pod a process is in, from what the kubelet leaves on the node. The API server is not asked.

use std::path::Path;

use super::manifests::read_small;

/// The alphabet of generated suffixes, and the part of it in which a template's hash is written.
const GENERATED: &str = "bcdfghjklmnpqrstvwxz2456789";
const HASHED: &str = "456789bcdf";
const DIGITS: &str = "0123456789";
/// A generated name has a prefix of at most 58 letters, then five random ones.
const GENERATED_BYTES_MAX: usize = 63;
const RANDOM_BYTES: usize = 5;
const NAME_BYTES_MAX: usize = 253;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::live) struct Pod {
    /// Its hexadecimal digits alone.
    pub uid: String,
    pub name: String,
    pub namespace: Option<String>,
    /// Its cluster's, in DNS.
    pub domain: Option<String>,
}

impl Pod {
    /// `root` is the process's root folder, and `logs` the node's `/var/log/pods`.
    pub fn find(cgroup: &str, hostname: Option<String>, root: &Path, logs: &Path) -> Option<Pod> {
        let uid = uid_in(cgroup).or_else(|| cgroup.contains("kubepods").then(String::new))?;
        let (searched, domain) = first_search_domain(root).unzip();
        let (name, namespace) = match logged(&uid, logs) {
            Some((namespace, name)) => (name, Some(namespace)),
            None => (hostname?, searched.or_else(|| mounted_namespace(root))),
        };
        is_name(&name).then(|| Pod { uid, name, namespace: namespace.filter(|namespace| is_name(namespace)), domain })
    }

    /// Names are unique only within a namespace, so they get it after a dot, as in the cluster's DNS.
    pub fn qualify(&self, name: &str) -> String {
        match self.namespace.as_deref() {
            None | Some("default") => name.to_owned(),
            Some(namespace) => format!("{name}.{namespace}"),
        }
    }

    /// Its name without what controllers add: an ordinal, or a random suffix after a template's hash or a job's time.
    pub fn workload(&self) -> &str {
        fn strip<'a>(name: &'a str, lengths: std::ops::RangeInclusive<usize>, alphabet: &str) -> Option<&'a str> {
            let (stem, suffix) = name.rsplit_once('-')?;
            (lengths.contains(&suffix.len()) && is_in(suffix, alphabet)).then_some(stem)
        }
        let name = self.name.as_str();
        let (prefix, random) = name.split_at(name.len().saturating_sub(RANDOM_BYTES));
        if name.len() == GENERATED_BYTES_MAX && is_in(random, GENERATED) && !prefix.ends_with('-') {
            // The prefix was cut, within the hash or before it.
            return strip(prefix, 1..=10, HASHED).or(strip(prefix, 1..=10, DIGITS)).unwrap_or(prefix);
        }
        let owner = |name| strip(name, 6..=10, GENERATED).or(strip(name, 8..=10, DIGITS)).unwrap_or(name);
        strip(name, 5..=5, GENERATED).map(owner).or(strip(name, 1..=4, DIGITS)).unwrap_or(name)
    }
}

fn is_in(text: &str, alphabet: &str) -> bool {
    text.chars().all(|letter| alphabet.contains(letter))
}

fn is_name(text: &str) -> bool {
    let is_allowed = |letter: u8| letter.is_ascii_alphanumeric() || b"-.".contains(&letter);
    (1..=NAME_BYTES_MAX).contains(&text.len()) && text.bytes().all(is_allowed)
}

/// From `podUID` under the cgroupfs driver, or `kubepods-burstable-podUID.slice` under systemd's. An agent with a
/// cgroup namespace of its own sees nothing above that.
fn uid_in(cgroup: &str) -> Option<String> {
    cgroup.split(['/', '\n']).find_map(|part| {
        let uid = part.trim_end_matches(".slice").rsplit_once("pod")?.1.replace(['-', '_'], "");
        (uid.len() == 32 && uid.bytes().all(|digit| digit.is_ascii_hexdigit())).then_some(uid)
    })
}

/// The kubelet keeps a pod's logs in `NAMESPACE_NAME_UID`.
fn logged(uid: &str, logs: &Path) -> Option<(String, String)> {
    std::fs::read_dir(logs).ok()?.flatten().find_map(|entry| {
        let folder = entry.file_name().into_string().ok()?;
        let [namespace, name, own] = folder.split('_').collect::<Vec<_>>()[..] else { return None };
        (own.replace('-', "") == uid).then(|| (namespace.to_owned(), name.to_owned()))
    })
}

/// The two ends of `NAMESPACE.svc.DOMAIN`.
fn first_search_domain(root: &Path) -> Option<(String, String)> {
    let text = read_small(&root.join("etc/resolv.conf"))?;
    let first = text.lines().find_map(|line| line.strip_prefix("search"))?.split_whitespace().next()?;
    first.split_once(".svc.").map(|(namespace, domain)| (namespace.to_owned(), domain.to_owned()))
}

/// From the service account's volume.
fn mounted_namespace(root: &Path) -> Option<String> {
    let mounted = |run| read_small(&root.join(run).join("secrets/kubernetes.io/serviceaccount/namespace"));
    // Mostly `/var/run` is a link to `/run`, which would lead out of `root` to the agent's own.
    let run = if root.join("var/run").is_symlink() || !root.join("var/run").exists() { "run" } else { "var/run" };
    Some(mounted(run)?.trim().to_owned())
}
