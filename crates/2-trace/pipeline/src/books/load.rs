//! Works out the books of some groups from their checkpoint and the feed since.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use reqpath_catalog::{Arrival, DormantBooks, FeedEntry, Group, Holding, Resume, Start, State};
use reqpath_records::{Name, SECOND_NS, Seat};

use super::{Book, Books, Holder, Kept, Read, read_packs, read_receipts, released, saved};
use crate::Context;
use crate::fetch::{Piece, fetch_all};
use crate::receipt::Section;
use crate::roll::Roll;

/// A batch may repeat one that was sealed this much earlier, which only a lost checkpoint knew.
const REPEATED_WITHIN_NS: i64 = 60 * SECOND_NS;
/// A stream that was silent for this long before a pack is taken to have had no batch in it.
const SHIPS_WITHIN_NS: i64 = 10 * SECOND_NS;

/// The groups that resume from one point, each with its tenure, and with the readers of them all.
///
/// After many lost seats hardly two groups have had the same owners, and each load reads the whole feed.
pub(crate) fn resumes<'a>(holdings: impl Iterator<Item = (Group, &'a Holding)>) -> Vec<(Resume, Vec<(Group, u64)>)> {
    let mut by_point = BTreeMap::new();
    for (group, Holding { resume, tenure, .. }) in holdings {
        let (joint, groups) = by_point.entry(resume.point()).or_insert_with(|| (resume.clone(), Vec::new()));
        let more = Vec::from_iter(resume.readers.iter().filter(|seat| !joint.readers.contains(seat)));
        joint.readers.extend(more);
        groups.push((group, *tenure));
    }
    by_point.into_values().collect()
}

/// The books are read up to what was the end of the feed at some moment of the call.
pub(crate) async fn load<H: Holder>(context: &Context, resume: &Resume, groups: &[(Group, u64)]) -> Result<Books<H>> {
    let mut books = load_checkpoint::<H>(context, resume, groups).await?;
    let is_lost = matches!(resume.start, Start::Loss { .. });
    // Batches that are given up still tell their repeats from new ones.
    if is_lost {
        (books.packs_position, books.receipts_position) = (resume.first_position(), resume.first_position());
    }
    let entries = context.catalog.read(|state| state.feed.since(books.receipts_position));
    let entries = entries.context("the feed has moved on")?;
    if !is_lost {
        books.catch_up(context, &entries, &resume.readers).await?;
        return Ok(books);
    }
    // The earlier owners' receipts go by other ordinals.
    let since = |state: &State| groups.iter().map(|&(group, _)| state.groups.get(group).since_position).max();
    let since_position = context.catalog.read(since).unwrap_or_default();
    let unusable = &entries[..entries.partition_point(|entry| entry.position < since_position)];
    books.receipts_position += unusable.len() as u64;
    let first_ns = entries.first().map_or(context.catalog.now_ns(), |first| first.at.time_ns);
    // The horizon has gone on without them, and by that their agents would seem to have been late.
    books.hosts.values_mut().for_each(|book| book.former_horizon_ns = Some(first_ns));
    let lost_pack_ns = books.catch_up(context, &entries, &resume.readers).await?;
    let unknown_until_ns = lost_pack_ns.unwrap_or(first_ns);
    books.do_without(context, unusable, REPEATED_WITHIN_NS, Some(unknown_until_ns), |_| true).await?;
    for book in books.hosts.values_mut() {
        book.suspects.forgotten_before_ns = Some(first_ns - REPEATED_WITHIN_NS);
        book.account.note_rebuilt();
    }
    if resume.packs_position > resume.first_position() {
        // Lenders may yet seal what they have of the earlier batches, so the traces cannot tell.
        for book in books.hosts.values_mut() {
            book.write_off_before(resume.packs_position - 1);
            book.give_up_repeats(unknown_until_ns);
        }
    }
    Ok(books)
}

