//! Holds fragments at their home, and moves each to the root of its tree.

mod kept;
mod repair;

use reqpath_failure::Sharing;
use reqpath_records::{
    Callee, Cause, DoubtCause, Fragment, HostProgress, Kind, Linked, Name, Parentless, REQUEST_NS_MAX, Rating, Reason,
    SECOND_NS, Span, SpanId,
};
use rustc_hash::FxHashMap;
use slab::Slab;

use self::kept::Kept;
use self::repair::Repairs;
use crate::arena::{Answer, Arena, Held, Label, Marks};
use crate::call_silence::CallSilences;
use crate::clocks::offset_by;
use crate::fleet::Fleet;
use crate::habits::{Conduct, Habits};
use crate::inbox::{Beyond, CalleeNote, Claim, Delivery, Home, Inbox, Root, Spot, Standing, Verdict};
use crate::losses::{Doubt, Losses, unseen_parent};
use crate::outboxes::Outboxes;
use crate::parentless::ParentlessCalls;
use crate::reasons::Gap;
use crate::routes::RouteKey;
use crate::tree::PackedTree;
use crate::warm::{CHUNK, Depth, warm, warm_first, warm_in_depth};
use crate::wire::{Core, Dictionary, PieceParts, Sheet, read_delivery};

/// No ancestor stays open this long, so a fragment that is still unclaimed is part of a cycle.
const UNCLAIMED_NS_MAX: i64 = REQUEST_NS_MAX + 60 * SECOND_NS;
const FRAGMENTS_AHEAD: usize = 4;
const LABEL_AND_ANSWERS_BYTES_TYPICAL: usize = 48;
const FRAGMENT_BYTES_TYPICAL: usize = 160;
/// Of each step of each host, this many teach the habits.
const SAMPLED_FRAGMENTS: usize = 16;
const SPARE_BUFFERS_MAX: usize = 1024;
const OWN_PIECE_BYTES_KEPT: usize = 64 << 10;
const SWEEP_EVERY_NS: i64 = 30 * SECOND_NS;

#[derive(Default)]
pub(crate) struct Gatherer {
    arena: Arena,
    /// By serial number, for the few fragments that have any.
    notes: FxHashMap<u32, Notes>,
    /// The trees whose roots have claimed their callees, and left the arena.
    trees: Slab<PackedTree>,
    /// Those on the arena that have not been sent, and those in `trees`.
    pub spans: usize,
    pub gathered: Vec<PackedTree>,
    /// Emptied buffers of trees. The latest are still in the cache.
    spare_buffers: Vec<Vec<u8>>,
    /// Room to write a root's piece in.
    own_piece: Sheet,
    pub habits: Habits,
    pub losses: Losses,
    pub call_silences: CallSilences,
    parentless: ParentlessCalls,
    sharing: Sharing,
    sweep_ns: Option<i64>,
    /// How far the horizon has leapt with cluster time. No fragment has waited for that.
    leapt_ns: i64,
    /// Only in a cluster.
    pub kept: Option<Kept>,
    /// Of the step that is being accepted.
    serials: Vec<(u64, u32)>,
    repairs: Repairs,
}

#[derive(Default)]
struct Notes {
    gaps: Vec<Reason>,
    cause: Option<Cause>,
    callees: Vec<(SpanId, Callee)>,
}

/// That an unproven call is background work.
const UNPROVEN_CONFIDENCE: f32 = 0.7;

