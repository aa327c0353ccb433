//! Starting sends nothing to the store, so these need none.

use std::sync::Arc;

use reqpath_blobs::{Blobs, BlobsConfig, S3Config};
use reqpath_platform::NodeId;
use reqpath_platform::simulation::run;

use crate::catalog::Replica;

fn sound() -> S3Config {
    let text = "endpoint = 'http://127.0.0.1:1'\nbucket = 'b'\naccess_key_id = 'id'\nsecret_access_key = 'CANARY'";
    toml::from_str(text).unwrap()
}

fn refusal(s3: S3Config) -> Option<String> {
    run(1, |world| async move {
        let (process, platform) = world.host("node").boot();
        let registry = Arc::new(Replica::new(NodeId(0), Arc::default(), world.rng));
        let config = BlobsConfig { s3: Some(s3), ..BlobsConfig::default() };
        assert!(!format!("{config:?}").contains("CANARY"));
        process.spawn(Blobs::start(platform, registry, config)).await.unwrap().err().map(|error| error.to_string())
    })
}

#[test]
fn unsafe_or_incomplete_store_settings_are_refused_at_the_start() {
    assert_eq!(refusal(sound()), None);
    for (settings, cause) in [
        (S3Config { endpoint: "http://store.invalid".into(), ..sound() }, "allow_http"),
        (S3Config { endpoint: "localhost:9000".into(), ..sound() }, "https://"),
        (S3Config { endpoint: "http://id:CANARY@localhost".into(), ..sound() }, "password"),
        (S3Config { access_key_id: String::new(), ..sound() }, "both keys"),
        (S3Config { bucket: "b/folder".into(), ..sound() }, "`bucket`"),
        (S3Config { prefix: "a/../b".into(), ..sound() }, "`prefix`"),
        (S3Config { ca_file: Some("Cargo.toml".into()), ..sound() }, "Cargo.toml: no PEM certificate"),
    ] {
        let error = refusal(settings).unwrap();
        assert!(error.contains(cause) && !error.contains("CANARY"), "{error}");
    }
}
