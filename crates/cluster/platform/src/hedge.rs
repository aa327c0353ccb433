//! Asks peers in order of preference, and brings in the next whenever one fails or is slow.
//!
//! Asking twice cures one slow peer, and feeds an overload. So patience grows with how long answers have been taking,
//! and a second request needs a token, which only answers earn. It is free only against a peer that has fallen silent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// Long enough for the cluster to notice a dead node, so that only the first requests wait for it.
const SUSPECT_FOR: Duration = Duration::from_secs(3);
const TOKENS_MAX: f64 = 10.0;
const TOKENS_PER_ANSWER: f64 = 0.05;
/// So that a caller whose every request hangs still finds out why.
const TOKENS_PER_SECOND: f64 = 0.5;
const ANSWERS_AVERAGED: f64 = 16.0;
const PATIENCE_FACTOR_MAX: f64 = 8.0;

/// Which peers were lately slow. All who call the same peers share one.
pub struct Health<Peer>(Mutex<BTreeMap<Peer, Suspicion>>);

struct Suspicion {
    since: Instant,
    has_answered: bool,
}

impl<Peer> Default for Health<Peer> {
    fn default() -> Self {
        Health(Mutex::default())
    }
}

impl<Peer: Copy + Ord> Health<Peer> {
    pub fn suspect(&self, peer: Peer) {
        self.0.lock().insert(peer, Suspicion { since: Instant::now(), has_answered: false });
    }

    /// It should be asked last.
    pub fn is_suspect(&self, peer: Peer) -> bool {
        self.0.lock().get(&peer).is_some_and(Suspicion::holds)
    }

    pub fn has_suspects(&self) -> bool {
        self.0.lock().values().any(Suspicion::holds)
    }

    /// It is suspect, and has answered nothing since.
    pub fn is_silent(&self, peer: Peer) -> bool {
        self.0.lock().get(&peer).is_some_and(|suspicion| suspicion.holds() && !suspicion.has_answered)
    }

    fn hear(&self, peer: Peer) {
        self.0.lock().entry(peer).and_modify(|suspicion| suspicion.has_answered = true);
    }
}

impl Suspicion {
    fn holds(&self) -> bool {
        self.since.elapsed() < SUSPECT_FOR
    }
}

/// What one kind of request may spend on asking twice.
pub struct Budget(Mutex<Account>);

struct Account {
    tokens: f64,
    topped_up: Instant,
    /// How long answers have been taking, as a share of their callers' patience.
    slowness: f64,
    counts: HedgeCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct HedgeCounts {
    pub made: u64,
    pub withheld: u64,
}

impl Default for Budget {
    fn default() -> Self {
        let counts = HedgeCounts::default();
        Budget(Mutex::new(Account { tokens: TOKENS_MAX, topped_up: Instant::now(), slowness: 0.0, counts }))
    }
}

impl Budget {
    pub fn counts(&self) -> HedgeCounts {
        self.0.lock().counts
    }

    fn stretch(&self, patience: Duration) -> Duration {
        patience.mul_f64((2.0 * self.0.lock().slowness).clamp(1.0, PATIENCE_FACTOR_MAX))
    }

    fn earn(&self, slowness: f64) {
        let account = &mut *self.0.lock();
        account.tokens += TOKENS_PER_ANSWER;
        account.slowness += (slowness.min(PATIENCE_FACTOR_MAX) - account.slowness) / ANSWERS_AVERAGED;
    }

