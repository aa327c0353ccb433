//! Whether users get other sorts of answer than they did.

use reqpath_records::Trouble;
use reqpath_store::figures::{Answer, Figures};

use super::{Comparison, Sign};
use crate::change::{Change, Measure};
use crate::flow::{Flow, Series, Track};
use crate::purpose::{sounds_like_a_login, sounds_like_an_error, verb};
use crate::scale::*;

impl Comparison<'_> {
    /// The change in a share of the answers, if it has risen to one that matters.
    fn risen(&self, measure: Measure) -> Option<Change> {
        let change = measure.change(self.contrast);
        (change.now.amount >= SEVERAL && change.now.rate() >= SLIGHT && change.rose(DOUBLED, LIKELY)).then_some(change)
    }

    /// Callers often leave a poll before it ends.
    pub(super) fn failing(&self, track: &Track, is_poll: bool) -> Option<Sign> {
        let kinds = [Trouble::Error, Trouble::Dropped, Trouble::GaveUp];
        Some(Sign::Failing(self.risen(track.troubles(if is_poll { &kinds[..1] } else { &kinds }))?.now.rate()))
    }

    /// "Not found" on top of the usual answers is said to a scanner. It counts where it replaces a method's own answers, or
    /// another's, as for a route under a new name.
    pub(super) fn turned_down(&self, flow: &Flow, track: &Track) -> Option<Sign> {
        let kinds = [Trouble::Throttled, Trouble::Rejected];
        let share = track.troubles(&kinds).over(self.contrast.hot).rate();
        let replaces_own = self
            .risen(track.troubles(&kinds))
            .is_some_and(|change| share >= MOST || -self.served(track).excess() >= HALF * change.excess());
        let pace = track.per(|it| it.troubled(&kinds).spans, &self.timeline.seconds).change(self.contrast);
        let is_replaced = |other: &Series| {
            let served = self.served(other);
            let has_gone = served.fell(self.gone_share(), LIKELY) || !self.is_distant() && served.fell(0.0, CLEAR);
            has_gone && !other.is_patient && -served.excess() >= HALF * pace.excess()
        };
        let replaces_other =
            share >= MOST && pace.now.amount >= MANY && pace.rose(DOUBLED, HINT) && flow.series.iter().any(is_replaced);
        (replaces_own || replaces_other || self.risen(track.troubles(&kinds[..1])).is_some())
            .then_some(Sign::TurnedDown(share))
    }

    /// Whether a sort of answer that is no error has taken a larger share. Users who try again hide that from the count of
    /// good answers.
    pub(super) fn other_answers(&self, series: &Series) -> Option<Sign> {
        use Answer::*;
        let risen = |sort: Answer, others: &[Answer]| {
            let all = |it: &Figures| it.answered(others) + it.answered(&[sort]);
            let [own, others] =
                [&[sort], others].map(|sorts| series.ratio(|it| it.answered(sorts), all).change(self.contrast));
            // A share that was large cannot double.
            let is_clear = own.rose(DOUBLED, LIKELY) || others.fell(HALF, CLEAR);
            (is_clear && own.excess() >= SEVERAL.max(SLIGHT * own.now.exposure)).then(|| own.now.rate())
        };
        // A form that is accepted redirects, and one that is not is shown again.
        let shown_again = || risen(Served, &[Redirected]).filter(|_| verb(series.method) == "POST");
        (risen(Declined, &[Served, Redirected]).map(Sign::TurnedDown))
            .or_else(|| risen(Redirected, &[Served]).map(Sign::Redirected))
            .or_else(|| shown_again().map(Sign::NoLongerRedirected))
    }

    /// Whether users end up on an error page, or at the login in place of other pages. Logins have their hours.
    pub(super) fn diverted(&self, flow: &Flow, series: &Series) -> Option<Sign> {
        let is_login = sounds_like_a_login(series.method) && !self.is_distant();
        if !is_login && !sounds_like_an_error(series.method) {
            return None;
        }
        let shown = |it: &Figures| it.answered(&[Answer::Served, Answer::Redirected, Answer::Other]);
        let others = Vec::from_iter(flow.steps().iter().zip(series.steps()).map(|(all, own)| shown(all) - shown(own)));
        let all = Vec::from_iter(flow.steps().iter().map(shown));
        let [share, pace] =
            [&all, &self.timeline.seconds].map(|exposure| series.per(shown, exposure).change(self.contrast));
        let others = Measure::of(&others, &self.timeline.seconds).change(self.contrast);
        let replaces = others.fell(0.0, HINT) && -others.excess() >= SOME * share.excess();
        let has_risen = share.rose(DOUBLED, LIKELY) && pace.rose(DOUBLED, LIKELY) && share.now.amount >= MANY;
        (has_risen && share.now.rate() >= RARE && (replaces || !is_login)).then(|| Sign::Diverted(share.now.rate()))
    }
}
