//! The Services' virtual addresses.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;

use tokio::sync::watch::Sender;

use crate::Api;
use crate::mirror::Collection;
use crate::object::Object;

#[derive(Clone, Debug, PartialEq)]
pub struct Service {
    /// With its namespace after a dot, unless that is `default`, as agents name a pod's service.
    pub name: String,
    pub addresses: Vec<IpAddr>,
}

fn service(Object { metadata, spec, .. }: Object) -> Service {
    let name = match metadata.namespace.as_str() {
        "default" => metadata.name,
        namespace => format!("{}.{namespace}", metadata.name),
    };
    // A headless one has `None` there.
    Service { name, addresses: spec.cluster_ips.iter().filter_map(|address| address.parse().ok()).collect() }
}

impl Api {
    /// Keeps all Services in `mirror`, by UID. It is `None` until they have been listed.
    pub async fn follow_services(&self, mirror: &Sender<Option<BTreeMap<String, Service>>>) -> Infallible {
        Collection { path: "services", selector: String::new(), keep: service, mirror }.follow(self).await
    }
}
