//! Traffic classes, among which a host shares its CPU and its link by weight (`docs/classes.md`).

mod queues;
mod shares;

use std::collections::BTreeMap;

pub(crate) use self::queues::ClassQueues;
pub use self::shares::WeightedShares;
use crate::ConfigError;
use crate::wire::wire_struct;

/// The most traffic classes of a node, including the default one.
pub const MAX_CLASSES: usize = 16;
pub(crate) const MAX_CLASS_NAME_BYTES: usize = 64;
const MAX_WEIGHT: u32 = 10_000;
const DEFAULT_NAME: &str = "default";

/// The index of a class in its node's [`ClassTable`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClassId(u8);

impl ClassId {
    /// The class of the references that have no other.
    pub const DEFAULT: Self = Self(0);

    /// Returns a number below [`MAX_CLASSES`].
    #[inline]
    pub fn get_index(self) -> usize {
        usize::from(self.0) % MAX_CLASSES
    }
}

/// Some of one node's classes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::BitOr, derive_more::BitOrAssign)]
pub struct ClassSet(u16);

impl ClassSet {
    /// The set without a class.
    pub const EMPTY: Self = Self(0);

    /// Whether it has no class.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether it has at least two classes.
    #[inline]
    pub fn is_mixed(self) -> bool {
        self.0 & self.0.wrapping_sub(1) != 0
    }

    /// Whether it has `class`.
    #[inline]
    pub fn contains(self, class: ClassId) -> bool {
        self.0 & Self::from(class).0 != 0
    }

    /// Adds `class`, and returns whether it was absent.
    #[inline]
    pub fn insert(&mut self, class: ClassId) -> bool {
        let is_new = !self.contains(class);
        *self |= class.into();
        is_new
    }

    /// Returns the set without `class`.
    #[inline]
    #[must_use]
    pub fn exclude(self, class: ClassId) -> Self {
        Self(self.0 & !Self::from(class).0)
    }

    /// Returns the class with the lowest index.
    #[inline]
    pub fn first(self) -> Option<ClassId> {
        (!self.is_empty()).then(|| ClassId(self.0.trailing_zeros() as u8))
    }

    /// Returns the classes in the order of their indexes.
    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = ClassId> + Clone {
        std::iter::from_fn(move || self.first().inspect(|&class| self = self.exclude(class)))
    }
}

impl From<ClassId> for ClassSet {
    #[inline]
    fn from(class: ClassId) -> Self {
        Self(1 << class.get_index())
    }
}

impl FromIterator<ClassId> for ClassSet {
    fn from_iter<I: IntoIterator<Item = ClassId>>(classes: I) -> Self {
        classes.into_iter().fold(Self::EMPTY, |set, class| set | class.into())
    }
}

/// A hash of a class's name. Unlike a [`ClassId`], it has the same meaning under any configuration. 0 names no class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ClassTag(pub u16);

wire_struct!(ClassTag { 0 });

impl ClassTag {
    pub const NONE: Self = Self(0);

    pub fn new(name: &str) -> Self {
        let hash = blake3::hash(name.as_bytes());
        Self(u16::from_be_bytes([hash.as_bytes()[0], hash.as_bytes()[1]]).max(1))
    }
}

/// The classes of one node.
#[derive(Clone, Debug)]
pub struct ClassTable(Vec<Class>);

#[derive(Clone, Debug)]
struct Class {
    name: String,
    tag: ClassTag,
    weight: u32,
}

