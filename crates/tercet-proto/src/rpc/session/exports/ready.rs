//! The exports of a session that may have a call to start, in the order in which each traffic class serves them.

use crate::lazy_box::LazyBox;
use crate::rpc::ids::ReferenceNumber;
use crate::traffic_class::ClassQueues;
use crate::{ClassId, ClassSet};

#[derive(Default)]
pub(super) struct ReadyExports {
    /// The first export of its class. It needs no allocation.
    first: ReferenceNumber,
    /// That class, or else `first` is unused.
    first_class: ClassSet,
    later: LazyBox<ClassQueues<ReferenceNumber>>,
}

impl ReadyExports {
    #[inline]
    pub fn get_classes(&self) -> ClassSet {
        self.first_class | self.later.get_classes()
    }

    pub fn iter(&self) -> impl Iterator<Item = ReferenceNumber> {
        self.first_class.iter().map(|_| self.first).chain(self.later.iter().copied())
    }

    #[inline]
    pub fn push(&mut self, number: ReferenceNumber, class: ClassId) {
        if self.get_classes().is_empty() {
            (self.first, self.first_class) = (number, class.into());
        } else {
            self.later.push(class, number);
        }
    }

    #[inline]
    pub fn pop(&mut self, class: ClassId) -> Option<ReferenceNumber> {
        if self.first_class.contains(class) {
            self.first_class = ClassSet::EMPTY;
            return Some(self.first);
        }
        self.later.get_classes().contains(class).then(|| self.later.pop(class))?
    }

    #[cold]
    pub fn remove(&mut self, number: ReferenceNumber) {
        if self.first == number && !self.first_class.is_empty() {
            self.first_class = ClassSet::EMPTY;
        } else {
            self.later.retain(|&listed| listed != number);
        }
    }

    #[inline]
    pub fn free_if_empty(&mut self) {
        if self.later.is_allocated() && self.later.is_empty() {
            self.later = LazyBox::default();
        }
    }
}
