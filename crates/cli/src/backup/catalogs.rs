//! Which backups a place holds, and which of them is the newest.
//!
//! A name is only the time by the cluster's clocks, which may have been wrong. So backups are ordered by their
//! [`Position`], and where that gives no single last one the operator must choose.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use reqpath_blobs::Archive;
use reqpath_node::backup::{Position, Snapshot};
use reqpath_platform::tagged;

use super::in_time;

struct Backup<'a> {
    name: &'a str,
    position: Position,
    traces: u64,
    follows: BTreeSet<String>,
}

/// Files that people or their tools have left there are passed over.
pub async fn names(archive: &Archive) -> Result<BTreeSet<String>> {
    let names = in_time(archive.catalogs()).await.context("cannot list the backups")?.into_iter();
    Ok(names.filter(|name| name.starts_with(|it: char| it.is_ascii_digit()) && name.ends_with('Z')).collect())
}

pub async fn read(archive: &Archive, name: &str) -> Result<Snapshot> {
    let read = async { anyhow::Ok(tagged::decode(&in_time(archive.read_catalog(name)).await?)?) };
    read.await.with_context(|| format!("cannot read backup {name}"))
}

/// The id of the cluster whose backups these are, if any can be read.
pub async fn owner(archive: &Archive, names: &BTreeSet<String>) -> Option<u64> {
    for name in names.iter().rev() {
        match read(archive, name).await {
            Ok(snapshot) => return Some(snapshot.cluster_id),
            Err(cause) => eprintln!("Going on, though {cause:#}."),
        }
    }
    None
}

pub async fn choose(archive: &Archive, wanted: Option<&str>) -> Result<String> {
    let names = Vec::from_iter(names(archive).await?);
    let Some(wanted) = wanted.map(str::to_owned) else { return newest(archive, &names).await };
    ensure!(names.contains(&wanted), "there is no backup {wanted}. There are: {}", names.join(", "));
    Ok(wanted)
}

async fn newest(archive: &Archive, names: &[String]) -> Result<String> {
    let (mut last, mut unreadable) = (Vec::<Backup>::new(), Vec::new());
    for name in names {
        match describe(archive, name).await {
            Ok(backup) if last.iter().any(|other| backup.position.leads_to(&other.position)) => {}
            Ok(backup) => {
                last.retain(|other| !other.position.leads_to(&backup.position));
                last.push(backup);
            }
            Err(cause) => unreadable.push((name, cause)),
        }
    }
    let choices = Vec::from_iter(last.iter().map(Backup::to_string)).join("; ");
    match (&last[..], unreadable.into_iter().rfind(|(name, _)| last.iter().all(|it| !it.follows.contains(*name)))) {
        ([], None) => bail!("that place holds no finished backup"),
        ([], Some((_, cause))) => Err(cause),
        ([newest], None) => Ok(newest.name.to_owned()),
        (_, Some((_, cause))) => bail!("{cause:#}. It may be the newest. Choose another with --backup NAME: {choices}"),
        (_, None) => bail!(
            "that place holds {} histories of the cluster, since each restore or copy begins a new one. Choose with \
             --backup NAME. The newest of each are {choices}",
            last.len()
        ),
    }
}

async fn describe<'a>(archive: &Archive, name: &'a str) -> Result<Backup<'a>> {
    let snapshot = read(archive, name).await?;
    let (position, state) = snapshot.open().with_context(|| format!("cannot read backup {name}"))?;
    Ok(Backup { name, position, traces: state.segments.totals().traces, follows: snapshot.follows })
}

impl std::fmt::Display for Backup<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let whose = if self.position.is_restored { "a restored" } else { "the original" };
        write!(f, "{} ({} traces, of {whose} cluster)", self.name, self.traces)
    }
}
