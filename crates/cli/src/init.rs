//! `reqpath init`: the configuration files and credentials of a cluster on several machines.

use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reqpath_access::{Authority, Role};
use reqpath_node::{Config, Founding};
use reqpath_records::Name;
use reqwest::Url;

use crate::local_cluster::{DEFAULT_PORT, NODES_MAX, node_file};
use crate::terminal::print_line;

pub const DEFAULT_DIR: &str = "reqpath-cluster";
pub const AUTHORITY_FILE: &str = "authority.credentials";
/// As in a local cluster.
const PEER_PORT_OFFSET: u16 = NODES_MAX;

#[derive(clap::Args)]
pub struct Args {
    /// Each node's DNS name or IP address, with an optional HTTPS port (7700) and zone, as in trace-1:7700/eu-west-1a.
    /// Nodes reach each other 50 ports higher
    #[arg(value_name = "HOSTS", required_unless_present = "witness", value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<(Address, Option<Name>)>,
    /// A further host, in a third site, that only votes and holds no data. Either of two sites can then be lost
    #[arg(long, value_name = "HOST", value_parser = Address::parse)]
    witness: Option<Address>,
    /// Where the files go. If it holds a cluster already, new hosts are added to that
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Each node's data folder, on its own machine [default: node-N, beside its configuration file]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Further names for every node's certificate, such as a load balancer's
    #[arg(long = "alias", value_name = "NAMES", value_delimiter = ',')]
    aliases: Vec<String>,
    /// These hosts are all that the cluster has now, so no node waits for an earlier one
    #[arg(long, env = "REQPATH_ONLY_THESE_HOSTS")]
    only: bool,
    #[command(flatten)]
    secrets: crate::kubernetes_secrets::Secrets,
}

#[derive(Clone, PartialEq)]
struct Address {
    /// As in a URL, so an IPv6 address is in brackets.
    host: String,
    port: u16,
}

fn parse_host(text: &str) -> Result<(Address, Option<Name>), String> {
    let is_zone = |zone: &str| {
        (1..=63).contains(&zone.len())
            && zone.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
            && !zone.chars().all(|it| it.is_ascii_digit())
    };
    match text.trim().split_once('/').filter(|(_, zone)| is_zone(zone)) {
        Some((address, zone)) => Ok((Address::parse(address)?, Some(zone.into()))),
        None => Ok((Address::parse(text)?, None)),
    }
}

impl Address {
    fn parse(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let refuse =
            || format!("{text:?} is not a host, such as trace-1.example.com/zone-a, 10.0.0.1:7700 or [fd00::1]");
        // Under a scheme with no default port, 80 and 443 are kept as given.
        let url = Url::parse(&format!("node://{}", text.to_lowercase())).map_err(|_| refuse())?;
        let address =
            Self { host: url.host_str().ok_or_else(refuse)?.to_owned(), port: url.port().unwrap_or(DEFAULT_PORT) };
        let is_plain = url.path().is_empty() && !text.contains(['@', '?', '#']);
        if !is_plain
            || !reqpath_access::is_host(address.bare_host())
            || address.ip().is_some_and(|ip| ip.is_unspecified())
        {
            return Err(refuse());
        }
        if !(1..=u16::MAX - PEER_PORT_OFFSET).contains(&address.port) {
            return Err(format!("the port of {text} must be from 1 to {}", u16::MAX - PEER_PORT_OFFSET));
        }
        Ok(address)
    }

    fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    fn ip(&self) -> Option<IpAddr> {
        self.bare_host().parse().ok()
    }

    fn with_port_offset(&self, offset: u16) -> String {
        format!("{}:{}", self.host, self.port + offset)
    }

    /// Every interface, since a name may resolve differently on its own machine and an address may be translated.
    fn listen(&self, offset: u16) -> String {
        let host = match self.ip() {
            Some(ip) if ip.is_loopback() => &self.host,
            Some(IpAddr::V4(_)) => "0.0.0.0",
            _ if self.host == "localhost" => "localhost",
            _ => "[::]",
        };
        format!("{host}:{}", self.port + offset)
    }
}

