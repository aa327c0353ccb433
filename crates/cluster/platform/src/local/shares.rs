//! Decides which connection may write next, when this machine's link is full.
//!
//! Bytes that the kernel has taken can no longer be overtaken. So all connections together may have only a window of
//! bytes unacknowledged, a few hundredths of a second's worth at the rate that the link is seen to drain. The rest
//! waits here, where the classes take turns by their weights.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::Class;

/// How long the urgent may have to wait behind one connection. All together may queue twice as much.
const QUEUE_TIME: Duration = Duration::from_millis(20);
const EPOCH: Duration = Duration::from_millis(50);
/// A connection that is stuck for this long has a dead or deaf peer, and takes nothing of the link.
const STUCK_AFTER: Duration = Duration::from_millis(100);
const WINDOW_BYTES: std::ops::RangeInclusive<usize> = 64 << 10..=256 << 20;
/// Any connection may have this much under way, since a peer may sit on its last acknowledgement.
const FREE_BYTES: usize = 8 << 10;
const TURN_BYTES: usize = 16 << 10;
const GRANT_BYTES_MAX: usize = 512 << 10;

pub(super) type Key = u64;

pub(super) struct Shares {
    lanes: BTreeMap<Key, Lane>,
    /// By class.
    waiting: [VecDeque<Key>; 4],
    /// By class, the bytes that it was given divided by its weight. The least goes next.
    served: [u64; 4],
    last_served: u64,
    window_bytes: usize,
    queued_bytes: usize,
    pub round_trip: Duration,
    epoch: Epoch,
}

struct Lane {
    class: Class,
    wanted_bytes: usize,
    /// Its writer has not yet come for them.
    granted_bytes: usize,
    /// Including those.
    queued_bytes: usize,
    moved: Instant,
}

struct Epoch {
    began: Instant,
    drained_bytes: usize,
    least_queued_bytes: usize,
}

impl Epoch {
    fn new(began: Instant) -> Self {
        Epoch { began, drained_bytes: 0, least_queued_bytes: usize::MAX }
    }
}

impl Shares {
    pub fn new(now: Instant) -> Self {
        let (lanes, waiting, served, last_served, queued_bytes, round_trip) = Default::default();
        let (window_bytes, epoch) = (*WINDOW_BYTES.start(), Epoch::new(now));
        Shares { lanes, waiting, served, last_served, window_bytes, queued_bytes, round_trip, epoch }
    }

    pub fn open(&mut self, key: Key, class: Class, now: Instant) {
        self.lanes.insert(key, Lane { class, wanted_bytes: 0, granted_bytes: 0, queued_bytes: 0, moved: now });
    }

    pub fn close(&mut self, key: Key) {
        self.lanes.remove(&key);
        self.waiting.iter_mut().for_each(|keys| keys.retain(|&other| other != key));
    }

    pub fn has_waiting(&self) -> bool {
        self.waiting.iter().any(|keys| !keys.is_empty())
    }

    /// Some lane waits for room in the window, not merely for its own peer.
    fn is_contested(&self) -> bool {
        self.waiting.iter().flatten().any(|key| self.has_room(key))
    }

    /// One connection gets only half of the window, so that a slow peer cannot close it to the others.
    fn has_room(&self, key: &Key) -> bool {
        self.lanes[key].queued_bytes < self.window_bytes / 2
    }

    pub fn is_idle(&self) -> bool {
        self.queued_bytes == 0 && !self.has_waiting()
    }

