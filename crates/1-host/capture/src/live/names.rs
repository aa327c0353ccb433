//! Names are never freed, so there is a limit to those that programs bring. Services, containers and labels each have their
//! own, since a job's pods take a new name at every run.

use std::collections::HashSet;

use reqpath_records::Name;

const NAMES_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct Names {
    services: HashSet<Name>,
    containers: HashSet<Name>,
    labels: HashSet<Name>,
    /// How often a name was over its limit.
    pub refused: u64,
}

impl Names {
    pub fn service(&mut self, text: &str) -> Name {
        admit(&mut self.services, text, &mut self.refused).unwrap_or_else(|| "other".into())
    }

    pub fn label(&mut self, value: &str) -> Option<Name> {
        admit(&mut self.labels, value, &mut self.refused)
    }

    pub fn container(&mut self, text: &str) -> Option<Name> {
        admit(&mut self.containers, text, &mut self.refused)
    }
}

fn admit(names: &mut HashSet<Name>, text: &str, refused: &mut u64) -> Option<Name> {
    let name = if names.len() < NAMES_MAX { Some(Name::new(text)) } else { Name::existing(text) };
    names.extend(name);
    *refused += u64::from(name.is_none());
    name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pods_that_have_come_and_gone_take_no_name_from_a_new_service() {
        let mut names = Names::default();
        let named = (0..NAMES_MAX + 5).filter_map(|run| names.container(&format!("nightly-{run}"))).count();
        assert_eq!((named, names.refused), (NAMES_MAX, 5));
        assert_eq!(names.service("a-new-service").as_str(), "a-new-service");
    }
}
