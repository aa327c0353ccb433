//! Counts the streams whose last reports an account has lost, with a log object or in a restore.

use reqpath_records::Finished;

use super::{Account, Stream};

impl Account {
    /// After a log object is lost, with the catalog's account.
    pub fn note_unread(&mut self, known: &Account) {
        for last in known.streams.iter().filter(|it| it.report.ended) {
            let is_ahead =
                self.stream(last.id).is_none_or(|own| own.report.captured < last.report.captured || !own.is_done());
            if is_ahead && !self.memo.folded.contains(&last.id) && !self.memo.branches.has_any(last.id) {
                self.keep_unread(last.clone());
            }
        }
    }

    /// For a last report that an agent tells again. Says whether it is news, as when the catalog itself has gone back.
    pub fn note_finished(&mut self, Finished { stream, report, received_ns, .. }: Finished) -> bool {
        let Some((id, report)) = self.place_last_report(stream, report) else { return false };
        let is_news = match self.stream(id) {
            Some(own) => !own.is_done() && own.heard_ns < received_ns,
            None => !self.memo.folded.contains(&id) && self.memo.folded_ns < Some(received_ns),
        };
        let last = Stream { id, next_number: 0, taken: 0, broken_off: false, report, heard_ns: received_ns };
        let is_news = is_news && last.is_done();
        if is_news {
            self.keep_unread(last);
        }
        is_news
    }

    fn keep_unread(&mut self, last: Stream) {
        self.memo.unread.retain(|old| old.id != last.id);
        self.memo.unread.push(last);
        if self.memo.unread.len() > Finished::STREAMS_MAX
            && let Some(oldest) = self.memo.unread.iter().position(|it| self.stream(it.id).is_none())
        {
            let unheard = self.memo.unread.remove(oldest);
            self.fold(Stream { taken: 0, ..unheard });
        }
    }

    /// A stream as it counts.
    pub(super) fn with_last_report(&self, stream: &Stream) -> Stream {
        let last =
            self.memo.unread.iter().find(|it| it.id == stream.id && it.report.captured >= stream.report.captured);
        Stream { report: last.unwrap_or(stream).report.clone(), ..*stream }
    }
}