pub fn run(mut args: Args) -> Result<()> {
    args.hosts.extend(args.witness.clone().map(|witness| (witness, None)));
    args.secrets.around(&args.dir, || write_files(&args))
}

fn write_files(args: &Args) -> Result<()> {
    let (dir, path) = (&args.dir, args.dir.join(AUTHORITY_FILE));
    let is_new = !path.exists();
    ensure!(
        !is_new || !node_file(dir, 1, "toml").exists(),
        "{} holds another cluster, without its {AUTHORITY_FILE}",
        dir.display()
    );
    let mut authority = if is_new { Authority::new()? } else { Authority::load(&path)? };
    let known = authority.nodes.len();
    for address in args.hosts.iter().map(|(host, _)| host.with_port_offset(0)) {
        ensure!(!authority.nodes[known..].contains(&address), "{address} is given twice");
        if !authority.nodes.contains(&address) {
            authority.nodes.push(address);
        }
    }
    if is_new {
        authority.founders = authority.nodes.len();
    }
    let new_aliases = Vec::from_iter(args.aliases.iter().filter(|alias| !authority.aliases.contains(alias)).cloned());
    for alias in &new_aliases {
        ensure!(reqpath_access::is_host(alias), "--alias {alias:?} is no DNS name or IP address");
        authority.aliases.push(alias.clone());
    }
    let nodes = addresses(&authority)?;
    check_ports(&nodes)?;
    note_places(args, &nodes, &mut authority);
    let is_witness = |node: &Address| authority.witnesses.contains(&node.with_port_offset(0));
    ensure!(!nodes.iter().all(is_witness), "a witness holds no data, so name the other hosts too");
    let made = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.with_context(|| format!("cannot create {}", dir.display()))?;
    authority.save(&path)?;
    write_credentials(dir, &authority, |file| !file.exists() || !new_aliases.is_empty())?;
    for (number, node) in (1..).zip(&nodes).filter(|(number, _)| !node_file(dir, *number, "toml").exists()) {
        let file = node_file(dir, number, "toml");
        let config = configure(number, node, &nodes[..authority.founders], args.data.as_deref());
        let (witness, zone) =
            (is_witness(node), authority.zones.get(&node.with_port_offset(0)).map(|it| Name::new(it)));
        Config { origin: authority.origin, witness, zone, ..config }.save(&file)?;
        let earlier = (1..number).zip(&nodes).rfind(|(_, node)| !is_witness(node));
        if let Some((earlier, _)) = earlier.filter(|_| known > 0 && !witness) {
            copy_blobs_table(&node_file(dir, earlier, "toml"), &file)?;
        }
    }
    if is_new {
        Founding::beside(&node_file(dir, 1, "toml")).leave_order().context("cannot write the order to found")?;
    }
    let mut rezoned = Vec::new();
    for (number, node) in (1..).zip(&nodes) {
        if let Some(zone) = authority.zones.get(&node.with_port_offset(0))
            && set_zone(&node_file(dir, number, "toml"), zone)?
            && usize::from(number) <= known
        {
            rezoned.push(number);
        }
    }
    let has_new_founders = args.only && set_founders(args, &nodes, authority.founders)?;
    let lists_more_nodes = !args.only && list_later_nodes(dir, &nodes[authority.founders..])?;
    explain(dir, &nodes, known, is_witness)?;
    if has_new_founders {
        print_line("\nThe `founders` have changed. Copy each of these hosts' node-N.toml to its machine.")?;
    }
    if !is_new && !new_aliases.is_empty() {
        print_line("Each node-N.credentials has the new aliases. Copy it to its node, which needs no restart.")?;
    }
    for number in rezoned {
        print_line(format!("node-{number}.toml has a new zone. Copy it to its machine, and restart that node."))?;
    }
    if lists_more_nodes {
        print_line(
            "\nnode-1.toml has changed too. Once the new nodes have started, copy it to its machine again: with the old\n\
             file, node 1 would trust a copy of its disk from before they joined. It needs no restart.",
        )?;
    }
    Ok(())
}

