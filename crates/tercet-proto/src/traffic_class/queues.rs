//! One FIFO queue for each traffic class.

use std::collections::VecDeque;

use super::{ClassId, ClassSet};
use crate::lazy_box::Empty;

pub(crate) struct ClassQueues<T> {
    /// The default class needs no further allocation.
    first: VecDeque<T>,
    others: Vec<VecDeque<T>>,
    /// The classes whose queues are not empty.
    classes: ClassSet,
}

impl<T> ClassQueues<T> {
    const fn new() -> Self {
        Self { first: VecDeque::new(), others: Vec::new(), classes: ClassSet::EMPTY }
    }

    #[inline]
    pub fn get_classes(&self) -> ClassSet {
        self.classes
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    pub fn len(&self) -> usize {
        self.first.len() + self.others.iter().map(VecDeque::len).sum::<usize>()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(self.others.iter().flatten())
    }

    #[inline]
    pub fn iter_class(&self, class: ClassId) -> impl Iterator<Item = &T> {
        let queue = class.get_index().checked_sub(1).map_or(Some(&self.first), |index| self.others.get(index));
        queue.into_iter().flatten()
    }

    #[inline]
    pub fn push(&mut self, class: ClassId, item: T) {
        self.classes.insert(class);
        self.open_queue(class).push_back(item);
    }

    #[inline]
    pub fn pop(&mut self, class: ClassId) -> Option<T> {
        let queue = self.open_queue(class);
        let item = queue.pop_front();
        if queue.is_empty() {
            self.classes = self.classes.exclude(class);
        }
        item
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        let retain_class = |&class: &ClassId| {
            let queue = class.get_index().checked_sub(1).map_or(&mut self.first, |index| &mut self.others[index]);
            queue.retain(&mut is_kept);
            !queue.is_empty()
        };
        self.classes = self.classes.iter().filter(retain_class).collect();
    }

    #[inline]
    fn open_queue(&mut self, class: ClassId) -> &mut VecDeque<T> {
        let Some(index) = class.get_index().checked_sub(1) else { return &mut self.first };
        if self.others.len() <= index {
            self.others.resize_with(index + 1, VecDeque::new);
        }
        &mut self.others[index]
    }
}

impl<T> Default for ClassQueues<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T: 'static> Empty for ClassQueues<T> {
    const EMPTY: &'static Self = &Self::new();
}
