//! The names in an interface, by which mistakes are caught before the first call.

use crate::{Grant, ReferenceError};

/// The most that the confirmation of a lookup carries.
const MAX_SENT_BYTES: usize = 512;
/// Takes the place of the methods of an interface whose summary is too long to send.
const ANY_METHOD: &str = "*";

/// The name of an interface and then the names of its methods, one on each line.
#[derive(Clone, Copy)]
pub(crate) struct InterfaceSummary<'a>(pub &'a str);

impl<'a> InterfaceSummary<'a> {
    pub(crate) fn name(self) -> &'a str {
        self.0.lines().next().unwrap_or_default()
    }

    pub(crate) fn has_method(self, name: &str) -> bool {
        self.methods().any(|method| method == name)
    }

    /// Returns a shorter summary to send, if this one is too long.
    pub(crate) fn abbreviate(self) -> Option<String> {
        (self.0.len() > MAX_SENT_BYTES).then(|| format!("{:.100}\n{ANY_METHOD}", self.name()))
    }

    /// Fails if no call could succeed. A stricter rule would forbid renaming a trait or adding a method during a
    /// rolling upgrade.
    pub(crate) fn check_compatibility(self, actual: InterfaceSummary<'_>) -> Result<(), ReferenceError> {
        if self.is_unknown() || actual.is_unknown() || self.methods().any(|method| actual.has_method(method)) {
            return Ok(());
        }
        Err(ReferenceError::InterfaceMismatch { expected: self.name().into(), actual: actual.name().into() })
    }

    pub(crate) fn check_grant(self, grant: &Grant) -> Result<(), ReferenceError> {
        let is_known = |method: &str| method == crate::dynamic::DESCRIBE_METHOD || self.has_method(method);
        match grant.allowed_methods().into_iter().flatten().find(|method| !is_known(method)) {
            Some(method) if !self.is_unknown() => {
                Err(ReferenceError::UnknownGrantMethod { interface: self.name().into(), method: method.into() })
            }
            _ => Ok(()),
        }
    }

    fn is_unknown(self) -> bool {
        self.methods().next().is_none_or(|method| method == ANY_METHOD)
    }

    fn methods(self) -> impl Iterator<Item = &'a str> {
        self.0.lines().skip(1)
    }
}
