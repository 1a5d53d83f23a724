//! Connects a recalled promise to the export whose later calls wait for it.

use super::{Context, Export, Exports};
use crate::rpc::ids::{CallName, ReferenceNumber};

impl Exports {
    /// Follows the arrival or the detachment of a detached call on export `number`.
    #[inline]
    pub(super) fn record_detached_call(&mut self, context: &mut Context, number: ReferenceNumber) {
        if let Some(reference) = self.get(number).and_then(Export::find_promise_caller)
            && let Some(position) = self.get(reference).map(|caller| caller.queue.next_position)
            && !context.is_loopback()
        {
            self.update_promise(context, number, |promise, _| {
                promise.record_detached_call(CallName { reference, position })
            });
        }
    }

    /// Like [`Self::update`], and stops the queue of the promise's caller if `change` has made that necessary.
    #[inline(never)]
    pub(super) fn update_promise<T>(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        change: impl FnOnce(&mut Export, &mut Context) -> T,
    ) -> Option<T> {
        let (output, stop) =
            self.update(context, number, |promise, context| (change(promise, context), promise.find_recall_stop()))?;
        if let Some(CallName { reference, position }) = stop {
            self.update(context, reference, |caller, _| caller.add_recall_stop(position, number));
        }
        Some(output)
    }
}
