//! The clocks in which a gift's expiry passes from one process to the next.
//!
//! The time since the machine has booted is exact, but only a process of the same boot shares it. Any other uses the wall
//! clock. A token has that clock's own reading, without the state directory's high-water mark: the mark stops the
//! directory's clock while no process runs, so each restart would add to the lifetime.

use std::time::Duration;

use super::log::WallTime;
use crate::Time;

/// Tells the boots of all machines apart.
pub(super) type BootTag = [u8; 4];

/// The driver's latest readings, each with the node's clock at that instant.
#[derive(Clone, Copy, Default)]
pub(in crate::rpc) struct MachineClocks {
    pub(super) wall_clock: (Time, WallTime),
    /// Absent if the platform cannot identify its boot.
    pub(super) boot_clock: Option<(BootTag, (Time, Duration))>,
}

impl MachineClocks {
    pub(super) fn get_boot_tag(&self) -> Option<BootTag> {
        self.boot_clock.map(|(tag, _)| tag)
    }

    pub(super) fn to_wall_time(self, time: Time) -> WallTime {
        convert_time(self.wall_clock, time)
    }

    pub(super) fn to_boot_time(self, time: Time) -> Option<Duration> {
        self.boot_clock.map(|(_, reading)| convert_time(reading, time))
    }
}

fn convert_time((read_at, value): (Time, Duration), time: Time) -> Duration {
    value.saturating_add(time - read_at).saturating_sub(read_at - time)
}
