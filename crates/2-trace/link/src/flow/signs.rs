//! The signs that a link or a request is wrong.
//!
//! An edge's *weakness* is the log of how much likelier chance makes its output than the plan does. A request's *breaks*
//! are the edges between its own messages that are not believed.

use crate::rating::signs;

#[cfg(feature = "signs")]
pub const SIGN_NAMES: [&[&str]; 4] = [ProcessSigns::NAMES, RequestSigns::NAMES, WholeSigns::NAMES, LinkSigns::NAMES];

signs! {
    /// Most are the means of recent requests' signs.
    ProcessSigns {
        youth,
        /// Open requests with no call out, which can pass for those ahead of them.
        backlog,
        process_doubt,
        process_breaks,
        process_weakness,
        process_ambiguity,
        process_lost_calls,
        /// The inputs that wait to be served at a time, and the share of outputs that wait in a buffer.
        crowding,
        pipelining,
    }
}

signs! {
    /// They bear on the request and on each of its links.
    RequestSigns {
        /// Its calls that name no request, and the negative of all: a long chain can slip anywhere, and a short one proves little.
        length,
        shortness,
        worst_doubt,
        worst_weakness,
        response_weakness,
        worst_swap,
        worst_exposure,
        breaks,
        ambiguity,
        /// The belief that it has in calls that went elsewhere.
        missed_calls,
        /// Recent calls that found no request, for each request.
        lost_calls,
        /// One end of its chain is not held.
        loose_end,
        method_youth,
        method_doubt,
        method_breaks,
        method_weakness,
    }
}

signs! {
    LinkSigns {
        /// The odds against it in the end, and by the past alone.
        doubt,
        first_doubt,
        /// The odds that it lies in a run of calls which two requests have traded.
        swap,
        /// How contested its chain is both before it and after it, as far as the next message that names the request.
        exposure,
        break_before,
        break_after,
        weakness,
        next_weakness,
        own_ambiguity,
        /// Its reply sets nothing off, so that the rest of the chain does not vouch for it.
        dead_end,
        unnamed,
        pipelined,
        class_doubt,
        class_lost_calls,
        /// The odds against it by the flow's trust, and the share of the process's calls that are wrong by that.
        distrust,
        process_distrust,
    }
}

signs! {
    /// What the request's links add to its own signs.
    WholeSigns {
        /// The odds against its least sure link.
        least_link,
        /// Of its links together.
        all_doubt,
        dead_end_ambiguity,
        /// The process's wrong and lost calls, for each request. Each is one that a request lacks, however sure it is of its own.
        strays,
        /// Those beyond what its method's requests doubt or miss. A plan that lacks a step altogether feels no doubt.
        unfelt_strays,
        /// How many calls it has fewer than its method's mean, of classes that are in doubt.
        shortfall,
        /// The expected number of its links that are wrong.
        all_links,
        /// The mean of `missed_calls` in its method.
        method_missed_calls,
        /// It has a call or a response. One with neither may not have been read yet.
        served,
        /// The mean number of calls in its method, and of those that were pipelined and name no request.
        method_length,
        method_buffered_calls,
        /// The same for each request of the process.
        buffered_calls,
    }
}
