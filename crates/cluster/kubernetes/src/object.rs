//! The fields that are read of a Pod, a Node or a Service. The rest, which may hold secrets, is never kept.

use std::collections::BTreeMap;

use serde::Deserialize;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Object {
    pub metadata: Metadata,
    pub spec: Spec,
    /// Text in the object of an error event.
    #[serde(deserialize_with = "or_default")]
    pub status: Status,
    /// Only in that object.
    pub message: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(crate) struct Metadata {
    pub uid: String,
    pub name: String,
    pub namespace: String,
    pub resource_version: String,
    pub labels: BTreeMap<String, String>,
    pub annotations: Annotations,
}

#[derive(Default, Deserialize)]
pub(crate) struct Annotations {
    /// The UID of the static pod that this one mirrors.
    #[serde(rename = "kubernetes.io/config.mirror")]
    pub mirrored: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Spec {
    pub containers: Vec<Container>,
    #[serde(rename = "clusterIPs")]
    pub cluster_ips: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub(crate) struct Status {
    pub container_statuses: Vec<Container>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Container {
    pub name: String,
    pub image: String,
    pub started: Option<bool>,
    /// `RUNTIME://ID`, in a status.
    #[serde(rename = "containerID")]
    pub id: String,
}

fn or_default<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Status, D::Error> {
    Ok(serde_json::from_value(Deserialize::deserialize(input)?).unwrap_or_default())
}

impl Metadata {
    /// The value of the first of these that it has.
    pub fn label(&self, keys: &[&str]) -> Option<String> {
        keys.iter().find_map(|key| self.labels.get(*key).filter(|value| !value.is_empty())).cloned()
    }
}
