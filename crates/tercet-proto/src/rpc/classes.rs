//! How a gift gets its traffic class.
//!
//! A giver names the class inside the reference number of its certificate. The MAC covers that number, and recipients of all
//! releases pass it on unread. The host needs no message and no state before the redemption.

use std::sync::Arc;

use super::ids::ReferenceNumber;
use crate::traffic_class::{ClassTag, MAX_CLASS_NAME_BYTES, is_valid_name};
use crate::wire::wire_struct;
use crate::{ClassId, ClassSet, ClassTable, MAX_CLASSES, ReferenceError};

/// A session allocates fewer than 2^48 reference numbers.
const TAG_SHIFT: u32 = 48;

/// What a giver has decided about the traffic class of a gift.
#[derive(Clone, Debug, Default)]
pub struct GiftClasses {
    /// Replaces the class that the gift would inherit.
    selected: Option<(String, ClassTag)>,
    /// The classes that its holder may select. Only a host can list them.
    selectable: Option<Vec<String>>,
}

impl GiftClasses {
    /// Gives the gift the class `name`.
    pub fn select_class(&mut self, name: &str) {
        self.selected = Some((name.to_owned(), ClassTag::new(name)));
    }

    /// Lets the gift's holder select these classes.
    pub fn allow_classes(&mut self, names: Vec<String>) {
        self.selectable = Some(names);
    }

    pub(super) fn get_tag(&self) -> ClassTag {
        self.selected.as_ref().map_or(ClassTag::NONE, |selected| selected.1)
    }

    /// Returns the selected and the selectable classes of a gift of this node's own object.
    pub(super) fn resolve(&self, table: &ClassTable) -> Result<(Option<ClassId>, Option<ClassSet>), ReferenceError> {
        let find_class = |name: &String| {
            table.find_by_name(name).ok_or_else(|| create_error(name, table.list_names(table.list_classes())))
        };
        let selected = self.selected.as_ref().map(|(name, _)| find_class(name)).transpose()?;
        Ok((selected, self.selectable.as_ref().map(|names| names.iter().map(find_class).collect()).transpose()?))
    }

    /// Checks that a certificate can express the gift. `announced` is `None` if the host lacks the feature.
    pub(super) fn check_certificate(&self, announced: Option<&[String]>) -> Result<(), ReferenceError> {
        match (&self.selected, announced) {
            _ if self.selectable.is_some() => Err(ReferenceError::NotLocal),
            (Some((name, _)), None) => Err(ReferenceError::ClassesUnsupported(truncate_name(name))),
            (Some((name, _)), Some(names)) if !names.contains(name) => Err(create_error(name, names.to_vec())),
            _ => Ok(()),
        }
    }
}

/// The classes that a host lets its peer select, for at least one reference.
#[derive(Clone)]
pub(super) struct ClassNames(pub Vec<String>);

wire_struct!(ClassNames { 0 <= MAX_CLASSES }, ClassNames::is_valid);

impl ClassNames {
    fn is_valid(&self) -> bool {
        self.0.iter().all(|name| is_valid_name(name))
    }
}

pub(super) type AnnouncedClasses = Option<Arc<ClassNames>>;

/// A giver's reference number, with the tag of the class that it has selected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TaggedReference(u64);

wire_struct!(TaggedReference { 0 });

impl TaggedReference {
    pub fn new(number: ReferenceNumber, tag: ClassTag) -> Self {
        Self(number.0 | u64::from(tag.0) << TAG_SHIFT)
    }

    pub fn get_number(self) -> ReferenceNumber {
        ReferenceNumber(self.0 & ((1 << TAG_SHIFT) - 1))
    }

    /// Returns the selected class, if there is one.
    #[inline]
    pub fn find_class(self, table: &ClassTable) -> Result<Option<ClassId>, ReferenceError> {
        match ClassTag((self.0 >> TAG_SHIFT) as u16) {
            ClassTag::NONE => Ok(None),
            tag => table.find_by_tag(tag).map(Some).ok_or_else(|| create_error(&format!("#{:04x}", tag.0), Vec::new())),
        }
    }
}

impl From<ReferenceNumber> for TaggedReference {
    fn from(number: ReferenceNumber) -> Self {
        Self(number.0)
    }
}

/// The classes of a reference, in a form that outlasts the host's configuration.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct StoredClasses {
    pub class: ClassTag,
    pub selectable: Vec<ClassTag>,
}

wire_struct!(StoredClasses { class, selectable <= MAX_CLASSES });

pub(super) fn create_error(name: &str, selectable: Vec<String>) -> ReferenceError {
    ReferenceError::ClassNotSelectable { class: truncate_name(name), selectable }
}

fn truncate_name(name: &str) -> String {
    name[..name.floor_char_boundary(2 * MAX_CLASS_NAME_BYTES)].to_owned()
}
