//! Describes the gifts that this node sends to the peer.

use super::{Exports, create_fork};
use crate::ForeignGift;
use crate::rpc::frame::ImportFrame;
use crate::rpc::holder::{DeferredGift, Offer, Recipient};
use crate::rpc::ids::{PlaceholderNumber, ReferenceNumber};
use crate::rpc::message::Descriptor;
use crate::rpc::node::Rights;
use crate::rpc::partition::HolderMessage;
use crate::rpc::session::Context;
use crate::rpc::session::dispatcher::FinishedCall;
use crate::rpc::session::export::Source;

/// A gift that this node must resolve.
pub(super) struct Placeholder {
    /// What its object inherits if this node hosts it.
    rights: Rights,
    pub is_requested: bool,
}

impl Exports {
    /// The first reference resolves the call's promise if this node hosts it. Otherwise no pipelined call runs here, and
    /// the caller sends them to the real host.
    pub(super) fn describe_result(
        &mut self,
        context: &mut Context<'_>,
        call: &mut FinishedCall,
        offers: Vec<Offer>,
        rights: &Rights,
    ) -> Vec<Descriptor> {
        let mut promise = call.promise.filter(|_| call.resolves_promise);
        let describe = |offer| match (offer, promise.take()) {
            (Offer::Fork { gift, .. }, Some(number))
                if self.table.update(context, number, |promise, context| promise.resolve(context)) == Some(true) =>
            {
                call.promise = None;
                request_local_fork(context, number, gift, rights);
                Descriptor::Promise
            }
            (offer, _) => self.describe(context, offer, rights),
        };
        offers.into_iter().map(describe).collect()
    }

    /// Turns an offer into a descriptor for the peer. An object of this node is restricted by `rights`.
    pub fn describe(&mut self, context: &mut Context<'_>, offer: Offer, rights: &Rights) -> Descriptor {
        // The recipient has a round trip and a handshake ahead of it, so the giver's calls still arrive first.
        context.link.prioritize();
        match offer {
            Offer::Certificate { certificate, is_lazy } => Descriptor::Certificate { certificate, is_lazy },
            Offer::Fork { gift, object_number } => {
                let reference = ReferenceNumber(2 * self.allocate_number() + 1);
                if let Err(error) = self.table.insert(context, reference, Source::LocalGift, None) {
                    context.tables.outbox.release_foreign_gift(gift);
                    return Descriptor::Broken(error.into());
                }
                request_local_fork(context, reference, gift, rights);
                Descriptor::Hosted { reference, object_number }
            }
            Offer::Deferred { gift, promise } => {
                let (placeholder, (promise, certificate)) =
                    (PlaceholderNumber(self.allocate_number()), promise.unzip());
                self.placeholders.insert(placeholder, Placeholder { rights: rights.clone(), is_requested: false });
                self.has_sent_placeholder = true;
                let recipient = Recipient { session: context.address(), node_id: context.peer.node_id() };
                context.tables.defer_gift(DeferredGift { gift, recipient, placeholder, promise });
                Descriptor::Placeholder { number: placeholder, certificate }
            }
            Offer::Promise => Descriptor::Promise,
            Offer::Broken(error) => Descriptor::Broken(error),
        }
    }

    pub(in crate::rpc::session) fn resolve_placeholder(
        &mut self,
        context: &mut Context<'_>,
        placeholder: PlaceholderNumber,
        offer: Offer,
    ) {
        match self.placeholders.remove(&placeholder) {
            // The recipient learns this from the callee's confirmation.
            Some(Placeholder { is_requested: false, .. }) if matches!(offer, Offer::Promise) => {}
            Some(Placeholder { rights, .. }) => {
                let descriptor = self.describe(context, offer, &rights);
                context.send(&ImportFrame::Resolve { placeholder, descriptor });
            }
            None => context.tables.discard_offer(offer),
        }
        self.placeholders.free_if_empty();
    }

    fn allocate_number(&mut self) -> u64 {
        self.number_count += 1;
        self.number_count - 1
    }
}

fn request_local_fork(context: &mut Context<'_>, number: ReferenceNumber, gift: ForeignGift, rights: &Rights) {
    let message = HolderMessage::Fork { gift: gift.gift, fork: create_fork(context, number), rights: rights.clone() };
    context.tables.outbox.post_to_holder(gift.partition, message);
}
