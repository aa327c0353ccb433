//! The cluster's rules for this host. They are kept beside the spool, so that they outlast a restart during an outage.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use reqpath_capture::Rules;
use reqpath_rollout::{RuleSet, RuleSetId};

pub struct ClusterRules {
    own: Rules,
    file: PathBuf,
    pub applied: Vec<RuleSetId>,
}

impl ClusterRules {
    /// Gives the rules to start with.
    pub fn open(own: Rules, spool: &Path) -> (Self, Rules) {
        let mut this = ClusterRules { own, file: spool.join("cluster-rules.json"), applied: Vec::new() };
        let rules = this.load().unwrap_or_else(|cause| {
            tracing::warn!("until a node answers, only the host's own rules hold: {}: {cause:#}", this.file.display());
            this.own.clone()
        });
        (this, rules)
    }

    fn load(&mut self) -> Result<Rules> {
        let sets: Vec<RuleSet> =
            if self.file.exists() { serde_json::from_slice(&std::fs::read(&self.file)?)? } else { Vec::new() };
        self.merge(&sets)
    }

    /// If one set cannot be read, none is taken.
    pub fn take(&mut self, sets: &[RuleSet]) -> Result<Rules> {
        let rules = self.merge(sets)?;
        if let Err(cause) = self.save(sets) {
            tracing::warn!("the cluster's rules will not outlast this run: {}: {cause:#}", self.file.display());
        }
        Ok(rules)
    }

    fn merge(&mut self, sets: &[RuleSet]) -> Result<Rules> {
        let read = |set: &RuleSet| Rules::of_cluster(&set.text, Path::new(&format!("rules {}", set.id.number)));
        let rules = sets.iter().try_fold(self.own.clone(), |rules, set| read(set).map(|more| rules.then(more)))?;
        self.applied = sets.iter().map(|set| set.id).collect();
        Ok(rules)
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
