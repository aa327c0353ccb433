//! The signs that a link or a request is wrong.

use crate::rating::signs;

#[cfg(feature = "signs")]
pub const SIGN_NAMES: [&[&str]; 4] = [ProcessSigns::NAMES, RequestSigns::NAMES, WholeSigns::NAMES, LinkSigns::NAMES];

signs! {
    ProcessSigns {
        youth,
        /// Open requests with no call out, which can pass for those ahead of them.
        backlog,
        unwanted_calls,
        /// For each request: calls given no parent, though their class mostly has one.
        leftovers,
        ambiguity,
        full_pool,
        exhaustion,
        /// The fewer calls start within a typical gap, the more of the errors come from what the model lacks.
        sharpness,
    }
}

signs! {
    /// They bear on the request and on each of its links. A move's *weakness* is the log of how much likelier chance makes
    /// its message than the plan does: a weak path fits no better than the same path shifted to a neighbour's calls.
    RequestSigns {
        /// Its calls, and the negative of that: a long path can slip anywhere, and a short one proves little.
        length,
        shortness,
        empty,
        /// The odds against its least believed link.
        worst_doubt,
        worst_weakness,
        response_weakness,
        /// The belief that it has in calls that went elsewhere.
        missed_calls,
        /// The greatest odds that one of its calls was traded.
        worst_swap,
        /// Kinds of call that its method makes once, and that it lacks or has twice.
        misfits,
        surprise,
        /// The belief that its path did not fit in the beam.
        lost_path,
        unsearched,
        /// The process's calls that began while it was open.
        exposure,
        /// Of its method's recent requests.
        method_youth,
        method_doubt,
        method_weakness,
        method_lost_paths,
        method_misfits,
        method_leftovers,
    }
}

signs! {
    LinkSigns {
        /// The odds against it by the search's own beliefs, and by those of the other requests alone.
        doubt,
        rivalry,
        /// The odds that it lies in a run of calls which two requests have traded.
        swap,
        /// No path holds the call. It was linked by its name, or by a guess.
        off_path,
        unusual_step,
        weakness,
        /// Its return sets off nothing, or sets it off weakly, so that the rest of the path does not vouch for it.
        dead_end,
        next_weakness,
        /// No exact evidence names the request.
        unwitnessed,
        /// It was linked itself, and not folded into a run.
        unfolded,
        /// Of the recent calls of its class: those in doubt, that two requests insist on, and that none wants. A shifted run
        /// leaves one of each of the last two at its ends.
        class_doubt,
        class_contested,
        class_unwanted,
    }
}

signs! {
    /// What the request's rated links add to its own signs.
    WholeSigns {
        /// The odds against its least sure link.
        least_link,
        /// The odds against the one path that has its calls. If none has, as when like calls leave together, its least believed link.
        path,
        pathless,
        /// The belief that other requests have in its calls.
        rivals,
    }
}
