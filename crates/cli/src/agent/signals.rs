//! The signals that end an agent.

use std::io::IsTerminal;
use std::sync::LazyLock;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// It has a thread of its own, so that no signal is lost between two captures.
static IS_TERMINATED: LazyLock<watch::Receiver<bool>> = LazyLock::new(|| listen().expect("signals can be caught"));

/// From the first call on, a signal no longer ends the process by itself.
pub fn terminated() -> impl Future<Output = ()> {
    let mut is_terminated = IS_TERMINATED.clone();
    async move { drop(is_terminated.wait_for(|&it| it).await) }
}

pub fn is_terminated() -> bool {
    *IS_TERMINATED.borrow()
}

fn listen() -> std::io::Result<watch::Receiver<bool>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let [interrupt, terminate, hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(|kind| {
            let _entered = runtime.enter();
            signal(kind)
        });
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    let (has_terminal, (tell, told)) = (std::io::stderr().is_terminal(), watch::channel(false));
    let listening = async move {
        loop {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                // To a service, SIGHUP is a request to reload, and must not end the capture.
                _ = hangup.recv() => if !has_terminal {
                    tracing::warn!("SIGHUP is ignored: the agent reads its files only when it starts");
                    continue;
                }
            }
            tell.send_replace(true);
        }
    };
    std::thread::Builder::new().name("signals".into()).spawn(move || runtime.block_on(listening))?;
    Ok(told)
}
