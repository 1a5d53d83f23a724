//! The form of a figure in JSON and in text.

use std::{fmt, time::Duration};

use serde::{Serialize, Serializer};

/// A figure that may be infinite, or not measured.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Number(pub Option<f64>);

impl Number {
    /// Returns `duration` in milliseconds.
    pub fn from_duration(duration: Option<Duration>) -> Self {
        Self(duration.map(|duration| duration.as_secs_f64() * 1e3))
    }
}

/// JSON has no infinity, so the largest finite number stands for it.
impl Serialize for Number {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.map(|value| value.min(f64::MAX)).serialize(serializer)
    }
}

/// Shows about three significant digits, and more for a share that would otherwise round to 1.
impl fmt::Display for Number {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(value) = self.0 else { return formatter.pad("not measured") };
        if value.is_infinite() {
            return formatter.pad("infinite");
        }
        let magnitude = if (0.99..1.0).contains(&value) { (1.0 - value) * 10.0 } else { value.abs() };
        let scale = 10_f64.powf((2.0 - magnitude.log10().floor()).clamp(0.0, 12.0));
        formatter.pad(&((value * scale).round() / scale).to_string())
    }
}
