//! What a seat can say of its hosts' instances and clocks, and for which groups of hosts that is all there is.

use std::collections::BTreeSet;
use std::time::Duration;

use reqpath_assemble::ClockReport;
use reqpath_catalog::{Group, Moment};
use reqpath_link::InstanceReport;
use reqpath_records::{Name, SECOND_NS};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Pipeline;
use crate::books::Book;
use crate::linking::Books;

/// In uptime. After this much silence the status says so, and nothing is known of a host's present.
const PRESENT_FOR_NS: i64 = 20 * SECOND_NS;
const PLANS_WAIT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Reports<T> {
    /// No host of these is missing. The other groups are another seat's, or this one is not ready to answer for them.
    pub groups: BTreeSet<Group>,
    pub items: Vec<T>,
}

impl<T> Default for Reports<T> {
    fn default() -> Self {
        Reports { groups: BTreeSet::new(), items: Vec::new() }
    }
}

impl Book {
    fn is_present(&self, now: Moment) -> bool {
        now.uptime_ns - self.heard.uptime_ns < PRESENT_FOR_NS && !self.account.is_closed()
    }

    fn lacks_reports(&self) -> bool {
        self.reports.is_none() && self.unlinked.iter().any(|batch| !batch.ordinals.is_empty())
    }
}

impl Books {
    fn groups_without(&self, missing: impl Iterator<Item = Name>) -> BTreeSet<Group> {
        let mut groups: BTreeSet<Group> = self.groups.keys().copied().collect();
        missing.for_each(|host| _ = groups.remove(&Group::of(host)));
        groups
    }

    pub fn instance_reports(&self, now: Moment) -> Reports<InstanceReport> {
        let missing = self.hosts.iter().filter(|(_, book)| book.lacks_reports()).map(|(&host, _)| host);
        let items = self.hosts.values().flat_map(|book| {
            book.reports.iter().flatten().cloned().map(move |mut report| {
                report.stuck.retain(|_| book.is_present(now));
                report
            })
        });
        Reports { groups: self.groups_without(missing), items: items.collect() }
    }
}

impl Pipeline {
    /// As of each host's last step.
    pub fn instance_reports(&self) -> Reports<InstanceReport> {
        let now = self.context.catalog.read(|state| state.now());
        self.stay.main_lane().map(|main| main.books.lock().instance_reports(now)).unwrap_or_default()
    }

    /// Of one host's instances, with their plans. Waits for the end of its step, if it is in one.
    pub async fn plans(&self, host: Name) -> Reports<InstanceReport> {
        let (Some(main), began) = (self.stay.main_lane(), Instant::now()) else { return Reports::default() };
        loop {
            let answer = |books: &Books| {
                let book = books.hosts.get(&host);
                let without_plans = || book?.reports.clone().filter(|_| began.elapsed() > PLANS_WAIT);
                let groups = books.groups_without(book.filter(|book| book.lacks_reports()).map(|_| host).into_iter());
                let items = book.map_or(Some(Vec::new()), |book| book.plans()).or_else(without_plans);
                items.map(|items| Reports { groups, items })
            };
            match answer(&main.books.lock()) {
                None if began.elapsed() <= PLANS_WAIT => {}
                reports => return reports.unwrap_or_default(),
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Of every host that this node's assembler knows, whoever owns it.
    pub async fn clock_reports(&self) -> Reports<ClockReport> {
        let (Some(main), now) = (self.stay.main_lane(), self.context.catalog.read(|state| state.now())) else {
            return Reports::default();
        };
        let (mut groups, hosts) = {
            let books = main.books.lock();
            let present = books.hosts.iter().filter(|(_, book)| book.is_present(now) && book.watermark_ns != 0);
            (BTreeSet::from_iter(books.groups.keys().copied()), Vec::from_iter(present.map(|(&host, _)| host)))
        };
        let report = move |assembler: &mut reqpath_assemble::Assembler| {
            let unheard = hosts.into_iter().filter(|&host| !assembler.has_heard(host));
            unheard.for_each(|host| _ = groups.remove(&Group::of(host)));
            Reports { groups, items: assembler.clock_reports() }
        };
        main.with_assembler(report).await
    }
}
