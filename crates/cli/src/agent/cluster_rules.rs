//! The cluster's rules for this host. They are kept beside the spool, so that they outlast a restart during an outage.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result};
use reqpath_capture::Rules;
use reqpath_rollout::{Answer, RuleSet, RuleSetId};

pub struct ClusterRules {
    own: Rules,
    sets: Vec<RuleSet>,
    /// Large ones that came by themselves. The next answer says whether they still hold.
    fetched: Vec<RuleSet>,
    to_save: Sender<Vec<RuleSet>>,
    pub applied: Vec<RuleSetId>,
    /// Why some that were received are not applied.
    pub refusal: Option<String>,
    /// The last answer named a set whose text has yet to come.
    pub lacks_text: bool,
}

impl ClusterRules {
    /// Gives the rules to start with.
    pub fn open(own: Rules, spool: &Path) -> Result<(Self, Rules)> {
        let (file, (to_save, unsaved)) = (spool.join("cluster-rules.json"), channel());
        let sets = load(&file).unwrap_or_else(|cause| {
            tracing::warn!("until a node answers, only the host's own rules hold: {}: {cause:#}", file.display());
            Vec::new()
        });
        std::thread::Builder::new().name("save-rules".into()).spawn(move || keep_saving(file, unsaved))?;
        let (fetched, applied, refusal, lacks_text) = Default::default();
        let mut this = ClusterRules { own, sets, fetched, to_save, applied, refusal, lacks_text };
        let rules = this.merge();
        Ok((this, rules))
    }

    pub fn received(&self) -> Vec<RuleSetId> {
        self.sets.iter().chain(&self.fetched).map(|set| set.id).collect()
    }

    /// The host's zone when it was sent its sets, if any of them is for that.
    pub fn zone(&self) -> Option<&String> {
        self.sets.iter().find_map(|set| set.labels.get("zone"))
    }

    /// Keeps the texts of an answer that may be out of date.
    pub fn keep_texts(&mut self, Answer { rules, withheld }: Answer) {
        self.fetched = rules.into_iter().flatten().filter(|set| !withheld.contains(&set.id)).collect();
    }

    /// Gives the new rules, if they have changed. While a text is yet to come, sets are only added, since a switch may have
    /// moved into it.
    pub fn take(&mut self, Answer { rules, withheld }: Answer) -> Option<Rules> {
        let held = Vec::from_iter(self.sets.iter().cloned().chain(std::mem::take(&mut self.fetched)));
        let wanted = rules.unwrap_or_else(|| held.clone());
        self.lacks_text = withheld.iter().any(|&id| held.iter().all(|it| it.id != id));
        let with_text = |set: RuleSet| match withheld.contains(&set.id) {
            true => held.iter().find(|it| it.id == set.id).cloned(),
            false => Some(set),
        };
        let mut sets = Vec::from_iter(wanted.into_iter().filter_map(with_text));
        let leaving = self.sets.iter().filter(|old| self.lacks_text && sets.iter().all(|it| it.id != old.id));
        sets.extend(Vec::from_iter(leaving.cloned()));
        if sets.iter().map(|set| set.id).eq(self.sets.iter().map(|set| set.id)) {
            return None;
        }
        tracing::info!(sets = sets.len(), "the cluster's rules have changed");
        drop(self.to_save.send(sets.clone()));
        self.sets = sets;
        Some(self.merge())
    }

    /// A set that cannot be read still turns off what it says.
    fn merge(&mut self) -> Rules {
        (self.applied, self.refusal) = (Vec::new(), None);
        let mut rules = self.own.clone();
        for set in &self.sets {
            let read = Rules::of_cluster(&set.text, Path::new(&format!("rules {}", set.id.number)));
            rules = rules.then(read.inspect(|_| self.applied.push(set.id)).unwrap_or_else(|cause| {
                tracing::warn!("only the switches of this set are obeyed: {cause}");
                self.refusal = Some(cause.to_string());
                Rules::switches_of(&set.text)
            }));
        }
        rules
    }
}

fn load(file: &Path) -> Result<Vec<RuleSet>> {
    Ok(if file.exists() { serde_json::from_slice(&std::fs::read(file)?)? } else { Vec::new() })
}

/// On a thread of its own, so that a hung disk holds no rule back.
fn keep_saving(file: PathBuf, unsaved: Receiver<Vec<RuleSet>>) {
    while let Ok(sets) = unsaved.recv() {
        if let Err(cause) = save(&file, &unsaved.try_iter().last().unwrap_or(sets)) {
            tracing::warn!("the cluster's rules will not outlast this run: {}: {cause:#}", file.display());
        }
    }
}

fn save(path: &Path, sets: &[RuleSet]) -> Result<()> {
    let folder = path.parent().context("it has no folder")?;
    std::fs::create_dir_all(folder)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(&serde_json::to_vec(sets)?)?;
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}

#[cfg(test)]
mod tests {
    use reqpath_rollout::{CheckIn, Inventory, RuleSets, RulesOrder};

    use super::*;

    fn set(sets: &mut RuleSets, label: Option<(&str, &str)>, text: String) {
        let labels = label.map(|(key, value)| (key.into(), value.into())).into_iter().collect();
        sets.obey(RulesOrder::Set { labels, text: Some(text) });
    }

    fn answer(sets: &RuleSets, agent: &ClusterRules, text_bytes_max: usize) -> Answer {
        let (labels, text_bytes_max) = ([("zone".into(), "a".into())].into(), Some(text_bytes_max));
        let check_in = CheckIn { labels, received: agent.received(), text_bytes_max, ..CheckIn::default() };
        Inventory::default().answer(check_in, sets)
    }

    #[test]
    fn a_switch_waits_for_no_large_set_and_none_comes_undone_meanwhile() {
        let (folder, mut sets) = (tempfile::tempdir().unwrap(), RuleSets::default());
        let (mut agent, _) = ClusterRules::open(Rules::default(), folder.path()).unwrap();
        set(&mut sets, Some(("zone", "a")), "probes = false".into());
        assert!(!agent.take(answer(&sets, &agent, 100)).unwrap().probes());
        set(&mut sets, None, format!("probes = false # {}", "x".repeat(5000)));
        set(&mut sets, Some(("zone", "a")), "capture = false".into());
        let brief = answer(&sets, &agent, 100);
        assert!(serde_json::to_vec(&brief).unwrap().len() < 500);
        let rules = agent.take(brief).unwrap();
        assert!(!rules.captures() && !rules.probes() && agent.lacks_text);
        assert_eq!(agent.zone().unwrap(), "a");

        agent.keep_texts(answer(&sets, &agent, usize::MAX));
        assert!(agent.take(answer(&sets, &agent, 100)).is_some() && !agent.lacks_text);
        assert_eq!(Vec::from_iter(agent.applied.iter().map(|id| id.number)), [3, 2]);
        assert!(agent.take(answer(&sets, &agent, 100)).is_none());
    }
}
