//! What `reqpath` and `reqpath-agent` share: their log, and how they end.

use std::io::IsTerminal;
use std::process::ExitCode;

use tracing_subscriber::EnvFilter;

/// Takes the place of the standard macro, which panics once the terminal has closed or the log's disk is full.
macro_rules! eprintln {
    ($($text:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($text)*)));
    }};
}

/// The same for messages on standard output. Results are written with `writeln!`, and fail the command.
macro_rules! println {
    ($($text:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($text)*)));
    }};
}

pub fn run(work: impl FnOnce() -> anyhow::Result<()>) -> ExitCode {
    reqpath_access::install_crypto();
    let filter =
        EnvFilter::try_from_env("REQPATH_LOG").unwrap_or_else(|_| EnvFilter::new("warn,reqpath=info,openraft=off"));
    let coloured = std::io::stderr().is_terminal();
    // It would tell of a failed write with the standard macro.
    let log = tracing_subscriber::fmt().log_internal_errors(false);
    log.with_env_filter(filter).with_ansi(coloured).with_writer(std::io::stderr).init();
    match work() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            print_error(&error);
            ExitCode::FAILURE
        }
    }
}

fn print_error(error: &anyhow::Error) {
    eprintln!("reqpath: {}", Vec::from_iter(format!("{error:#}").split('\n').map(harmless)).join("\n"));
}

pub fn harmless(text: &str) -> String {
    let spelled =
        |letter: char| if is_harmful(letter) { letter.escape_default().collect() } else { letter.to_string() };
    text.chars().map(spelled).collect()
}

/// Control characters, the separators of lines and paragraphs, and those that turn the direction of writing.
pub fn is_harmful(letter: char) -> bool {
    letter.is_control()
        || matches!(letter, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}