/// The same without the receipts, which are most of the reads and tell only how much is still pending.
pub(crate) async fn load_accounts<H: Holder>(
    context: &Context,
    resume: &Resume,
    groups: &[(Group, u64)],
) -> Result<Books<H>> {
    let mut books = load_checkpoint::<H>(context, resume, groups).await?;
    let (entries, end) = context.catalog.read(|state| (state.feed.since(books.packs_position), state.feed.end()));
    let packs = read_packs(context, &entries.context("the feed has moved on")?, &resume.readers).await?;
    books.take_packs_with(context, packs, end, context.catalog.read(|state| state.roster.linked_ns()));
    if matches!(resume.start, Start::Loss { .. }) {
        books.hosts.values_mut().for_each(|book| book.account.note_rebuilt());
    }
    Ok(books)
}

async fn load_checkpoint<H: Holder>(context: &Context, resume: &Resume, groups: &[(Group, u64)]) -> Result<Books<H>> {
    let mut books = Books::<H>::at(resume.packs_position, resume.receipts_position);
    context.catalog.read(|state| {
        let kept =
            |group, tenure| Kept { tenure, counts_from: state.groups.get(group).since_position, ..Kept::default() };
        books.groups.extend(groups.iter().map(|&(group, tenure)| (group, kept(group, tenure))));
    });
    match &resume.start {
        Start::Beginning => released::load(context, &mut books).await?,
        &Start::Checkpoint { blob, head_start, head_end, dormant } => {
            if let Some(DormantBooks { blob, head_start, head_end }) = dormant {
                read_parts(context, (blob, head_start..head_end), &mut books).await?;
            }
            books.lore = Some((blob, read_parts(context, (blob, head_start..head_end), &mut books).await?.lore));
        }
        &Start::Loss { next_ordinal } => context.catalog.read(|state| {
            let hosts = state.hosts.iter().filter(|&(name, _)| books.groups.contains_key(&Group::of(name)));
            for (name, host) in hosts {
                let namesakes = Roll::of_addresses(host.shared_addresses());
                let book = Book { namesakes, ..Book::after_loss(host.ended.after_loss(), next_ordinal) };
                books.hosts.insert(name, book.into());
            }
        }),
    }
    Ok(books)
}

/// Adds what the blob with this head has of the books' groups.
async fn read_parts(context: &Context, head: Piece, books: &mut Books<impl Holder>) -> Result<saved::Head> {
    let (blob, lost) = (head.0, "the checkpoint was written off");
    let head = saved::Head::decode(&fetch_all(context, &[head]).await?.remove(0).context(lost)?)?;
    let parts = head.parts.iter().filter(|(group, _)| books.groups.contains_key(group)).cloned();
    let (groups, pieces): (Vec<_>, Vec<_>) = parts.map(|(group, bytes)| (group, (blob, bytes))).unzip();
    for (group, part) in groups.into_iter().zip(fetch_all(context, &pieces).await?) {
        books.decode_part(&head, group, &part.context(lost)?)?;
    }
    Ok(head)
}

/// Each with the pack's position. A stream's next report tells how many ordinals a lost pack took, but a new stream's
/// does not, so the last owner's receipts may go by other ordinals than these books do.
pub(super) fn restarted_after_a_lost_pack(packs: &[Read<Vec<Arrival>>]) -> BTreeMap<Name, u64> {
    let Some(lost) = packs.iter().position(Read::is_lost_pack) else { return BTreeMap::new() };
    let arrivals = packs[lost..].iter().flat_map(|read| read.content.iter().flatten());
    let first = arrivals.filter(|it| it.report.acknowledged == 0 && it.batches.iter().any(|batch| batch.spans > 0));
    first.map(|arrival| (arrival.host, packs[lost].entry.position)).collect()
}

