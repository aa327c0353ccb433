//! How long the cluster keeps traces, and in how much disk.
//!
//! Deleting cannot be undone. So a node's file can only lengthen a setting, and only until an operator has ordered it.

use std::time::Duration;

use bytesize::ByteSize;
use reqpath_platform::duration;
use serde::{Deserialize, Serialize};

/// What a node's file asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration::deserialize")]
    pub all: Duration,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration::deserialize")]
    pub failed: Duration,
    /// For all copies together. The default is half of what the nodes' disks offer, and no limit in a bucket.
    pub disk_budget: Option<ByteSize>,
}

impl Default for Retention {
    fn default() -> Self {
        Retention { all: Duration::from_hours(6), failed: Duration::from_hours(14 * 24), disk_budget: None }
    }
}

/// What an operator asks for. A setting that is left out stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RetentionOrder {
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration::deserialize_optional")]
    pub all: Option<Duration>,
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "duration::deserialize_optional")]
    pub failed: Option<Duration>,
    pub disk_budget: Option<Budget>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Budget {
    Default,
    Bytes(u64),
}

/// What is in force.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Kept {
    pub all: Duration,
    pub failed: Duration,
    /// For all copies together.
    pub bytes: u64,
}

/// What the nodes' disks offer to blobs, or `None` if blobs go to a bucket.
#[derive(Clone, Copy)]
pub(crate) struct Room(pub Option<u64>);

impl Room {
    pub fn bytes_for(self, budget: Budget) -> u64 {
        match budget {
            Budget::Default => self.0.map_or(u64::MAX, |bytes| bytes / 2),
            Budget::Bytes(bytes) => bytes,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Policy {
    ordered: RetentionOrder,
    // The rest is the most that any file has asked for.
    all: Duration,
    failed: Duration,
    budget_bytes: u64,
    has_default_budget: bool,
}

impl Policy {
    pub fn lengthen(&mut self, file: &Retention) {
        (self.all, self.failed) = (self.all.max(file.all), self.failed.max(file.failed));
        self.budget_bytes = self.budget_bytes.max(file.disk_budget.map_or(0, |budget| budget.0));
        self.has_default_budget |= file.disk_budget.is_none();
    }

    pub fn obey(&mut self, order: RetentionOrder) {
        let RetentionOrder { all, failed, disk_budget } = self.ordered;
        self.ordered = RetentionOrder {
            all: order.all.or(all),
            failed: order.failed.or(failed),
            disk_budget: order.disk_budget.or(disk_budget),
        };
    }

    pub fn is_all_ordered(&self) -> bool {
        self.ordered.all.and(self.ordered.failed).and(self.ordered.disk_budget).is_some()
    }

    /// A file that nobody has heard yet might ask for anything, so until then traces go only to keep the disks
    /// from filling up.
    pub fn kept(&self, room: Room, has_heard_all: bool) -> Kept {
        let by_files = match has_heard_all {
            true => {
                let default_bytes = if self.has_default_budget { room.bytes_for(Budget::Default) } else { 0 };
                Kept { all: self.all, failed: self.failed, bytes: self.budget_bytes.max(default_bytes) }
            }
            false => {
                let bytes = room.0.map_or(u64::MAX, |bytes| bytes / 10 * 9).max(self.budget_bytes);
                Kept { all: Duration::MAX, failed: Duration::MAX, bytes }
            }
        };
        by_files.with(self.ordered, room)
    }
}

impl Kept {
    pub(crate) fn with(self, order: RetentionOrder, room: Room) -> Kept {
        Kept {
            all: order.all.unwrap_or(self.all),
            failed: order.failed.unwrap_or(self.failed),
            bytes: order.disk_budget.map_or(self.bytes, |budget| room.bytes_for(budget)),
        }
    }

    pub fn is_shorter_than(self, other: Kept) -> bool {
        self.all < other.all || self.failed < other.failed || self.bytes < other.bytes
    }
}

impl From<&Retention> for RetentionOrder {
    fn from(file: &Retention) -> Self {
        let budget = file.disk_budget.map_or(Budget::Default, |budget| Budget::Bytes(budget.0));
        RetentionOrder { all: Some(file.all), failed: Some(file.failed), disk_budget: Some(budget) }
    }
}
