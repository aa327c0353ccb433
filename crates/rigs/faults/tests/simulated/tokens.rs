//! A withdrawn token, when the cluster goes back to an earlier catalog.

use anyhow::{Context, Result};
use reqpath_access::{NamedToken, Role};
use reqpath_catalog::{Command, SettingsCommand};
use reqpath_faults::simulated::{Cluster, SECOND, Scenario, Server};
use reqpath_node::operator::Order;
use tokio::time::sleep;

async fn change(server: &Server, command: SettingsCommand) -> Result<()> {
    sleep(3 * SECOND).await;
    server.catalog().context("it is down")?.propose(Command::Settings(command)).await?;
    sleep(SECOND).await;
    Ok(())
}

async fn add_tokens(cluster: &Cluster) -> Result<()> {
    for name in ["leaver", "stayer"].map(String::from) {
        let (digest, issuer) = (format!("of {name}"), String::new());
        let token = NamedToken { name, role: Role::Operator, identity_header: None, digest, issuer };
        change(&cluster.servers[0], SettingsCommand::AddToken(token)).await?;
    }
    Ok(())
}

async fn names_at(server: &Server) -> Result<Vec<String>> {
    server.wait_until_ready().await?;
    sleep(SECOND).await;
    Ok(server.catalog().context("it is down")?.read(|state| state.settings.tokens.keys().cloned().collect()))
}

#[test]
fn an_override_ends_all_named_tokens() {
    let names = Scenario::calm(1).run_bare(async |cluster| {
        let [first, second, third] = &cluster.servers[..] else { unreachable!() };
        add_tokens(cluster).await?;
        third.kill();
        change(first, SettingsCommand::WithdrawToken("leaver".into())).await?;
        [first, second].into_iter().for_each(Server::lose_power);
        third.release();
        cluster.order(Order::AbandonMissing).await?;
        names_at(third).await
    });
    assert_eq!(names.unwrap(), [""; 0]);
}

#[test]
fn a_token_stays_withdrawn_when_all_data_folders_are_put_back() {
    let names = Scenario::calm(2).run_bare(async |cluster| {
        add_tokens(cluster).await?;
        let copies = Vec::from_iter(cluster.servers.iter().map(|server| server.host.disk.image()));
        change(&cluster.servers[0], SettingsCommand::WithdrawToken("leaver".into())).await?;
        cluster.servers.iter().for_each(Server::kill);
        cluster.servers.iter().zip(copies).for_each(|(server, copy)| server.host.disk.restore(copy));
        cluster.servers.iter().for_each(Server::release);
        names_at(&cluster.servers[2]).await
    });
    assert_eq!(names.unwrap(), ["stayer"]);
}
