//! What a machine can tell about the time.

use convoy_core::Millis;

pub trait MachineClock: Send + Sync {
    /// The wall clock, which may be wrong and may jump.
    fn wall_ms(&self) -> Millis;

    /// The time since the machine booted, with any for which it was suspended. Nobody can set it.
    fn boot_ms(&self) -> Millis;

    /// Names this boot, if the machine can. Processes with the same name have the same boot clock.
    fn boot_id(&self) -> Option<String>;

    /// The time, if a time service has told the kernel that it is right to within this much.
    fn synchronized_ms(&self, error_ms_max: Millis) -> Option<Millis>;
}

pub struct SystemClock;

impl MachineClock for SystemClock {
    fn wall_ms(&self) -> Millis {
        jiff::Timestamp::now().as_millisecond()
    }

    /// It goes through the C library as the wall clock does, so that a test can move both.
    fn boot_ms(&self) -> Millis {
        #[cfg(target_os = "linux")]
        let clock = libc::CLOCK_BOOTTIME;
        // On macOS this one counts sleep.
        #[cfg(not(target_os = "linux"))]
        let clock = libc::CLOCK_MONOTONIC;
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call writes only to `time`.
        #[allow(unsafe_code)]
        let outcome = unsafe { libc::clock_gettime(clock, &raw mut time) };
        assert_eq!(outcome, 0, "the kernel has no boot clock");
        time.tv_sec as Millis * 1_000 + time.tv_nsec as Millis / 1_000_000
    }

    fn boot_id(&self) -> Option<String> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        // A container may have a time namespace, which shifts the boot clock.
        Some(boot + &std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default())
    }

    /// The flag `STA_UNSYNC` is no guide, since chrony leaves it set unless it has `rtcsync`. The
    /// kernel raises the maximum error to 16 s at a boot and whenever the clock is set.
    #[cfg(target_os = "linux")]
    fn synchronized_ms(&self, error_ms_max: Millis) -> Option<Millis> {
        // SAFETY: `timex` holds only integers. With `modes` 0 the call only fills it in.
        #[allow(unsafe_code)]
        let (outcome, kernel) = unsafe {
            let mut kernel: libc::timex = std::mem::zeroed();
            (libc::adjtimex(&raw mut kernel), kernel)
        };
        let a_ms = if kernel.status & libc::STA_NANO == 0 { 1_000 } else { 1_000_000 };
        let time_ms = kernel.time.tv_sec as Millis * 1_000 + kernel.time.tv_usec as Millis / a_ms;
        (outcome >= 0 && kernel.maxerror as Millis <= error_ms_max * 1_000).then_some(time_ms)
    }

    #[cfg(not(target_os = "linux"))]
    fn synchronized_ms(&self, _: Millis) -> Option<Millis> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_gives_the_wall_clocks_time_and_only_within_the_error_asked_for() {
        let before_ms = SystemClock.wall_ms();
        // No kernel admits to more than 16 s, but a sandbox may refuse the call.
        if let Some(time_ms) = SystemClock.synchronized_ms(16_000) {
            assert!((before_ms..=SystemClock.wall_ms()).contains(&time_ms));
        }
        assert_eq!(SystemClock.synchronized_ms(-1), None);
    }
}
