//! One machine of the cluster, and the pods on it.

use std::convert::Infallible;

use anyhow::Result;
use reqwest::Method;
use tokio::sync::watch::Sender;

use crate::Api;
use crate::api::accepted;
use crate::mirror::{Collection, Mirror};
use crate::object::{self, Object};

const ZONE: &str = "topology.kubernetes.io/zone";
const VERSIONS: [&str; 2] = ["app.kubernetes.io/version", "version"];
const TEAMS: [&str; 2] = ["team", "app.kubernetes.io/team"];
/// These tell one rollout from the next where an image's tag does not.
const REVISIONS: [&str; 2] = ["pod-template-hash", "controller-revision-hash"];
/// A pod's app comes first by custom, but a mesh may put its proxy before that.
const MESH_PROXIES: [&str; 2] = ["istio-proxy", "linkerd-proxy"];

/// Clones share what is known.
#[derive(Clone, Debug, Default)]
pub struct OwnNode {
    zone: Sender<Mirror<Option<String>>>,
    pods: Sender<Mirror<Pod>>,
}

#[derive(Debug)]
struct Pod {
    /// A static pod runs under its kubelet's UID for it, and not the API server's.
    static_uid: Option<String>,
    namespace: String,
    name: String,
    team: Option<String>,
    version: Option<String>,
    revision: Option<String>,
    containers: Vec<Container>,
}

#[derive(Debug)]
struct Container {
    name: String,
    /// Once it has run.
    id: Option<String>,
    tag: Option<String>,
    is_down: bool,
}

/// Which of its pod's containers an instance is.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    /// How the id begins of the container that its process is in.
    pub id: String,
    /// That process is a well-known sidecar, and stands for the whole pod only for want of another.
    pub is_stand_in: bool,
    /// The container that it was first found to be. Another process that stands for the pod later does not change it.
    pub name: Option<String>,
}

impl Pod {
    /// Until that is known, any answer would soon change, and look like a release.
    fn container(&self, placement: &mut Placement) -> Option<&Container> {
        let is_own = |it: &&Container| {
            !placement.id.is_empty() && it.id.as_ref().is_some_and(|id| id.starts_with(&placement.id))
        };
        if let Some(name) = &placement.name {
            return self.containers.iter().find(|it| it.name == *name);
        }
        if placement.is_stand_in {
            let first = self
                .containers
                .iter()
                .find(|it| !MESH_PROXIES.contains(&it.name.as_str()))
                .or(self.containers.first())?;
            let awaits_another = self.containers.iter().any(|it| it.is_down && it.name != first.name);
            return Some(first).filter(|first| !(is_own(first) && awaits_another));
        }
        let own = self.containers.iter().find(|it| self.containers.len() == 1 || is_own(it))?;
        placement.name = Some(own.name.clone());
        Some(own)
    }
}

impl Api {
    pub async fn zone_of(&self, node: &str) -> Result<Option<String>> {
        let response = self.request(Method::GET, &format!("nodes/{node}"))?.send().await?;
        Ok(zone(accepted(response).await?.json().await?))
    }
}

fn zone(node: Object) -> Option<String> {
    node.metadata.label(&[ZONE])
}

fn pod(Object { metadata, spec, status, .. }: Object) -> Pod {
    let container = |it: object::Container| {
        let state = status.container_statuses.iter().find(|state| state.name == it.name);
        let id = state.and_then(|state| Some(state.id.split_once("://")?.1.to_owned()));
        let is_down = id.is_none() || state.is_some_and(|state| state.started == Some(false));
        Container { tag: tag(&it.image), name: it.name, id, is_down }
    };
    Pod {
        team: metadata.label(&TEAMS),
        version: metadata.label(&VERSIONS),
        revision: metadata.label(&REVISIONS),
        containers: spec.containers.into_iter().map(container).collect(),
        static_uid: metadata.annotations.mirrored.map(|uid| uid.replace('-', "")),
        namespace: metadata.namespace,
        name: metadata.name,
    }
}

/// Of `[REGISTRY[:PORT]/]NAME[:TAG][@DIGEST]`.
fn tag(image: &str) -> Option<String> {
    let (_, tag) = image.split('@').next()?.rsplit('/').next()?.split_once(':')?;
    (tag != "latest").then(|| tag.to_owned())
}