impl<H: Holder> Books<H> {
    /// `entries` must reach back to the last receipt that was read. Returns the time of the last lost pack.
    pub async fn catch_up(
        &mut self,
        context: &Context,
        entries: &[Arc<FeedEntry>],
        seats: &[Seat],
    ) -> Result<Option<i64>> {
        let Some((first, last)) = entries.first().zip(entries.last()) else { return Ok(None) };
        ensure!(first.position <= self.receipts_position, "the feed has moved on");
        let from = |position| &entries[entries.partition_point(|entry| entry.position < position)..];
        let (packs, mut receipts) = futures::try_join!(
            read_packs(context, from(self.packs_position), seats),
            read_receipts(context, from(self.receipts_position), seats, |_| None),
        )?;
        let linked_ns = context.catalog.read(|state| state.roster.linked_ns());
        let mut restarted = restarted_after_a_lost_pack(&packs);
        let lost_pack_ns = packs.iter().rfind(|read| read.is_lost_pack()).map(|read| read.entry.at.time_ns);
        let lost_pack = packs.iter().find(|read| read.is_lost_pack()).map(|read| read.entry.clone());
        self.take_packs_with(context, packs, self.packs_position.max(last.position + 1), linked_ns);
        if let Some(lost) = &lost_pack {
            // Nor do counts tell in which order several streams had their batches in it.
            let has_several = |book: &Book| book.account.streams_heard_since(lost.at.time_ns - SHIPS_WITHIN_NS) > 1;
            restarted.extend(self.hosts.iter().filter(|it| has_several(it.1)).map(|(&host, _)| (host, lost.position)));
        }
        let misnumbered = self.take_out_misnumbered(&mut receipts, &restarted);
        // The position moves on only if all goes well, since a failed turn is taken again.
        self.take_receipts(&receipts, self.receipts_position);
        receipts.iter().flat_map(|it| &it.content).for_each(|section| self.recall_causes(&section.causes));
        let lost = Vec::from_iter(receipts.iter().filter(|it| it.content.is_none()).map(|it| it.entry.clone()));
        self.do_without(context, &lost, 0, lost_pack_ns, |_| true).await?;
        let unusable = receipts.iter().filter(|it| it.content.is_none() || misnumbered.contains(&it.entry.position));
        let unusable = Vec::from_iter(unusable.map(|it| it.entry.clone()).filter(|_| !misnumbered.is_empty()));
        self.do_without(context, &unusable, 0, lost_pack_ns, |host| restarted.contains_key(&host)).await?;
        self.receipts_position = self.receipts_position.max(last.position + 1);
        Ok(lost_pack_ns)
    }

    /// Takes out what receipts say of those hosts' batches after these positions, and returns which receipts said any.
    pub(super) fn take_out_misnumbered(&self, receipts: &mut [Read<Section>], hosts: &BTreeMap<Name, u64>) -> Vec<u64> {
        let mut positions = Vec::new();
        for Read { entry, content } in receipts {
            for (host, ordinals) in content.iter_mut().flat_map(|section| &mut section.sealed) {
                let Some((book, &position)) = self.hosts.get(host).zip(hosts.get(host)) else { continue };
                let first = book.batches().find(|batch| batch.position > position);
                let end = first.map_or(u64::MAX, |batch| batch.ordinals.start).min(book.reserved().start);
                if ordinals.extract_if(.., |ordinal| *ordinal >= end).count() > 0 {
                    positions.push(entry.position);
                }
            }
        }
        positions
    }

    /// For entries, in order, whose receipts cannot be used. Traces from `earlier_ns` before them are looked at too.
    /// Batches that came by `unknown_until_ns` may be missing from the books.
    async fn do_without(
        &mut self,
        context: &Context,
        entries: &[Arc<FeedEntry>],
        earlier_ns: i64,
        unknown_until_ns: Option<i64>,
        concerns: impl Fn(Name) -> bool,
    ) -> Result<()> {
        let Some((first, last)) = entries.first().zip(entries.last()) else { return Ok(()) };
        let between_ns = (first.at.time_ns - earlier_ns, last.at.time_ns);
        let gone_until_ns = self.recount(context, between_ns).await?;
        for (_, book) in self.hosts.iter_mut().filter(|(host, _)| concerns(**host)) {
            if let Some(gone_ns) = gone_until_ns {
                // What came after the last of those traces was stamped is in none of them.
                book.write_off_before(entries.iter().find(|it| it.at.time_ns > gone_ns).unwrap_or(last).position);
            }
            unknown_until_ns.into_iter().for_each(|ns| book.suspect_repeats(ns, between_ns, gone_until_ns));
        }
        Ok(())
    }
}
