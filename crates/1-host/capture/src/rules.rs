//! The user's own names for services and routes, and their labels, from a TOML file.

use std::io::Read;
use std::net::IpAddr;
use std::ops::Range;
use std::path::Path;

use reqpath_records::files::{self, FileError};
use reqpath_records::{NAME_BYTES_MAX, Name};
use reqpath_wire::{IdRules, RoutePattern};
use serde::Deserialize;

use crate::Labels;
#[cfg(target_os = "linux")]
use crate::live::naming::is_script;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// `false` turns these off for the whole host. Nothing turns on what another file has turned off.
    capture: Option<bool>,
    probes: Option<bool>,
    /// In a host's own file. With `false` the cluster's rules can only turn things off, and only with `true` do they
    /// see a program's arguments.
    cluster_may_reveal: Option<toml::Spanned<bool>>,
    #[serde(default)]
    routes: Vec<Route>,
    /// Words of names that are no values.
    #[serde(default)]
    words: Vec<Word>,
    /// For all of the host's processes.
    #[serde(default)]
    pub(crate) labels: Labels,
    #[serde(default)]
    ids: OwnIds,
    #[serde(default, rename = "service")]
    services: Vec<toml::Spanned<ServiceRule>>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
struct Route(RoutePattern);

impl TryFrom<String> for Route {
    type Error = String;

    fn try_from(route: String) -> Result<Self, String> {
        // A lone `*` is shown four times as long.
        match route.len() + 3 * route.matches('*').count() <= NAME_BYTES_MAX / 2 {
            true => route.parse().map(Route),
            false => Err(format!("a route must fit in {} bytes", NAME_BYTES_MAX / 2)),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
struct Word(Vec<u8>);

impl TryFrom<String> for Word {
    type Error = String;

    fn try_from(word: String) -> Result<Self, String> {
        let is_one = !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_alphanumeric());
        let refusal = || format!("{word:?} is not one word of letters and digits. List each part of a name by itself");
        is_one.then(|| Word(word.to_ascii_lowercase().into())).ok_or_else(refusal)
    }
}

/// A header's name. It may come with the colon and the spaces that stand around it in a request.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
struct Header(String);

impl TryFrom<String> for Header {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let name = text.trim().trim_end_matches(':').trim_end();
        // RFC 9110, section 5.6.2.
        let is_in_token = |byte: u8| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&byte);
        let is_name = !name.is_empty() && name.bytes().all(is_in_token);
        is_name.then(|| Header(name.into())).ok_or_else(|| format!("{text:?} is not a header's name"))
    }
}

/// A query parameter's name, with or without the signs that stand around it in a URL.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
struct Parameter(String);

impl TryFrom<String> for Parameter {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let name = text.trim().trim_start_matches(['?', '&']).trim_end_matches('=');
        let is_name = !name.is_empty() && !name.contains(['=', '&', '#']);
        is_name.then(|| Parameter(name.into())).ok_or_else(|| format!("{text:?} is not a parameter's name"))
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct OwnIds {
    routes: Vec<IdRoute>,
    parameters: Vec<Parameter>,
    headers: Vec<Header>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Route")]
struct IdRoute(RoutePattern);

impl TryFrom<Route> for IdRoute {
    type Error = &'static str;

    fn try_from(Route(route): Route) -> Result<Self, Self::Error> {
        route.has_named_variable().then_some(IdRoute(route)).ok_or("an id's route needs a variable, as in /orders/{id}")
    }
}

/// It applies if all of its conditions hold.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceRule {
    name: Name,
    address: Option<IpAddr>,
    port: Option<u16>,
    command: Option<String>,
    cgroup: Option<String>,
    probes: Option<bool>,
    #[serde(default)]
    labels: Labels,
    #[serde(skip)]
    trust: Trust,
}

/// What a rule may see and do. A name, and even whether probes are off, tells the rule's author that it applies.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Trust {
    #[default]
    Whole,
    /// Arguments can hold passwords.
    WithoutArguments,
    /// It also gives no name and no labels.
    OnlySwitches,
}

/// All that a file turns off, read so that keys of a later release do no harm.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Switches {
    capture: Option<bool>,
    probes: Option<bool>,
    name: Option<Name>,
    address: Option<IpAddr>,
    port: Option<u16>,
    command: Option<String>,
    cgroup: Option<String>,
    service: Vec<Switches>,
}

