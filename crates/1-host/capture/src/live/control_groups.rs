//! Finds the folder of a process's control group, among the agent's own mounts. A process's view of it could be any file.
//!
//! In a cgroup namespace the kernel names every group, and every mount's root, from the namespace's root: another pod
//! is `/../../pod-b/app`, and a mount of the whole hierarchy `/../../..`. The names that `..` hides are those of the
//! agent's own ancestors, which it learns by finding itself in that mount.

use std::path::{Component, Path, PathBuf};

use procfs::ProcessCGroup;
use procfs::process::{MountInfo, Process};

/// Those that are read. Version 2 has one hierarchy, with no controller to its name.
const CONTROLLERS: [Option<&str>; 2] = [Some("cpu"), None];

#[derive(Default)]
pub(super) struct Mounts(Vec<Mount>);

struct Mount {
    controller: Option<&'static str>,
    /// The groups of its root, as the kernel names them, after any `..`.
    root: PathBuf,
    /// The folder of the group that no `..` leads to, of the one that one leads to, and so on up to the mount's root.
    folders: Vec<Option<PathBuf>>,
}

/// How many steps a group's name goes up, and its way down from there.
fn ups_and_rest(name: &str) -> (usize, PathBuf) {
    let parts = || Path::new(name).components();
    let down = parts().filter(|it| matches!(it, Component::Normal(_)));
    (parts().filter(|it| *it == Component::ParentDir).count(), down.collect())
}

fn name_in<'a>(groups: &'a [ProcessCGroup], controller: Option<&str>) -> Option<&'a str> {
    let is_it = |group: &&ProcessCGroup| match controller {
        Some(controller) => group.controllers.iter().any(|it| it == controller),
        None => group.hierarchy == 0,
    };
    groups.iter().find(is_it).map(|group| group.pathname.as_str())
}

/// The folder, so many levels down, whose group at `below` holds the process.
fn find_holder(folder: &Path, levels: usize, below: &Path, pid: &str) -> Option<PathBuf> {
    if levels == 0 {
        let pids = std::fs::read_to_string(folder.join(below).join("cgroup.procs")).ok()?;
        return pids.lines().any(|it| it == pid).then(|| folder.into());
    }
    let mut children = folder.read_dir().ok()?.flatten().filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    children.find_map(|child| find_holder(&child.path(), levels - 1, below, pid))
}

impl Mounts {
    pub fn own() -> Self {
        let read = |own: Process| Ok(Mounts::new(&own.mountinfo()?.0, &own.cgroups()?.0, own.pid));
        Process::myself().and_then(read).unwrap_or_default()
    }

    fn new(mounts: &[MountInfo], own_groups: &[ProcessCGroup], own_pid: i32) -> Self {
        let mount = |info: &MountInfo| {
            let controller = CONTROLLERS.into_iter().find(|controller| match controller {
                Some(controller) => info.fs_type == "cgroup" && info.super_options.contains_key(*controller),
                None => info.fs_type == "cgroup2",
            })?;
            let ((ups, root), (own_ups, own)) =
                (ups_and_rest(&info.root), ups_and_rest(name_in(own_groups, controller)?));
            let mut folders = vec![None; ups];
            if own_ups < ups
                && root.as_os_str().is_empty()
                && let Some(holder) = find_holder(&info.mount_point, ups - own_ups, &own, &own_pid.to_string())
            {
                folders[own_ups..]
                    .iter_mut()
                    .zip(holder.ancestors())
                    .for_each(|(it, folder)| *it = Some(folder.into()));
            }
            folders.push(Some(info.mount_point.clone()));
            Some(Mount { controller, root, folders })
        };
        Mounts(mounts.iter().filter_map(mount).collect())
    }

    /// `groups` are the process's. `None` if no mount reaches its group.
    pub fn folder_of(&self, groups: &[ProcessCGroup], controller: Option<&str>) -> Option<PathBuf> {
        let (ups, rest) = ups_and_rest(name_in(groups, controller)?);
        let within = |mount: &Mount| Some(mount.folders.get(ups)?.as_ref()?.join(rest.strip_prefix(&mount.root).ok()?));
        // A later mount may hide an earlier one.
        self.0.iter().rev().filter(|it| it.controller == controller).filter_map(within).find(|it| it.is_dir())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The agent is process 7. Each mount is the name of its root, and that root's place in the hierarchy.
    fn folder(is_unified: bool, mounts: &[(&str, &str)], own: &str, other: &str) -> Option<String> {
        let hierarchy = tempfile::tempdir().unwrap();
        for (group, pids) in [("pods/a/agent", "7\n"), ("pods/b/app", "77\n"), ("jobs/b/app", ""), ("system/db", "9\n")]
        {
            std::fs::create_dir_all(hierarchy.path().join(group)).unwrap();
            std::fs::write(hierarchy.path().join(group).join("cgroup.procs"), pids).unwrap();
        }
        let kind = if is_unified { "cgroup2 cgroup2 rw" } else { "cgroup cgroup rw,cpu,cpuacct" };
        let mount = |(root, place): &(&str, &str)| {
            MountInfo::from_line(&format!("2 1 0:9 {root} {} ro - {kind}", hierarchy.path().join(place).display()))
                .unwrap()
        };
        let controller = (!is_unified).then_some("cpu");
        let groups = |name: &str| {
            let controllers = controller.into_iter().map(String::from).collect();
            [ProcessCGroup { hierarchy: u32::from(!is_unified), controllers, pathname: name.into() }]
        };
        let mounts = Mounts::new(&Vec::from_iter(mounts.iter().map(mount)), &groups(own), 7);
        let found = mounts.folder_of(&groups(other), controller)?;
        Some(found.strip_prefix(&hierarchy).unwrap().to_str().unwrap().into())
    }

    #[test]
    fn a_group_is_found_from_the_host_and_from_a_container_that_mounts_the_whole_hierarchy() {
        for is_unified in [false, true] {
            let find = |mounts: &[_], own, other| folder(is_unified, mounts, own, other);
            assert_eq!(find(&[("/", "")], "/pods/a/agent", "/pods/b/app").unwrap(), "pods/b/app");

            let (own, whole) = (("/", "pods/a/agent"), ("/../../..", ""));
            assert_eq!(find(&[own, whole], "/", "/../../b/app").unwrap(), "pods/b/app");
            assert_eq!(find(&[whole, own], "/", "/../../../system/db").unwrap(), "system/db");
            assert_eq!(find(&[own], "/", "/../../b/app"), None);

            let own_without_namespace = ("/pods/a/agent", "pods/a/agent");
            assert_eq!(
                find(&[("/", ""), own_without_namespace], "/pods/a/agent", "/pods/b/app").unwrap(),
                "pods/b/app"
            );
            assert_eq!(find(&[own_without_namespace], "/pods/a/agent", "/"), None);
        }
    }
}
