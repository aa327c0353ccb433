//! The cluster's rules for this host. They are kept beside the spool, so that they outlast a restart during an outage.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reqpath_capture::Rules;
use reqpath_rollout::{RuleSet, RuleSetId};

pub struct ClusterRules {
    own: Rules,
    file: PathBuf,
    pub received: Vec<RuleSetId>,
    pub applied: Vec<RuleSetId>,
    /// Why some that were received are not applied.
    pub refusal: Option<String>,
}

impl ClusterRules {
    /// Gives the rules to start with.
    pub fn open(own: Rules, spool: &Path) -> (Self, Rules) {
        let (file, (received, applied, refusal)) = (spool.join("cluster-rules.json"), Default::default());
        let mut this = ClusterRules { own, file, received, applied, refusal };
        let sets = this.load().unwrap_or_else(|cause| {
            tracing::warn!("until a node answers, only the host's own rules hold: {}: {cause:#}", this.file.display());
            Vec::new()
        });
        let rules = this.merge(&sets);
        (this, rules)
    }

    fn load(&self) -> Result<Vec<RuleSet>> {
        Ok(if self.file.exists() { serde_json::from_slice(&std::fs::read(&self.file)?)? } else { Vec::new() })
    }

    pub fn take(&mut self, sets: &[RuleSet]) -> Rules {
        if let Err(cause) = self.save(sets) {
            tracing::warn!("the cluster's rules will not outlast this run: {}: {cause:#}", self.file.display());
        }
        self.merge(sets)
    }

    /// A set that cannot be read still turns off what it says.
    fn merge(&mut self, sets: &[RuleSet]) -> Rules {
        (self.received, self.applied, self.refusal) = (sets.iter().map(|set| set.id).collect(), Vec::new(), None);
        let mut rules = self.own.clone();
        for set in sets {
            let read = Rules::of_cluster(&set.text, Path::new(&format!("rules {}", set.id.number)));
            rules = rules.then(read.inspect(|_| self.applied.push(set.id)).unwrap_or_else(|cause| {
                tracing::warn!("only the switches of this set are obeyed: {cause}");
                self.refusal = Some(cause.to_string());
                Rules::switches_of(&set.text)
            }));
        }
        rules
    }

    fn save(&self, sets: &[RuleSet]) -> Result<()> {
        let folder = self.file.parent().context("it has no folder")?;
        std::fs::create_dir_all(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(&serde_json::to_vec(sets)?)?;
        file.as_file().sync_all()?;
        Ok(file.persist(&self.file).map(drop)?)
    }
}
