//! What exports hold. A session's totals are updated with the difference that each operation makes.

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(in crate::rpc) struct Usage {
    /// The charges of the calls that are queued or running.
    pub charged_bytes: usize,
    /// The part of `charged_bytes` that has not arrived.
    pub missing_bytes: usize,
    pub queued_count: usize,
    pub running_count: usize,
    /// The dropped calls that await a `Decide`.
    pub undecided_count: usize,
    pub unreleased_count: usize,
    /// The working references that derive from a certificate.
    pub gift_count: usize,
}

impl Usage {
    pub fn call_count(&self) -> usize {
        self.queued_count + self.running_count
    }

    /// Updates a total after one of its parts changed from `before` to `after`.
    #[inline]
    pub fn replace(&mut self, before: Self, after: Self) {
        self.charged_bytes = self.charged_bytes + after.charged_bytes - before.charged_bytes;
        self.missing_bytes = self.missing_bytes + after.missing_bytes - before.missing_bytes;
        self.queued_count = self.queued_count + after.queued_count - before.queued_count;
        self.running_count = self.running_count + after.running_count - before.running_count;
        self.undecided_count = self.undecided_count + after.undecided_count - before.undecided_count;
        self.unreleased_count = self.unreleased_count + after.unreleased_count - before.unreleased_count;
        self.gift_count = self.gift_count + after.gift_count - before.gift_count;
    }
}
