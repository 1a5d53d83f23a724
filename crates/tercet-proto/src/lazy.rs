//! Lazy statics that a forked child can use.

use std::ops::Deref;

use once_cell::race::OnceBox;

/// Like `LazyLock`, but racing threads each run the initializer. A child would wait forever for its parent's thread.
#[doc(hidden)]
pub struct RacyLazy<T>(OnceBox<T>, fn() -> T);

impl<T> RacyLazy<T> {
    pub const fn new(create: fn() -> T) -> Self {
        Self(OnceBox::new(), create)
    }
}

impl<T> Deref for RacyLazy<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.0.get_or_init(|| Box::new(self.1()))
    }
}
