//! The memory limit of the control group that this process is in, as a container or a systemd unit sets it.

use std::fs;
use std::path::Path;

pub fn memory_bytes_max() -> Option<u64> {
    tightest(&fs::read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// The lowest limit from the group up to the root. A container may see only its own group, as the root.
fn tightest(memberships: &str, mount: &Path) -> Option<u64> {
    let limits = memberships.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            "memory" => (mount.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit =
            |group| fs::read_to_string(root.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(limit).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_units_limit_counts_and_so_does_its_slices() {
        let mount = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("system.slice/memory.max", "4000\n"),
            ("system.slice/convoy.service/memory.max", "3000\n"),
            ("system.slice/free.service/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = mount.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let limit = |memberships| tightest(memberships, mount.path());
        assert_eq!(limit("0::/system.slice/convoy.service\n"), Some(3000));
        assert_eq!(limit("0::/system.slice/free.service\n"), Some(4000));
        assert_eq!(limit("5:cpu,cpuacct:/docker/1f\n4:memory:/docker/1f\n0::/\n"), Some(2000));
        assert_eq!(limit("0::/user.slice\n"), None);
    }
}
