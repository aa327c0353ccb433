//! The time that a process has had for each of its waiting inputs.

use crate::x;

/// One instant on both clocks.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time {
    pub wall_ns: i64,
    pub served_ns: i64,
}

pub const NEVER: Time = Time { wall_ns: i64::MAX, served_ns: i64::MAX };

pub struct Server {
    pub now: Time,
    pub speed: f32,
    /// The inputs that are believed to be waiting for a prompt answer.
    pub backlog: f32,
    pub capacity: f32,
    silent_ns: f32,
}

impl Default for Server {
    fn default() -> Self {
        Server { now: Time::default(), speed: 1.0, backlog: 0.0, capacity: x!("CAP", 4.0), silent_ns: 0.0 }
    }
}

impl Server {
    pub fn at(&self, wall_ns: i64) -> Time {
        let elapsed_ns = wall_ns - self.now.wall_ns;
        let speed = (self.capacity / self.backlog.max(1e-3)).min(1.0);
        let served_ns = if speed < 1.0 && elapsed_ns > 0 { (elapsed_ns as f32 * speed) as i64 } else { elapsed_ns };
        Time { wall_ns, served_ns: self.now.served_ns + served_ns }
    }

    pub fn advance(&mut self, wall_ns: i64) {
        self.speed = (self.capacity / self.backlog.max(1e-3)).min(1.0);
        self.now = self.at(wall_ns);
    }
}
