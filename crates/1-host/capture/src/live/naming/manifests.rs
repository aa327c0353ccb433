//! An image keeps its app in a folder such as `/app`, where only the app's manifest says what it is.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use super::paths::{is_plain, is_vague};

const FILE_BYTES_MAX: u64 = 256 << 10;

/// The file is another program's, and may be huge or a pipe.
pub(super) fn read_small(path: &Path) -> Option<String> {
    path.is_file().then_some(())?;
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok()?;
    std::io::read_to_string(file.take(FILE_BYTES_MAX)).ok()
}

/// From npm's `package.json`, or the manifest of an unpacked Java archive.
pub(super) fn name_in(folder: &Path) -> Option<String> {
    #[derive(serde::Deserialize)]
    struct Package {
        name: String,
    }
    let of_package = || serde_json::from_str::<Package>(&read_small(&folder.join("package.json"))?).ok();
    let of_archive = || {
        let manifest = read_small(&folder.join("META-INF/MANIFEST.MF"))?;
        manifest.lines().find_map(|line| line.strip_prefix("Implementation-Title: ")).map(str::to_owned)
    };
    let name = of_package().map(|package| package.name).or_else(of_archive)?;
    name.trim().rsplit('/').next().filter(|name| is_plain(name) && !is_vague(name)).map(str::to_owned)
}
