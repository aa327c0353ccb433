//! What a backup holds of the receivers of notices.

use std::path::Path;

use reqpath_blobs::Archive;
use reqpath_node::backup::Snapshot;

use crate::support::{Cluster, eventually, free_ports, run, start_node};

fn is_password_in_backup(dir: &Path, access: &str) -> bool {
    for order in ["notify --webhook http://ops:CANARY@127.0.0.1:1/CANARY", "backup backups"] {
        eventually(|| run(dir, &format!("cluster {order} {access}")));
    }
    first_receiver(&dir.join("backups")).contains("CANARY")
}

#[tokio::main]
async fn first_receiver(place: &Path) -> String {
    let archive = Archive::in_folder(place).unwrap();
    let catalog = archive.read_catalog(archive.catalogs().await.unwrap().last().unwrap()).await.unwrap();
    let mut state = reqpath_platform::tagged::decode::<Snapshot>(&catalog).unwrap().restored().unwrap();
    state.alerting.notify.receivers.pop_first().unwrap().1.url().into()
}

#[test]
fn a_backup_lacks_the_receivers_passwords() {
    let (folder, host) = (tempfile::tempdir().unwrap(), format!("127.0.0.1:{}", free_ports()));
    run(folder.path(), &format!("init {host} --dir .")).unwrap();
    let _node = start_node(folder.path(), 1);
    assert!(!is_password_in_backup(
        folder.path(),
        &format!("--credentials operator.credentials --from https://{host}")
    ));
}

#[test]
fn a_backup_of_a_cluster_without_credentials_lacks_its_receivers_passwords() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    assert!(!is_password_in_backup(cluster.dir(), &format!("--from {}", cluster.urls())), "the password is in it");
}
