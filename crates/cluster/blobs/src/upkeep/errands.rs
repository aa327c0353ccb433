//! Work on the disk cannot be cancelled, and may never end. Upkeep waits for it a while, and then goes on without it.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::node::Node;

/// Each may pin a blob's memory and a thread. With this many stuck, so is the disk.
const UNFINISHED_MAX: usize = 4;

pub(super) struct Errands {
    node: Arc<Node>,
    room: Arc<Semaphore>,
}

impl Errands {
    pub fn new(node: &Arc<Node>) -> Self {
        Errands { node: node.clone(), room: Arc::new(Semaphore::new(UNFINISHED_MAX)) }
    }

    pub async fn run<T: Send + 'static, F: Future<Output = Result<T, String>> + Send + 'static>(
        &self,
        limit: Duration,
        work: impl FnOnce(Arc<Node>) -> F,
    ) -> Result<T, String> {
        let (room, work) = (self.room.clone().acquire_owned().await, work(self.node.clone()));
        let running = reqpath_platform::spawn(async move {
            let _room = room;
            work.await
        });
        let finished = timeout(limit, running).await.map_err(|_| {
            self.node.count("overdue_upkeep", 1);
            "it is taking too long".to_owned()
        });
        finished?.map_err(|cause| cause.to_string())?
    }
}
