//! Starts a node's stages, in the order in which they depend on each other.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use reqpath_api::Health;
use reqpath_blobs::Blobs;
use reqpath_catalog::{Catalog, Command, HEARTBEAT_INTERVAL, LEVEL, Profile, SettingsCommand, Store};
use reqpath_consensus::Replica;
use reqpath_ingest::Ingest;
use reqpath_pipeline::Pipelines;
use reqpath_platform::{Class, Platform, Service, owned};
use reqpath_receiver::Receiver;
use reqpath_rollout::Inventory;
use reqpath_store::{Codec, Traces};
use tokio::task::JoinSet;

use crate::backup::Transfers;
use crate::health::{NodeHealth, Reporter};
use crate::{Config, membership, withdrawals};

pub struct Node {
    pub catalog: Catalog,
    pub ingest: Arc<Ingest>,
    pub receiver: Arc<Receiver>,
    pub traces: Arc<dyn Traces>,
    pub health: Arc<dyn Health>,
    pub pipeline: Arc<Pipelines>,
    pub(crate) inventory: Arc<Mutex<Inventory>>,
    blobs: Blobs,
}

impl Node {
    /// Returns at once. The catalog then joins or recovers, and says meanwhile what it waits for.
    pub fn open_catalog(platform: &Platform, config: &Config) -> Catalog {
        let config = reqpath_consensus::Config {
            address: config.peer_address.clone(),
            founders: config.founders.clone(),
            origin: config.origin,
            zone: config.zone.map(|zone| zone.to_string()),
            is_witness: config.witness,
        };
        Catalog::new(Replica::open(platform.clone(), config))
    }

    /// Waits for the catalog. The node works while the returned tasks run, and none of them ends unless by a panic.
    pub async fn start(platform: Platform, catalog: Catalog, config: &Config) -> Result<(Node, JoinSet<()>)> {
        Self::start_sharing_blobs(platform, catalog.clone(), config, &Transfers::new(catalog, config)).await
    }

    /// The same for a node that takes part in backups and restores.
    pub async fn start_sharing_blobs(
        platform: Platform,
        catalog: Catalog,
        config: &Config,
        transfers: &Transfers,
    ) -> Result<(Node, JoinSet<()>)> {
        catalog.ready().await;
        catalog.await_first_level().await;
        let mut profile = profile(&catalog, config);
        // A node that waits may lead meanwhile, and the others then depend on it.
        tokio::select! {
            biased;
            admitted = await_admission(&catalog, config, &mut profile) => admitted?,
            () = catalog.clone().keep_control() => {}
            () = membership::keep_forgetting_departed_nodes(catalog.clone()) => {}
        }
        let blobs = Blobs::start(platform.clone(), Arc::new(catalog.clone()), config.blobs.clone());
        let blobs = blobs.await.context("cannot open the blobs")?;

        let mut tasks = JoinSet::new();
        tasks.spawn(owned(catalog.clone().keep_introduced(profile, blobs.clone())));
        if config.blobs.s3.is_some() {
            tasks.spawn(owned(catalog.clone().keep_warning_of_unused_store()));
        }
        tasks.spawn(owned(membership::keep_forgetting_departed_nodes(catalog.clone())));
        tasks.spawn(owned(withdrawals::keep_withdrawn(platform.clone(), catalog.clone())));
        transfers.blobs.get_or_init(|| blobs.clone());
        let mut applied = catalog.applied();
        while catalog.check_restored().is_err() {
            applied.changed().await?;
        }
        tokio::select! {
            biased;
            () = catalog.await_least_level() => {}
            () = catalog.clone().keep_control() => {}
        }
        let addresses = (config.peer_address.clone(), config.url.clone());
        let pipeline =
            Arc::new(Pipelines::start(platform.clone(), catalog.clone(), blobs.clone(), &Codec, addresses, &mut tasks));
        let (ingest, ingesting) =
            Ingest::new(platform.clone(), catalog.clone(), blobs.with_class(Class::Acknowledgement));
        tasks.spawn(owned(ingesting));
        // A witness looks after no segments, so its jobs end here.
        let upkeep = if config.witness { &mut JoinSet::new() } else { &mut tasks };
        let traces = reqpath_query::start(platform.clone(), blobs.clone(), catalog.clone(), upkeep);
        let receiver = Receiver::start(platform.clone(), &blobs, catalog.clone(), &mut tasks);

        let inventory = Arc::<Mutex<Inventory>>::default();
        let health = Arc::new(NodeHealth {
            catalog: catalog.clone(),
            network: platform.network,
            blobs: blobs.clone(),
            traces: traces.clone(),
            ingest: ingest.clone(),
            receiver: receiver.clone(),
            pipeline: pipeline.clone(),
            inventory: inventory.clone(),
            last_summary: Default::default(),
        });
        health.network.serve(Service::Reports, Arc::new(Reporter(pipeline.clone(), Arc::downgrade(&health))));
        Ok((Node { catalog, ingest, receiver, traces, health, pipeline, inventory, blobs }, tasks))
    }

    /// Says why the node cannot serve.
    pub fn readiness(&self) -> Result<(), String> {
        self.catalog.readiness()?;
        self.catalog.exclusion().map_or(Ok(()), Err)?;
        if self.blobs.is_full() {
            return Err(
                "the nodes' disks are full: add room, or lower the budget with `reqpath cluster retention`".into()
            );
        }
        if let Some(fault) = self.blobs.put_fault() {
            return Err(format!("this node can store nothing: {fault}"));
        }
        if self.pipeline.has_joined() { Ok(()) } else { Err("the node is asking for work".into()) }
    }
}

/// A witness must be known as one before it serves, or it would be given copies and a lease.
async fn await_admission(catalog: &Catalog, config: &Config, profile: &mut Profile) -> Result<()> {
    if !config.witness {
        catalog.agree_on_store(profile, config.blobs.s3.as_ref()).await;
        return Ok(());
    }
    let id = catalog.id();
    let has_copies = catalog.read(|state| state.blobs.bytes_by_node().get(&id).is_some_and(|&bytes| bytes > 0));
    ensure!(!has_copies, "this node holds data, so it cannot be a witness. Remove it, and add it with an empty folder");
    while catalog.propose(Command::Settings(SettingsCommand::Introduce(id, profile.clone()))).await.is_err() {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
    Ok(())
}

/// To be called before the node asks for work, while only an earlier run can have put it on the roster.
fn profile(catalog: &Catalog, config: &Config) -> Profile {
    let id = catalog.id();
    let has_worked = catalog.read(|state| state.has_known(id));
    let is_original = has_worked || id.0 <= config.founders.len() as u64;
    let store = config.blobs.s3.as_ref().map(|s3| Store { place: s3.place(), is_used: false });
    Profile {
        level: LEVEL,
        zone: config.zone,
        retention: config.retention.clone(),
        is_original,
        store,
        is_witness: config.witness,
        ..Profile::default()
    }
}
