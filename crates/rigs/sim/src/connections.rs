//! How a call gets a connection, or waits for one, and gives it back.

use rand::Rng as _;
use reqpath_records::Kind;

use crate::agent::Outcome;
use crate::cell::Cell;
use crate::events::{CallRef, Event, Task};
use crate::journey::Call;
use crate::mix;
use crate::pool::{Connection, Pool, Ports};
use crate::schema::{Connections, Route, Workers};

/// The least time between two messages on one connection.
const MESSAGE_NS: i64 = 1000;

/// What sets one of a process's pools apart from its others.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PoolKey {
    caller: u32,
    /// Prefork workers share nothing.
    worker: u32,
    service: u32,
    /// Unless the service is behind a virtual IP.
    callee: Option<u32>,
    /// Which of the cells that the caller spreads its calls over.
    way: u32,
}

impl Cell {
    pub fn connect(&mut self, at: CallRef) {
        let number = self.choose_pool(at);
        let Call { caller, service, parent, .. } = *self.call(at);
        let service = &self.layout.services[service as usize];
        let runtime = &self.layout.processes[caller as usize].scheduler.runtime;
        let (limit, wait_ns) = (service.pool.or(runtime.connections.map(|it| it.0)), service.pool_wait_ns);
        let (style, reuse_oldest) = (service.connections, runtime.reuse_oldest);
        if style == Connections::Multiplexed || (style == Connections::Pipelined && runtime.pipelines) {
            return self.share_connection(at);
        }
        loop {
            let pool = &mut self.pools[number];
            let Some(idle) = (if reuse_oldest { pool.idle.pop_front() } else { pool.idle.pop_back() }) else { break };
            if !self.layout.processes[idle.callee as usize].is_replaced() {
                self.call(at).connection = idle;
                return self.send(at);
            }
            pool.open -= 1;
            self.ports(caller).close(idle.port);
        }
        let pool = &mut self.pools[number];
        if limit.is_none_or(|limit| pool.open < limit) {
            pool.open += 1;
            return self.dial(at);
        }
        pool.waiting.push_back(at);
        if let Some(wait_ns) = wait_ns.filter(|_| parent.is_some()) {
            self.events.add(self.now_ns + wait_ns, Event::GiveUp(at, self.journeys[at.journey as usize].serial));
        }
    }

    /// Also picks the callee, which holds only if the call gets a new connection.
    fn choose_pool(&mut self, at: CallRef) -> usize {
        let Call { caller, service: dialled, parent, .. } = *self.call(at);
        let is_prefork = self.layout.processes[caller as usize].scheduler.runtime.workers == Some(Workers::Prefork);
        let worker = parent.filter(|_| is_prefork).map_or(0, |call| self.call(CallRef { call, ..at }).handler.worker);
        let service = &self.layout.services[dialled as usize];
        let callee = service.processes[self.rng.random_range(0..service.processes.len() as u32) as usize];
        let way = if service.spread > 1 { self.rng.random_range(0..service.spread) } else { 0 };
        let addressed = (service.route == Route::Address).then_some(callee);
        let key = PoolKey { caller, worker, service: dialled, callee: addressed, way };
        let number = *self.pool_numbers.entry(key).or_insert_with(|| {
            self.pools.push(Pool::default());
            self.pools.len() as u32 - 1
        });
        let call = self.call(at);
        (call.pool, call.connection.callee) = (number, callee);
        number as usize
    }

    fn ports(&mut self, process: u32) -> &mut Ports {
        &mut self.layout.machines[self.layout.processes[process as usize].machine].ports
    }

    /// A virtual IP leads each connection to any cell. A pool for one address stays with one.
    fn open(&mut self, at: CallRef) -> Connection {
        let Call { caller, service, pool, connection: Connection { callee, .. }, .. } = *self.call(at);
        let (port, next_seq) = (self.ports(caller).take(), self.rng.random());
        let by_address = self.layout.services[service as usize].route == Route::Address;
        let shift = mix(if by_address { pool } else { next_seq }.into()) as u32;
        Connection { port, callee, next_seq, shift: if self.layout.pod_hosts > 0 { shift } else { 0 } }
    }

    fn dial(&mut self, at: CallRef) {
        self.call(at).connection = self.open(at);
        let handshake_ns = self.one_way_ns() + self.one_way_ns();
        self.events.add(self.now_ns + handshake_ns, Event::Send(at));
    }

    fn share_connection(&mut self, at: CallRef) {
        let Call { pool, req_bytes, .. } = *self.call(at);
        let is_usable = |it: &Connection| !self.layout.processes[it.callee as usize].is_replaced();
        let connection = self.pools[pool as usize].shared.filter(is_usable).unwrap_or_else(|| self.open(at));
        let next_seq = connection.next_seq.wrapping_add(req_bytes);
        self.pools[pool as usize].shared = Some(Connection { next_seq, ..connection });
        let call = self.call(at);
        (call.connection, call.shares_connection) = (connection, true);
        self.send(at);
    }

    /// When a message that leaves now reaches that side of the call. On one connection none overtakes another.
    pub fn arrival_ns(&mut self, at: CallRef, side: Kind) -> i64 {
        let arrives_ns = self.now_ns + self.one_way_ns();
        let Call { pool, shares_connection: true, .. } = *self.call(at) else { return arrives_ns };
        let last_ns = &mut self.pools[pool as usize].last_arrivals_ns[side as usize];
        *last_ns = arrives_ns.max(*last_ns + MESSAGE_NS);
        *last_ns
    }

    /// The call fails without ever being sent. All in a pool wait equally long, so only the first can be due.
    pub fn give_up(&mut self, at: CallRef, serial: u32) {
        if !self.is_under_way(at, serial) {
            return;
        }
        let pool = self.call(at).pool as usize;
        if self.pools[pool].waiting.front() == Some(&at) {
            self.pools[pool].waiting.pop_front();
            self.call(at).result = Some(Outcome::TIMED_OUT);
            self.submit(Task::Settle(at));
        }
    }

    pub fn release(&mut self, at: CallRef) {
        let call = *self.call(at);
        if call.client.is_some() && !call.shares_connection {
            self.give_back(&call);
        }
        self.finish_side(at);
    }

    /// A caller that gave up closes its connection, since the response may still come.
    fn give_back(&mut self, call: &Call) {
        let next_seq = call.connection.next_seq.wrapping_add(call.req_bytes);
        let connection = Connection { next_seq, ..call.connection };
        let closes = call.timed_out
            || self.layout.services[call.service as usize].connections == Connections::SingleUse
            || self.layout.processes[connection.callee as usize].is_replaced();
        if closes {
            self.ports(call.caller).close(connection.port);
        }
        if let Some(&waiter) = self.pools[call.pool as usize].waiting.front() {
            self.observe_handover(call, waiter);
        }
        let pool = &mut self.pools[call.pool as usize];
        match (pool.waiting.pop_front(), closes) {
            (None, true) => pool.open -= 1,
            (None, false) => pool.idle.push_back(connection),
            (Some(waiter), true) => self.dial(waiter),
            (Some(waiter), false) => {
                self.call(waiter).connection = connection;
                let caller = &mut self.layout.processes[call.caller as usize];
                let woken_ns = caller.scheduler.runtime.work_us.draw(&mut self.rng) * 1e3;
                self.events.add(self.now_ns + woken_ns as i64, Event::Send(waiter));
            }
        }
    }
}