impl ClassTable {
    /// Validates the value of [`Config::traffic_classes`](crate::Config::traffic_classes).
    pub fn new(weights: &BTreeMap<String, u32>) -> Result<Self, ConfigError> {
        let create_error = |value, expected| ConfigError::InvalidValue { key: "traffic_classes", value, expected };
        let default = (DEFAULT_NAME, weights.get(DEFAULT_NAME).copied().unwrap_or(1));
        let others = weights.iter().map(|(name, &weight)| (name.as_str(), weight)).filter(|own| own.0 != DEFAULT_NAME);
        let mut table = Self(Vec::new());
        for (name, weight) in std::iter::once(default).chain(others) {
            let tag = ClassTag::new(name);
            if table.0.len() == MAX_CLASSES {
                let expected = format!("a table of at most {} classes besides {DEFAULT_NAME:?}", MAX_CLASSES - 1);
                return Err(create_error(format!("a table of {} classes", weights.len()), expected));
            } else if !is_valid_name(name) {
                let expected = format!("a name of 1 to {MAX_CLASS_NAME_BYTES} ASCII letters, digits, `_`, `-` or `.`");
                return Err(create_error(format!("{name:?}"), expected));
            } else if !(1..=MAX_WEIGHT).contains(&weight) {
                return Err(create_error(format!("{name} = {weight}"), format!("a weight from 1 to {MAX_WEIGHT}")));
            } else if let Some(other) = table.find_by_tag(tag) {
                let expected = format!("a name whose 16-bit hash differs from that of {:?}", table.get_name(other));
                return Err(create_error(format!("{name:?}"), expected));
            }
            table.0.push(Class { name: name.to_owned(), tag, weight });
        }
        Ok(table)
    }

    /// Whether the node has a class besides the default one.
    #[inline]
    pub fn is_enabled(&self) -> bool {
        self.0.len() > 1
    }

    /// Returns all classes.
    pub fn list_classes(&self) -> ClassSet {
        (0..self.0.len() as u8).map(ClassId).collect()
    }

    /// Returns the name of `class`.
    pub fn get_name(&self, class: ClassId) -> &str {
        &self.0[class.get_index()].name
    }

    /// Returns the weight of `class`.
    pub fn get_weight(&self, class: ClassId) -> u32 {
        self.0[class.get_index()].weight
    }

    /// Returns the class called `name`.
    pub fn find_by_name(&self, name: &str) -> Option<ClassId> {
        self.0.iter().position(|class| class.name == name).map(|index| ClassId(index as u8))
    }

    pub(crate) fn find_by_tag(&self, tag: ClassTag) -> Option<ClassId> {
        self.0.iter().position(|class| class.tag == tag).map(|index| ClassId(index as u8))
    }

    pub(crate) fn get_tag(&self, class: ClassId) -> ClassTag {
        self.0[class.get_index()].tag
    }

    pub(crate) fn list_names(&self, classes: ClassSet) -> Vec<String> {
        classes.iter().map(|class| self.get_name(class).to_owned()).collect()
    }
}

pub(crate) fn is_valid_name(name: &str) -> bool {
    (1..=MAX_CLASS_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub const BATCH: ClassId = ClassId::DEFAULT;
    pub const INTERACTIVE: ClassId = ClassId(1);

    pub fn create_table(interactive_weight: u32) -> ClassTable {
        ClassTable::new(&[("interactive".to_owned(), interactive_weight)].into()).unwrap()
    }

    #[test]
    fn refuse_an_invalid_table() {
        let colliding_name =
            (0..).map(|index| format!("c{index}")).find(|own| ClassTag::new(own) == ClassTag::new("a"));
        for (weights, expected) in [
            (vec![("a".to_owned(), 0)], "a = 0 is not a weight"),
            (vec![("default".to_owned(), 10_001)], "default = 10001 is not a weight"),
            (vec![("a b".to_owned(), 1)], "\"a b\" is not a name"),
            (vec![(String::new(), 1)], "\"\" is not a name"),
            (vec![("a".to_owned(), 1), (colliding_name.unwrap(), 1)], "differs from that of \"a\""),
            ((0..16).map(|index| (format!("c{index}"), 1)).collect(), "at most 15 classes"),
        ] {
            let message = ClassTable::new(&weights.into_iter().collect()).unwrap_err().to_string();
            assert!(message.contains("traffic_classes") && message.contains(expected), "{message}");
        }
    }
}