/// What the link stage already knows of a fragment's place.
fn known_place(fragment: &Fragment, is_flush: bool) -> (Marks, Option<Gap>, Option<Cause>) {
    let instance = fragment.head().instance;
    match *fragment {
        Fragment::Request { ref request, .. } => {
            (Marks::HAS_REQUEST, request.end_ns.is_none().then(|| Gap::EndNotSeen(instance.host())), None)
        }
        Fragment::Lone { why, .. } => {
            let gap = match why {
                Parentless::Background | Parentless::Unproven => None,
                Parentless::NotFound => Some(Gap::ParentNotFound(instance.host())),
                Parentless::NotRecorded if is_flush => Some(Gap::ParentOpen(instance.host())),
                Parentless::NotRecorded => Some(Gap::ParentMissing(instance.host())),
            };
            (Marks::ROOT, gap, None)
        }
        Fragment::Unmatched { ref span } => {
            let marks = if span.kind == Kind::Server { Marks::HAS_REQUEST } else { Marks::ROOT };
            (marks, Some(Gap::MatcherFailed(instance.host())), None)
        }
        Fragment::Detached { cause, late, .. } => {
            (Marks::ROOT, late.then_some(Gap::SealedApart), Some(Cause { span: cause, instance }))
        }
    }
}

/// For a verdict that came too late to count. If it names a callee that will never be claimed, that becomes a root.
#[cold]
fn disown(verdict: &Verdict, claimed: Option<Home>, outboxes: &mut Outboxes) {
    if let Some(home) = verdict.beyond.partner().filter(|&callee| verdict.to.span > 0 && claimed != Some(callee)) {
        let (to, gap) = (Spot { home, span: 0 }, Some(Gap::SealedApart.into()));
        outboxes.verdict(Verdict { to, beyond: Beyond::Nothing, is_twin: false, gap, cause: None });
    }
}

impl Gatherer {
    pub fn accept(&mut self, linked: &[&Linked], fleet: &Fleet, outboxes: &mut Outboxes) {
        let (mut hosts, mut spans) = (Vec::new(), Vec::new());
        for chunk in linked.chunks(CHUNK) {
            self.warm_steps(chunk, (&mut hosts, &mut spans), fleet, outboxes);
            chunk.iter().for_each(|linked| self.accept_step(linked, fleet, outboxes));
        }
    }

