//! Each instance's labels. A rule wins over the process's environment, that over Kubernetes, and that over the host's.

use std::collections::{BTreeMap, HashMap};

use percent_encoding::percent_decode_str;
use reqpath_kubernetes::{OwnNode, Placement};
use reqpath_records::{Instance, Name};

use super::names::Names;
use super::naming::{Facts, Pod};
use crate::Options;
use crate::labels::{Labels, is_value};

/// The only attributes that leave the host, each with its label. Any other may be a secret.
const ATTRIBUTES: [(&str, &str); 6] = [
    ("cloud.availability_zone", "zone"),
    ("service.namespace", "namespace"),
    ("k8s.namespace.name", "namespace"),
    ("k8s.pod.name", "pod"),
    ("service.version", "version"),
    ("team", "team"),
];
/// An instance's spans outlast its process, so those that have gone are forgotten only beyond this many.
const INSTANCES_KEPT: usize = 4_096;

type Set = BTreeMap<Name, Name>;

pub(super) struct Labelling {
    of_host: Set,
    node: Option<OwnNode>,
    instances: HashMap<Instance, Origin>,
    /// As the latest pod has it, until that is taken.
    pub cluster_domain: Option<String>,
}

#[derive(Default)]
struct Origin {
    declared: Set,
    pod: Option<Pod>,
    placement: Placement,
    /// As last heard, since the pod may be deleted before its last spans are cut.
    of_pod: Set,
}

/// From `OTEL_RESOURCE_ATTRIBUTES`, whose form is `KEY=VALUE,KEY=VALUE` with percent-encoded values.
fn attribute(attributes: &str, key: &str) -> Option<String> {
    let (_, value) = attributes.rsplit(',').filter_map(|pair| pair.split_once('=')).find(|it| it.0.trim() == key)?;
    Some(percent_decode_str(value.trim()).decode_utf8().ok()?.into_owned()).filter(|value| is_value(value))
}

fn named<'a>(names: &mut Names, pairs: impl IntoIterator<Item = (&'a str, String)>) -> Set {
    pairs.into_iter().filter_map(|(key, value)| Some((key.into(), names.label(&value)?))).collect()
}

fn of_host(options: &Options) -> Set {
    options.rules.labels.0.iter().chain(&options.labels.0).map(|(key, value)| (*key, *value)).collect()
}

impl Labelling {
    pub fn new(options: &Options) -> Self {
        Labelling {
            of_host: of_host(options),
            node: options.kubernetes.clone(),
            instances: HashMap::new(),
            cluster_domain: None,
        }
    }

    pub fn set_rules(&mut self, options: &Options) {
        self.of_host = of_host(options);
    }

    /// A restarted service takes its old instance again, perhaps in a new version.
    pub fn note(&mut self, instance: Instance, facts: &Facts, of_rule: Option<&Labels>, names: &mut Names) {
        self.cluster_domain = facts.pod.as_ref().and_then(|pod| pod.domain.clone()).or(self.cluster_domain.take());
        let found = ATTRIBUTES.iter().filter_map(|(key, label)| Some((*label, attribute(&facts.attributes, key)?)));
        // Where the pod really is counts for more than what its process says.
        let place = facts.pod.iter().flat_map(|pod| [("pod", Some(&pod.name)), ("namespace", pod.namespace.as_ref())]);
        let mut declared = named(names, found.chain(place.filter_map(|(key, value)| Some((key, value?.clone())))));
        declared.extend(of_rule.into_iter().flat_map(|labels| &labels.0));
        let is_same_pod = |origin: &Origin| origin.pod.is_some() && origin.pod == facts.pod;
        let before = self.instances.remove(&instance).filter(is_same_pod);
        let (id, is_stand_in) = (facts.container_id().unwrap_or_default(), facts.is_stand_in());
        let origin = match before {
            // The pod's app is down, and the pod is still that app.
            Some(before) if is_stand_in && !before.placement.is_stand_in => before,
            _ => {
                let placement = Placement { id, is_stand_in, name: before.and_then(|before| before.placement.name) };
                Origin { declared, pod: facts.pod.clone(), placement, of_pod: Set::new() }
            }
        };
        self.instances.insert(instance, origin);
    }

    pub fn forget_all_but(&mut self, living: impl Iterator<Item = Instance>) {
        if self.instances.len() > INSTANCES_KEPT {
            self.instances = living.filter_map(|instance| self.instances.remove_entry(&instance)).collect();
        }
    }

    pub fn of(&mut self, instance: Instance, names: &mut Names) -> Vec<(Name, Name)> {
        let mut labels = named(names, self.node.as_ref().and_then(OwnNode::zone).map(|zone| ("zone", zone)));
        labels.extend(&self.of_host);
        if let Some(Origin { declared, pod, placement, of_pod }) = self.instances.get_mut(&instance) {
            let heard = self.node.as_ref().zip(pod.as_ref()).and_then(|(node, pod)| {
                node.labels(&pod.uid, (pod.namespace.as_deref().unwrap_or_default(), &pod.name), placement)
            });
            heard.into_iter().for_each(|heard| *of_pod = named(names, heard));
            labels.extend(of_pod.iter().chain(&*declared));
        }
        Vec::from_iter(labels)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn labels(facts: Facts, of_host: &str, of_rule: &str) -> String {
        let parse = |text: &str| Labels::parse(&Vec::from_iter(text.split_whitespace().map(String::from))).unwrap();
        let mut labelling = Labelling::new(&Options { labels: parse(of_host), ..Options::new("a".into()) });
        let (instance, names) = (Instance::new("a".into(), "b".into(), "c".into()), &mut Names::default());
        labelling.note(instance, &facts, Some(&parse(of_rule)), names);
        Vec::from_iter(labelling.of(instance, names).iter().map(|(key, value)| format!("{key}={value}"))).join(" ")
    }

    fn with(attributes: &str) -> Facts {
        Facts { attributes: attributes.into(), ..Facts::default() }
    }

    #[test]
    fn only_the_known_attributes_become_labels() {
        let attributes =
            "db.password=hunter2, service.version = 1.2%2Bb ,my.team=hunter2,broken,team=,k8s.pod.name=%0A";
        assert_eq!(labels(with(attributes), "", ""), "version=1.2+b");
        assert_eq!(labels(with(&format!("team={}", "x".repeat(129))), "", ""), "");
    }

    #[test]
    fn a_rule_wins_over_the_process_and_that_over_the_host() {
        let facts = with("service.version=1,team=shop,service.namespace=store");
        assert_eq!(labels(facts, "zone=a team=all", "version=2"), "namespace=store team=shop version=2 zone=a");
        let pod = Some(Pod { name: "cart-1".into(), namespace: Some("prod".into()), ..Pod::default() });
        assert_eq!(labels(Facts { pod, ..with("service.namespace=store") }, "", ""), "namespace=prod pod=cart-1");
    }
}