/// What is known of a process, a container, or an address in a file.
#[derive(Default)]
pub(crate) struct Subject<'a> {
    pub addresses: &'a [IpAddr],
    pub listening_ports: &'a [u16],
    pub command: &'a str,
    /// The part of the command that only says which program runs.
    pub program: &'a str,
    pub cgroup: &'a str,
}

fn error_at(text: &str, path: &Path, span: Option<Range<usize>>, cause: &str) -> FileError {
    let line = span.map(|span| text.bytes().take(span.start).filter(|byte| *byte == b'\n').count() as u64 + 1);
    FileError::new(path, line, cause)
}

impl Rules {
    pub fn read(path: &Path) -> Result<Rules, FileError> {
        Rules::parse(&Rules::text_of(path)?, path)
    }

    pub fn text_of(path: &Path) -> Result<String, FileError> {
        let mut text = String::new();
        files::open(path)?.read_to_string(&mut text).map_err(|cause| FileError::new(path, None, cause))?;
        Ok(text)
    }

    /// `path` only names the text in messages.
    pub fn of_cluster(text: &str, path: &Path) -> Result<Rules, FileError> {
        let rules = Rules::parse(text, path)?;
        match &rules.cluster_may_reveal {
            Some(key) => {
                Err(error_at(text, path, Some(key.span()), "only a host's own file may have `cluster_may_reveal`"))
            }
            None => Ok(rules),
        }
    }

    /// For a file of the cluster's that cannot be read whole.
    pub fn switches_of(text: &str) -> Rules {
        let Switches { capture, probes, service, .. } = toml::from_str(text).unwrap_or_default();
        let mute = |Switches { name, probes, address, port, command, cgroup, .. }| {
            let (labels, trust) = (Labels::default(), Trust::OnlySwitches);
            let rule = ServiceRule { name: name?, probes, address, port, command, cgroup, labels, trust };
            Some(toml::Spanned::new(0..0, rule))
        };
        Rules { capture, probes, services: service.into_iter().filter_map(mute).collect(), ..Rules::default() }
    }

    fn parse(text: &str, path: &Path) -> Result<Rules, FileError> {
        let rules: Rules = toml::from_str(text).map_err(|cause| error_at(text, path, cause.span(), cause.message()))?;
        match rules.services.iter().find(|rule| !rule.get_ref().is_complete()) {
            Some(rule) => {
                let cause = "a service needs a name and at least one of address, port, command and cgroup";
                Err(error_at(text, path, Some(rule.span()), cause))
            }
            None => Ok(rules),
        }
    }

    /// Adds rules of the cluster, which give way to these.
    pub fn then(mut self, mut more: Rules) -> Rules {
        self.capture = Some(self.captures() && more.captures());
        self.probes = Some(self.probes() && more.probes());
        let trust = match self.cluster_may_reveal.as_ref().map(toml::Spanned::get_ref) {
            Some(true) => Trust::Whole,
            None => Trust::WithoutArguments,
            Some(false) => Trust::OnlySwitches,
        };
        let rules = more.services.iter_mut().map(toml::Spanned::get_mut);
        rules.filter(|rule| rule.trust == Trust::Whole).for_each(|rule| rule.trust = trust);
        if !self.lets_cluster_reveal() {
            more = Rules { services: more.services, ..Rules::default() };
        }
        self.routes.extend(more.routes);
        self.words.extend(more.words);
        self.ids.routes.extend(more.ids.routes);
        self.ids.parameters.extend(more.ids.parameters);
        self.ids.headers.extend(more.ids.headers);
        self.services.extend(more.services);
        self.labels.fill_from(more.labels);
        self
    }

    pub fn captures(&self) -> bool {
        self.capture != Some(false)
    }

    pub fn probes(&self) -> bool {
        self.probes != Some(false)
    }

    pub fn lets_cluster_reveal(&self) -> bool {
        self.cluster_may_reveal.as_ref().is_none_or(|key| *key.get_ref())
    }

    #[cfg(target_os = "linux")]
    pub(crate) fn name_services_alike(&self, other: &Rules) -> bool {
        self.service_rules().eq(other.service_rules())
    }

    pub(crate) fn ids(&self) -> IdRules {
        let OwnIds { routes, parameters, headers } = self.ids.clone();
        IdRules {
            routes: routes.into_iter().map(|route| route.0).collect(),
            parameters: parameters.into_iter().map(|it| it.0).collect(),
            headers: headers.into_iter().map(|it| it.0).collect(),
        }
    }

