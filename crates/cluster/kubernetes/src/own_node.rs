//! One machine of the cluster, and the pods on it.

use std::convert::Infallible;

use anyhow::Result;
use reqwest::Method;
use tokio::sync::watch::Sender;

use crate::Api;
use crate::api::accepted;
use crate::mirror::{Collection, Mirror};
use crate::object::Object;

const ZONE: &str = "topology.kubernetes.io/zone";
const VERSIONS: [&str; 2] = ["app.kubernetes.io/version", "version"];
const TEAMS: [&str; 2] = ["team", "app.kubernetes.io/team"];
/// These tell one rollout from the next where an image's tag does not.
const REVISIONS: [&str; 2] = ["pod-template-hash", "controller-revision-hash"];

/// Clones share what is known.
#[derive(Clone, Debug, Default)]
pub struct OwnNode {
    zone: Sender<Mirror<Option<String>>>,
    pods: Sender<Mirror<Pod>>,
}

#[derive(Debug)]
struct Pod {
    namespace: String,
    name: String,
    team: Option<String>,
    version: Option<String>,
    revision: Option<String>,
    /// Each container's id, once it runs, and its image's tag.
    tags: Vec<(Option<String>, Option<String>)>,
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
    let id = |name: &str| {
        let running = status.container_statuses.iter().find(|running| running.name == name)?;
        Some(running.id.split_once("://")?.1.to_owned())
    };
    Pod {
        team: metadata.label(&TEAMS),
        version: metadata.label(&VERSIONS),
        revision: metadata.label(&REVISIONS),
        tags: spec.containers.iter().map(|container| (id(&container.name), tag(&container.image))).collect(),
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

    pub fn zone(&self) -> Option<String> {
        self.zone.borrow().as_ref()?.values().next()?.clone()
    }

    /// For a process in the container whose id begins so. Its pod is known by its UID without dashes, or else by name.
    pub fn labels(
        &self,
        uid: &str,
        (namespace, name): (&str, &str),
        container: &str,
    ) -> Option<Vec<(&'static str, String)>> {
        let pods = self.pods.borrow();
        let pod = match uid {
            "" => pods.as_ref()?.values().find(|pod| pod.namespace == namespace && pod.name == name)?,
            _ => pods.as_ref()?.get(uid)?,
        };
        let is_own = |id: &String| !container.is_empty() && id.starts_with(container);
        let own = pod.tags.iter().find(|(id, _)| pod.tags.len() == 1 || id.as_ref().is_some_and(is_own));
        // Until its container is known, any other answer would soon change, and look like a release.
        let of_image = own.and_then(|(_, tag)| tag.as_ref().or(pod.revision.as_ref()));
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
    #[test]
    fn a_tag_is_told_from_a_port_and_a_digest() {
        let tags = ["cart:1.4", "hub:5000/shop/cart:v2@sha256:ab", "hub:5000/cart", "cart@sha256:ab", "cart:latest"];
        assert_eq!(tags.map(|image| super::tag(image).unwrap_or_default()), ["1.4", "v2", "", "", ""]);
    }
}
