//! The lab's light hosts. It is no part of the product.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Many hosts' agents in one process, for `backtrail-lab run --light-hosts`. It ends when its input does
#[derive(Parser)]
struct Args {
    /// The hosts' names. Each has the folder of that name under --data-dir
    #[arg(long, value_name = "NAME", value_delimiter = ',', required = true)]
    hosts: Vec<String>,

    #[command(flatten)]
    agent: backtrail_agent::Config,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Args { hosts, agent } = Args::parse();
    std::thread::spawn(|| {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
        std::process::exit(0);
    });
    backtrail_agent::run_light_hosts(agent, hosts).await
}
