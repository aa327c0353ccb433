//! Holds fragments at their home, and moves each to the root of its tree.

use reqpath_records::{Call, Cause, Fragment, HostProgress, Kind, Linked, REQUEST_NS_MAX, SECOND_NS, Span};
use slotmap::{DefaultKey, SlotMap};

use crate::Clocks;
use crate::mail::{Beyond, Claim, Delivery, Home, Mail, Node, Piece, Spot, Stub, Verdict};
use crate::post::Post;
use crate::reasons::Gap;
use crate::warm::{CHUNK, touch, warm};

/// No ancestor stays open this long, so a fragment that is still unclaimed is part of a cycle.
const UNCLAIMED_NS_MAX: i64 = REQUEST_NS_MAX + 60 * SECOND_NS;
const SWEEP_EVERY_NS: i64 = 30 * SECOND_NS;

#[derive(Default)]
pub(crate) struct Gatherer {
    held: SlotMap<DefaultKey, Held>,
    /// Spans in `held`, delivered ones included.
    pub spans: usize,
    pub gathered: Vec<Tree>,
    sweep_ns: Option<i64>,
}

struct Held {
    piece: Piece,
    /// Calls that have no verdict yet. The fragment stays until there is none.
    unanswered: u32,
    role: Role,
}

enum Role {
    /// With the time of the first sweep that saw it.
    Unclaimed(Option<i64>),
    Claimed(Home),
    Root(Box<Gathering>),
}

#[derive(Default)]
struct Gathering {
    cause: Option<Cause>,
    pieces: Vec<Piece>,
    /// The fingerprints of the homes claimed, less those delivered. A count would not do, since a callee can overtake
    /// its caller and make up for it.
    awaited: u64,
}

/// All the fragments of one trace.
pub(crate) struct Tree {
    pub root: Piece,
    pub cause: Option<Cause>,
    pub pieces: Vec<Piece>,
}

impl Gatherer {
    pub fn accept(&mut self, linked: &Linked, clocks: &Clocks, post: &mut Post) {
        let HostProgress { host, watermark_ns, anchor, .. } = linked.progress;
        let offset_ns = anchor.map_or_else(|| clocks.offset_ns(host, watermark_ns), |anchor| anchor.offset_ns);
        for fragments in linked.fragments.chunks(CHUNK) {
            warm(fragments, |fragment| match fragment {
                Fragment::Request { calls, .. } => Some(touch(&calls.first()?.span)),
                _ => None,
            });
            fragments.iter().for_each(|fragment| self.hold(fragment, offset_ns, post));
        }
        linked.unfinished.iter().for_each(|span| post.stub(stub(span, None, 0)));
    }

    pub fn take_mail(&mut self, mail: &mut Mail, post: &mut Post) {
        for verdicts in mail.verdicts.chunks(CHUNK) {
            warm(verdicts, |Verdict { to, .. }| {
                let node = self.held.get(to.home.key)?.piece.nodes.get(to.index as usize)?;
                Some(node.span.kind as u64 ^ u64::from(node.beyond == Beyond::Nothing))
            });
            verdicts.iter().for_each(|verdict| self.take_verdict(verdict, post));
        }
        for claims in mail.claims.chunks(CHUNK) {
            warm(claims, |claim| Some(self.held.get(claim.fragment.key)?.piece.touch()));
            claims.iter().for_each(|&claim| self.take_claim(claim, post));
        }
        let mut deliveries = mail.deliveries.drain(..);
        while deliveries.len() > 0 {
            warm(deliveries.as_slice().iter().take(CHUNK), |delivery| match &self.held.get(delivery.root.key)?.role {
                Role::Root(gathering) => Some(gathering.awaited ^ delivery.piece.touch()),
                _ => None,
            });
            deliveries.by_ref().take(CHUNK).for_each(|delivery| self.take_delivery(delivery));
        }
    }

    fn hold(&mut self, fragment: &Fragment, offset_ns: i64, post: &mut Post) {
        let head = fragment.head();
        let bare = |span: &Span| Node { span: *span, inference: None, beyond: Beyond::Nothing };
        let inferred = |call: &Call| Node { inference: Some(call.inference.clone()), ..bare(&call.span) };
        let root = |cause| Role::Root(Box::new(Gathering { cause, ..Gathering::default() }));
        let (nodes, role, gap): (Vec<Node>, _, _) = match fragment {
            Fragment::Request { request, calls } => {
                let nodes = std::iter::once(bare(request)).chain(calls.iter().map(inferred)).collect();
                (nodes, Role::Unclaimed(None), request.end_ns.is_none().then(|| Gap::EndNotSeen(head.instance.host())))
            }
            Fragment::Lone { call, parent_lost } => {
                (vec![bare(call)], root(None), parent_lost.then(|| Gap::ParentMissing(head.instance.host())))
            }
            Fragment::Detached { call, cause, late } => {
                let cause = Cause { span: *cause, instance: head.instance };
                (vec![inferred(call)], root(Some(cause)), late.then_some(Gap::SealedApart))
            }
        };
        self.spans += nodes.len();
        let unanswered = nodes.len() as u32 - u32::from(matches!(fragment, Fragment::Request { .. }));
        self.held.insert_with_key(|key| {
            let home = post.home(key);
            for (index, node) in (0..).zip(&nodes) {
                post.stub(stub(&node.span, Some(Spot { home, index }), head.last_ns().saturating_sub(offset_ns)));
            }
            Held { piece: Piece { home, nodes, gaps: gap.map(Into::into).into_iter().collect() }, unanswered, role }
        });
    }

