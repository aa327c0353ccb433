use std::sync::Arc;

use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use reqpath_platform::simulation::{Host, World, run};
use reqpath_platform::{NodeId, Platform};
use serde::{Deserialize, Serialize};

use super::*;
use crate::runtime::Seeded;
use crate::state::Kind;
use crate::types::{Entry, Identity, LogId, Types, Vote};
use crate::{Applied, State};

#[derive(Default, Serialize, Deserialize)]
struct Nothing;

impl State for Nothing {
    type Command = ();
    type Reply = ();

    fn apply(&mut self, _: Applied, (): ()) {}
}

fn open(platform: Platform) -> (Log, Machine) {
    let log = Log::default();
    reqpath_platform::spawn(log.clone().keep_writing(platform.clone()));
    (log, Machine::new(platform, Kind::of::<Nothing>()))
}

struct Stores(World);

impl StoreBuilder<Types, Log, Machine> for Stores {
    async fn build(&self) -> Result<((), Log, Machine), StorageError<Types>> {
        let (log, machine) = open(self.0.host("a").boot().1);
        Ok(((), log, machine))
    }
}

#[test]
fn passes_openrafts_storage_suite() {
    run(1, |world| Seeded::scope(1, Suite::test_all(Stores(world)))).unwrap();
}

const ENTRIES: u64 = 5;

async fn host_with_log(world: &World) -> Arc<Host> {
    let host = world.host("a");
    let (log, _) = open(host.boot().1);
    log.write([Record::Identity(Identity { cluster: 7, id: NodeId(1), ticket: 9 })]).await;
    for index in 0..ENTRIES {
        let log_id = LogId::new(Vote::new(1, NodeId(1)).leader_id, index);
        log.write([Record::Entry(Entry { log_id, payload: EntryPayload::Blank })]).await;
    }
    host
}

async fn entries_in(host: &Host, file: Vec<u8>) -> io::Result<u64> {
    host.disk.write(LOG_PATH, vec![file.into()]).await?;
    let (log, machine) = open(host.boot().1);
    load(&*host.disk, &log, &machine).await.map(|()| log.read(|log| log.entries.len() as u64))
}

#[test]
fn a_torn_end_is_dropped_and_any_other_damage_is_reported() {
    run(1, |world| async move {
        let host = host_with_log(&world).await;
        let file = host.disk.read(LOG_PATH).await.unwrap().to_vec();
        let zero_filled = [&file[..], &[0; 100]].concat();
        assert_eq!(entries_in(&host, zero_filled).await.unwrap(), ENTRIES);

        let mut last_frame = file.len() - 1;
        while entries_in(&host, file[..last_frame - 1].to_vec()).await.unwrap() == ENTRIES - 1 {
            last_frame -= 1;
        }
        for at in 0..file.len() {
            let mut flipped = file.clone();
            flipped[at] ^= 4;
            let expected = if at < last_frame { Err(io::ErrorKind::InvalidData) } else { Ok(ENTRIES - 1) };
            assert_eq!(entries_in(&host, flipped).await.map_err(|cause| cause.kind()), expected, "byte {at}");
        }
    });
}