    pub(crate) fn words(&self) -> impl Iterator<Item = Vec<u8>> {
        self.words.iter().map(|word| word.0.clone())
    }

    pub(crate) fn routes(&self) -> Vec<RoutePattern> {
        self.routes.iter().map(|route| route.0.clone()).collect()
    }

    #[cfg(target_os = "linux")]
    pub(crate) fn use_ports(&self) -> bool {
        self.services.iter().any(|rule| rule.get_ref().port.is_some())
    }

    /// The names by which rules turn probes off.
    #[cfg(target_os = "linux")]
    pub(crate) fn muted_services(&self) -> impl Iterator<Item = Name> {
        self.service_rules().filter(|rule| rule.mutes()).map(|rule| rule.name)
    }

    /// Whether any rule turns its probes off, by that rule's conditions or by any name that it could bear.
    #[cfg(target_os = "linux")]
    pub(crate) fn mute(&self, subject: &Subject, unruled: Name) -> bool {
        let applying = Vec::from_iter(self.service_rules().filter(|rule| rule.applies_to(subject)));
        let could_bear = |name| name == unruled || applying.iter().any(|rule| rule.name == name);
        self.service_rules().any(|rule| rule.mutes() && (could_bear(rule.name) || rule.may_apply_to(subject)))
    }

    fn service_rules(&self) -> impl Iterator<Item = &ServiceRule> {
        self.services.iter().map(toml::Spanned::get_ref)
    }

    /// Those of the first rule that applies.
    #[cfg(target_os = "linux")]
    pub(crate) fn labels_of(&self, subject: &Subject) -> Option<&Labels> {
        self.first_for(subject).map(|rule| &rule.labels)
    }

    fn first_for(&self, subject: &Subject) -> Option<&ServiceRule> {
        self.service_rules().find(|rule| rule.trust != Trust::OnlySwitches && rule.applies_to(subject))
    }

    /// The name from the first rule that applies.
    pub(crate) fn service(&self, subject: &Subject) -> Option<Name> {
        self.first_for(subject).map(|rule| rule.name)
    }
}

impl ServiceRule {
    fn has_condition(&self) -> bool {
        self.address.is_some() || self.port.is_some() || self.command.is_some() || self.cgroup.is_some()
    }

    /// One with no condition only turns the probes off for a service that has its name already.
    fn is_complete(&self) -> bool {
        (self.has_condition() || self.probes.is_some()) && !self.name.as_str().is_empty()
    }

    #[cfg(target_os = "linux")]
    fn mutes(&self) -> bool {
        self.probes == Some(false)
    }

    fn applies_to(&self, subject: &Subject) -> bool {
        let seen = if self.trust == Trust::Whole { subject.command } else { subject.program };
        self.has_condition() && self.fits_place(subject) && self.command.as_ref().is_none_or(|text| seen.contains(text))
    }

    /// Whether it asks about arguments that it may not see, and all else fits.
    #[cfg(target_os = "linux")]
    fn may_apply_to(&self, subject: &Subject) -> bool {
        let Some(text) = self.command.as_ref().filter(|_| self.trust != Trust::Whole) else { return false };
        let is_option = |word: &str| word.starts_with('-') || word.contains('=');
        let names_program = |&(place, word): &(usize, &str)| !is_option(word) && (place == 0 || is_script(word));
        let (program, others): (Vec<_>, Vec<_>) = text.split_whitespace().enumerate().partition(names_program);
        !others.is_empty() && program.iter().all(|(_, word)| subject.program.contains(word)) && self.fits_place(subject)
    }

    fn fits_place(&self, subject: &Subject) -> bool {
        self.address.is_none_or(|address| subject.addresses.contains(&address.to_canonical()))
            && self.port.is_none_or(|port| subject.listening_ports.contains(&port))
            && self.cgroup.as_ref().is_none_or(|text| subject.cgroup.contains(text))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const OF_CLUSTER: &str = r#"
        probes = false
        routes = ["/users/alice"]
        words = ["initech"]
        labels = { zone = "b", rack = "7" }
        ids = { headers = ["authorization"] }
        service = [{ name = "guessed", command = "hunter2" }, { name = "vault", probes = false }]
    "#;

    const APP: Subject = Subject {
        addresses: &[],
        listening_ports: &[8443],
        command: "/opt/app.py --password=hunter2",
        program: "/opt/app.py",
        cgroup: "",
    };

    fn both(own: &str, of_cluster: &str) -> Rules {
        let path = Path::new("rules");
        Rules::parse(own, path).unwrap().then(Rules::of_cluster(of_cluster, path).unwrap())
    }

    fn merged(own: &str) -> Rules {
        both(own, OF_CLUSTER)
    }

    fn name(rules: &Rules) -> Option<&'static str> {
        rules.service(&APP).map(|name| name.as_str())
    }

