//! Which copies are enough for a blob: those that would outlast the loss of a zone, unless the log shows that no other zone
//! can take one.
//!
//! A writer cannot judge that. If its calls to the other site fail, it may be in the site that is about to be given up, and
//! its commands still reach the leader through a witness. Only the leader's side hears from the log that the other is out.

use reqpath_blobs::{AdmitError, BlobCommand, BlobId, COPIES, NewBlob, QUORUM};
use reqpath_consensus::Member;
use reqpath_platform::NodeId;
use reqpath_segments::SegmentCommand;

use crate::room::Disks;
use crate::{Command, Node, ParcelCommand, Seal, State};

impl Command {
    /// Those that it would admit.
    fn new_blobs(&self) -> Vec<&NewBlob> {
        match self {
            Command::LogObject { blob, .. } => vec![blob],
            Command::Seal(Seal { segments, receipt, .. }) => segments.iter().map(|it| &it.0).chain([receipt]).collect(),
            Command::Checkpoint { blob, progress, .. } => progress.new_dormant.iter().chain([blob]).collect(),
            Command::Segments(command) => command.new_blobs().collect(),
            Command::Parcels(
                ParcelCommand::Add(blob, _)
                | ParcelCommand::Merge { output: blob, .. }
                | ParcelCommand::Trim { output: blob, .. },
            ) => vec![blob],
            // Listed, so that a new command cannot be forgotten here.
            Command::Parcels(ParcelCommand::Expire(_))
            | Command::Join(_)
            | Command::Heartbeat(_)
            | Command::Decide(_)
            | Command::Stalled { .. }
            | Command::Delayed { .. }
            | Command::Blobs(_)
            | Command::Drain(..)
            | Command::ForgetNode(_)
            | Command::RetireHost(_)
            | Command::WriteOff
            | Command::Settings(_)
            | Command::FinishRestore
            | Command::Alerting(_)
            | Command::Released(_) => Vec::new(),
        }
    }

    /// Its inputs and its output, if it is a merge. Retention's other rewrites cannot wait.
    fn merge(&self) -> Option<(&[BlobId], &NewBlob)> {
        match self {
            Command::Segments(SegmentCommand {
                inputs, output: Some((output, _)), thinned: false, rest: None, ..
            })
            | Command::Parcels(ParcelCommand::Merge { inputs, output, .. }) => Some((inputs, output)),
            _ => None,
        }
    }
}

impl State {
    /// Whether a merge of these blobs should wait for a zone that is out. It would leave in one zone what two have held, and
    /// the loss of that one would then cost far more than it took in alone.
    pub fn must_merge_wait(&self, inputs: impl IntoIterator<Item = BlobId>) -> bool {
        let takers = self.live_holders().filter(|&(id, node)| self.takes_copies(id, node));
        self.would_confine(inputs, &Vec::from_iter(takers.map(|(id, _)| id)))
    }

    fn would_confine(&self, inputs: impl IntoIterator<Item = BlobId>, copies: &[NodeId]) -> bool {
        let Some(&first) = copies.first().filter(|_| !self.are_spread(copies)) else { return false };
        let stays_elsewhere = |holder: NodeId| {
            self.settings.zone(holder) != self.settings.zone(first)
                && self.roster.nodes().get(&holder).is_some_and(|node| !node.draining)
        };
        inputs.into_iter().flat_map(|input| self.blobs.holders(input)).any(stays_elsewhere)
    }

    fn live_holders(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        let nodes = self.roster.nodes().iter().map(|(&id, node)| (id, node));
        nodes.filter(|&(id, node)| node.is_alive(self.now) && !self.settings.is_witness(id))
    }

    /// Whether a new blob may rest on these nodes alone.
    pub fn are_enough_copies(&self, copies: &[NodeId]) -> bool {
        if self.are_spread(copies) {
            return true;
        }
        let zone = copies.first().and_then(|&node| self.settings.zone(node));
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.live_holders().partition(|&(id, _)| self.settings.zone(id) == zone);
        outside.is_empty() || !inside.is_empty() && !outside.into_iter().any(|(id, node)| self.takes_copies(id, node))
    }

    /// How many copies a blob should get. The budget counts the disks of nodes that are down or draining, so that an outage
    /// deletes nothing. If the rest cannot hold three copies of everything, third copies would take the room of new spans.
    pub fn copies_that_fit(&self, members: &[Member]) -> usize {
        let holders = self.settings.holders(members).map(|member| member.id);
        let takers = Vec::from_iter(holders.filter(|&id| !self.is_away(id)));
        if takers.len() < COPIES || !self.misses_a_holder(members) {
            return COPIES;
        }
        let disks = Disks::new(takers.iter().map(|&id| self.settings.profile(id)?.capacity_bytes));
        if disks.is_none_or(|disks| disks.hold_all_copies_of(self.blobs.bytes_on_nodes())) { COPIES } else { QUORUM }
    }

    pub(crate) fn misses_a_holder(&self, members: &[Member]) -> bool {
        self.settings.holders(members).any(|member| self.is_away(member.id))
    }

    fn is_away(&self, id: NodeId) -> bool {
        self.roster.nodes().get(&id).is_some_and(|node| node.draining || !node.is_alive(self.now))
    }

    /// A node that names no zone fails alone, and so does an S3-compatible store.
    fn are_spread(&self, copies: &[NodeId]) -> bool {
        let mut zones = copies.iter().map(|&node| self.settings.zone(node));
        zones.next().is_some_and(|first| first.is_none() || zones.any(|other| other != first))
    }

    fn takes_copies(&self, id: NodeId, node: &Node) -> bool {
        !node.draining && !node.refuses_copies && self.roster.parted_from(id, self.now).is_empty()
    }

    /// Refuses a command that would admit a blob without enough copies, and keeps a node from giving up a blob's last copy
    /// in a second zone.
    pub(crate) fn guard_copies(&self, command: &mut Command) -> Result<(), AdmitError> {
        if let Command::Blobs(BlobCommand::Shed { node, blobs }) = command {
            blobs.retain(|&blob| {
                let holders = self.blobs.holders(blob);
                let others = Vec::from_iter(holders.iter().copied().filter(|holder| holder != node));
                self.are_spread(&others) || !self.are_spread(&holders)
            });
        }
        // A command that is sent again must get the answer that its blobs were admitted before.
        let is_exposed = |blob: &&NewBlob| !self.are_enough_copies(&blob.copies) && self.blobs.check(blob).is_ok();
        let confines =
            |(inputs, output): (&[BlobId], &NewBlob)| self.would_confine(inputs.iter().copied(), &output.copies);
        if command.new_blobs().iter().any(is_exposed) || command.merge().is_some_and(confines) {
            Err(AdmitError::OneZone)
        } else {
            Ok(())
        }
    }
}
