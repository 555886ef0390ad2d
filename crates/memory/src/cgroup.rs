//! The memory limits of the control groups that hold this process: a container's, a pod's, or systemd's `MemoryMax`.
//!
//! A limit may be set on any ancestor of the process's own group, and then counts everything under that ancestor. So each
//! limit is paired with the usage of its own group.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use procfs_core::process::MountInfo;
use procfs_core::{FromBufRead, ProcessCGroup, ProcessCGroups};

use crate::system::field;

static GROUPS: LazyLock<Vec<Group>> = LazyLock::new(|| {
    let read = |file| read_to_string(file).unwrap_or_default();
    groups(&read("/proc/self/cgroup"), &read("/proc/self/mountinfo"))
});

/// Where one version of cgroups keeps its numbers.
struct Version {
    limit_file: &'static str,
    /// The line of `memory.stat` for anonymous memory. The page cache is left out, since the kernel takes it back.
    held_field: &'static str,
}

const V1: Version = Version { limit_file: "memory.limit_in_bytes", held_field: "total_rss " };
const V2: Version = Version { limit_file: "memory.max", held_field: "anon " };
/// Version 1 shows a group with no limit as one with a limit of nearly 2^63 bytes.
const NO_LIMIT: usize = usize::MAX / 4;

struct Group {
    dir: PathBuf,
    version: &'static Version,
}

/// In bytes.
pub struct Limit {
    pub total: usize,
    pub held: usize,
}

impl Group {
    fn limit(&self) -> Option<Limit> {
        let total = field(self.dir.join(self.version.limit_file), "").filter(|&total| total < NO_LIMIT)?;
        Some(Limit { total, held: field(self.dir.join("memory.stat"), self.version.held_field).unwrap_or(0) })
    }
}

pub fn limits() -> impl Iterator<Item = Limit> {
    GROUPS.iter().filter_map(Group::limit)
}

/// The process's own group and those of its ancestors that are mounted, from the texts of its `cgroup` and `mountinfo` files.
fn groups(cgroups: &str, mounts: &str) -> Vec<Group> {
    let Ok(ProcessCGroups(cgroups)) = ProcessCGroups::from_buf_read(cgroups.as_bytes()) else {
        return Vec::new();
    };
    let has_memory = |cgroup: &&ProcessCGroup| cgroup.controllers.iter().any(|name| name == "memory");
    let under = |mount: MountInfo| {
        let (own, version) = match mount.fs_type.as_str() {
            "cgroup" if mount.super_options.contains_key("memory") => (cgroups.iter().find(has_memory)?, &V1),
            "cgroup2" => (cgroups.iter().find(|cgroup| cgroup.hierarchy == 0)?, &V2),
            _ => return None,
        };
        // A container may have only its own part of the tree mounted.
        let path = Path::new(&own.pathname).strip_prefix(&mount.root).ok()?;
        Some(Vec::from_iter(
            path.ancestors().map(|path| Group { dir: mount.mount_point.join(path), version }),
        ))
    };
    mounts.lines().filter_map(|line| under(MountInfo::from_line(line).ok()?)).flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Each limit and its usage, for a process in `cgroups`, when the part `root` of a tree with these files is mounted.
    fn limits_of(cgroups: &str, root: &str, kind: &str, files: &[(&str, &str)]) -> Vec<(usize, usize)> {
        let dir = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let file = dir.path().join(name);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        let mounts = format!(
            "1 0 8:1 / / rw - ext4 /dev/sda rw\n2 1 0:3 {root} {} rw - {kind}\n",
            dir.path().display()
        );
        groups(cgroups, &mounts).iter().filter_map(Group::limit).map(|it| (it.total, it.held)).collect()
    }

    #[test]
    fn version_2_has_the_limits_of_a_unit_of_its_slice_and_of_a_container() {
        let files = [
            ("memory.max", "9000\n"),
            ("memory.stat", "anon 900\n"),
            ("a.slice/memory.max", "5000\n"),
            ("a.slice/memory.stat", "anon_thp 1\nanon 500\nfile 4000\n"),
            ("a.slice/b.service/memory.max", "2000\n"),
            ("a.slice/b.service/memory.stat", "anon 200\n"),
            ("a.slice/c.service/memory.max", "max\n"),
        ];
        let limits = |cgroups| limits_of(cgroups, "/", "cgroup2 cgroup2 rw", &files);
        assert_eq!(limits("0::/\n"), [(9000, 900)]);
        assert_eq!(limits("0::/a.slice/c.service\n"), [(5000, 500), (9000, 900)]);
        assert_eq!(limits("0::/a.slice/b.service/no-controller\n"), [(2000, 200), (5000, 500), (9000, 900)]);
    }

    #[test]
    fn version_1_has_the_limits_on_a_host_and_in_a_container() {
        let (cgroups, kind) = ("4:memory:/docker/c\n3:cpu,cpuacct:/other\n0::/\n", "cgroup cgroup rw,memory");
        let on_the_host = [
            ("memory.limit_in_bytes", "9223372036854771712\n"),
            ("docker/c/memory.limit_in_bytes", "3000\n"),
            ("docker/c/memory.stat", "rss 1\ntotal_rss_huge 2\ntotal_rss 300\n"),
        ];
        assert_eq!(limits_of(cgroups, "/", kind, &on_the_host), [(3000, 300)]);
        assert_eq!(limits_of(cgroups, "/", "cgroup cgroup rw,cpu", &on_the_host), []);
        let inside = [("memory.limit_in_bytes", "3000\n"), ("memory.stat", "total_rss 300\n")];
        assert_eq!(limits_of(cgroups, "/docker/c", kind, &inside), [(3000, 300)]);
    }
}
