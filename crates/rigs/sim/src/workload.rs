//! Reads a workload and checks it, so that nothing later can fail.

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use reqpath_records::files::{self, FileError};

use crate::plan::{Flaw, Plans};
use crate::schema::{File, Runtime};
use crate::{Options, production};

const FILE_BYTES_MAX: u64 = 4 << 20;

macro_rules! joined {
    ($($file:literal),+) => {
        concat!($(include_str!(concat!("../workloads/", $file, ".toml")), "\n"),+)
    };
}

const RUNTIMES: &str = joined!("runtimes", "frameworks");

/// The names of the workloads in the binary.
pub const BUILT_IN: [&str; 7] = ["busy", "demo", "incident", "marrowgate", "production", "shop", "tiny"];

fn built_in(name: &str) -> Option<String> {
    Some(match name {
        "busy" => joined!("busy", "runtimes").into(),
        "demo" => joined!("shop", "demo", "runtimes").replace("# The demo's queue.", r#"{ call = ["warehouse"] },"#),
        "incident" => joined!("busy", "incident", "runtimes").into(),
        "marrowgate" => joined!("marrowgate", "runtimes").into(),
        "production" => [joined!("production"), &production::services(&runtimes()), RUNTIMES].join("\n"),
        "shop" => joined!("shop", "runtimes").into(),
        "tiny" => joined!("tiny", "runtimes").into(),
        _ => return None,
    })
}

fn runtimes() -> BTreeMap<String, Runtime> {
    toml::from_str::<File>(RUNTIMES).expect("the built-in runtimes are valid").runtime
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub(crate) file: Arc<File>,
    pub(crate) plans: Arc<Plans>,
    text: Arc<str>,
}

impl Workload {
    /// A built-in workload, or else the file at that path.
    pub fn named(name: &str) -> Result<Self, FileError> {
        let path = Path::new(name);
        if let Some(text) = built_in(name) {
            return Self::parse(&text, path);
        }
        if !path.exists() {
            let names = BUILT_IN.join(", ");
            return Err(FileError::new(path, None, format!("no such file, and not a built-in workload ({names})")));
        }
        let mut text = String::new();
        let read = files::open(path)?.take(FILE_BYTES_MAX + 1).read_to_string(&mut text);
        if read.map_err(|cause| FileError::new(path, None, cause))? as u64 > FILE_BYTES_MAX {
            return Err(FileError::new(path, None, format!("a workload may have at most {FILE_BYTES_MAX} bytes")));
        }
        Self::parse(&text, path)
    }

    /// `path` is only for errors.
    pub fn parse(text: &str, path: &Path) -> Result<Self, FileError> {
        Self::parse_changed(text, path, |_| ())
    }

    /// Each service that its incident harms gets one more instance. That alone is harmed, and runs a new version then.
    pub fn with_bad_release(&self) -> Result<Self, FileError> {
        Self::parse_changed(
            &self.text,
            Path::new("the workload with a release"),
            |File { incident, service, .. }| {
                incident.is_release = true;
                // As many requests then fail on one of two instances as did on one alone.
                incident.effects.iter_mut().for_each(|it| it.error_chance.0 = (2.0 * it.error_chance.0).min(1.0));
                let harmed =
                    service.iter_mut().filter(|service| incident.effects.iter().any(|it| it.service == service.name));
                harmed.for_each(|service| service.replicas.0 += 1);
            },
        )
    }

    fn parse_changed(text: &str, path: &Path, change: impl FnOnce(&mut File)) -> Result<Self, FileError> {
        let refuse = |place: Option<Range<usize>>, cause: &str| {
            let line = place.map(|place| 1 + text.bytes().take(place.start).filter(|&b| b == b'\n').count() as u64);
            FileError::new(path, line, cause)
        };
        let mut file: File = toml::from_str(text).map_err(|error| refuse(error.span(), error.message()))?;
        for (name, runtime) in runtimes() {
            file.runtime.entry(name).or_insert(runtime);
        }
        change(&mut file);
        let plans = Plans::resolve(&file).map_err(|Flaw { place, cause }| refuse(place, &cause))?;
        Ok(Workload { file: Arc::new(file), plans: Arc::new(plans), text: text.into() })
    }

    /// The services that its incident harms directly, if it happens, each with whether it has agents. Those of a domain
    /// have a prefix in the fleet.
    pub fn harmed_services(&self, options: &Options) -> Vec<(String, bool)> {
        let incident = &self.file.incident;
        let effects = incident.effects.iter().filter(|_| options.incident.is_some() || incident.during_s.is_some());
        let harmed = self.file.service.iter().filter(|service| effects.clone().any(|it| it.service == service.name));
        harmed.map(|service| (service.name.get_ref().clone(), !service.no_agent)).collect()
    }

    pub fn text(&self) -> &str {
        &self.text
    }
}
