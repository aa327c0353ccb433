//! A file of JSON lines that says who asked for what.

use std::fs::File;
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::Serialize;
use tokio::sync::mpsc::{Receiver, Sender, channel};

use crate::{Caller, Role, Token};

const WAITING_MAX: usize = 4096;
/// So that readers cannot keep an operator from withdrawing their tokens.
const KEPT_FOR_OPERATORS: usize = 1024;

/// A response's extension that names the order, whose body may hold secrets.
#[derive(Clone)]
pub struct OrderName(pub String);

#[derive(Serialize)]
pub(crate) struct Entry {
    time: String,
    address: IpAddr,
    role: Role,
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    person: Option<String>,
    request: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<String>,
    /// `None` if the caller left before the answer.
    pub status: Option<u16>,
}

pub struct AccessLog(Sender<Entry>);

/// Writes its entry when it is dropped, so a caller cannot stay out of the log by hanging up.
pub(crate) struct Pending(Option<(tokio::sync::mpsc::OwnedPermit<Entry>, Entry)>);

impl AccessLog {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        append_to(&path)?;
        let (sender, receiver) = channel(WAITING_MAX);
        std::thread::Builder::new().name("access-log".into()).spawn(move || keep_writing(&path, receiver))?;
        Ok(AccessLog(sender))
    }

    /// `None` while the disk is too far behind.
    pub(crate) fn begin(&self, address: IpAddr, caller: &Caller, request: String) -> Option<Pending> {
        if caller.role != Role::Operator && self.0.capacity() <= KEPT_FOR_OPERATORS {
            return None;
        }
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let token = if let Token::Named(name) = &caller.token { Some(name.clone()) } else { None };
        let (role, person) = (caller.role, caller.person.clone());
        let entry = Entry { time, address, role, token, person, request, order: None, status: None };
        Some(Pending(Some((self.0.clone().try_reserve_owned().ok()?, entry))))
    }
}

impl Pending {
    pub fn entry(&mut self) -> &mut Entry {
        &mut self.0.as_mut().expect("it is taken only when dropped").1
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        drop(self.0.take().map(|(permit, entry)| permit.send(entry)));
    }
}

/// Searches hold ids and names, so only the node's user may read it.
fn append_to(path: &Path) -> io::Result<File> {
    File::options().append(true).create(true).mode(0o600).open(path)
}

/// A full disk or a crash can have torn the last line. The next must not be joined to it.
fn append(path: &Path, lines: &str) -> io::Result<()> {
    let (mut file, mut last) = (append_to(path)?, [b'\n']);
    if let Some(place) = file.metadata()?.len().checked_sub(1) {
        // A rotation may have come in between.
        drop(File::open(path).and_then(|file| file.read_exact_at(&mut last, place)));
    }
    file.write_all([if last == [b'\n'] { "" } else { "\n" }, lines].concat().as_bytes())
}

/// It opens the file for each write, so that it can be rotated by a rename.
fn keep_writing(path: &Path, mut entries: Receiver<Entry>) {
    let (mut batch, mut was_written) = (Vec::new(), true);
    while entries.blocking_recv_many(&mut batch, WAITING_MAX) > 0 {
        let line = |entry| serde_json::to_string(&entry).expect("it is plain data") + "\n";
        let lines = String::from_iter(batch.drain(..).map(line));
        let written = append(path, &lines);
        if let (true, Err(cause)) = (std::mem::replace(&mut was_written, written.is_ok()), written) {
            tracing::error!("requests are missing from {} until it can be written again: {cause}", path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_line_is_joined_to_a_torn_one() {
        let file = tempfile::NamedTempFile::new().unwrap();
        ["{}\n{\"ti", "{}\n", "{}\n"].into_iter().for_each(|lines| append(file.path(), lines).unwrap());
        assert_eq!(std::fs::read_to_string(file).unwrap(), "{}\n{\"ti\n{}\n{}\n");
    }

    #[test]
    fn readers_that_fill_the_log_leave_room_for_an_operator() {
        let (sender, _unread) = channel(WAITING_MAX);
        let log = AccessLog(sender);
        let begin =
            |role| log.begin([127, 0, 0, 1].into(), &Caller { role, token: Token::None, person: None }, "GET /".into());
        assert_eq!(std::iter::from_fn(|| begin(Role::Reader)).count(), WAITING_MAX - KEPT_FOR_OPERATORS);
        assert!(begin(Role::Operator).is_some());
    }
}
