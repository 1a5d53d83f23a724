//! A node's position in the network.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ParseError;

const MAX_LOCATION_BYTES: usize = 255;

/// A node's position in the network, from the largest group to the smallest, such as `zone/rack/machine`.
///
/// The nodes of one group fetch about one copy of a blob from outside it. The default, which is the empty text, is in no
/// group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(into = "String", try_from = "String")]
pub struct Location(String);

impl Location {
    /// The most components of a location.
    pub const MAX_DEPTH: usize = 4;

    /// Returns the number of leading components that the two locations have in common.
    pub(crate) fn compute_shared_depth(&self, other: &Self) -> u8 {
        self.components().zip(other.components()).take_while(|(left, right)| left == right).count() as u8
    }

    /// Returns the names of the groups that contain this location, indexed by depth. The first is the empty one.
    pub(crate) fn list_groups(&self) -> Vec<&str> {
        let ends =
            self.0.match_indices('/').map(|(index, _)| index).chain((!self.0.is_empty()).then_some(self.0.len()));
        std::iter::once(0).chain(ends).map(|end| &self.0[..end]).collect()
    }

    fn components(&self) -> impl Iterator<Item = &str> {
        self.0.split_terminator('/')
    }
}

impl FromStr for Location {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let cause = if text.len() > MAX_LOCATION_BYTES {
            format!("it has {} bytes, and the limit is {MAX_LOCATION_BYTES}", text.len())
        } else if text.split('/').count() > Self::MAX_DEPTH {
            format!("{text:?} has more than {} components", Self::MAX_DEPTH)
        } else if !text.is_empty() && text.split('/').any(str::is_empty) {
            format!("{text:?} has an empty component")
        } else {
            return Ok(Self(text.to_owned()));
        };
        Err(ParseError(format!("invalid location: {cause}")))
    }
}

impl TryFrom<String> for Location {
    type Error = ParseError;

    fn try_from(text: String) -> Result<Self, ParseError> {
        text.parse()
    }
}

impl From<Location> for String {
    fn from(location: Location) -> Self {
        location.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_and_shared_depth_follow_whole_components() -> Result<(), ParseError> {
        let location: Location = "eu/rack1/a".parse()?;
        assert_eq!(location.list_groups(), ["", "eu", "eu/rack1", "eu/rack1/a"]);
        assert_eq!(Location::default().list_groups(), [""]);
        for (other, expected) in [("eu/rack1/a", 3), ("eu/rack12/a", 1), ("eu", 1), ("us/rack1/a", 0), ("", 0)] {
            assert_eq!(location.compute_shared_depth(&other.parse()?), expected, "other={other}");
        }
        Ok(())
    }

    #[test]
    fn malformed_locations_are_refused() {
        for text in ["/", "a/", "/a", "a//b", "a/b/c/d/e", &"a".repeat(256)] {
            assert!(text.parse::<Location>().is_err(), "text={text}");
        }
    }
}
