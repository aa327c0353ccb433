//! `reqpath sim`: the simulated mesh.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use reqpath_agent::Urls;
use reqpath_api::Moment;
use reqpath_load::Feed;
use reqpath_sim::{Mesh, Options, Part, Window, Workload, write_files};

use crate::terminal::{print, print_line};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("output").required(true).args(["out", "print", "to"]))]
pub struct Args {
    /// busy, incident, marrowgate, production, shop, tiny, or a TOML file
    workload: String,
    /// Write spans.jsonl and truth.jsonl into this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print the workload, to edit and run as a file
    #[arg(long)]
    print: bool,
    /// Give users' requests ids, and instances labels
    #[arg(long)]
    labels: bool,
    /// That too, and make the incident a release, on one more instance of each service that it harms
    #[arg(long, conflicts_with = "print")]
    bad_release: bool,
    #[command(flatten)]
    live: LiveArgs,
    #[command(flatten, next_help_heading = "The mesh")]
    mesh: MeshArgs,
}

#[derive(clap::Args)]
pub struct LiveArgs {
    /// Feed the cluster at these HTTP addresses, separated by commas, in real time
    #[arg(long, value_name = "URLS")]
    pub to: Option<Urls>,
    #[command(flatten)]
    pub credentials: crate::credentials::Credentials,
    /// Begin at this Unix or RFC 3339 time, the same for every part
    #[arg(long, value_name = "TIME", requires = "to", value_parser = unix_ns)]
    start_at: Option<i64>,
}

fn unix_ns(text: &str) -> Result<i64, String> {
    match text.parse() {
        Ok(Moment::UnixNs(time_ns)) => Ok(time_ns),
        _ => Err("expected a time such as 1799154000 or 2027-01-05T13:00:00Z".into()),
    }
}

impl LiveArgs {
    pub fn start_ns(&self, options: &Options) -> anyhow::Result<Option<i64>> {
        ensure!(options.part == Part::WHOLE || self.start_at.is_some(), "live parts need --to and the same --start-at");
        Ok(self.start_at)
    }
}

#[derive(clap::Args)]
pub struct MeshArgs {
    /// The same seed gives the same traffic
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// How long requests arrive [default: as the workload says]
    #[arg(long)]
    seconds: Option<f64>,
    /// Multiply the number of hosts, in whole cells, keeping each instance's load
    #[arg(long, value_name = "FACTOR")]
    scale: Option<f64>,
    /// Generate only the i-th of n parts of the fleet
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
    /// No agent is late
    #[arg(long)]
    prompt_agents: bool,
    /// Multiply user traffic, and above 1 each instance's capacity too
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, group = "more_users")]
    load: f64,
    /// Multiply user traffic, and add no capacity
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, group = "more_users")]
    burst: f64,
    /// Apply --load or --burst only between these seconds
    #[arg(long, value_name = "FROM..UNTIL", requires = "more_users")]
    load_during: Option<Window>,
    /// Leave this share of the hosts without an agent
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    unmonitored: f64,
    /// This many agents die a third of the way through
    #[arg(long, value_name = "N", default_value_t = 0)]
    dead_agents: usize,
    /// Have the workload's incident between these seconds
    #[arg(long, value_name = "FROM..UNTIL")]
    incident: Option<Window>,
    /// Give records worker ids and shared values, some of them misleading
    #[arg(long)]
    evidence: bool,
    /// Give them that, and on three hosts in four what probes observe: parents, and the times of reads
    #[arg(long)]
    probes: bool,
}

impl MeshArgs {
    pub fn options(&self, default_scale: f64) -> Options {
        Options {
            seconds: self.seconds,
            scale: self.scale.unwrap_or(default_scale),
            part: self.part,
            prompt_agents: self.prompt_agents,
            load: self.load,
            burst: self.burst,
            load_during: self.load_during,
            unmonitored: self.unmonitored,
            dead_agents: self.dead_agents,
            incident: self.incident,
            evidence: self.evidence || self.probes,
            probes: self.probes,
            ..Options::seeded(self.seed)
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let workload = Workload::named(&args.workload)?;
    let workload = if args.bad_release { workload.with_bad_release()? } else { workload };
    let hash_key = (args.labels || args.bad_release).then(|| args.live.credentials.hash_key(args.live.to.as_ref()));
    let options = Options { hash_key: hash_key.transpose()?, ..args.mesh.options(1.0) };
    match (&args.out, &args.live.to) {
        (Some(dir), _) => write(&workload, &options, dir),
        (_, Some(urls)) => tokio::runtime::Runtime::new()?.block_on(feed(&workload, options, urls, &args.live)),
        _ => print(workload.text().as_bytes()),
    }
}

pub async fn feed(workload: &Workload, options: Options, urls: &Urls, live: &LiveArgs) -> anyhow::Result<()> {
    let (start_ns, http) = (live.start_ns(&options)?, live.credentials.client_for(urls)?);
    let fed = Feed::whole_run(workload, options, start_ns, urls, http).await?;
    print_line(&fed)?;
    ensure!(fed.dropped == 0, "the cluster fell so far behind that spans were dropped");
    Ok(())
}

fn write(workload: &Workload, options: &Options, dir: &Path) -> anyhow::Result<()> {
    let written = write_files(Mesh::new(workload, options)?, Mesh::new(workload, options)?, dir)?;
    print_line(format!(
        "{} spans of {} services on {} hosts written to {}: {} user requests ({} failed), \
         {} inferred links ({:.1}% on instances with 500 or more requests at once)",
        written.spans,
        written.services,
        written.hosts,
        dir.display(),
        written.user_requests,
        written.failed_requests,
        written.inferred_links,
        100.0 * written.busy_links as f64 / written.inferred_links.max(1) as f64,
    ))?;
    if written.turned_away > 0 {
        eprintln!("the workload overloads its own services: {} arrivals were turned away", written.turned_away);
    }
    Ok(())
}