    /// Only the first spans of a step are warmed, since the rest mostly need the same entries.
    fn warm_steps<'a>(
        &self,
        steps: &[&'a Linked],
        (hosts, spans): (&mut Vec<Name>, &mut Vec<&'a Span>),
        fleet: &Fleet,
        outboxes: &Outboxes,
    ) {
        hosts.clear();
        spans.clear();
        for Linked { fragments, unfinished, still_unfinished, progress, .. } in steps {
            warm_first(&progress.idle_periods, FRAGMENTS_AHEAD);
            warm_first(fragments, 2 * FRAGMENTS_AHEAD);
            spans.extend(unfinished.iter().chain(still_unfinished).take(FRAGMENTS_AHEAD).inspect(|&span| warm(span)));
            hosts.extend(fragments.first().map(|_| progress.host));
        }
        warm_in_depth!([0], &*hosts, |&host, depth| self.warm_host(host, fleet, depth));
        for fragment in steps.iter().flat_map(|linked| linked.fragments.iter().take(FRAGMENTS_AHEAD)) {
            spans.push(fragment.head());
            if let Fragment::Request { calls, .. } = fragment {
                warm_first(calls, 2 * FRAGMENTS_AHEAD);
                spans.extend(calls.iter().take(2 * FRAGMENTS_AHEAD).map(|call| &call.span));
            }
        }
        warm_in_depth!([1], &*hosts, |&host, depth| self.warm_host(host, fleet, depth));
        warm_in_depth!([0, 1, 2], &*spans, |span, depth| {
            outboxes.encoder.warm(span, depth);
            match span.kind {
                Kind::Server => self.habits.warm(span, depth - 1),
                Kind::Client => {
                    let peer = span.facts.real_peer.unwrap_or(span.peer);
                    fleet.routes.warm(RouteKey::of_call(span.instance, peer), depth - 1);
                    fleet.addresses.warm(peer, depth - 1);
                }
            }
        });
        warm_in_depth!([2], &*hosts, |&host, depth| self.warm_host(host, fleet, depth));
    }

    #[inline(always)]
    fn warm_host(&self, host: Name, fleet: &Fleet, depth: Depth) {
        fleet.clocks.warm_offset(host, depth);
        self.call_silences.warm(host, depth);
        if let Some(kept) = &self.kept {
            kept.warm(host, depth);
        }
    }

    fn accept_step(&mut self, linked: &Linked, fleet: &Fleet, outboxes: &mut Outboxes) {
        // First, since a step that ends in a flush has some of them in its fragments too.
        for open in [&linked.unfinished, &linked.still_unfinished].into_iter().filter(|open| !open.is_empty()) {
            outboxes.stubs(open, Standing::Open);
        }
        self.sharing.hear(linked);
        if linked.fragments.is_empty() && !linked.progress.idle_periods.iter().any(|idle_period| idle_period.has_ended)
        {
            return;
        }
        let HostProgress { host, watermark_ns, anchor, .. } = linked.progress;
        let offset_ns = anchor.map_or_else(|| fleet.clocks.offset_ns(host, watermark_ns), |anchor| anchor.offset_ns);
        let (uncovered, former_clocks) = (fleet.coverage.lapses.of(host), fleet.clocks.former(host));
        let blind_spots = fleet.blind_spots.of(host);
        let has_call_silence = self.call_silences.hear(linked, &self.habits, fleet);
        self.parentless.hear(linked, fleet.now_ns);
        // A span ends before it arrives, whatever its clock says.
        let to_cluster_ns =
            |ns: i64, offset_ns| ns.saturating_sub(offset_ns).min(fleet.now_ns.saturating_add(SECOND_NS));
        let stride = linked.fragments.len() / SAMPLED_FRAGMENTS + 1;
        self.serials.clear();
        let mut next_sample = 0;
        for (index, fragment) in linked.fragments.iter().enumerate() {
            let is_sampled = index == next_sample;
            next_sample += if is_sampled { stride } else { 0 };
            linked.fragments.get(index + 2 * FRAGMENTS_AHEAD).into_iter().for_each(warm);
            if let Some(Fragment::Request { calls, .. }) = linked.fragments.get(index + FRAGMENTS_AHEAD) {
                warm_first(calls, FRAGMENTS_AHEAD);
            }
            let doubt = match fragment {
                Fragment::Request { request, calls, .. } => Doubt::of(request, calls, uncovered, &self.habits),
                _ => None,
            };
            let intact = if let Some(Doubt::Slight(probability)) = doubt { probability } else { 1.0 };
            let exposure = blind_spots.map(|spots| spots.exposure(fragment, &self.habits));
            let in_sight = exposure.as_ref().map_or(1.0, |it| it.chance_of_none());
            // A matcher can hold a fragment while its host's clock is set.
            let offset_ns = offset_by(former_clocks, fragment.head()).unwrap_or(offset_ns);
            let home = self.hold(fragment, linked.is_flush, [intact, in_sight], offset_ns, outboxes);
            if let Some(exposure) = &exposure {
                exposure.kinds().for_each(|kind| self.note(home, Some(Gap::BlindSpot(kind, host).into()), None));
            }
            self.note(home, linked.is_undated.then(|| Gap::Late.into()), None);
            self.serials.push((fragment.head().ordinal, home.serial));
            if let Fragment::Lone { call, why: Parentless::Background | Parentless::Unproven } = fragment {
                let gap = unseen_parent(call, uncovered, &self.habits).filter(|_| !call.is_blind_mark());
                self.note(home, gap.map(Into::into), None);
            }
            let Fragment::Request { request, calls, .. } = fragment else { continue };
            self.losses.see(request, calls, fleet.now_ns);
            if linked.may_lack_calls.binary_search(&request.id).is_ok() {
                self.note(home, Some(Gap::CallsMissing(host).into()), None);
                continue;
            }
            let (is_held, gap) = match doubt {
                Some(Doubt::Final(gap)) => (false, Some(gap)),
                Some(Doubt::Real) => {
                    (self.losses.hold(home, request, calls, &self.habits, fleet), Some(Gap::AgentDropped(host)))
                }
                _ => (
                    has_call_silence
                        && self
                            .call_silences
                            .hold(home, request, calls, (&self.habits, fleet), |ns| to_cluster_ns(ns, offset_ns)),
                    None,
                ),
            };
            if is_held {
                // It waits as if for one more verdict.
                self.arena.get(home).expect("it was just added").label.unanswered += 1;
            } else if let Some(gap) = gap {
                self.note(home, request.end_ns.map(|_| gap.into()), None);
            } else if is_sampled && doubt.is_none() && !exposure.is_some_and(|it| it.is_untypical) {
                self.habits.learn(Conduct::of(request, calls, fleet));
            }
        }
        self.kept.iter_mut().for_each(|kept| kept.add(linked, &self.serials, offset_ns));
    }

    /// Lets go of the fragments whose spans are in committed traces.
    pub fn release(&mut self, sealed: &[&(Name, Vec<u64>)], dictionary: &Dictionary, outboxes: &mut Outboxes) {
        let Some(serials) = self.kept.as_mut().map(|kept| kept.take(sealed)) else { return };
        let place = outboxes.place;
        for (index, &serial) in serials.iter().enumerate() {
            serials
                .get(index + CHUNK)
                .into_iter()
                .for_each(|&serial| self.arena.warm(Home { place, serial }, size_of::<Label>()));
            self.withdraw(Home { place, serial }, dictionary, outboxes);
            self.let_go(Home { place, serial });
        }
    }

    fn let_go(&mut self, home: Home) {
        let Some(Held { label, .. }) = self.arena.get(home) else { return };
        label.marks |= Marks::GONE;
        if !label.marks.contains(Marks::SENT) {
            self.spans -= label.span_count();
        }
        if label.marks.contains(Marks::HAS_NOTES) {
            self.notes.remove(&home.serial);
        }
        self.arena.release(home.serial);
    }

    pub fn release_held(&mut self, fleet: &Fleet, outboxes: &mut Outboxes) {
        let silenced = self.call_silences.release(&mut self.habits, fleet).into_iter();
        let lossy = self.losses.release(fleet).into_iter().map(|(home, host)| (home, host.map(Gap::AgentDropped)));
        for (home, gap) in silenced.map(|(home, host)| (home, host.map(Gap::CallsMissing))).chain(lossy) {
            self.note(home, gap.map(Into::into), None);
            let Some(Held { label, .. }) = self.arena.get(home) else { continue };
            label.unanswered -= 1;
            self.advance(home, outboxes);
        }
    }

    /// `intact` is the probability that its agent lost none of its calls, and `in_sight` that no blind spot affects it.
    fn hold(
        &mut self,
        fragment: &Fragment,
        is_flush: bool,
        [intact, in_sight]: [f32; 2],
        offset_ns: i64,
        outboxes: &mut Outboxes,
    ) -> Home {
        let (marks, gap, cause) = known_place(fragment, is_flush);
        // A request has no link to be inferred, so its confidence travels in that place, with any call of another trace that it awaited.
        let shared;
        let (head, mut inference, calls) = match fragment {
            &Fragment::Request { ref request, ref calls, mut confidence } => {
                confidence
                    .cap(DoubtCause::LoneCalls, self.parentless.chance_of_none(request, calls.len(), &self.habits));
                confidence.scale(DoubtCause::MissingRecords, intact);
                shared = self.sharing.explain(request, calls).map(|awaited| awaited.as_runner_up(request.id));
                let is_rated = confidence.get() < 1.0 || shared.is_some();
                (request, is_rated.then_some((confidence, shared.as_slice())), &calls[..])
            }
            Fragment::Lone { call, why: Parentless::Unproven } => {
                (call, Some((Rating::new(DoubtCause::UnprovenBackground, UNPROVEN_CONFIDENCE), &[][..])), &[][..])
            }
            Fragment::Lone { call, why: Parentless::Background }
                if !call.is_blind_mark() && self.habits.has_served(call.instance.service()) =>
            {
                let rating = Rating::new(DoubtCause::Timing, Parentless::BACKGROUND_CONFIDENCE);
                (call, Some((rating, &[][..])), &[][..])
            }
            Fragment::Lone { call, .. } => (call, None, &[][..]),
            Fragment::Detached { call, .. } => (&call.span, Some((call.confidence, &call.runners_up[..])), &[][..]),
            Fragment::Unmatched { span } => (span, None, &[][..]),
        };
        if in_sight < 1.0 {
            inference.get_or_insert((Rating::CERTAIN, &[])).0.scale(DoubtCause::BlindSpot, in_sight);
        }
        let has_request = marks.contains(Marks::HAS_REQUEST);
        let home = Home { place: outboxes.place, serial: self.arena.next_serial() };
        let (end_ns, head_number) = (head.last_ns().saturating_sub(offset_ns), u32::from(!has_request));
        self.arena.add(
            head_number as usize + calls.len(),
            marks,
            #[inline(always)]
            |out| {
                let (mut span, mut inference, mut calls) = (head, inference, calls.iter());
                // A request's rating stands for those of its links.
                let mut cause = inference.and_then(|(rating, _)| rating.cause());
                let (mut previous, mut head_shared_bytes, mut number) = (None, None, head_number);
                loop {
                    let start = out.len();
                    let core = outboxes.encoder.write_core(span, out);
                    let rated = inference.map(|(rating, others)| (rating.get(), others));
                    outboxes.encoder.write_details(
                        (span, &core),
                        rated,
                        cause.take(),
                        previous.get_or_insert(core.base),
                        out,
                    );
                    let text = out.text(start);
                    outboxes.stub(
                        Core { span, pairing: core.pairing, text, length: core.length },
                        Spot { home, span: number },
                        end_ns,
                    );
                    let shared_bytes = *head_shared_bytes.get_or_insert(core.shared_bytes);
                    let Some(call) = calls.next() else { return shared_bytes };
                    (span, inference, number) = (&call.span, Some((call.confidence, &call.runners_up[..])), number + 1);
                }
            },
        );
        self.spans += 1 + calls.len();
        self.note(home, gap.map(Into::into), cause);
        home
    }

    #[inline(always)]
    fn note(&mut self, home: Home, gap: Option<Reason>, cause: Option<Cause>) {
        if gap.is_some() || cause.is_some() {
            self.add_notes(home, gap, cause);
        }
    }

    #[cold]
    fn add_notes(&mut self, home: Home, gap: Option<Reason>, cause: Option<Cause>) {
        if let Some(held) = self.arena.get(home) {
            held.label.marks |= Marks::HAS_NOTES;
            let notes = self.notes.entry(home.serial).or_default();
            notes.gaps.extend(gap.filter(|gap| !notes.gaps.contains(gap)));
            notes.cause = notes.cause.or(cause);
        }
    }

    pub fn warm(&self, inbox: &Inbox) {
        inbox.deliveries.iter().filter_map(|(slot, _)| self.trees.get(*slot as usize)).for_each(warm);
        inbox.verdicts.iter().for_each(|verdict| self.arena.warm(verdict.to.home, LABEL_AND_ANSWERS_BYTES_TYPICAL));
        inbox.claims.iter().for_each(|claim| self.arena.warm(claim.fragment, FRAGMENT_BYTES_TYPICAL));
        inbox.deliveries.iter().filter_map(|(slot, _)| self.trees.get(*slot as usize)).for_each(PackedTree::warm_end);
    }

    pub fn take_inbox(&mut self, inbox: &Inbox, outboxes: &mut Outboxes) {
        inbox.callees.iter().for_each(|&note| self.take_callee(note, outboxes.place));
        inbox.verdicts.iter().for_each(|verdict| self.take_verdict(verdict, outboxes));
        inbox.claims.iter().for_each(|&claim| self.take_claim(claim, outboxes));
        inbox.deliveries.iter().for_each(|(slot, delivery)| self.take_delivery(*slot, delivery));
    }

    fn take_callee(&mut self, note: CalleeNote, place: u32) {
        match note {
            CalleeNote::ForFragment { serial, call, callee } => {
                let Some(held) = self.arena.get(Home { place, serial }) else { return };
                held.label.marks |= Marks::HAS_NOTES;
                self.notes.entry(serial).or_default().callees.push((call, callee));
            }
            CalleeNote::ForTree { slot, call, callee } => {
                self.trees.get_mut(slot as usize).into_iter().for_each(|tree| tree.callees.push((call, callee)));
            }
        }
    }

    fn take_verdict(&mut self, verdict: &Verdict, outboxes: &mut Outboxes) {
        let Some(Held { label, answers, .. }) = self.arena.get(verdict.to.home) else {
            return disown(verdict, None, outboxes);
        };
        match (verdict.to.span.checked_sub(1), verdict.beyond) {
            (Some(call), _) if answers[call as usize].has_come() => {
                return disown(verdict, answers[call as usize].callee(), outboxes);
            }
            (Some(call), _) => {
                answers[call as usize] = Answer::of(verdict);
                label.unanswered -= 1;
            }
            (None, _) if !label.is_unclaimed() => return,
            (None, Beyond::Partner(caller)) => {
                (label.marks, label.caller) = (label.marks | Marks::HAS_CALLER, [caller.place, 0]);
                return;
            }
            (None, _) => label.marks = label.marks.difference(Marks::HAS_CALLER) | Marks::ROOT,
        }
        let (can_leave, is_root) = (label.is_ready_to_leave(), verdict.to.span == 0);
        self.note(verdict.to.home, verdict.gap, verdict.cause.filter(|_| is_root));
        self.note(verdict.to.home, verdict.gap.filter(|_| is_root).and_then(Gap::lacking_caller), None);
        if can_leave {
            self.advance(verdict.to.home, outboxes);
        }
    }

    fn take_claim(&mut self, Claim { fragment: home, caller, round, root, is_twin }: Claim, outboxes: &mut Outboxes) {
        let by = [caller.place, caller.serial];
        let is_renewed = |label: &Label| {
            label.marks.contains(Marks::CLAIMED) && by == { label.caller } && round != label.callers_round
        };
        match self.arena.get(home) {
            Some(Held { label, .. }) if label.is_unclaimed() || is_renewed(label) => {
                (label.root, label.caller, label.callers_round) = ([root.place, root.slot], by, round);
                label.marks |= Marks::CLAIMED | Marks::HAS_CALLER;
                label.marks.set(Marks::TWIN, is_twin);
                if label.marks.contains(Marks::SENT) {
                    self.unsend(home, outboxes);
                }
                self.advance(home, outboxes);
            }
            _ => {
                let (marks, gaps) = (Marks::empty(), &[Gap::SealedApart.into()]);
                outboxes.deliver(root, &PieceParts { home, marks, gaps, answers: &[], spans: &[] });
            }
        }
    }

    fn take_delivery(&mut self, slot: u32, delivery: &Delivery) {
        let Some(tree) = self.trees.get_mut(slot as usize).filter(|tree| !tree.is_abandoned) else { return };
        tree.add(delivery);
        self.spans += delivery.span_count;
        if tree.is_whole() {
            tree.warm();
            self.spans -= tree.spans;
            self.gathered.push(self.trees.remove(slot as usize));
        }
    }

    pub fn recycle_gathered(&mut self) {
        self.spare_buffers.truncate(SPARE_BUFFERS_MAX);
        self.spare_buffers.extend(self.gathered.drain(..).filter_map(PackedTree::into_spare_buffer));
    }

    /// Claims a fragment's callees and sends it on its way, once it has a role and all its verdicts.
    fn advance(&mut self, home: Home, outboxes: &mut Outboxes) {
        let Some(Held { label, answers, spans }) = self.arena.get(home).filter(|held| held.label.is_ready_to_leave())
        else {
            return;
        };
        let (marks, [place, slot], round) = (label.marks, label.root, label.round);
        label.marks |= Marks::SENT;
        let notes = if marks.contains(Marks::HAS_NOTES) { self.notes.get(&home.serial) } else { None };
        let (gaps, cause, callees) =
            notes.map_or((&[][..], None, &[][..]), |it| (&it.gaps[..], it.cause, &it.callees[..]));
        let root = match marks.contains(Marks::ROOT) {
            true => Root {
                place: outboxes.place,
                slot: self.trees.insert(PackedTree::new(
                    home,
                    round,
                    cause,
                    self.spare_buffers.pop().unwrap_or_default(),
                )) as u32,
            },
            false => Root { place, slot },
        };
        for &(call, callee) in callees {
            match marks.contains(Marks::ROOT) {
                true => self.trees[root.slot as usize].callees.push((call, callee)),
                false => outboxes.callee(root.place, CalleeNote::ForTree { slot: root.slot, call, callee }),
            }
        }
        for answer in &*answers {
            if let Some(fragment) = answer.callee() {
                outboxes.claim(Claim { fragment, caller: home, round, root, is_twin: answer.is_twin() });
            }
        }
        let spans = &spans[usize::from(label.shared_bytes) * usize::from(marks.contains(Marks::TWIN))..];
        let piece = PieceParts { home, marks, gaps, answers, spans };
        self.spans -= piece.span_count();
        if marks.contains(Marks::ROOT) {
            // Not by post, since it must come before all that it has claimed.
            let mut own = std::mem::take(&mut self.own_piece);
            own.clear(OWN_PIECE_BYTES_KEPT);
            piece.write(&mut own);
            self.take_delivery(root.slot, &read_delivery(home.place, &mut own.text(0)));
            self.own_piece = own;
        } else {
            outboxes.deliver(root, &piece);
        }
        if self.kept.is_none() {
            self.let_go(home);
        }
    }

    /// Makes roots of fragments that nothing will claim, and forgets the hosts and processes that have gone.
    pub fn sweep(&mut self, fleet @ &Fleet { horizon_ns, .. }: &Fleet, outboxes: &mut Outboxes) {
        if horizon_ns == i64::MIN || self.sweep_ns.is_some_and(|sweep_ns| horizon_ns < sweep_ns) {
            return;
        }
        let due_ns = self.sweep_ns.replace(horizon_ns.saturating_add(SWEEP_EVERY_NS)).unwrap_or(horizon_ns);
        self.leapt_ns = self.leapt_ns.saturating_add((horizon_ns.saturating_sub(due_ns) - UNCLAIMED_NS_MAX / 4).max(0));
        let horizon_ns = horizon_ns.saturating_sub(self.leapt_ns);
        self.forget_abandoned(horizon_ns);
        for serial in self.arena.sweep(horizon_ns, UNCLAIMED_NS_MAX) {
            let home = Home { place: outboxes.place, serial };
            if let Some(held) = self.arena.get(home).filter(|held| held.label.is_unclaimed()) {
                held.label.marks = held.label.marks.difference(Marks::HAS_CALLER) | Marks::ROOT;
                self.note(home, Some(Gap::NeverClaimed.into()), None);
                self.advance(home, outboxes);
            }
        }
        self.kept.iter_mut().for_each(Kept::sweep);
        self.parentless.sweep(fleet.now_ns);
        self.call_silences.keep_only(|host| fleet.coverage.has_heard(host));
        let held_ns = self.arena.first_swept_ns().unwrap_or(horizon_ns);
        outboxes.encoder.sweep(horizon_ns, held_ns.saturating_sub(UNCLAIMED_NS_MAX));
    }
}
