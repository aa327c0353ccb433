//! Proxies and helpers that often run beside an app.

use std::path::Path;

use super::options::{Grammar, Others, is_among};
use super::paths::{is_plain, is_vague};

/// Each with the options that name its configuration file. A process's short name has at most 15 bytes.
const SIDECARS: [(&str, &str); 17] = [
    ("envoy", "-c --config-path"),
    ("pilot-agent", ""),
    ("linkerd2-proxy", ""),
    ("consul-dataplan", ""),
    ("daprd", ""),
    ("haproxy", "-f"),
    ("nginx", "-c"),
    ("caddy", "-c --config"),
    ("traefik", "--configfile --configFile"),
    ("stunnel", OPERAND),
    ("oauth2-proxy", "--config"),
    ("kube-rbac-proxy", ""),
    ("pgbouncer", OPERAND),
    ("cloud-sql-proxy", ""),
    ("vault", "-config"),
    ("fluent-bit", "-c --config"),
    ("otelcol", "--config"),
];
const OPERAND: &str = "its first operand";
const GRAMMAR: Grammar = Grammar { flags: "-d -q -v -R", valued: "", others: Others::Valued };

const CONFIGURATION_ENDINGS: &str = "cfg conf ini yaml yml toml json";
const VAGUE_CONFIGURATIONS: &str = "conf default defaults global static rev";

pub(in crate::live) fn is_sidecar(program: &str) -> bool {
    SIDECARS.iter().any(|(sidecar, _)| program.starts_with(sidecar)) || program.ends_with("exporter")
}

pub(super) fn is_known(program: &str) -> bool {
    SIDECARS.iter().any(|(sidecar, _)| *sidecar == program)
}

/// A proxy is what its configuration makes it, so `haproxy -f lb.cfg` is `haproxy-lb`.
pub(super) fn name(program: &str, arguments: &[&str]) -> Option<String> {
    let files: Vec<_> = match SIDECARS.iter().find(|(sidecar, _)| program.starts_with(sidecar))? {
        (_, OPERAND) => GRAMMAR.read(arguments).operands().take(1).collect(),
        (_, options) => GRAMMAR.read(arguments).values_of(options).collect(),
    };
    let is_file = |file: &&str| file.rsplit_once('.').is_some_and(|(_, end)| is_among(end, CONFIGURATION_ENDINGS));
    let stems = files.into_iter().filter(is_file).filter(|file| is_plain(file));
    let parts =
        stems.filter_map(|file| Path::new(file).file_stem()?.to_str()).flat_map(|stem| stem.split(['-', '_', '.']));
    let tells = |part: &&str| !is_vague(part) && !program.contains(part) && !is_among(part, VAGUE_CONFIGURATIONS);
    let parts: Vec<_> = parts.filter(|part| part.chars().all(char::is_alphabetic)).filter(tells).collect();
    (!parts.is_empty()).then(|| format!("{program}-{}", parts.join("-")))
}
