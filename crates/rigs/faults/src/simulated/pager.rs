//! The receiver of every notice that a simulated cluster sends.

use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use reqpath_alerting::{Courier, Message};
use reqpath_platform::simulation::World;
use tokio::time::sleep;

/// Long enough for a fault to come between a notice and its answer.
const ANSWER_TIME: Duration = Duration::from_millis(100);

/// At an address that ends in `/refuses-resolved`, it refuses the notices with that status.
pub struct Pager {
    pub(super) world: World,
    /// Each with the time of its arrival.
    pub messages: Mutex<Vec<(i64, Message)>>,
}

#[async_trait]
impl Courier for Pager {
    async fn deliver(&self, message: Message) -> Result<(), String> {
        let is_refused =
            message.url.ends_with(&format!("/refuses-{}", message.body["status"].as_str().unwrap_or_default()));
        self.messages.lock().push((self.world.now_ns(), message));
        sleep(ANSWER_TIME).await;
        if is_refused { Err("it answered 400".into()) } else { Ok(()) }
    }
}
