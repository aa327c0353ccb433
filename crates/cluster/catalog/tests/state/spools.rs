//! What a new start finds in a spool: repeats if the disk is an old copy, and new batches if the machine was reverted.

use std::collections::VecDeque;

use reqpath_catalog::{Account, Arrival, BatchArrival, Taken};
use reqpath_platform::tagged;
use reqpath_records::{SECOND_NS, StreamId, StreamReport};

const NOW_NS: i64 = 10_000 * SECOND_NS;

#[derive(Clone, Default)]
struct Spool {
    waiting: VecDeque<BatchArrival>,
    next_number: u64,
    report: StreamReport,
    /// Sets the cuts of a reverted machine apart.
    skew_ns: i64,
}

impl Spool {
    fn cut(&mut self, spans: u32) {
        let (number, taken) = (self.next_number, Taken::Stored { bytes: 0..1, watermark_ns: 0 });
        let cut_ns = (number as i64 + 1) * SECOND_NS / 4 + self.skew_ns;
        self.waiting.push_back(BatchArrival::new(number, spans, cut_ns, taken));
        self.next_number += 1;
        self.report.captured += u64::from(spans);
        self.report.in_flight += u64::from(spans);
    }

    fn send(&self, count: usize, account: &mut Account) {
        self.send_at(NOW_NS, count, account);
    }

    /// Does what the host's owner does with it.
    fn send_at(&self, now_ns: i64, count: usize, account: &mut Account) {
        let mut arrival = Arrival {
            host: "h".into(),
            stream: StreamId(1),
            report: self.report.clone(),
            batches: self.waiting.iter().take(count).cloned().collect(),
            backlog_since_ns: self.waiting.get(count).map(|batch| batch.cut_ns),
            position: None,
            left_out: None,
            recalled: None,
            finished: Vec::new(),
        };
        if account.follow_branches(&mut arrival, now_ns) {
            account.hear(arrival.stream, arrival.report, now_ns);
            arrival.batches.iter().for_each(|batch| _ = account.take(arrival.stream, batch));
        }
    }

    fn hear_answer(&mut self, count: usize) {
        let spans: u64 = self.waiting.drain(..count.min(self.waiting.len())).map(|it| u64::from(it.spans)).sum();
        self.report.acknowledged += spans;
        self.report.in_flight -= spans;
    }

    fn run(&mut self, batches: usize, account: &mut Account) {
        for _ in 0..batches {
            self.cut(10);
            self.send(1, account);
            self.hear_answer(1);
        }
    }

    /// Each request arrives twice. They carry more and more batches, up to `count_max`.
    fn ship_after_restart(mut self, count_max: usize, account: &mut Account) {
        self.report.ended = true;
        let mut count = 1;
        loop {
            (0..2).for_each(|_| self.send(count, account));
            if self.waiting.is_empty() {
                return;
            }
            self.hear_answer(count);
            count = count_max.min(2 * count);
        }
    }
}

/// The account of a stream of 500 batches, and its spool after a revert to the hundredth and so many more.
fn reverted(batches: usize) -> (Account, Spool) {
    let (mut account, mut spool) = (Account::default(), Spool::default());
    spool.run(100, &mut account);
    let mut reverted = Spool { skew_ns: 1, ..spool.clone() };
    spool.run(400, &mut account);
    (0..batches).for_each(|_| reverted.cut(10));
    account.memo = tagged::decode(&tagged::encode(&account.memo)).unwrap();
    (account, reverted)
}

#[test]
fn a_reverted_agent_that_restarts_before_its_first_answer_has_its_spans_stored_or_counted() {
    for batches in [7, 40, 390, 600] {
        let (mut account, spool) = reverted(batches);
        spool.ship_after_restart(usize::MAX, &mut account);
        let (ledger, made) = (account.ledger(0), 5000 + 10 * batches as u64);
        assert_eq!((ledger.captured, ledger.stored, ledger.dropped, ledger.in_flight), (made, made - 60, 60, 0));
    }
}

#[test]
fn old_copies_of_a_disk_add_nothing_whatever_backlog_they_hold() {
    for (outage, count) in [0, 3, 50].into_iter().flat_map(|outage| [1, 4, 100].map(|count| (outage, count))) {
        let (mut account, mut spool, mut disks) = (Account::default(), Spool::default(), Vec::new());
        let mut sent = 0;
        for tick in 0..300 {
            spool.cut([0, 1, 40, 7, 0, 0, 90][tick % 7] * (1 + tick as u32 / 100));
            disks.push(spool.clone());
            // An answer comes while the next batch is being written, and the report that follows lacks that batch.
            if !(100..100 + outage).contains(&tick) {
                spool.hear_answer(std::mem::take(&mut sent));
                let mut before = spool.clone();
                let last = u64::from(before.waiting.pop_back().unwrap().spans);
                (before.report.captured, before.report.in_flight) =
                    (spool.report.captured - last, spool.report.in_flight - last);
                before.send(count, &mut account);
                sent = count.min(before.waiting.len());
            }
        }
        let made = spool.report.captured;
        spool.ship_after_restart(count, &mut account);
        for disk in disks {
            disk.ship_after_restart(usize::MAX, &mut account);
            let ledger = account.ledger(0);
            assert_eq!((ledger.captured, ledger.stored), (made, made), "{outage} {count}");
        }
    }
}

#[test]
fn nor_do_copies_from_one_outage_that_come_in_any_order() {
    for order in [[50, 100, 75], [100, 50, 75], [50, 75, 100]] {
        let (mut account, mut spool) = (Account::default(), Spool::default());
        spool.run(10, &mut account);
        for batches in order.into_iter().chain(order) {
            let mut disk = spool.clone();
            (0..batches).for_each(|_| disk.cut(10));
            disk.report.ended = true;
            disk.send(100, &mut account);
            disk.hear_answer(100);
            disk.send(100, &mut account);
        }
        assert_eq!((account.ledger(0).captured, account.ledger(0).stored), (1100, 1100));
    }
}

#[test]
fn a_host_runs_on_though_a_machine_from_its_image_has_ended_its_stream() {
    for spans in [10, 0] {
        let (mut account, mut spool) = (Account::default(), Spool::default());
        spool.run(10, &mut account);
        let image = spool.clone();
        spool.run(100, &mut account);
        image.ship_after_restart(1, &mut account);
        assert!(!account.is_closed(), "it shows as stopped while it is silent");
        spool.skew_ns = NOW_NS;
        spool.cut(spans);
        spool.send_at(NOW_NS + 30 * SECOND_NS, 1, &mut account);
        assert!(!account.is_closed(), "it shows as stopped");
        spool.ship_after_restart(1, &mut account);
        assert!(account.is_closed() && account.ledger(0).captured == 1100 + u64::from(spans));
    }
}

#[test]
fn a_shipment_from_before_its_end_does_not_open_a_stream_again() {
    for is_log_object_lost in [false, true] {
        let (mut account, mut spool) = (Account::default(), Spool::default());
        spool.run(10, &mut account);
        spool.cut(10);
        let held_up = spool.clone();
        spool.hear_answer(is_log_object_lost.into());
        spool.ship_after_restart(1, &mut account);
        held_up.send_at(NOW_NS + SECOND_NS, 1, &mut account);
        assert!(account.is_closed());
    }
}