    fn spend(&self, is_free: bool) -> bool {
        let account = &mut *self.0.lock();
        let rested = std::mem::replace(&mut account.topped_up, Instant::now()).elapsed();
        account.tokens = TOKENS_MAX.min(account.tokens + rested.as_secs_f64() * TOKENS_PER_SECOND);
        let may = is_free || account.tokens >= 1.0;
        account.tokens -= f64::from(may && !is_free);
        *if may { &mut account.counts.made } else { &mut account.counts.withheld } += 1;
        may
    }
}

type Ask<'a, Peer, T, E> = Box<dyn Fn(Peer) -> BoxFuture<'a, Result<T, E>> + Send + Sync + 'a>;

/// One request. Dropping it cancels what is still under way. Each attempt must have a time limit of its own.
pub struct Hedge<'a, Peer, T, E> {
    pub untried: VecDeque<Peer>,
    /// How long a healthy peer may take, on a cluster that is not overloaded.
    pub patience: Duration,
    health: &'a Health<Peer>,
    pub budget: &'a Budget,
    ask: Ask<'a, Peer, T, E>,
    running: FuturesUnordered<BoxFuture<'a, (Peer, Result<T, E>)>>,
    /// Each with when it was asked, and how many second requests had been made by then.
    waiting_for: BTreeMap<Peer, (Instant, u32)>,
    hedges: u32,
    waiting_since: Instant,
    failures: Vec<(Peer, E)>,
}

impl<'a, Peer: Copy + Ord + Send + 'a, T: 'a, E: 'a> Hedge<'a, Peer, T, E> {
    pub fn new(
        (health, budget): (&'a Health<Peer>, &'a Budget),
        peers: impl IntoIterator<Item = Peer>,
        patience: Duration,
        ask: impl Fn(Peer) -> BoxFuture<'a, Result<T, E>> + Send + Sync + 'a,
    ) -> Self {
        let (running, waiting_for, hedges, failures) = Default::default();
        let (untried, ask, waiting_since) = (peers.into_iter().collect(), Box::new(ask), Instant::now());
        Hedge { untried, patience, health, budget, ask, running, waiting_for, hedges, waiting_since, failures }
    }

    /// For a request that needs several answers. Says whether anyone was left to ask.
    pub fn ask_another(&mut self) -> bool {
        let Some(peer) = self.untried.pop_front() else { return false };
        let answer = (self.ask)(peer);
        self.waiting_since = Instant::now();
        self.waiting_for.insert(peer, (self.waiting_since, self.hedges));
        self.running.push(Box::pin(async move { (peer, answer.await) }));
        true
    }

    /// Waits no longer for those who have been asked, if the budget allows.
    pub fn lose_patience(&mut self) {
        self.waiting_since = Instant::now();
        let is_silent = |peer: &Peer| self.health.is_silent(*peer);
        let Some(next) = self.untried.front() else { return };
        if self.budget.spend(self.waiting_for.keys().any(is_silent) && !is_silent(next)) {
            self.hedges += 1;
            self.ask_another();
        }
    }

    /// Fails, with every peer's reason, once none is left to wait for. It may be cancelled and called again.
    pub async fn next_success(&mut self) -> Result<(Peer, T), Vec<(Peer, E)>> {
        loop {
            let patience = self.budget.stretch(self.patience) * (1 << self.hedges.min(8));
            match timeout_at(self.waiting_since + patience, self.running.next()).await {
                Ok(Some((peer, Ok(value)))) => {
                    self.credit(peer);
                    return Ok((peer, value));
                }
                Ok(Some((peer, Err(cause)))) => {
                    self.waiting_for.remove(&peer);
                    self.failures.push((peer, cause));
                    self.ask_another();
                }
                Ok(None) if self.ask_another() => {}
                Ok(None) => return Err(std::mem::take(&mut self.failures)),
                Err(_) => self.lose_patience(),
            }
        }
    }

    /// A peer is suspect only once another has done better, since otherwise all may be slow.
    fn credit(&mut self, peer: Peer) {
        let (asked, hedges) = self.waiting_for.remove(&peer).expect("each peer is asked once");
        self.health.hear(peer);
        self.budget.earn(asked.elapsed().div_duration_f64(self.patience));
        let overtaken = self.waiting_for.iter().filter(|(_, (_, earlier))| *earlier < hedges);
        overtaken.for_each(|(&other, _)| self.health.suspect(other));
    }
}
