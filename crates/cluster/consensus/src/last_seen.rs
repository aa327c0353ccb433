//! Lets a restarted process tell how long it was down, as long as its machine stayed up.
//!
//! A running node keeps noting cluster time beside the time since boot, which nobody can set. The notes are never
//! synced, since they mean nothing after another boot. Without a good one an outage merely counts as unmeasured.

use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::Uptime;
use tokio::time::sleep;

use crate::clock::CORRECTION_NS_MAX;
use crate::node::Node;

const PATH: &str = "consensus/last-seen";
/// Well under [`CORRECTION_NS_MAX`].
const INTERVAL: Duration = Duration::from_millis(100);
const NOTES_PER_FILE: usize = 4096;
const NOTE_BYTES: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct LastSeen {
    uptime: Uptime,
    time_ns: i64,
}

impl LastSeen {
    fn encode(self) -> Vec<u8> {
        [&self.uptime.boot.to_le_bytes()[..], &self.uptime.ns.to_le_bytes(), &self.time_ns.to_le_bytes()].concat()
    }

    fn decode(note: &[u8]) -> Option<Self> {
        let (boot, rest) = note.split_first_chunk()?;
        let (ns, time_ns) = rest.split_first_chunk()?;
        let uptime = Uptime { boot: u128::from_le_bytes(*boot), ns: i64::from_le_bytes(*ns) };
        Some(Self { uptime, time_ns: i64::from_le_bytes(time_ns.try_into().ok()?) })
    }
}

impl Node {
    pub async fn read_last_seen(&self) -> Option<LastSeen> {
        let notes = self.platform.disk.read(PATH).await.ok().filter(|notes| notes.len() % NOTE_BYTES == 0)?;
        LastSeen::decode(notes.rchunks(NOTE_BYTES).next()?)
    }

    /// To be called once the node has caught up. A note from before the newest entry is no use, since cluster time
    /// may have leapt in between.
    pub fn measure_outage(&self, seen: LastSeen) {
        let is_newest = self.machine.applied().borrow().time_ns <= seen.time_ns.saturating_add(CORRECTION_NS_MAX);
        let same_boot = |now: &Uptime| now.boot == seen.uptime.boot && (0..=now.ns).contains(&seen.uptime.ns);
        if let Some(now) = self.platform.machine.uptime().filter(same_boot).filter(|_| is_newest) {
            self.machine.clock().note_floor(seen.time_ns.saturating_add(now.ns - seen.uptime.ns));
        }
    }

    pub async fn keep_noting_time(self: Arc<Self>) {
        let mut notes = 0;
        loop {
            sleep(INTERVAL).await;
            let Some((time_ns, uptime)) = self.machine.clock().floor_ns().zip(self.platform.machine.uptime()) else {
                continue;
            };
            let (disk, note) = (&self.platform.disk, LastSeen { uptime, time_ns }.encode().into());
            let written = if notes == 0 { disk.write(PATH, vec![note]).await } else { disk.append(PATH, note).await };
            notes = written.map_or(0, |()| (notes + 1) % NOTES_PER_FILE);
        }
    }
}