impl OwnNode {
    pub async fn follow(self, api: Api, name: String) -> Infallible {
        let node =
            Collection { path: "nodes", selector: format!("metadata.name={name}"), keep: zone, mirror: &self.zone };
        let pods =
            Collection { path: "pods", selector: format!("spec.nodeName={name}"), keep: pod, mirror: &self.pods };
        tokio::join!(node.follow(&api), pods.follow(&api)).0
    }

    /// Whether the API server has answered yet.
    pub fn knows_zone(&self) -> bool {
        self.zone.borrow().is_some()
    }

    pub fn zone(&self) -> Option<String> {
        self.zone.borrow().as_ref()?.values().next()?.clone()
    }

    /// An instance's pod is known by its UID without dashes, or else by name.
    pub fn labels(
        &self,
        uid: &str,
        (namespace, name): (&str, &str),
        placement: &mut Placement,
    ) -> Option<Vec<(&'static str, String)>> {
        let pods = self.pods.borrow();
        let pods = pods.as_ref()?;
        let pod = match uid {
            "" => pods.values().find(|pod| pod.namespace == namespace && pod.name == name)?,
            _ => pods.get(uid).or_else(|| pods.values().find(|pod| pod.static_uid.as_deref() == Some(uid)))?,
        };
        let of_image = pod.container(placement).and_then(|own| own.tag.as_ref().or(pod.revision.as_ref()));
        let labels = [
            ("namespace", Some(&pod.namespace)),
            ("pod", Some(&pod.name)),
            ("team", pod.team.as_ref()),
            ("version", pod.version.as_ref().or(of_image)),
        ];
        Some(labels.into_iter().filter_map(|(key, value)| Some((key, value?.clone()))).collect())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each container's id and tag are its name.
    fn pod_of(names: [&str; 2], down: &str) -> Pod {
        let containers = names.map(|name| {
            json!({"name": name, "image": format!("shop:{name}"), "containerID": format!("cri://{name}"), "started": name != down})
        });
        let object =
            json!({"metadata": {}, "spec": {"containers": containers}, "status": {"containerStatuses": containers}});
        pod(serde_json::from_value(object).unwrap())
    }

    #[test]
    fn a_sidecar_that_stands_for_its_pod_does_not_give_it_a_version() {
        let version = |names, down, own: &str| {
            let placement = &mut Placement { id: own.into(), is_stand_in: true, name: None };
            pod_of(names, down).container(placement).and_then(|it| it.tag.clone()).unwrap_or_default()
        };
        assert_eq!(version(["cart", "nginx"], "cart", "nginx"), "cart");
        assert_eq!(version(["istio-proxy", "cart"], "cart", "istio-proxy"), "cart");
        assert_eq!(version(["nginx", "cart"], "cart", "nginx"), "");
        assert_eq!(version(["nginx", "exporter"], "", "nginx"), "nginx");
    }

    #[test]
    fn an_instance_stays_the_container_that_it_first_was() {
        let (pod, mut placement) =
            (pod_of(["logs", "cart"], ""), Placement { id: "cart".into(), ..Placement::default() });
        pod.container(&mut placement);
        placement.id = "logs".into();
        assert_eq!(pod.container(&mut placement).unwrap().name, "cart");
    }

    #[test]
    fn a_static_pod_has_the_labels_of_its_mirror() {
        let metadata = json!({"labels": {"team": "core"}, "annotations": {"kubernetes.io/config.mirror": "df7c"}});
        let (node, mirror) = (OwnNode::default(), pod(serde_json::from_value(json!({"metadata": metadata})).unwrap()));
        node.pods.send_replace(Some([("0a1b".to_owned(), mirror)].into_iter().collect()));
        let team = |uid| node.labels(uid, ("", ""), &mut Placement::default())?.pop();
        assert_eq!([team("df7c"), team("ffff")], [Some(("team", "core".into())), None]);
    }

    #[test]
    fn a_tag_is_told_from_a_port_and_a_digest() {
        let tags = ["cart:1.4", "hub:5000/shop/cart:v2@sha256:ab", "hub:5000/cart", "cart@sha256:ab", "cart:latest"];
        assert_eq!(tags.map(|image| super::tag(image).unwrap_or_default()), ["1.4", "v2", "", "", ""]);
    }
}
