//! What a home does when a worker is lost or a join partition changes hands. Only what touched those is done again.
//!
//! - A span whose join partition has moved sends its stub again. So does the other side of its call, and they meet
//!   anew.
//! - A span whose other side was on a lost worker forgets that, and sends its stub again. The other side is linked
//!   again
//!   by its host's next owner.
//! - A tree that has claimed a fragment on a lost worker is abandoned, and its root gathers another. Its fragments are
//!   still at their homes, and each follows its caller's latest claim.
//!
//! Messages that were written in an earlier view keep arriving, and are put through the same rules.

use reqpath_records::Span;
use rustc_hash::FxHashMap;

use super::kept::Kept;
use super::{Gatherer, UNCLAIMED_NS_MAX};
use crate::arena::{Answer, Held, Label, Marks};
use crate::clocks::{Clocks, offset_by};
use crate::inbox::{Home, Inbox, Spot, Standing};
use crate::outboxes::Outboxes;
use crate::wire::{Dictionary, partners_in, read_spans};

#[derive(Default)]
pub(super) struct Repairs {
    /// By serial number and span, the view in which a stub was last sent again. Kept while old messages may come.
    resent: FxHashMap<(u32, u32), u64>,
    /// The slots of abandoned trees, each with the horizon when a sweep first saw it.
    abandoned: Vec<(u32, Option<i64>)>,
}

impl Gatherer {
    /// `outboxes` is in the new view, and `since_view` is the one before.
    pub fn repair(&mut self, since_view: u64, dictionary: &Dictionary, clocks: &Clocks, outboxes: &mut Outboxes) {
        let serials = Vec::from_iter(self.kept.iter().flat_map(Kept::serials));
        for serial in serials {
            self.repair_fragment(Home { place: outboxes.place, serial }, since_view, dictionary, clocks, outboxes);
        }
        let broken = self.trees.iter().filter(|(_, tree)| tree.claims_any(|callee| outboxes.is_lost(callee.place)));
        for slot in Vec::from_iter(broken.map(|(slot, _)| slot as u32)) {
            self.abandon(slot, outboxes);
        }
    }

    fn repair_fragment(
        &mut self,
        home: Home,
        since_view: u64,
        dictionary: &Dictionary,
        clocks: &Clocks,
        outboxes: &mut Outboxes,
    ) {
        let Some(Held { label, answers, spans }) = self.arena.get(home) else { return };
        let spans = read_spans(spans, dictionary);
        let (mut again, mut has_changed) = (Vec::new(), false);
        for (number, span) in (u32::from(!label.marks.contains(Marks::HAS_REQUEST))..).zip(&spans) {
            let (partner_is_lost, has_no_partner) = match number.checked_sub(1) {
                None => {
                    let is_lost = label.marks.contains(Marks::HAS_CALLER) && outboxes.is_lost({ label.caller }[0]);
                    if is_lost {
                        label.marks.remove(Marks::HAS_CALLER | Marks::CLAIMED | Marks::TWIN);
                    }
                    (is_lost, label.marks.contains(Marks::ROOT))
                }
                Some(call) => {
                    let answer = &mut answers[call as usize];
                    let is_lost = answer.callee().is_some_and(|callee| outboxes.is_lost(callee.place));
                    if is_lost {
                        (*answer, label.unanswered) = (Answer::NONE, label.unanswered + 1);
                    }
                    (is_lost, answer.has_come() && answer.callee().is_none())
                }
            };
            has_changed |= partner_is_lost;
            if partner_is_lost || outboxes.has_moved(span.seq, since_view) {
                again.push((Spot { home, span: number }, span, has_no_partner));
            }
        }
        if has_changed && label.marks.contains(Marks::SENT) {
            // Its tree may have been sealed, and the slot used again.
            label.root = Label::NO_ROOT;
            self.unsend(home, outboxes);
        }
        for (spot, span, has_no_partner) in again {
            let standing = if has_no_partner { Standing::Sealed } else { self.standing(spot, &spans[0], clocks) };
            self.send_again(spot, span, standing, outboxes);
        }
    }

    fn send_again(&mut self, spot: Spot, span: &Span, standing: Standing, outboxes: &mut Outboxes) {
        self.repairs.resent.insert((spot.home.serial, spot.span), outboxes.view.number);
        outboxes.stubs([span], standing);
        outboxes.resent += 1;
    }

