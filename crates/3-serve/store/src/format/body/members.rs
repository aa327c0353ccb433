//! The instances that a part's traces pass through, with their labels, as text. Interning thousands would be slow.

use std::borrow::Cow;

use reqpath_records::{Labels, Member};

use super::Dictionary;
use crate::format::Corrupt;

#[derive(Hash)]
pub(crate) struct StoredMember<'a> {
    service: Cow<'a, str>,
    host: Cow<'a, str>,
    pub name: Cow<'a, str>,
    /// As [`Labels::stored_text`] gives them.
    labels: Cow<'a, str>,
}

#[derive(Clone)]
pub(crate) struct WantedMember {
    pub service: Option<String>,
    /// It has all of these.
    pub labels: Vec<(String, String)>,
}

impl StoredMember<'_> {
    pub fn into_owned(self) -> StoredMember<'static> {
        let [service, host, name, labels] =
            [self.service, self.host, self.name, self.labels].map(|text| text.into_owned().into());
        StoredMember { service, host, name, labels }
    }

    pub fn meets(&self, wanted: &WantedMember) -> bool {
        let has = |(key, value): &(String, String)| match key.as_str() {
            Labels::HOST => self.host == *value,
            _ => Labels::stored_pairs(&self.labels).any(|(stored_key, stored)| {
                stored_key == key && value == if stored.is_empty() { &self.name } else { stored }
            }),
        };
        wanted.service.as_ref().is_none_or(|service| self.service == *service) && wanted.labels.iter().all(has)
    }
}

impl Dictionary {
    /// With repeats, and with the callees that its calls name.
    pub fn for_each_member(&self, mut visit: impl FnMut(StoredMember)) -> Result<(), Corrupt> {
        let mut visit = |texts: [&str; 4]| {
            let [service, host, name, labels] = texts.map(Cow::Borrowed);
            visit(StoredMember { service, host, name, labels });
        };
        for (service, instances) in (0..).zip(&self.instances_by_service) {
            let service = self.services.text(service)?;
            for &instance in instances {
                let (host, name) = (self.hosts.text(instance)?, self.instance_names.text(instance)?);
                let mut texts = self.facts.iter().flat_map(|facts| facts.labels.texts_of(instance));
                let first = texts.next().unwrap_or_default();
                [first].into_iter().chain(texts).for_each(|labels| visit([service, host, name, labels]));
            }
        }
        for callee in self.facts.iter().flat_map(|facts| &facts.callees).flatten() {
            let Member { instance, labels } = callee.member();
            let [service, host, name] = [instance.service(), instance.host(), instance.name()].map(|it| it.as_str());
            visit([service, host, name, &Labels::stored_text(labels, instance.name())]);
        }
        Ok(())
    }
}