/// Keeps each node's zone, and whether it is a witness, for when its file must be written again. A file that is there
/// decides, but a zone can be given anew.
fn note_places(args: &Args, nodes: &[Address], authority: &mut Authority) {
    let known_witnesses = std::mem::take(&mut authority.witnesses);
    for (number, node) in (1..).zip(nodes) {
        let (address, text) = (node.with_port_offset(0), std::fs::read_to_string(node_file(&args.dir, number, "toml")));
        let known_zone = authority.zones.remove(&address);
        let (zone, is_witness) = match text.ok().and_then(|text| text.parse::<toml_edit::DocumentMut>().ok()) {
            Some(file) => (
                file.get("zone").and_then(|it| it.as_str()).map(String::from),
                file.get("witness").and_then(|it| it.as_bool()) == Some(true),
            ),
            None => (known_zone, args.witness.as_ref() == Some(node) || known_witnesses.contains(&address)),
        };
        let given_zone = args.hosts.iter().find(|(host, _)| host == node).and_then(|(_, zone)| *zone);
        authority.zones.extend(given_zone.map(|it| it.to_string()).or(zone).map(|zone| (address.clone(), zone)));
        authority.witnesses.extend(is_witness.then_some(address));
    }
}

/// Node 1's disk may go back to a time when it was alone, and only the later nodes can then tell it so. Says if its
/// file changed.
fn list_later_nodes(dir: &Path, later: &[Address]) -> Result<bool> {
    edit(&node_file(dir, 1, "toml"), |config| {
        let founders = founders_in(config)?;
        for address in later.iter().map(|node| node.with_port_offset(PEER_PORT_OFFSET)) {
            if founders.iter().all(|known| known.as_str() != Some(&address)) {
                founders.push(address);
            }
        }
        Ok(())
    })
}

/// Keeps the first nodes that are among the given hosts, or takes all of these if none is. Says if any file changed.
fn set_founders(args: &Args, nodes: &[Address], first_nodes: usize) -> Result<bool> {
    let given = Vec::from_iter((1..).zip(nodes).filter(|(_, node)| args.hosts.iter().any(|(host, _)| host == *node)));
    let remaining = given.iter().filter(|&&(number, _)| usize::from(number) <= first_nodes).count();
    let mut has_changed = false;
    for (index, &(number, _)) in given.iter().enumerate() {
        // The first has the later nodes as its witnesses.
        let founders = if index == 0 || remaining == 0 { &given } else { &given[..remaining] };
        let founders = Vec::from_iter(founders.iter().map(|(_, node)| node.with_port_offset(PEER_PORT_OFFSET)));
        has_changed |= edit(&node_file(&args.dir, number, "toml"), |config| {
            let known = founders_in(config)?;
            if !known.iter().filter_map(|it| it.as_str()).eq(&founders) {
                *known = founders.iter().collect();
            }
            Ok(())
        })?;
    }
    Ok(has_changed)
}

fn founders_in(config: &mut toml_edit::DocumentMut) -> Result<&mut toml_edit::Array> {
    config.get_mut("founders").and_then(|it| it.as_array_mut()).context("`founders` is not a list")
}

/// A node works only with the cluster's store.
fn copy_blobs_table(from: &Path, to: &Path) -> Result<()> {
    let read = || anyhow::Ok(std::fs::read_to_string(from)?.parse::<toml_edit::DocumentMut>()?.remove("blobs"));
    let table = read().with_context(|| format!("cannot read {}", from.display()))?;
    let copy = |config: &mut toml_edit::DocumentMut| {
        config.extend(table.map(|table| ("blobs", table)));
        Ok(())
    };
    edit(to, copy).map(drop)
}

fn set_zone(path: &Path, zone: &str) -> Result<bool> {
    edit(path, |config| {
        if config.get("zone").and_then(|known| known.as_str()) != Some(zone) {
            config["zone"] = toml_edit::value(zone);
        }
        Ok(())
    })
}

