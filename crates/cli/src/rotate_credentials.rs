//! `reqpath rotate-credentials`: replaces every key and token in three steps, while the cluster runs.

use std::path::PathBuf;

use reqpath_access::{Authority, Rotation};

use crate::init::{AUTHORITY_FILE, DEFAULT_DIR, write_credentials};
use crate::terminal::print_line;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `reqpath init` wrote
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    #[command(flatten)]
    secrets: crate::kubernetes_secrets::Secrets,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let step = args.secrets.around(&args.dir, || take_step(&args))?;
    let (number, then) = match step {
        Rotation::Introduced => (
            1,
            "After that, give every agent, reader and operator its new file, and browsers the new authority.pem.\n\
             Agents read theirs when they start. Then run this command again.",
        ),
        Rotation::Switched => (2, "Then run this command again."),
        Rotation::Retired => (
            3,
            "The nodes then refuse the old credentials. The clients' files have changed once more, so that they\n\
             stop trusting the old certificates; hand those out too if a node's key may have leaked.",
        ),
    };
    let first = match args.secrets.prefix() {
        Some(nodes) => format!(
            "A node's pod keeps the key that it started with, so restart them:\n\n  \
             kubectl rollout restart statefulset/{nodes} && kubectl rollout status statefulset/{nodes}\n"
        ),
        None => "Copy each node-N.credentials to its node, which takes it up within a second.".into(),
    };
    print_line(format!("Step {number} of 3. {first}\n{then}"))
}

fn take_step(args: &Args) -> anyhow::Result<Rotation> {
    let path = args.dir.join(AUTHORITY_FILE);
    let mut authority = Authority::load(&path)?;
    let step = authority.rotate()?;
    // The step counts only once all of its files are written.
    write_credentials(&args.dir, &authority, |_| true)?;
    authority.save(&path)?;
    Ok(step)
}
