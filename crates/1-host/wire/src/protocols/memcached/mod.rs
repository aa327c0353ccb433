//! memcached's two protocols. A call is a command and its response. Quiet gets, which are answered only on a hit, are
//! one call with the command that ends them. A miss or an unmet condition is an answer, and no failure.

mod binary;
mod text;

pub(super) use self::binary::Binary;
pub(super) use self::text::Text;
use crate::calls::Calls;
use crate::{Position, Role};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reply {
    Always,
    OnHit,
    Never,
}

#[derive(Default)]
struct Commands {
    /// The newest call is a run of quiet gets that nothing has ended yet.
    is_gathering: bool,
    /// The passing unit is the last of a response.
    ends_call: bool,
}

impl Commands {
    /// `tag` says which response ends the call.
    fn begin(&mut self, name: &str, reply: Reply, tag: u64, at: Position, calls: &mut Calls) {
        match calls.open.back_mut().filter(|_| self.is_gathering) {
            Some(_) if reply == Reply::Never => return,
            Some(call) => call.tag = tag,
            None if reply == Reply::Never => _ = calls.begin_one_way(name.into(), at),
            None => calls.begin(name.into(), at).tag = tag,
        }
        self.is_gathering = reply == Reply::OnHit;
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        match role {
            Role::Client => calls.finish_one_way(),
            Role::Server if std::mem::take(&mut self.ends_call) => calls.finish_answer(),
            Role::Server => {}
        }
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        match role {
            Role::Client => self.is_gathering = false,
            Role::Server => calls.lose_answers(packet_seen),
        }
    }
}