/// Keeps the file's comments and order. Says if it changed.
fn edit(path: &Path, change: impl FnOnce(&mut toml_edit::DocumentMut) -> Result<()>) -> Result<bool> {
    let edit = || -> Result<bool> {
        let mut config: toml_edit::DocumentMut = std::fs::read_to_string(path)?.parse()?;
        let before = config.to_string();
        change(&mut config)?;
        if config.to_string() == before {
            return Ok(false);
        }
        // A node may be reading it.
        let (path, old) = (path.canonicalize()?, path.metadata()?);
        let new = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
        std::fs::write(&new, config.to_string())?;
        std::os::unix::fs::fchown(&new, Some(old.uid()), Some(old.gid()))?;
        new.as_file().set_permissions(old.permissions()).and(new.as_file().sync_all())?;
        new.persist(path)?;
        Ok(true)
    };
    edit().with_context(|| format!("cannot change {}", path.display()))
}

fn addresses(authority: &Authority) -> Result<Vec<Address>> {
    authority.nodes.iter().map(|node| Address::parse(node).map_err(anyhow::Error::msg)).collect()
}

fn check_ports(nodes: &[Address]) -> Result<()> {
    for peer_address in nodes.iter().map(|node| node.with_port_offset(PEER_PORT_OFFSET)) {
        let is_free = nodes.iter().all(|node| node.with_port_offset(0) != peer_address);
        ensure!(is_free, "{peer_address} is needed by the node {PEER_PORT_OFFSET} ports below it");
    }
    Ok(())
}

fn configure(number: u16, node: &Address, founders: &[Address], data: Option<&Path>) -> Config {
    let name = format!("node-{number}");
    let founders = founders.iter().map(|founder| founder.with_port_offset(PEER_PORT_OFFSET)).collect();
    let data = data.unwrap_or(Path::new(&name)).to_owned();
    Config {
        url: format!("https://{}", node.with_port_offset(0)),
        listen: node.listen(0),
        peer_listen: node.listen(PEER_PORT_OFFSET),
        credentials: Some(format!("{name}.credentials").into()),
        ..Config::local(data, node.port, node.with_port_offset(PEER_PORT_OFFSET), founders)
    }
}

pub fn write_credentials(dir: &Path, authority: &Authority, is_wanted: impl Fn(&Path) -> bool) -> Result<()> {
    for (number, node) in (1..).zip(addresses(authority)?) {
        let file = node_file(dir, number, "credentials");
        if is_wanted(&file) {
            authority.issue_node(node.bare_host())?.save(&file)?;
        }
    }
    for role in Role::ALL {
        let file = dir.join(format!("{}.credentials", role.name()));
        if is_wanted(&file) {
            authority.issue_client(role)?.save(&file)?;
        }
    }
    let certificates = dir.join("authority.pem");
    std::fs::write(&certificates, authority.certificates())
        .with_context(|| format!("cannot write {}", certificates.display()))
}

fn explain(dir: &Path, nodes: &[Address], known: usize, is_witness: impl Fn(&Address) -> bool) -> Result<()> {
    let dir = dir.display();
    if nodes.len() == known {
        return print_line(format!("Every host is in {dir} already. Any of their files that were missing are back."));
    }
    print_line(format!("Wrote the files to {dir}. Copy each node's two files to its machine, and start it there:\n"))?;
    for (number, node) in (1..).zip(nodes).skip(known) {
        let name = format!("node-{number}");
        print_line(format!(
            "  {}: {name}.toml {name}.credentials\n    reqpath node --config {name}.toml",
            node.with_port_offset(0)
        ))?;
    }
    let holders = nodes.iter().filter(|node| !is_witness(node));
    let urls = Vec::from_iter(holders.map(|node| format!("https://{}", node.with_port_offset(0))));
    if known == 0 {
        print_line(format!(
            "\nOnce all of them run, found the cluster. A node 1 that runs from {dir} itself does so unasked.\n\n  \
             reqpath cluster found --credentials operator.credentials --from {}",
            urls[0]
        ))?;
    }
    print_line(format!(
        "\nThen:\n\n  \
         reqpath agent --credentials agent.credentials --to {}\n  \
         reqpath status --credentials reader.credentials --from {first}\n\n\
         For the UI, have the browser trust authority.pem, open {first}, and log in with any name and the\n\
         token in reader.credentials. Keep {AUTHORITY_FILE} safe and off the nodes: it can issue everything.",
        urls.join(","),
        first = urls[0],
    ))
}
