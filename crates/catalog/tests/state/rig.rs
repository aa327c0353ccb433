use reqpath_blobs::{BlobCommand, BlobId, NewBlob};
use reqpath_catalog::*;
use reqpath_consensus::{Applied, State as _};
use reqpath_platform::NodeId;
use reqpath_records::{MILLISECOND_NS, SECOND_NS, StreamId, StreamReport};

pub struct Rig {
    pub state: State,
    pub at: Applied,
    blobs: u32,
}

impl Rig {
    pub fn with_nodes(count: u64) -> Self {
        let at = Applied { time_ns: 1000 * SECOND_NS, ..Applied::default() };
        let mut rig = Rig { state: State::default(), at, blobs: 0 };
        rig.apply(Command::Blobs(BlobCommand::OpenGeneration { writer: NodeId(1), generation: 1 })).unwrap();
        (1..=count).for_each(|node| rig.join(node, 0));
        rig
    }

    pub fn apply(&mut self, command: Command) -> Result<Reply, Rejection> {
        self.at.index += 1;
        self.state.apply(self.at, command)
    }

    pub fn join(&mut self, node: u64, incarnation: u64) {
        let join = Join { node: NodeId(node), incarnation, address: node.to_string(), url: node.to_string(), cores: 1 };
        self.apply(Command::Join(join)).unwrap();
    }

    /// Each node pulses every 200 ms, as `adjust` leaves its pulse.
    pub fn run(&mut self, milliseconds: i64, nodes: &[u64], adjust: impl Fn(&mut Pulse)) {
        for _ in 0..milliseconds / 200 {
            self.at.time_ns += 200 * MILLISECOND_NS;
            for &node in nodes {
                let mut pulse = Pulse {
                    node: NodeId(node),
                    incarnation: 0,
                    applied_index: self.at.index,
                    applied_ns: self.at.time_ns,
                    view: self.view(),
                    linked_ns: self.at.time_ns,
                    busy_percent: 0,
                    cannot_reach: Vec::new(),
                };
                adjust(&mut pulse);
                self.apply(Command::Pulse(pulse)).unwrap();
            }
        }
    }

    pub fn view(&self) -> u64 {
        self.state.roster.view().number
    }

    pub fn workers(&self) -> Vec<u64> {
        self.state.roster.view().workers.iter().map(|worker| worker.node.0).collect()
    }

    pub fn owner(&self, host: &str) -> Option<u64> {
        self.state.hosts.get(host.into())?.owner.map(|owner| owner.0)
    }

    pub fn blob(&mut self) -> NewBlob {
        self.blobs += 1;
        NewBlob {
            id: BlobId { writer: NodeId(1), generation: 1, number: self.blobs },
            bytes: 1,
            copies: vec![NodeId(1)],
        }
    }

    /// Returns the stream's next number.
    pub fn ingest(&mut self, arrival: Arrival) -> u64 {
        let ingest = Ingest { blob: Some(self.blob()), arrivals: vec![arrival] };
        let Ok(Reply::Ingested(next_numbers)) = self.apply(Command::Ingest(ingest)) else { panic!("not ingested") };
        next_numbers[0]
    }

    pub fn seal(&mut self, node: u64, view: u64, number: u64, spans: u64) -> Result<Reply, Rejection> {
        let (segments, sections, receipt) = (Vec::new(), Vec::new(), self.blob());
        self.apply(Command::Seal(Seal { node: NodeId(node), view, number, segments, spans, receipt, sections }))
    }

    pub fn checkpoint(&mut self, node: u64, hosts: &[(&str, u32)]) -> Result<Reply, Rejection> {
        self.checkpoint_pinning(node, hosts, false)
    }

    pub fn checkpoint_pinning(
        &mut self,
        node: u64,
        hosts: &[(&str, u32)],
        is_pinned: bool,
    ) -> Result<Reply, Rejection> {
        let host = |&(name, millionths): &(&str, u32)| {
            let cost = reqpath_catalog::Cost { millionths, is_pinned };
            let tenure = self.state.hosts.get(name.into()).unwrap().tenure;
            HostCheckpoint { host: name.into(), tenure, position: self.state.feed.end(), bytes: 0..1, sealed: 10, cost }
        };
        let hosts = hosts.iter().map(host).collect();
        let checkpoint = Checkpoint { node: NodeId(node), view: self.view(), blob: self.blob(), hosts };
        self.apply(Command::Checkpoint(checkpoint))
    }
}

/// Batches of ten spans, from an agent that has no others waiting.
pub fn arrival(host: &str, stream: u64, numbers: std::ops::Range<u64>) -> Arrival {
    let (captured, acknowledged) = (numbers.end * 10, numbers.start * 10);
    let batch = |number| BatchArrival { number, spans: 10, taken: Taken::Stored { bytes: 0..1, watermark_ns: 0 } };
    Arrival {
        host: host.into(),
        stream: StreamId(stream),
        report: StreamReport { captured, acknowledged, in_flight: captured - acknowledged, ..Default::default() },
        batches: numbers.map(batch).collect(),
        backlog_since_ns: None,
    }
}