    fn take_verdict(&mut self, verdict: &Verdict, post: &mut Post) {
        let Spot { home: Home { key, .. }, index } = verdict.to;
        let Some(held) = self.held.get_mut(key) else { return };
        let Some(node) = held.piece.nodes.get_mut(index as usize) else { return };
        if node.span.kind == Kind::Client {
            node.beyond = verdict.beyond;
            held.unanswered = held.unanswered.saturating_sub(1);
        } else if let Role::Unclaimed(_) = held.role {
            held.role = Role::Root(Box::new(Gathering { cause: verdict.cause, ..Gathering::default() }));
        } else {
            return;
        }
        held.piece.gaps.extend(verdict.gap);
        self.advance(key, post);
    }

    fn take_claim(&mut self, Claim { fragment, root }: Claim, post: &mut Post) {
        match self.held.get_mut(fragment.key) {
            Some(Held { role: role @ Role::Unclaimed(_), .. }) => {
                *role = Role::Claimed(root);
                self.advance(fragment.key, post);
            }
            _ => {
                let piece = Piece { home: fragment, nodes: Vec::new(), gaps: vec![Gap::SealedApart.into()] };
                post.deliver(Delivery { root, piece });
            }
        }
    }

    fn take_delivery(&mut self, Delivery { root, piece }: Delivery) {
        let Some(Held { role: Role::Root(gathering), .. }) = self.held.get_mut(root.key) else { return };
        self.spans += piece.nodes.len();
        let awaited = gathering.awaited.wrapping_sub(piece.home.fingerprint());
        gathering.awaited = piece.callees().map(Home::fingerprint).fold(awaited, u64::wrapping_add);
        gathering.pieces.push(piece);
        if gathering.awaited == 0 {
            self.finish(root.key);
        }
    }

    /// Called after each change to a fragment. It acts once: when the fragment has all its verdicts and a role.
    fn advance(&mut self, key: DefaultKey, post: &mut Post) {
        let held = &mut self.held[key];
        if held.unanswered > 0 {
            return;
        }
        match &mut held.role {
            Role::Unclaimed(_) => {}
            &mut Role::Claimed(root) => {
                let piece = self.held.remove(key).expect("it was just seen").piece;
                self.spans -= piece.nodes.len();
                piece.callees().for_each(|fragment| post.claim(Claim { fragment, root }));
                post.deliver(Delivery { root, piece });
            }
            Role::Root(gathering) => {
                for fragment in held.piece.callees() {
                    gathering.awaited = gathering.awaited.wrapping_add(fragment.fingerprint());
                    post.claim(Claim { fragment, root: held.piece.home });
                }
                if gathering.awaited == 0 {
                    self.finish(key);
                }
            }
        }
    }

    fn finish(&mut self, key: DefaultKey) {
        let Some(Held { piece: root, role: Role::Root(gathering), .. }) = self.held.remove(key) else { return };
        let Gathering { cause, pieces, .. } = *gathering;
        self.spans -= root.nodes.len() + pieces.iter().map(|piece| piece.nodes.len()).sum::<usize>();
        self.gathered.push(Tree { root, cause, pieces });
    }

    /// Makes roots of fragments that nothing will claim.
    pub fn sweep(&mut self, horizon_ns: i64, post: &mut Post) {
        if horizon_ns == i64::MIN || self.sweep_ns.is_some_and(|sweep_ns| horizon_ns < sweep_ns) {
            return;
        }
        self.sweep_ns = Some(horizon_ns.saturating_add(SWEEP_EVERY_NS));
        let mut abandoned = Vec::new();
        for (key, held) in &mut self.held {
            if let Role::Unclaimed(seen_ns) = &mut held.role
                && horizon_ns.saturating_sub(*seen_ns.get_or_insert(horizon_ns)) > UNCLAIMED_NS_MAX
            {
                held.role = Role::Root(Box::default());
                held.piece.gaps.push(Gap::NeverClaimed.into());
                abandoned.push(key);
            }
        }
        abandoned.into_iter().for_each(|key| self.advance(key, post));
    }
}

/// Without the fields that the join does not read, which then take no room in a message.
fn stub(span: &Span, spot: Option<Spot>, fragment_end_ns: i64) -> Stub {
    let span = Span { ordinal: 0, req_bytes: 0, resp_bytes: 0, thread: 0, end_thread: 0, ..*span };
    Stub { span, spot, fragment_end_ns }
}