    /// Gives the bytes that may be written now. If there are none, the lane waits for a [`deal`](Self::deal).
    pub fn ask(&mut self, key: Key, bytes: usize) -> usize {
        let is_contested = self.is_contested();
        let lane = self.lanes.get_mut(&key).expect("the lane is open");
        if lane.granted_bytes == 0 && lane.wanted_bytes == 0 {
            let room_bytes = match is_contested {
                true => 0,
                false => self.window_bytes.saturating_sub(self.queued_bytes.max(2 * lane.queued_bytes)) / 2,
            };
            let granted_bytes = bytes.min(GRANT_BYTES_MAX);
            if granted_bytes <= room_bytes.max(FREE_BYTES.saturating_sub(lane.queued_bytes)) {
                self.queued_bytes += lane.grant(granted_bytes);
            } else {
                let class = lane.class as usize;
                lane.wanted_bytes = granted_bytes;
                self.served[class] = self.served[class].max(self.last_served);
                self.waiting[class].push_back(key);
            }
        }
        std::mem::take(&mut lane.granted_bytes)
    }

    /// Hands out the room in the window, and gives the lanes that got some.
    pub fn deal(&mut self) -> Vec<Key> {
        let mut lucky = Vec::new();
        while let Some((class, place)) = self.next_turn() {
            let key = self.waiting[class as usize].remove(place).expect("it waits");
            let lane = self.lanes.get_mut(&key).expect("a waiting lane is open");
            lucky.extend((lane.granted_bytes == 0).then_some(key));
            let bytes = lane.wanted_bytes.min(TURN_BYTES.max(self.window_bytes / 128));
            lane.wanted_bytes -= bytes;
            self.queued_bytes += lane.grant(bytes);
            self.waiting[class as usize].extend((lane.wanted_bytes > 0).then_some(key));
            self.last_served = self.served[class as usize];
            self.served[class as usize] += (bytes * 64 / class.weight() as usize) as u64;
        }
        for key in &lucky {
            let lane = self.lanes.get_mut(key).expect("it was just served");
            lane.wanted_bytes = 0;
            self.waiting[lane.class as usize].retain(|other| other != key);
        }
        lucky
    }

    fn next_turn(&self) -> Option<(Class, usize)> {
        let has_room = |key| self.has_room(key);
        let turn = |class: Class| Some((class, self.waiting[class as usize].iter().position(has_room)?));
        let turns = Class::ALL.into_iter().filter(|_| self.queued_bytes < self.window_bytes).filter_map(turn);
        turns.min_by_key(|&(class, _)| self.served[class as usize])
    }

    /// Learns what has drained, and fits the window to that.
    pub fn look(&mut self, now: Instant, unacknowledged_bytes: impl Fn(Key) -> usize) {
        let (mut queued_bytes, mut kernel_bytes) = (0, 0);
        for (&key, lane) in &mut self.lanes {
            let left_bytes = if lane.queued_bytes > 0 { unacknowledged_bytes(key) } else { 0 };
            let before = std::mem::replace(&mut lane.queued_bytes, left_bytes + lane.granted_bytes);
            self.epoch.drained_bytes += before.saturating_sub(lane.queued_bytes);
            if lane.queued_bytes < before || left_bytes == 0 {
                lane.moved = now;
            }
            if now - lane.moved < STUCK_AFTER + 2 * self.round_trip {
                queued_bytes += lane.queued_bytes.saturating_sub(FREE_BYTES).min(self.window_bytes / 2);
                kernel_bytes += left_bytes.saturating_sub(FREE_BYTES);
            }
        }
        // The link ran dry while bytes waited, so the window was the limit, or this process was slow to fill it.
        if self.is_contested() && kernel_bytes < self.window_bytes / 8 && self.queued_bytes >= self.window_bytes / 4 {
            self.set_window(2 * self.window_bytes);
        }
        self.queued_bytes = queued_bytes;
        self.epoch.least_queued_bytes = self.epoch.least_queued_bytes.min(kernel_bytes);
        if now - self.epoch.began >= EPOCH + self.round_trip {
            self.end_epoch(now);
        }
    }

