//! The `clock_step` fault: moves the wall clock of one process and leaves the machine's alone.
//!
//! Linux time namespaces do not cover `CLOCK_REALTIME`. This executable therefore defines `clock_gettime` itself, and
//! the linker binds every caller in it to that definition: the standard library, Tercet and their C dependencies.

use std::{
    ffi::c_int,
    ops::Range,
    sync::{LazyLock, OnceLock},
};

use nix::libc::{self, CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_REALTIME_COARSE, clockid_t, timespec};

use crate::plan::{NodeIndex, Plan};

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

static STEPS: OnceLock<Vec<ClockStep>> = OnceLock::new();

struct ClockStep {
    /// The readings of `CLOCK_MONOTONIC` during which the offset applies.
    period_ns: Range<i64>,
    offset_ns: i64,
}

/// Makes the wall clock of this process follow the `clock_step` faults of `node`.
/// The clock steps back when a fault ends; a fault with no `length_s` is permanent.
pub fn schedule_clock_steps(plan: &Plan, node: NodeIndex, origin_ns: i64) {
    STEPS.get_or_init(|| {
        let mut rng = plan.create_rng("clock steps", node.into());
        let faults = plan.faults.iter().filter(|fault| !fault.spec.external && fault.targets.contains(&node));
        let steps = faults.filter_map(|fault| {
            let offset_s = fault.spec.offset_s.as_ref()?.sample(&mut rng);
            let [start_ns, end_ns] = [fault.start, fault.end].map(|time| origin_ns + time.as_nanos() as i64);
            let period_ns = start_ns..if end_ns > start_ns { end_ns } else { i64::MAX };
            Some(ClockStep { period_ns, offset_ns: (offset_s * 1e9) as i64 })
        });
        steps.collect()
    });
}

type ClockFunction = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

/// Calls the C library's `clock_gettime`, and adds the current steps to a reading of the wall clock.
///
/// # Safety
///
/// `time` must be valid for writes, as for the C library's function.
#[allow(unsafe_code, reason = "no safe interface changes the wall clock of a single process")]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock_id: clockid_t, time: *mut timespec) -> c_int {
    static READ_CLOCK: LazyLock<ClockFunction> = LazyLock::new(|| {
        // SAFETY: the name is a C string, and the C library's symbol has the type `ClockFunction`.
        let function: Option<ClockFunction> =
            unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr())) };
        function.expect("the C library must be linked dynamically")
    });
    let to_nanoseconds = |time: timespec| time.tv_sec * NANOSECONDS_PER_SECOND + time.tv_nsec;
    // SAFETY: the caller guarantees that `time` is writable. It is read only after a call that cannot fail wrote it.
    unsafe {
        let (CLOCK_REALTIME | CLOCK_REALTIME_COARSE, Some(steps)) = (clock_id, STEPS.get()) else {
            return READ_CLOCK(clock_id, time);
        };
        READ_CLOCK(CLOCK_MONOTONIC, time);
        let monotonic_ns = to_nanoseconds(*time);
        let offset_ns: i64 =
            steps.iter().filter(|step| step.period_ns.contains(&monotonic_ns)).map(|step| step.offset_ns).sum();
        READ_CLOCK(clock_id, time);
        let wall_ns = to_nanoseconds(*time) + offset_ns;
        (*time).tv_sec = wall_ns.div_euclid(NANOSECONDS_PER_SECOND);
        (*time).tv_nsec = wall_ns.rem_euclid(NANOSECONDS_PER_SECOND);
    }
    0
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use rustix::time::{ClockId, clock_gettime};

    use super::*;
    use crate::plan::tests::plan_smoke;

    #[test]
    fn only_current_steps_move_the_wall_clock_of_the_process() {
        let plan = plan_smoke(&["fault=[\
            { at_s = 1, kind = 'clock_step', offset_s = { fixed = 500 }, length_s = 1 },\
            { at_s = 3, kind = 'clock_step', offset_s = { fixed = -3600 } }]"]);
        schedule_clock_steps(&plan, 0, (clock_gettime(ClockId::Monotonic).tv_sec - 10) * NANOSECONDS_PER_SECOND);
        // rustix reads the machine's clock through the vDSO, not through the C library.
        let machine_before_s = clock_gettime(ClockId::Realtime).tv_sec;
        let process_s = UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        let machine_after_s = clock_gettime(ClockId::Realtime).tv_sec;
        assert!((machine_before_s..=machine_after_s).contains(&(process_s + 3600)));
    }
}
