//! `reqpath cluster tokens`: tokens with names, which can be withdrawn one by one.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use reqpath_access::Role;
use reqpath_node::operator::{Order, Outcome};
use reqpath_node::{ListedToken, TokenOrder};

use crate::cluster::give;
use crate::remote::Remote;
use crate::terminal::{Page, print_line};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Issue a reader's token, and write its credentials file
    Add {
        /// Whose it is
        name: String,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// It may give orders too
        #[arg(long)]
        operator: bool,
        /// It is for a proxy that signs people on, and names each in this header
        #[arg(long, value_name = "HEADER")]
        identity_header: Option<String>,
        #[command(flatten)]
        remote: Remote,
    },
    /// End a token, on all nodes
    Withdraw {
        name: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the tokens
    List(Remote),
}

async fn order(remote: &Remote, tokens: TokenOrder) -> Result<Outcome> {
    give(remote, &Order::Tokens { tokens }, Default::default()).await
}

async fn list(remote: &Remote) -> Result<Vec<ListedToken>> {
    match order(remote, TokenOrder::List).await? {
        Outcome::Tokens { tokens } => Ok(tokens),
        other => bail!("the node answered {other:?}"),
    }
}

pub async fn run(action: Action) -> Result<()> {
    match action {
        Action::Add { name, out, operator, identity_header, remote } => {
            ensure!(!out.exists(), "{} exists already", out.display());
            let (credentials, digest) = remote
                .credentials
                .load_for(&remote.from)?
                .context("a cluster without credentials has no tokens")?
                .with_new_token();
            let role = if operator { Role::Operator } else { Role::Reader };
            // Saved first, so that no token is listed that nobody has.
            credentials.save(&out)?;
            let added = order(&remote, TokenOrder::Add { name, role, identity_header, digest }).await;
            added.inspect_err(|_| drop(std::fs::remove_file(&out)))?;
            print_line(format!("Done. The token is only in {}.", out.display()))
        }
        Action::Withdraw { name, remote } => {
            ensure!(list(&remote).await?.iter().any(|token| token.name == name), "no token is named {name}");
            order(&remote, TokenOrder::Withdraw { name }).await?;
            print_line("Done.")
        }
        Action::List(remote) => {
            let (tokens, mut page) = (list(&remote).await?, Page::default());
            match tokens.is_empty() {
                true => page.line("No tokens have been issued."),
                false => page.row(["NAME", "ROLE", "STATE", "IDENTITY HEADER"]),
            }
            for ListedToken { name, role, identity_header, is_valid } in tokens {
                let state = if is_valid { "valid" } else { "ended by a rotation" };
                page.row([&name, role.name(), state, identity_header.as_deref().unwrap_or("-")]);
            }
            page.print()
        }
    }
}
