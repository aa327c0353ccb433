//! Holds fragments at their home, and moves each to the root of its tree.

use reqpath_records::wire::Writer;
use reqpath_records::{Cause, Fragment, HostProgress, Inference, Linked, REQUEST_NS_MAX, SECOND_NS, Span};

use crate::Clocks;
use crate::losses::Losses;
use crate::mail::{Beyond, Claim, Delivery, Home, Mail, Spot, Verdict};
use crate::post::Post;
use crate::reasons::Gap;
use crate::shelf::{Held, Shelf};
use crate::tree::PackedTree;
use crate::warm::{CHUNK, touch, warm};
use crate::wire::{Core, PieceParts, add_piece, write_details};

/// No ancestor stays open this long, so a fragment that is still unclaimed is part of a cycle.
const UNCLAIMED_NS_MAX: i64 = REQUEST_NS_MAX + 60 * SECOND_NS;
const SWEEP_EVERY_NS: i64 = 30 * SECOND_NS;
const TREE_BYTES_TYPICAL: usize = 2 << 10;

#[derive(Default)]
pub(crate) struct Gatherer {
    shelf: Shelf<Role>,
    /// Those on the shelf, and those delivered to its roots.
    pub spans: usize,
    pub gathered: Vec<PackedTree>,
    pub losses: Losses,
    sweep_ns: Option<i64>,
}

enum Role {
    Unclaimed,
    /// Still unclaimed at a sweep at this time.
    Lingering(i64),
    Claimed(Home),
    Root(Box<Gathering>),
}

#[derive(Default)]
struct Gathering {
    cause: Option<Cause>,
    pieces: Writer,
    spans: usize,
    /// The fingerprints of the homes claimed, less those delivered. A count would not do, since a callee can overtake
    /// its caller and make up for it.
    awaited: u64,
}

impl Role {
    fn root(cause: Option<Cause>) -> Self {
        Role::Root(Box::new(Gathering { cause, ..Gathering::default() }))
    }

    fn is_unclaimed(&self) -> bool {
        matches!(self, Role::Unclaimed | Role::Lingering(_))
    }

    /// What the link stage already knows of a fragment's place.
    fn of(fragment: &Fragment) -> (Self, Option<Gap>) {
        let instance = fragment.head().instance;
        match *fragment {
            Fragment::Request { ref request, .. } => {
                (Role::Unclaimed, request.end_ns.is_none().then(|| Gap::EndNotSeen(instance.host())))
            }
            Fragment::Lone { parent_lost, .. } => {
                (Role::root(None), parent_lost.then(|| Gap::ParentMissing(instance.host())))
            }
            Fragment::Detached { cause, late, .. } => {
                (Role::root(Some(Cause { span: cause, instance })), late.then_some(Gap::SealedApart))
            }
        }
    }
}

impl Gatherer {
    pub fn accept(&mut self, linked: &Linked, clocks: &Clocks, post: &mut Post) {
        let HostProgress { host, watermark_ns, anchor, .. } = linked.progress;
        let offset_ns = anchor.map_or_else(|| clocks.offset_ns(host, watermark_ns), |anchor| anchor.offset_ns);
        let has_losses = self.losses.hear(linked);
        for fragments in linked.fragments.chunks(CHUNK) {
            warm(fragments, |fragment| match fragment {
                Fragment::Request { calls, .. } => Some(touch(&calls.first()?.span)),
                _ => None,
            });
            fragments.iter().for_each(|fragment| self.hold(fragment, offset_ns, has_losses, post));
        }
        post.open_stubs(&linked.unfinished);
    }

    fn hold(&mut self, fragment: &Fragment, offset_ns: i64, has_losses: bool, post: &mut Post) {
        let (role, gap) = Role::of(fragment);
        let gap = gap.or_else(|| match fragment {
            Fragment::Request { request, calls }
                if has_losses && self.losses.may_have_lost_call(request, calls.len()) =>
            {
                Some(Gap::AgentDropped(request.instance.host()))
            }
            _ => None,
        });
        let end_ns = fragment.head().last_ns().saturating_sub(offset_ns);
        self.shelf.add(|block, serial| {
            let (first_byte, first_call) = (block.spans.0.len() as u32, block.beyonds.len() as u32);
            let (home, mut previous) = (Home { place: post.place, serial }, None);
            let mut add = |span: &Span, inference: Option<&Inference>, number: u32| {
                let start = block.spans.0.len();
                let base = post.encoder.write_core(span, &mut block.spans);
                post.stub(Core { span, bytes: &block.spans.0[start..], base }, Spot { home, span: number }, end_ns);
                write_details(span, inference, previous.get_or_insert(base), &mut block.spans);
                block.beyonds.extend((number > 0).then_some(Beyond::Nothing));
                self.spans += 1;
            };
            match fragment {
                Fragment::Request { request, calls } => {
                    add(request, None, 0);
                    (1..).zip(calls).for_each(|(number, call)| add(&call.span, Some(&call.inference), number));
                }
                Fragment::Lone { call, .. } => add(call, None, 1),
                Fragment::Detached { call, .. } => add(&call.span, Some(&call.inference), 1),
            }
            let (bytes, calls) = (first_byte..block.spans.0.len() as u32, first_call..block.beyonds.len() as u32);
            let has_request = matches!(fragment, Fragment::Request { .. });
            let gaps = gap.map_or(Box::default(), |gap| [gap.into()].into());
            Held { bytes, unanswered: calls.len() as u32, calls, has_request, gaps, role }
        });
    }

