//! Describes the gifts that this node sends to the peer.

use std::sync::Arc;

use super::{Context, Exports};
use crate::rpc::call_queue::IncomingCall;
use crate::rpc::frame::ImportFrame;
use crate::rpc::gift::FencedGift;
use crate::rpc::holder::operations::gifts;
use crate::rpc::holder::{DeferredGift, Offer, Recipient};
use crate::rpc::ids::{PlaceholderNumber, ReferenceNumber};
use crate::rpc::message::Descriptor;
use crate::rpc::node::Object;
use crate::rpc::rights::Rights;
use crate::rpc::session::export::{Export, Source};
use crate::rpc::session::imports;
use crate::rpc::session::issuing::register_issuer;
use crate::rpc::tables::HolderMessage;
use crate::{ForeignGift, ReferenceError, ReferenceId};

/// A gift that this node must resolve.
pub(super) struct Placeholder {
    /// What its object inherits if this node hosts it.
    rights: Rights,
    is_requested: bool,
}

impl Exports {
    /// In the loopback session: creates the first reference to `object`.
    pub fn host_object(&mut self, context: &mut Context, object: Arc<Object>) -> ReferenceId {
        let (id, number) = imports::insert_local(context, object.get_number());
        let export = self.insert(context, number, Source::LocalGift, None);
        export.expect("the loopback session has no limits").set_object(object);
        register_issuer(context);
        id
    }

    /// In the loopback session: orders the new reference `id` like `gift`, although it names another object.
    pub fn order_behind_gift(
        &mut self,
        context: &mut Context,
        id: ReferenceId,
        gift: &FencedGift,
    ) -> Result<(), ReferenceError> {
        let parent_number = gifts::find_local_route(context.tables, gift)?.number;
        let number = context.tables.references[id].route.ok_or(ReferenceError::NotLocal)?.number;
        let [address, fork] = [parent_number, number].map(|number| context.create_export_address(number));
        let delay_fork = |parent: &mut Export, _: &mut Context| match parent.drops.affects(gift.fence) {
            true => Err(ReferenceError::CallDropped),
            false => Ok(parent.delay_fork(address, fork, gift.fence)),
        };
        if let Some(parent) = self.update(context, parent_number, delay_fork).ok_or(ReferenceError::NotLocal)?? {
            self.update(context, number, |export, _| export.wait_for_parent(parent));
        }
        Ok(())
    }

    /// The first reference resolves the call's promise if this node hosts it. Otherwise no pipelined call runs here, and
    /// the caller sends them to the real host.
    pub(super) fn describe_result(
        &mut self,
        context: &mut Context,
        call: &mut IncomingCall,
        offers: Vec<Offer>,
        rights: &Rights,
    ) -> Vec<Descriptor> {
        let mut promise = call.promise.filter(|_| call.resolves_promise);
        let describe = |offer| match (offer, promise.take()) {
            (Offer::Fork { gift, .. }, Some(number))
                if self.update_promise(context, number, |promise, context| promise.resolve_promise(context))
                    == Some(true) =>
            {
                call.promise = None;
                request_local_fork(context, number, *gift, rights);
                Descriptor::Promise
            }
            (offer, Some(number)) if self.get(number).is_some_and(Export::is_promise) => {
                call.promise = None;
                self.update_promise(context, number, Export::recall_calls);
                self.describe(context, offer, rights)
            }
            (offer, _) => self.describe(context, offer, rights),
        };
        offers.into_iter().map(describe).collect()
    }

    /// Turns an offer into a descriptor for the peer. An object of this node is restricted by `rights`.
    pub fn describe(&mut self, context: &mut Context, offer: Offer, rights: &Rights) -> Descriptor {
        if context.peer.is_ended() {
            context.tables.outbox.discard_offer(offer);
            return Descriptor::Broken(ReferenceError::PipelineFailed);
        }
        // The recipient has a round trip and a handshake ahead of it, so the giver's calls still arrive first.
        context.link.prioritize();
        match offer {
            Offer::Ready(descriptor) => descriptor,
            Offer::Fork { gift, object_number } => {
                let reference = ReferenceNumber(2 * self.allocate_number() + 1);
                if let Err(error) = self.insert(context, reference, Source::LocalGift, None) {
                    context.tables.outbox.release_foreign_gift(*gift);
                    return Descriptor::Broken(error.into());
                }
                request_local_fork(context, reference, *gift, rights);
                Descriptor::Hosted { reference, object_number }
            }
            Offer::Deferred { gift, promise } => {
                let (placeholder, (promise, certificate)) =
                    (PlaceholderNumber(self.allocate_number()), promise.unzip());
                self.placeholders.insert(placeholder, Placeholder { rights: rights.clone(), is_requested: false });
                self.has_sent_placeholder = true;
                let recipient = Recipient { session: context.address(), node_id: context.peer.node_id };
                gifts::defer_gift(
                    context.tables,
                    gift.partition,
                    DeferredGift { gift: gift.gift, recipient, placeholder, promise },
                );
                Descriptor::Placeholder { number: placeholder, certificate }
            }
        }
    }

    pub fn resolve_placeholder(&mut self, context: &mut Context, placeholder: PlaceholderNumber, offer: Offer) {
        match self.placeholders.take_value(&placeholder) {
            // The recipient learns this from the callee's confirmation.
            Some(Placeholder { is_requested: false, .. }) if matches!(offer, Offer::Ready(Descriptor::Promise)) => {}
            Some(Placeholder { rights, .. }) => {
                let descriptor = self.describe(context, offer, &rights);
                // The number of placeholders bounds these frames.
                context.send_data(&ImportFrame::Resolve { placeholder, descriptor });
                context.peer.require_delivery(&context.link);
            }
            None => context.tables.outbox.discard_offer(offer),
        }
    }

    pub fn request_resolution(&mut self, context: &mut Context, placeholder: PlaceholderNumber) {
        match self.placeholders.take_value(&placeholder) {
            Some(pending) => drop(self.placeholders.insert(placeholder, Placeholder { is_requested: true, ..pending })),
            // The peer ignores this if another `Resolve` is under way.
            None => drop(context.send(&ImportFrame::Resolve { placeholder, descriptor: Descriptor::Promise })),
        }
    }

    fn allocate_number(&mut self) -> u64 {
        self.number_count += 1;
        self.number_count - 1
    }
}

fn request_local_fork(context: &mut Context, number: ReferenceNumber, gift: ForeignGift, rights: &Rights) {
    let message = HolderMessage::Fork(gift.gift, context.create_fork(number), rights.clone());
    context.tables.outbox.post_to_holder(gift.partition, message);
}
