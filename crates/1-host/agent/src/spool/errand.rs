//! Runs calls to a disk on a thread of their own, so that a disk that hangs holds up their caller only once.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

type Errand = Box<dyn FnOnce() + Send>;

pub(super) struct Errands {
    errands: Sender<Errand>,
    done: Receiver<()>,
    limit: Duration,
    is_overdue: bool,
}

impl Errands {
    pub fn start(limit: Duration) -> io::Result<Self> {
        let ((errands, waiting), (tell, done)) = (channel::<Errand>(), channel());
        let run = move || {
            waiting.into_iter().try_for_each(|errand| {
                errand();
                tell.send(())
            })
        };
        std::thread::Builder::new().name("tally".into()).spawn(run)?;
        Ok(Errands { errands, done, limit, is_overdue: false })
    }

    /// Waits for it up to the limit. While an earlier one is overdue it is not run at all.
    pub fn run(&mut self, errand: impl FnOnce() + Send + 'static) {
        if !self.is_overdue || self.done.try_recv().is_ok() {
            drop(self.errands.send(Box::new(errand)));
            self.is_overdue = self.done.recv_timeout(self.limit).is_err();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errands_are_skipped_while_one_hangs_and_resume_after_it() {
        let mut errands = Errands::start(Duration::ZERO).unwrap();
        let ((release, held), (tell, ran)) = (channel::<()>(), channel());
        errands.run(move || _ = held.recv());
        let skipped = tell.clone();
        errands.run(move || _ = skipped.send("skipped"));
        drop(release);
        let first = std::iter::repeat_with(|| {
            let tell = tell.clone();
            errands.run(move || _ = tell.send("resumed"));
            ran.try_recv()
        });
        assert_eq!(first.flatten().next(), Some("resumed"));
    }
}
