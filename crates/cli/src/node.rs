//! `reqpath node`: one node of a cluster.

use std::path::PathBuf;

use reqpath_node::Config;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration, as `reqpath init` or `reqpath cluster up` writes it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Stop when standard input closes, so that a node never outlives the command that started it
    #[arg(long, hide = true)]
    until_input_closes: bool,
}

/// A node keeps nothing that it would have to save first, so any signal may end it.
#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let config = Config::load(&args.config)?;
    // After a broken invariant the other nodes should take over, and they do so only when this one is gone.
    // A reader's question would go to each of them in turn, so it fails alone.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !reqpath_link::is_panic_contained() && !reqpath_platform::is_reading_thread() {
            std::process::exit(101);
        }
    }));
    if args.until_input_closes {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0);
        });
    }
    reqpath_node::serve(config, crate::allocator::tune()).await
}
