//! The interface that the nodes call, and its handlers.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet::*;
use tokio::time::sleep;

use crate::attachments::{create_attachments, receive_attachments};
use crate::calls::{make_burst, make_call_with_id};
use crate::process::*;
use crate::references::{Held, choose_reference, create_gift};
use crate::release;

/// Fails to encode if it is 1, and to decode if it is 2.
#[derive(Default)]
pub struct Poison(pub u8);

impl Serialize for Poison {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0 == 1 { Err(serde::ser::Error::custom("poison")) } else { serializer.serialize_u8(self.0) }
    }
}

impl<'de> Deserialize<'de> for Poison {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if u8::deserialize(deserializer)? == 2 { Err(serde::de::Error::custom("poison")) } else { Ok(Self(0)) }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Attachments {
    pub payload: Bytes,
    pub gifts: Vec<(u64, TargetRef)>,
    pub streams: Vec<(u64, ByteStream)>,
    pub messages: Option<(u64, MessageStream<(u64, Bytes)>)>,
    pub certificate: Option<(u64, String)>,
    /// Release 0.3.0 has no `BlobRef`, and only passes these on.
    pub blobs: Vec<(u64, Reference)>,
    pub poison: Poison,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    pub sleep_us: u64,
    pub panics: bool,
    /// The ID of the reference that `open` returns.
    pub result_id: u64,
    pub made_at: u64,
    pub attachments: Attachments,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub id: u64,
    pub object: u64,
    pub attachments: Attachments,
}

#[tercet::interface]
pub trait Target {
    async fn serial(&self, context: Context, request: Request) -> Reply;
    async fn extra(&self, context: Context, request: Request) -> Reply;
    #[concurrent]
    async fn parallel(&self, context: Context, request: Request) -> Reply;
    async fn open(&self, context: Context, request: Request) -> Result<TargetRef, Option<(u64, TargetRef)>>;
    #[concurrent]
    async fn open_parallel(&self, context: Context, request: Request) -> Result<TargetRef, Option<(u64, TargetRef)>>;
}

#[tercet::interface]
pub trait Newer {
    async fn missing(&self, request: Request) -> Reply;
}

/// One instance of an object.
pub struct Object {
    id: u64,
    instance_id: u64,
    /// A reference to an older object, which the destructor calls.
    field: Option<Held>,
}

impl Drop for Object {
    fn drop(&mut self) {
        get_globals().object_count.fetch_sub(1, SeqCst);
        record!("instance_drop", self.instance_id, read_clock());
        self.field.iter().for_each(|held| make_burst(held, 3));
    }
}

pub fn create_instance(node: &Node, id: u64) -> TargetRef {
    let instance_id = allocate_id();
    get_globals().object_count.fetch_add(1, SeqCst);
    record!("instance", instance_id, read_clock(), id);
    let field = choose_reference().filter(|held| draw("field") && held.target.object_id().is_some());
    TargetRef::new(node, Object { id, instance_id, field })
}

pub fn create_object(node: &Node) -> Held {
    let id = allocate_id();
    let (target, is_persistent) = release::host_object(node, id, create_instance(node, id));
    record!("object", id, target.object_id().map(|id| id.to_string()), is_persistent);
    Held::new(id, target)
}

/// Records the end of a handler, also after a panic.
pub struct Execution(u64, Context);

impl Drop for Execution {
    fn drop(&mut self) {
        record!("finish", self.0, read_clock(), self.1.is_cancelled());
    }
}

impl Object {
    async fn start_handler(&self, context: &Context, request: Request, is_concurrent: bool) -> Execution {
        record!("start", request.id, read_clock(), self.id, context.caller().to_string()[..8], self.instance_id);
        let execution = Execution(request.id, context.clone());
        let gifts = receive_attachments(request.id, request.attachments, Some(context.node())).await;
        if let Some(held) = gifts.first().filter(|_| is_concurrent && draw("nested")) {
            let held = Held { target: held.target.with_context(context), ..held.clone() };
            let next_id = allocate_id();
            record!("nested", next_id, execution.0);
            make_call_with_id(next_id, &held, 2, true, None).await;
        }
        drop(gifts);
        if draw("block") {
            std::thread::sleep(Duration::from_micros(draw_between(
                get_setting("min_block_us"),
                get_setting("block_us"),
            )));
        }
        if request.sleep_us > 0 {
            tokio::select! {
                _ = sleep(Duration::from_micros(request.sleep_us)) => {}
                _ = context.cancelled(), if fastrand::bool() => {}
            }
        }
        if request.panics {
            panic!("planned handler panic");
        }
        execution
    }

    async fn run_plain(&self, context: Context, request: Request, is_concurrent: bool) -> Reply {
        let execution = self.start_handler(&context, request, is_concurrent).await;
        let (attachments, details) = create_attachments(execution.0, context.node(), true, 2);
        record!("reply", execution.0, details);
        Reply { id: execution.0, object: self.id, attachments }
    }

    async fn run_open(
        &self,
        context: Context,
        request: Request,
        is_concurrent: bool,
    ) -> Result<TargetRef, Option<(u64, TargetRef)>> {
        let (result_id, made_at) = (request.result_id, request.made_at);
        let execution = self.start_handler(&context, request, is_concurrent).await;
        if draw("none") {
            record!("none", execution.0);
            let id = allocate_id();
            return Err(fastrand::bool().then(|| (id, create_gift(id, execution.0, context.node(), Some(made_at), 2))));
        }
        Ok(create_gift(result_id, execution.0, context.node(), Some(made_at), 2))
    }
}

impl Target for Object {
    async fn serial(&self, context: Context, request: Request) -> Reply {
        self.run_plain(context, request, false).await
    }
    async fn extra(&self, context: Context, request: Request) -> Reply {
        self.run_plain(context, request, false).await
    }
    async fn parallel(&self, context: Context, request: Request) -> Reply {
        self.run_plain(context, request, true).await
    }
    async fn open(&self, context: Context, request: Request) -> Result<TargetRef, Option<(u64, TargetRef)>> {
        self.run_open(context, request, false).await
    }
    async fn open_parallel(&self, context: Context, request: Request) -> Result<TargetRef, Option<(u64, TargetRef)>> {
        self.run_open(context, request, true).await
    }
}

pub struct Refuser;

impl Interceptor for Refuser {
    fn before_call(&self, call: &mut CallInfo) -> Result<(), String> {
        if call.metadata().get("refuse") == Some("caller") { Err("planned".into()) } else { Ok(()) }
    }
    fn before_handler(&self, call: &mut CallInfo) -> Result<(), String> {
        if call.metadata().get("refuse") == Some("host") { Err("planned".into()) } else { Ok(()) }
    }
}