    pub fn take_mail(&mut self, mail: &Mail, post: &mut Post) {
        warm(&mail.verdicts, |verdict| Some(self.shelf.get(verdict.to.home)?.0.unanswered.into()));
        warm(&mail.claims, |claim| self.shelf.touch(claim.fragment));
        warm(&mail.deliveries, |delivery| match &self.shelf.get(delivery.root)?.0.role {
            Role::Root(gathering) => Some(gathering.awaited),
            _ => None,
        });
        mail.verdicts.iter().for_each(|verdict| self.take_verdict(verdict, post));
        mail.claims.iter().for_each(|&claim| self.take_claim(claim, post));
        mail.deliveries.iter().for_each(|delivery| self.take_delivery(delivery));
    }

    fn take_verdict(&mut self, verdict: &Verdict, post: &mut Post) {
        let Some((held, beyonds)) = self.shelf.get_mut(verdict.to.home) else { return };
        if let Some(call) = verdict.to.span.checked_sub(1) {
            beyonds[call as usize] = verdict.beyond;
            held.unanswered -= 1;
        } else if held.role.is_unclaimed() {
            held.role = Role::root(verdict.cause);
        } else {
            return;
        }
        if let Some(gap) = verdict.gap {
            held.add_gap(gap);
        }
        if held.unanswered == 0 && !held.role.is_unclaimed() {
            self.advance(verdict.to.home, post);
        }
    }

    fn take_claim(&mut self, Claim { fragment: home, root }: Claim, post: &mut Post) {
        match self.shelf.get_mut(home) {
            Some((held, _)) if held.role.is_unclaimed() => {
                held.role = Role::Claimed(root);
                self.advance(home, post);
            }
            _ => {
                let nothing =
                    PieceParts { home, has_request: false, gaps: &[Gap::SealedApart.into()], beyonds: &[], spans: &[] };
                post.deliver(root, &nothing);
            }
        }
    }

    fn take_delivery(&mut self, delivery: &Delivery) {
        let Some((Held { role: Role::Root(gathering), .. }, _)) = self.shelf.get_mut(delivery.root) else { return };
        if gathering.pieces.0.is_empty() {
            gathering.pieces.0.reserve(TREE_BYTES_TYPICAL);
        }
        add_piece(delivery, &mut gathering.pieces);
        gathering.spans += delivery.span_count;
        self.spans += delivery.span_count;
        self.settle_up(delivery.root, delivery.balance);
    }

    /// Claims a fragment's callees and sends it on its way, once it has a role and all its verdicts.
    fn advance(&mut self, home: Home, post: &mut Post) {
        let Some((held @ Held { unanswered: 0, .. }, piece)) = self.shelf.get(home) else { return };
        let root = if let Role::Claimed(root) = held.role { root } else { home };
        let callees = piece.beyonds.iter().filter_map(|beyond| beyond.callee());
        callees.clone().for_each(|fragment| post.claim(Claim { fragment, root }));
        if root == home {
            return self.settle_up(home, callees.map(Home::fingerprint).fold(0, u64::wrapping_add));
        }
        post.deliver(root, &piece);
        self.spans -= piece.span_count();
        self.shelf.remove(home);
    }

    /// Adds to what a root waits for, and hands its tree on if that leaves nothing.
    fn settle_up(&mut self, root: Home, balance: u64) {
        let Some((Held { role: Role::Root(gathering), .. }, _)) = self.shelf.get_mut(root) else { return };
        gathering.awaited = gathering.awaited.wrapping_add(balance);
        if gathering.awaited != 0 {
            return;
        }
        let Gathering { cause, mut pieces, spans, .. } = std::mem::take(&mut **gathering);
        let (_, own) = self.shelf.get(root).expect("it was just seen");
        own.add_to(&mut pieces);
        let spans = spans + own.span_count();
        self.spans -= spans;
        self.gathered.push(PackedTree { root, cause, spans, pieces: pieces.0 });
        self.shelf.remove(root);
    }

    /// Makes roots of fragments that nothing will claim.
    pub fn sweep(&mut self, horizon_ns: i64, post: &mut Post) {
        if horizon_ns == i64::MIN || self.sweep_ns.is_some_and(|sweep_ns| horizon_ns < sweep_ns) {
            return;
        }
        self.sweep_ns = Some(horizon_ns.saturating_add(SWEEP_EVERY_NS));
        let mut abandoned = Vec::new();
        for (serial, held) in self.shelf.iter_mut() {
            match held.role {
                Role::Unclaimed => held.role = Role::Lingering(horizon_ns),
                Role::Lingering(since_ns) if horizon_ns.saturating_sub(since_ns) > UNCLAIMED_NS_MAX => {
                    held.role = Role::root(None);
                    held.add_gap(Gap::NeverClaimed.into());
                    abandoned.push(Home { place: post.place, serial });
                }
                _ => {}
            }
        }
        abandoned.into_iter().for_each(|home| self.advance(home, post));
    }
}
