//! Whether the S3-compatible store, or storing as a whole, is failing. No catalog knows that, so each node goes by its own requests.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A request that is dropped sooner has only lost a race with another source.
const SILENCE_MIN: Duration = Duration::from_secs(2);
/// Requests must have gone unanswered for this long.
const FAILING_FOR_MIN: Duration = Duration::from_secs(10);
/// After this long without a request, nothing is known.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// Of one sort of request, since a store may answer reads and refuse writes.
#[derive(Default)]
pub(crate) struct Outage(Mutex<Option<Unanswered>>);

/// The requests since the last that the store answered.
struct Unanswered {
    first: Instant,
    last: Instant,
    cause: String,
}

/// A request to a store that hangs never ends, but is dropped.
struct Waiting<'a>(&'a Outage, Option<Instant>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if self.1.is_some_and(|began| began.elapsed() >= SILENCE_MIN) {
            self.0.note("it gives no answer".into());
        }
    }
}

impl Outage {
    /// Errors of the kinds in `answers` come from a store that works.
    pub async fn watch<T>(
        &self,
        request: impl Future<Output = io::Result<T>>,
        answers: &[io::ErrorKind],
    ) -> io::Result<T> {
        let mut waiting = Waiting(self, Some(Instant::now()));
        let outcome = request.await;
        waiting.1 = None;
        match &outcome {
            Err(cause) if !answers.contains(&cause.kind()) => self.note(cause.to_string()),
            _ => self.end(),
        }
        outcome
    }

    pub fn end(&self) {
        *self.0.lock() = None;
    }

    pub fn note(&self, cause: String) {
        let (mut known, now) = (self.0.lock(), Instant::now());
        let first = known.take().filter(|it| now - it.last < REMEMBERED_FOR).map_or(now, |it| it.first);
        *known = Some(Unanswered { first, last: now, cause });
    }

    pub fn cause(&self) -> Option<String> {
        let is_lasting = |it: &&Unanswered| it.last - it.first >= FAILING_FOR_MIN && it.last.elapsed() < REMEMBERED_FOR;
        self.0.lock().as_ref().filter(is_lasting).map(|it| it.cause.clone())
    }
}

/// Of writes, by the power of two of their size. A store, or a proxy before it, may refuse only large ones.
#[derive(Default)]
pub(crate) struct OutagesBySize([Outage; 32]);

impl OutagesBySize {
    pub async fn watch(&self, bytes: u64, write: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let size = (bytes.max(1).ilog2() as usize).min(self.0.len() - 1);
        self.0[size].watch(write, &[]).await.inspect(|()| self.0[..size].iter().for_each(Outage::end))
    }

    pub fn end(&self) {
        self.0.iter().for_each(Outage::end);
    }

    pub fn cause(&self) -> Option<String> {
        let (size, cause) = self.0.iter().enumerate().find_map(|(size, outage)| Some((size, outage.cause()?)))?;
        Some(format!("the S3 store fails writes of over {} bytes: {cause}", 1_u64 << size))
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_writes_that_pass_do_not_hide_large_ones_that_fail() {
        let outages = OutagesBySize::default();
        for _ in 0..2 {
            assert_eq!(outages.cause(), None);
            outages.watch(3 << 20, ready(Err(io::Error::other("too large")))).await.unwrap_err();
            outages.watch(1000, ready(Ok(()))).await.unwrap();
            sleep(FAILING_FOR_MIN).await;
        }
        assert_eq!(outages.cause().unwrap(), "the S3 store fails writes of over 2097152 bytes: too large");
        outages.watch(5 << 20, ready(Ok(()))).await.unwrap();
        assert_eq!(outages.cause(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_is_failing_once_its_errors_or_its_silence_have_lasted_and_until_it_answers() {
        let outage = Outage::default();
        let hang = async |seconds| {
            _ = timeout(Duration::from_secs(seconds), outage.watch(pending::<io::Result<()>>(), &[])).await
        };
        let fail =
            async |cause: io::Error| _ = outage.watch(ready(Err::<(), _>(cause)), &[io::ErrorKind::NotFound]).await;
        hang(6).await;
        sleep(Duration::from_secs(20)).await;
        hang(1).await;
        assert_eq!(outage.cause(), None);
        hang(6).await;
        assert_eq!(outage.cause().unwrap(), "it gives no answer");
        fail(io::Error::other("refused")).await;
        assert_eq!(outage.cause().unwrap(), "refused");
        fail(io::ErrorKind::NotFound.into()).await;
        fail(io::Error::other("refused")).await;
        assert_eq!(outage.cause(), None);
    }
}
