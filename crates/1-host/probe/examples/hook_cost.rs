//! Measures what the tracepoints add to system calls, in a network namespace of its own. It needs root.

#[cfg(target_os = "linux")]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    use std::collections::BTreeMap;
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::fs::MetadataExt;
    use std::time::Instant;

    use reqpath_probe::{Events, Network, Probes};

    const BATCH: u128 = 200;

    /// Of many short batches, so that the machine's other work does not count.
    fn least_ns(mut work: impl FnMut(), mut events: Option<&mut Events>) -> u128 {
        let batches = (0..1000).map(|_| {
            events.iter_mut().for_each(|events| events.drain(|_, _| true));
            let began = Instant::now();
            (0..BATCH).for_each(|_| work());
            began.elapsed().as_nanos() / BATCH
        });
        batches.min().unwrap_or_default()
    }

    nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET)?;
    std::process::Command::new("ip").args(["link", "set", "lo", "up"]).status()?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut client, mut server) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
    client.set_nodelay(true)?;
    let mut measure = |title: &str, events: Option<&mut Events>| {
        let call_ns = least_ns(|| _ = nix::unistd::getppid(), None);
        let pass = || client.write_all(&[0; 500]).and_then(|()| server.read_exact(&mut [0; 500])).expect("it is open");
        println!("{title}: getppid {call_ns} ns, a write and its read {} ns", least_ns(pass, events));
    };
    for _ in 0..3 {
        measure("no probes", None);
        let (mut probes, mut events, _) = Probes::load()?;
        measure("not watched", None);
        probes.watch(&BTreeMap::from([(std::fs::metadata("/proc/self/ns/net")?.ino() as u32, Network::default())]))?;
        measure("watched", Some(&mut events));
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn main() {}
