//! `reqpath cluster rules`: the rules that the cluster sends its agents.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reqpath_api::v1::Label;
use reqpath_capture::Rules;
use reqpath_node::operator::Order;
use reqpath_rollout::{Labels, RulesOrder};

use crate::cluster::give;
use crate::remote::Remote;
use crate::terminal::{Page, print, print_line};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Check a rules file, and send it to all agents, or to those of the hosts with some labels
    Set {
        file: PathBuf,
        #[command(flatten)]
        hosts: Hosts,
    },
    /// Take away the rules that were set for just these labels
    Remove(Hosts),
    /// Take back the last change. Repeat it for up to ten
    Undo(Remote),
    /// List the sets of rules
    List(Remote),
    /// Print the rules that were set for just these labels
    Show(Hosts),
    /// Check a rules file, and send it nowhere
    Check { file: PathBuf },
    /// Print a rules file with the routes of OpenAPI or Swagger files, in JSON or YAML
    FromOpenapi {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Hosts {
    /// Such as zone=eu-west-1a, or host=web-1. Repeat it for hosts that have several
    #[arg(long, value_name = "KEY=VALUE")]
    label: Vec<Label>,
    #[command(flatten)]
    remote: Remote,
}

impl Hosts {
    fn labels(&self) -> Result<Labels> {
        let labels = Labels::from_iter(Label::pairs(&self.label));
        ensure!(labels.len() == self.label.len(), "a host has one value for each label, so give each key once");
        Ok(labels)
    }

    async fn text(&self) -> Result<String> {
        let (labels, sets) = (self.labels()?, self.remote.client()?.rules().await?.sets);
        let set = sets.into_iter().find(|set| set.labels == labels);
        Ok(set
            .with_context(|| format!("no rules are set for {}; see `reqpath cluster rules list`", describe(&labels)))?
            .text)
    }
}

fn describe(labels: &Labels) -> String {
    let pairs = Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}={value}")));
    if pairs.is_empty() { "all hosts".into() } else { pairs.join(" ") }
}

fn checked(file: &Path) -> Result<String> {
    let text = Rules::text_of(file)?;
    Rules::of_cluster(&text, file)?;
    Ok(text)
}

pub async fn run(action: Action) -> Result<()> {
    let (order, remote) = match action {
        Action::Set { file, hosts } => {
            (RulesOrder::Set { labels: hosts.labels()?, text: Some(checked(&file)?) }, hosts.remote)
        }
        Action::Remove(hosts) => {
            hosts.text().await?;
            (RulesOrder::Set { labels: hosts.labels()?, text: None }, hosts.remote)
        }
        Action::Undo(remote) => {
            let change = remote.client()?.rules().await?.last_change.context("there is no change to take back")?;
            (RulesOrder::Undo { change }, remote)
        }
        Action::List(remote) => return list(&remote).await,
        Action::Show(hosts) => return print(hosts.text().await?.as_bytes()),
        Action::Check { file } => return checked(&file).and_then(|_| print_line("The rules are sound.")),
        Action::FromOpenapi { files } => return from_openapi(&files),
    };
    give(&remote, &Order::Rules { rules: order }, Default::default()).await?;
    print_line("Done. `reqpath agents` shows which agents have the change.")
}

async fn list(remote: &Remote) -> Result<()> {
    let (sets, mut page) = (remote.client()?.rules().await?.sets, Page::default());
    match sets.is_empty() {
        true => page.line("No rules are set."),
        false => page.row(["NUMBER", "FOR", "LINES"]),
    }
    for set in sets {
        page.row([set.number.to_string(), describe(&set.labels), set.text.lines().count().to_string()]);
    }
    page.print()
}

fn from_openapi(files: &[PathBuf]) -> Result<()> {
    let mut text = String::from("routes = [\n");
    for route in crate::openapi::routes(files)? {
        let quoted = toml_edit::Value::from(&route);
        Rules::of_cluster(&format!("routes = [{quoted}]"), Path::new(&route))?;
        text += &format!("  {quoted},\n");
    }
    print((text + "]\n").as_bytes())
}
