//! Progress bars on standard error, drawn only if that is a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub(crate) fn bar(stage: &'static str, length: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{prefix:>14} {wide_bar} {percent:>3}% {eta:>4}").expect("it is well formed");
    ProgressBar::new(length).with_style(style).with_prefix(stage).with_finish(ProgressFinish::AndClear)
}
