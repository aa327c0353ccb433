//! A handshake that fails is a failed call of its client. Its status is the alert's code, where that is in the clear.

use reqpath_records::{Breakdown, Exchange, Outcome};

use super::{ALERT, APPLICATION_DATA, HANDSHAKE, Phase, Tls, may_be_alert};
use crate::calls::{Calls, QUIET_NS};
use crate::{Position, Role};

const FATAL: u8 = 2;
/// RFC 8446, 6.2. A client sends the others over versions and ciphers.
const CERTIFICATE_ALERTS: [u8; 9] = [42, 43, 44, 45, 46, 48, 51, 80, 113];

impl Tls {
    fn is_shaking_hands(&self) -> bool {
        matches!(self.phase, Phase::Hello | Phase::CipherChanged)
    }

    /// Whether the record is an alert that ends the handshake.
    pub(super) fn breaks_handshake(&mut self, role: Role, record: &[u8], body_bytes: usize, calls: &mut Calls) -> bool {
        self.server_has_spoken |= role == Role::Server;
        let is_hidden = record[0] == APPLICATION_DATA && may_be_alert(record[0], body_bytes);
        // A server of TLS 1.3 sees its client's certificate only with the Finished, and refuses it at once.
        let refuses_client = role == Role::Server
            && matches!(self.phase, Phase::Finishing { .. } | Phase::Tickets { first: None })
            && calls.now_ns - self.finished_ns < QUIET_NS
            && !self.has_said_goodbye
            && !self.may_be_leaving;
        let code = match *record {
            _ if self.hello.is_none() => return self.is_broken,
            [ALERT, _, _, 0, 2, FATAL, code] => code,
            _ if is_hidden && role == Role::Client && self.is_shaking_hands() => 0,
            // A response may be as short, so only a close that follows tells.
            _ if is_hidden && refuses_client => {
                self.is_refusal_likely = true;
                return false;
            }
            [kind, ..] => {
                let is_accepted = role == Role::Server && matches!(kind, HANDSHAKE | APPLICATION_DATA);
                let is_over = is_accepted && self.has_asked;
                self.hello.take_if(|_| is_over);
                return false;
            }
            [] => return false,
        };
        let distrusts = role == Role::Client && (code == 0 || CERTIFICATE_ALERTS.contains(&code));
        self.fail_handshake(
            Some((code.into(), if distrusts { Outcome::Distrusted } else { Outcome::Rejected })),
            calls,
        );
        true
    }

    /// A hello that gets no answer at all is part of the attempt to connect.
    pub(super) fn end_handshake(&mut self, role: Role, how: Breakdown, calls: &mut Calls) {
        let is_prompt = calls.now_ns - self.finished_ns < QUIET_NS;
        match role {
            Role::Server if self.is_refusal_likely && is_prompt => {
                self.fail_handshake(Some((0, Outcome::Rejected)), calls)
            }
            // It can send no Finished now, so nothing that the server does later breaks the handshake.
            Role::Client if !self.server_has_spoken => self.hello = None,
            Role::Server if !self.server_has_spoken => {}
            Role::Server if self.is_shaking_hands() => self.fail_handshake(Some((how.status(), how.outcome())), calls),
            // It may have found another connection. Or it distrusts the server, which Node.js decides only afterwards.
            Role::Client if self.is_shaking_hands() || (is_prompt && !self.has_asked) => {
                self.fail_handshake(None, calls)
            }
            _ => {}
        }
    }

    fn fail_handshake(&mut self, failure: Option<(u16, Outcome)>, calls: &mut Calls) {
        let Some(hello) = self.hello.take() else { return };
        self.is_broken = true;
        calls.findings.is_handshake_broken |= failure.is_some();
        // The server's program never saw a request that was sent along.
        calls.take_back(|_| true);
        // A batch may have listed it. The client's span then becomes the handshake's.
        if let Some(listed) = calls.open.front_mut() {
            calls.findings.heir = Some(*listed);
            listed.for_client = false;
        }
        calls.open.iter_mut().zip(failure).for_each(|(listed, (status, outcome))| listed.fail(status, outcome));
        calls.finish_where(|_| true);
        let time_ns = hello.time_ns.max(calls.findings.reported_ns);
        let call = calls.begin("handshake".into(), Position { time_ns, ..hello });
        (call.exchange, call.for_server) = (Exchange::Handshake, false);
        failure.into_iter().for_each(|(status, outcome)| call.fail(status, outcome));
        calls.finish(0);
    }
}
