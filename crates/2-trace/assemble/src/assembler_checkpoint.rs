//! What a worker has learned and no batch would tell again. Each checkpoint holds it for the next owners of its hosts.

mod released;

use reqpath_records::{BlindSpot, Name};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::coverage::HostRecord;
use crate::fleet::Fleet;
use crate::roles::Work;
use crate::routes::Routes;

const VERSION: [u8; 2] = [0xff, 4];
/// With more, none is kept, since a part would rule hosts out that do the rest.
const WORK_MAX: usize = 10_000;

#[derive(Serialize, Deserialize)]
struct AssemblerCheckpoint {
    horizon_ns: i64,
    routes: Routes,
    hosts: Vec<HostRecord>,
    /// Of the services on silent hosts.
    work: Vec<(Name, Work)>,
}

/// Of the hosts that have been silent for long.
#[derive(Default, Serialize, Deserialize)]
struct Absent {
    services: Vec<(Name, Vec<Name>)>,
    served_ns: Vec<(Name, i64)>,
}

impl Fleet {
    pub fn assembler_checkpoint(&self) -> Vec<u8> {
        let (mut hosts, mut silent_services) = (Vec::new(), FxHashSet::default());
        for (record, is_silent) in self.coverage.records(&self.roles) {
            silent_services.extend(record.services.iter().filter(|_| is_silent));
            hosts.push(record);
        }
        let served_ns = self.served_ns.iter().map(|(&host, &time_ns)| (host, time_ns)).collect();
        let absent = Absent { services: self.roles.absent().collect(), served_ns };
        silent_services.extend(absent.services.iter().flat_map(|(_, services)| services));
        let work = Vec::from_iter(self.roles.work_of(&silent_services).take(WORK_MAX + 1));
        let work = if work.len() > WORK_MAX { Vec::new() } else { work };
        let assembler_checkpoint = AssemblerCheckpoint {
            horizon_ns: self.horizon_ns,
            routes: self.routes.assembler_checkpoint(&self.served_ns),
            hosts,
            work,
        };
        // An earlier release reads only the parts that it knows.
        postcard::to_stdvec(&(VERSION, assembler_checkpoint, self.blind_spots.summary(), absent))
            .expect("lore serializes")
    }

    pub fn take_assembler_checkpoint(&mut self, bytes: &[u8]) {
        let (present, rest) = bytes.strip_prefix(&VERSION).and_then(|it| postcard::take_from_bytes(it).ok()).unzip();
        let (blind_spots, rest) =
            rest.and_then(|it| postcard::take_from_bytes::<Vec<(Name, BlindSpot)>>(it).ok()).unzip();
        blind_spots.into_iter().flatten().for_each(|(host, spot)| self.blind_spots.note(host, &[spot]));
        let absent: Absent = rest.and_then(|rest| postcard::from_bytes(rest).ok()).unwrap_or_default();
        for (host, services) in absent.services {
            services.into_iter().for_each(|service| self.roles.note_service(host, service));
            self.roles.note_absence(host);
        }
        absent.served_ns.into_iter().for_each(|(host, time_ns)| self.note_served(host, time_ns));
        let Some(AssemblerCheckpoint { horizon_ns, routes, hosts, work }) = present.or_else(|| released::read(bytes))
        else {
            return;
        };
        self.routes.take_assembler_checkpoint(routes);
        self.coverage.recalled_ns = self.coverage.recalled_ns.max(horizon_ns);
        hosts.into_iter().for_each(|record| self.coverage.recall(record, true, &mut self.roles));
        work.into_iter().for_each(|(service, work)| self.roles.note_work(service, work));
    }
}
