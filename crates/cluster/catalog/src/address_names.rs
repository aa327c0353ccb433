//! Kubernetes gives a deleted Service's address to another, so old traces need the names of their own time.

use std::net::IpAddr;

use crate::{Alerting, AlertingCommand};

const FORMER_NAMES_MAX: usize = 4_096;

impl Alerting {
    pub fn name_at(&self, address: IpAddr, at_ns: i64) -> Option<&str> {
        let former = self.former_names.range((address, at_ns)..=(address, i64::MAX)).next();
        former.map(|(_, name)| name).or(self.address_names.get(&address)).map(String::as_str)
    }

    /// Keeps the names that a command is about to replace.
    pub(crate) fn keep_names(&mut self, command: &AlertingCommand, now_ns: i64) {
        let AlertingCommand::NameAddresses(changes) = command else { return };
        for (address, next) in changes {
            if let Some(name) = self.address_names.get(address).filter(|&name| Some(name) != next.as_ref()) {
                self.former_names.insert((*address, now_ns), name.clone());
            }
        }
        if self.former_names.len() > FORMER_NAMES_MAX {
            let mut ends = Vec::from_iter(self.former_names.keys().copied());
            ends.sort_by_key(|&(_, until_ns)| -until_ns);
            ends[FORMER_NAMES_MAX..].iter().for_each(|oldest| _ = self.former_names.remove(oldest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_the_name_of_its_time() {
        let (mut alerting, address) = (Alerting::default(), IpAddr::from([10, 96, 0, 7]));
        for (now_ns, name) in [(10, Some("ledger.prod")), (20, None), (30, Some("cart.test")), (40, Some("mail.prod"))]
        {
            let command = AlertingCommand::NameAddresses(vec![(address, name.map(String::from))]);
            alerting.keep_names(&command, now_ns);
            alerting.apply(command).unwrap();
        }
        let saved: Alerting = reqpath_platform::tagged::decode(&reqpath_platform::tagged::encode(&alerting)).unwrap();
        let names = [15, 35, 45].map(|at_ns| saved.name_at(address, at_ns).unwrap());
        assert_eq!(names, ["ledger.prod", "cart.test", "mail.prod"]);
    }
}
