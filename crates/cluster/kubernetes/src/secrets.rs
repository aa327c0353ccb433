//! Files in the Secrets of the pod's own namespace.

use std::collections::BTreeMap;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::json;

use crate::Api;
use crate::api::accepted;

/// Contents by name.
pub type Files = BTreeMap<String, String>;

#[derive(Deserialize)]
struct Secret {
    #[serde(default)]
    data: Files,
}

impl Api {
    fn secret_path(&self, name: &str) -> Result<String> {
        Ok(format!("namespaces/{}/secrets/{name}", self.namespace()?))
    }

    /// One that does not exist has no files.
    pub async fn read_secret(&self, name: &str) -> Result<Files> {
        let response = self.request(Method::GET, &self.secret_path(name)?)?.send().await?;
        if response.status() == StatusCode::NOT_FOUND {
            return Ok(Files::new());
        }
        let Secret { data } = accepted(response).await?.json().await?;
        let decode = |(name, text)| Ok((name, String::from_utf8(BASE64_STANDARD.decode(text)?)?));
        data.into_iter().map(decode).collect()
    }

    /// Makes it, or replaces the files that this has written before.
    pub async fn write_secret(&self, name: &str, files: &Files) -> Result<()> {
        let data = BTreeMap::from_iter(files.iter().map(|(name, text)| (name, BASE64_STANDARD.encode(text))));
        let secret = json!({ "apiVersion": "v1", "kind": "Secret", "metadata": { "name": name }, "data": data });
        let request = self.request(Method::PATCH, &self.secret_path(name)?)?;
        let request = request.query(&[("fieldManager", "reqpath"), ("force", "true")]);
        let request = request.header(CONTENT_TYPE, "application/apply-patch+yaml").body(secret.to_string());
        accepted(request.send().await?).await.map(drop)
    }
}
