//! Keeps a panic in one process's matcher from ending the node, and then each node that replays the same batch.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use reqpath_records::Fragment;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook: whether a linker will catch this thread's panic, and carry on without the matcher that raised it.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Returns whether the work ended without a panic. If not, all that it could change must be distrusted.
pub(crate) fn contain(work: impl FnOnce()) -> bool {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.is_ok()
}

/// Takes apart the fragments from this place on that began before a failure.
pub(crate) fn unmatch(fragments: &mut Vec<Fragment>, first: usize, failed_ns: i64) {
    let spoiled: Vec<Fragment> = fragments.extract_if(first.., |it| it.head().start_ns <= failed_ns).collect();
    for fragment in spoiled {
        fragments.push(Fragment::Unmatched { span: *fragment.head() });
        if let Fragment::Request { calls, .. } = fragment {
            fragments.extend(calls.iter().map(|call| Fragment::Unmatched { span: call.span }));
        }
    }
}
