//! Restrictions that a giver puts on a gift.

use std::fmt;
use std::time::Duration;

use crate::wire::{Malformed, Wire, decode_list};
use crate::{Limit, LimitError, RejectReason};

/// The method names of a grant must fit the first datagram of a handshake.
const MAX_GRANT_BYTES: usize = 448;

/// Restrictions on a gift. The host enforces them, also on onward gifts and on the references that
/// it returns through the gift. A grant never widens the giver's own rights.
///
/// ```
/// # use std::time::Duration;
/// # use tercet_proto::Grant;
/// let read_only = Grant::new().methods(["get"]).lifetime(Duration::from_secs(600)).no_onward_gifts();
/// assert!(read_only.check_method("put").is_err());
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[must_use]
pub struct Grant {
    lifetime: Option<Duration>,
    methods: Option<MethodNames>,
    forbids_onward_gifts: bool,
}

impl Grant {
    /// Creates a grant without restrictions.
    pub fn new() -> Self {
        Self::default()
    }

    /// Ends the gift `lifetime` after it is made, instead of after the giver's `gift_lifetime`.
    pub fn lifetime(self, lifetime: Duration) -> Self {
        Self { lifetime: Some(lifetime), ..self }
    }

    /// Allows only the named methods. The names may total 448 bytes, counting one more for each.
    pub fn methods(self, names: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self { methods: Some(names.into_iter().collect()), ..self }
    }

    /// Forbids passing the gift to any node other than its holder and its host.
    pub fn no_onward_gifts(self) -> Self {
        Self { forbids_onward_gifts: true, ..self }
    }

    /// Returns the lifetime, if it is restricted.
    pub fn max_lifetime(&self) -> Option<Duration> {
        self.lifetime
    }

    /// Returns the allowed methods, if they are restricted.
    pub fn allowed_methods(&self) -> Option<impl Iterator<Item = &str>> {
        self.methods.as_ref().map(MethodNames::iter)
    }

    /// Returns whether the gift can be passed on.
    pub fn allows_onward_gifts(&self) -> bool {
        !self.forbids_onward_gifts
    }

    /// Returns a grant with the restrictions of both `self` and `other`.
    pub fn intersect(&self, other: &Self) -> Self {
        let methods = match (&self.methods, &other.methods) {
            (Some(left), Some(right)) => Some(left.iter().filter(|name| right.contains(name)).collect()),
            (left, right) => left.as_ref().or(right.as_ref()).cloned(),
        };
        Self {
            lifetime: self.lifetime.into_iter().chain(other.lifetime).min(),
            methods,
            forbids_onward_gifts: self.forbids_onward_gifts || other.forbids_onward_gifts,
        }
    }

    /// Checks that the grant allows `method`.
    #[inline]
    pub fn check_method(&self, method: &str) -> Result<(), RejectReason> {
        match &self.methods {
            Some(names) if !names.contains(method) => Err(RejectReason::NotGranted {
                method: method.to_owned(),
                granted: names.iter().map(str::to_owned).collect(),
            }),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_size(&self) -> Result<(), LimitError> {
        let names = self.allowed_methods().into_iter().flatten();
        Limit::GrantBytes.check(names.map(|name| name.len() + 1).sum(), MAX_GRANT_BYTES)
    }
}

/// Encoded names in one buffer, since a host keeps a grant for each reference.
#[derive(Clone, PartialEq, Eq)]
struct MethodNames(Box<[u8]>);

impl MethodNames {
    fn iter(&self) -> impl Iterator<Item = &str> {
        let mut input = &self.0[..];
        std::iter::from_fn(move || Wire::decode(&mut input).ok())
    }

    fn contains(&self, method: &str) -> bool {
        self.iter().any(|name| name == method)
    }
}

impl<T: AsRef<str>> FromIterator<T> for MethodNames {
    fn from_iter<I: IntoIterator<Item = T>>(names: I) -> Self {
        let mut bytes = Vec::new();
        names.into_iter().for_each(|name| name.as_ref().encode(&mut bytes));
        Self(bytes.into())
    }
}

impl fmt::Debug for MethodNames {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl Wire<'_> for Grant {
    fn encode(&self, output: &mut Vec<u8>) {
        self.lifetime.encode(output);
        self.allowed_methods().map(Vec::from_iter).encode(output);
        self.forbids_onward_gifts.encode(output);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let lifetime = Wire::decode(input)?;
        let methods = bool::decode(input)?.then(|| decode_list::<&str>(input, MAX_GRANT_BYTES)).transpose()?;
        let methods = methods.map(MethodNames::from_iter);
        let grant = Self { lifetime, methods, forbids_onward_gifts: Wire::decode(input)? };
        grant.check_size().map(|()| grant).map_err(|_| Malformed)
    }
}
