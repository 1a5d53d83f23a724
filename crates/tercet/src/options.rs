//! The options of a node that apply to its calls and handlers.

use std::sync::Arc;
use std::time::Duration;

use tercet_proto::MAX_NAME_BYTES;

use crate::{ConfigError, Interceptor};

#[derive(Clone, Debug, Default)]
pub(crate) struct Options {
    pub name: Option<String>,
    pub interceptors: Vec<Arc<dyn Interceptor>>,
    pub metrics_interval: Option<Duration>,
}

impl Options {
    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let reject = |key, value, expected| Err(ConfigError::InvalidValue { key, value, expected });
        if self.metrics_interval == Some(Duration::ZERO) {
            return reject("metrics_interval", "0s".into(), "positive".into());
        }
        match &self.name {
            Some(name) if !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) => {
                reject("name", format!("{name:?}"), format!("1 to {MAX_NAME_BYTES} bytes without control characters"))
            }
            _ => Ok(()),
        }
    }
}