    /// Only a queue that never emptied tells the link's rate.
    fn end_epoch(&mut self, now: Instant) {
        let Epoch { began, drained_bytes, least_queued_bytes } = std::mem::replace(&mut self.epoch, Epoch::new(now));
        let share = (QUEUE_TIME + self.round_trip).div_duration_f64(now - began);
        let fitting_bytes = (2.0 * share * drained_bytes as f64) as usize;
        if least_queued_bytes > fitting_bytes / 4 || fitting_bytes > self.window_bytes {
            self.set_window(fitting_bytes);
        }
    }

    fn set_window(&mut self, bytes: usize) {
        self.window_bytes = bytes.clamp(*WINDOW_BYTES.start(), *WINDOW_BYTES.end());
    }
}

impl Lane {
    /// Gives what that adds to the window's contents.
    fn grant(&mut self, bytes: usize) -> usize {
        let counted_bytes = self.queued_bytes.max(FREE_BYTES);
        (self.granted_bytes, self.queued_bytes) = (self.granted_bytes + bytes, self.queued_bytes + bytes);
        self.queued_bytes.saturating_sub(counted_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE_BYTES: usize = 1 << 20;

    /// Writers that always have more, on a link that is first come, first served. The peer of `dead` takes nothing.
    /// Gives each writer's share of the link's rate in the second second, and the longest queue then, in milliseconds.
    fn share_link(bytes_per_millisecond: usize, classes: &[Class], dead: Option<Key>) -> (Vec<f64>, usize) {
        let (start, keys) = (Instant::now(), 0..classes.len() as Key);
        let (mut shares, mut link) = (Shares::new(start), VecDeque::<(Key, usize)>::new());
        let (mut unacknowledged, mut carried, mut longest) = (vec![0; classes.len()], vec![0.0; classes.len()], 0);
        keys.clone().zip(classes).for_each(|(key, &class)| shares.open(key, class, start));
        for millisecond in 0..2000 {
            shares.look(start + Duration::from_millis(millisecond), |key| unacknowledged[key as usize]);
            shares.deal();
            for key in keys.clone() {
                while let bytes @ 1.. = shares.ask(key, MESSAGE_BYTES) {
                    unacknowledged[key as usize] += bytes;
                    link.extend((dead != Some(key)).then_some((key, bytes)));
                }
            }
            let (mut room, is_judged) = (bytes_per_millisecond, millisecond >= 1000);
            while let Some((key, bytes)) = link.pop_front_if(|_| room > 0) {
                let passed = bytes.min(room);
                (room, unacknowledged[key as usize]) = (room - passed, unacknowledged[key as usize] - passed);
                carried[key as usize] += f64::from(is_judged) * passed as f64 / (1000 * bytes_per_millisecond) as f64;
                (passed < bytes).then(|| link.push_front((key, bytes - passed)));
            }
            let queued: usize = link.iter().map(|(_, bytes)| bytes).sum();
            longest = longest.max(usize::from(is_judged) * queued / bytes_per_millisecond);
        }
        (carried, longest)
    }

    #[test]
    fn classes_share_a_full_link_by_weight_behind_a_short_queue() {
        use Class::*;
        for bytes_per_millisecond in [3_000, 30_000, 300_000] {
            let classes = [Acknowledgement, Acknowledgement, Live, Live, Live, Bulk, Bulk, Bulk, Bulk];
            let (carried, queue_ms) = share_link(bytes_per_millisecond, &classes, None);
            for (lanes, share) in [(0..2, 16.0 / 21.0), (2..5, 4.0 / 21.0), (5..9, 1.0 / 21.0)] {
                assert!((carried[lanes].iter().sum::<f64>() / share - 1.0).abs() < 0.25, "{carried:?}");
            }
            assert!(queue_ms < 80, "{queue_ms}");
        }
    }

    #[test]
    fn the_least_class_gets_the_whole_link_when_the_others_peers_are_dead() {
        for bytes_per_millisecond in [3_000, 300_000, 3_000_000] {
            let (carried, _) = share_link(bytes_per_millisecond, &[Class::Acknowledgement, Class::Bulk], Some(0));
            assert!(carried[1] > 0.95, "{carried:?}");
        }
    }
}