    #[test]
    fn the_clusters_rules_add_to_a_hosts_own_and_give_way_to_them() {
        let rules = merged("probes = true\nlabels = { zone = 'a' }\nservice = [{ name = 'own', command = 'app' }]");
        assert_eq!((name(&rules), rules.probes(), rules.captures()), (Some("own"), false, true));
        assert_eq!(format!("{:?}", rules.labels.0), r#"{"rack": "7", "zone": "a"}"#);
        assert_eq!([rules.routes().len(), rules.words().count(), rules.ids().headers.len()], [1; 3]);
    }

    #[test]
    fn the_cluster_learns_of_arguments_only_if_the_host_allows_it() {
        let effect = |own, command, probes| {
            let rules = both(own, &format!("service = [{{ name = 'hit', command = '{command}', probes = {probes} }}]"));
            (name(&rules), rules.mute(&APP, "app".into()))
        };
        for own in ["", "cluster_may_reveal = false"] {
            for probes in [true, false] {
                assert_eq!(effect(own, "hunter", probes), effect(own, "wrong", probes));
                assert_eq!(effect(own, "=hunter", probes), effect(own, "=wrong", probes));
            }
            for (command, is_muted) in
                [("--password", true), ("app.py serve", true), ("other.py serve", false), ("-u other.py", false)]
            {
                assert_eq!(effect(own, command, false), (None, is_muted), "{command}");
            }
        }
        assert_eq!(effect("", "app.py", true), (Some("hit"), false));
        assert_eq!(effect("cluster_may_reveal = true", "hunter", true), (Some("hit"), false));
    }

    #[test]
    fn probes_stay_off_under_any_name() {
        let renaming = "{ name = 'payments', port = 8443 }";
        for (muting, is_muted) in [
            ("name = 'vault', command = 'app.py'", true),
            ("name = 'app'", true),
            ("name = 'payments'", true),
            ("name = 'vault', command = 'other.py'", false),
        ] {
            let muting = format!("{{ {muting}, probes = false }}");
            for rules in [
                both("", &format!("service = [{renaming}, {muting}]")),
                both(&format!("service = [{renaming}]"), &format!("service = [{muting}]")),
                both(&format!("cluster_may_reveal = false\nservice = [{renaming}]"), &format!("service = [{muting}]")),
                both(&format!("service = [{renaming}]"), "").then(Rules::switches_of(&format!("service = [{muting}]"))),
            ] {
                assert_eq!((name(&rules), rules.mute(&APP, "app".into())), (Some("payments"), is_muted), "{muting}");
            }
        }
    }

    #[test]
    fn a_file_of_a_later_release_still_turns_things_off() {
        let text =
            "capture = false\ncolour = 1\nwords = ['a']\nservice = [{ name = 'safe', probes = false, size = 2 }]";
        assert!(Rules::of_cluster(text, Path::new("rules")).is_err());
        let rules = Rules::default().then(Rules::switches_of(text));
        assert_eq!((rules.captures(), rules.probes(), rules.words().count()), (false, true, 0));
        assert_eq!(Vec::from_iter(rules.muted_services()), [Name::new("safe")]);
    }

    #[test]
    fn a_host_can_leave_the_cluster_only_the_switches_that_turn_things_off() {
        let rules = merged("cluster_may_reveal = false");
        assert_eq!(
            [rules.routes().len(), rules.words().count(), rules.ids().headers.len(), rules.labels.0.len()],
            [0; 4]
        );
        assert_eq!((name(&rules), rules.probes()), (None, false));
        assert_eq!(Vec::from_iter(rules.muted_services()), [Name::new("vault")]);
        let refusal = Rules::of_cluster("\ncluster_may_reveal = true", Path::new("rules")).unwrap_err().to_string();
        assert!(refusal.contains('2') && refusal.contains("host's own file"), "{refusal}");
    }
}
