//! `reqpath sim`: the simulated mesh.

use std::io::Write;
use std::path::{Path, PathBuf};

use reqpath_sim::{Mesh, Options, Part, Window, Workload, write_files};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("output").required(true))]
pub struct Args {
    /// busy, incident, marrowgate, shop, tiny, or a TOML file
    workload: String,
    /// Write spans.jsonl and truth.jsonl into this folder
    #[arg(long, value_name = "DIR", group = "output")]
    out: Option<PathBuf>,
    /// Print the workload, to edit and run as a file
    #[arg(long, group = "output")]
    print: bool,
    #[command(flatten)]
    mesh: MeshArgs,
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
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    load: f64,
    /// Apply --load only between these seconds
    #[arg(long, value_name = "FROM..UNTIL", requires = "load")]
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
}

impl MeshArgs {
    pub fn options(&self, default_scale: f64) -> Options {
        let MeshArgs {
            seed,
            seconds,
            scale,
            part,
            prompt_agents,
            load,
            load_during,
            unmonitored,
            dead_agents,
            incident,
        } = *self;
        let scale = scale.unwrap_or(default_scale);
        Options {
            seconds,
            scale,
            part,
            prompt_agents,
            load,
            load_during,
            unmonitored,
            dead_agents,
            incident,
            ..Options::seeded(seed)
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let workload = Workload::named(&args.workload)?;
    match &args.out {
        Some(dir) => write(&workload, &args.mesh.options(1.0), dir),
        None => Ok(std::io::stdout().write_all(workload.text().as_bytes())?),
    }
}

fn write(workload: &Workload, options: &Options, dir: &Path) -> anyhow::Result<()> {
    let written = write_files(Mesh::new(workload, options)?, Mesh::new(workload, options)?, options.start_ns, dir)?;
    println!(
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
    );
    if written.turned_away > 0 {
        eprintln!("the workload overloads its own services: {} arrivals were turned away", written.turned_away);
    }
    Ok(())
}
