//! A collection that most sessions or references never use. It takes one word until it is first changed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Deref, DerefMut};

pub(crate) trait Empty: Default + 'static {
    /// Equal to the default value.
    const EMPTY: &'static Self;
}

#[derive(Default)]
pub(crate) struct LazyBox<T>(Option<Box<T>>);

impl<T> LazyBox<T> {
    pub fn is_allocated(&self) -> bool {
        self.0.is_some()
    }
}

impl<T> LazyBox<T>
where
    for<'a> &'a T: IntoIterator,
{
    pub fn free_if_empty(&mut self) {
        self.0.take_if(|collection| (&**collection).into_iter().next().is_none());
    }
}

/// These removals never allocate, and free the map with its last entry.
impl<K: Ord + Copy + 'static, V: 'static> LazyBox<BTreeMap<K, V>> {
    pub fn take_value(&mut self, key: &K) -> Option<V> {
        self.0.as_mut()?.remove(key).inspect(|_| self.free_if_empty())
    }

    pub fn pop_first_if(&mut self, is_selected: impl FnOnce(&K) -> bool) -> Option<(K, V)> {
        let key = self.keys().next().copied().filter(is_selected)?;
        Some((key, self.take_value(&key)?))
    }
}

impl<T: Ord> LazyBox<BTreeSet<T>> {
    pub fn take_element(&mut self, element: &T) -> Option<T> {
        self.0.as_mut()?.take(element).inspect(|_| self.free_if_empty())
    }
}

impl<T: Empty> Deref for LazyBox<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or(T::EMPTY)
    }
}

impl<T: Empty> DerefMut for LazyBox<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}

impl<T: 'static> Empty for Vec<T> {
    const EMPTY: &'static Self = &Self::new();
}

impl<T: 'static> Empty for VecDeque<T> {
    const EMPTY: &'static Self = &Self::new();
}

impl<T: 'static> Empty for BTreeSet<T> {
    const EMPTY: &'static Self = &Self::new();
}

impl<K: 'static, V: 'static> Empty for BTreeMap<K, V> {
    const EMPTY: &'static Self = &Self::new();
}

impl Empty for String {
    const EMPTY: &'static Self = &Self::new();
}