    /// For a fragment that is committed after its stubs were sent again. A worker that skips this view will have let
    /// the other sides go before it repairs, and those stubs would pass for calls that were lost.
    pub(super) fn withdraw(&mut self, home: Home, dictionary: &Dictionary, outboxes: &mut Outboxes) {
        if self.repairs.resent.is_empty() {
            return;
        }
        let Some(Held { label, answers, spans }) = self.arena.get(home) else { return };
        let numbers = u32::from(!label.marks.contains(Marks::HAS_REQUEST))..=answers.len() as u32;
        let was_resent = |number: &u32| self.repairs.resent.contains_key(&(home.serial, *number));
        if numbers.clone().any(|number| was_resent(&number)) {
            let spans = read_spans(spans, dictionary);
            outboxes
                .stubs(numbers.zip(&spans).filter(|(number, _)| was_resent(number)).map(|it| it.1), Standing::Sealed);
        }
    }

    /// The tree that it was sent to has been abandoned, or will be.
    pub(super) fn unsend(&mut self, home: Home, outboxes: &mut Outboxes) {
        if let Some(Held { label, .. }) = self.arena.get(home).filter(|held| held.label.marks.contains(Marks::SENT)) {
            label.marks.remove(Marks::SENT);
            label.round = label.round.wrapping_add(1);
            self.spans += label.span_count();
            outboxes.resent += 1;
        }
    }

    fn abandon(&mut self, slot: u32, outboxes: &mut Outboxes) {
        let Some(tree) = self.trees.get_mut(slot as usize).filter(|tree| !tree.is_abandoned) else { return };
        let (root, round) = (tree.root, tree.round);
        self.spans -= tree.spans;
        tree.abandon();
        self.repairs.abandoned.push((slot, None));
        self.gather_again(root, round, outboxes);
    }

    /// Does nothing if the root has gone on to a later tree by itself.
    pub fn gather_again(&mut self, root: Home, round: u8, outboxes: &mut Outboxes) {
        if self.arena.get(root).is_some_and(|held| held.label.round == round) {
            self.unsend(root, outboxes);
            self.advance(root, outboxes);
        }
    }

    /// Takes out of messages from an earlier view whatever no longer holds.
    pub fn mend(
        &mut self,
        inbox: &mut Inbox,
        view: u64,
        dictionary: &Dictionary,
        clocks: &Clocks,
        outboxes: &mut Outboxes,
    ) {
        for stubs in [&mut inbox.stubs, &mut inbox.sealed_calls] {
            stubs.retain(|stub| !outboxes.has_moved(stub.span.seq, view));
        }
        // A span that has asked again goes by the new answer, as its other side will.
        let was_resent =
            |to: Spot| self.repairs.resent.get(&(to.home.serial, to.span)).is_some_and(|&then| then > view);
        inbox.verdicts.retain(|verdict| !was_resent(verdict.to));
        let is_lost = |home: Home| outboxes.is_lost(home.place);
        let void: Vec<_> = inbox.verdicts.extract_if(.., |it| it.beyond.partner().is_some_and(is_lost)).collect();
        let broken =
            inbox.deliveries.iter().filter(|(_, delivery)| partners_in(delivery.piece).into_iter().any(is_lost));
        for slot in Vec::from_iter(broken.map(|&(slot, _)| slot)) {
            self.abandon(slot, outboxes);
        }
        for spot in void.into_iter().map(|verdict| verdict.to) {
            let Some(Held { label, answers, spans }) = self.arena.get(spot.home) else { continue };
            let waits =
                spot.span.checked_sub(1).map_or(label.is_unclaimed(), |call| !answers[call as usize].has_come());
            if waits {
                let index = spot.span as usize - usize::from(!label.marks.contains(Marks::HAS_REQUEST));
                let spans = read_spans(spans, dictionary);
                self.send_again(spot, &spans[index], self.standing(spot, &spans[0], clocks), outboxes);
            }
        }
    }

    /// Every worker has been heard in the present view, so no earlier message is left.
    pub fn forget_repairs(&mut self) {
        self.repairs.resent = FxHashMap::default();
    }

    /// A claim can wait at a fragment for as long as a request may be open.
    pub(super) fn forget_abandoned(&mut self, horizon_ns: i64) {
        let is_old =
            |(_, seen_ns): &mut (u32, Option<i64>)| horizon_ns - *seen_ns.get_or_insert(horizon_ns) > UNCLAIMED_NS_MAX;
        self.repairs.abandoned.extract_if(.., is_old).for_each(|(slot, _)| drop(self.trees.remove(slot as usize)));
    }

    fn standing(&self, spot: Spot, head: &Span, clocks: &Clocks) -> Standing {
        let of_step = || self.kept.as_ref()?.offset_ns(head);
        let offset_ns = offset_by(clocks.former(head.instance.host()), head).or_else(of_step).unwrap_or(0);
        Standing::Held(spot, head.last_ns().saturating_sub(offset_ns))
    }
}
