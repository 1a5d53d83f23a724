//! Answers the calls to one process.

use std::{collections::HashMap, sync::Arc, time::Instant};

use anyhow::Result;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tercet_check::ObjectId;

use super::{
    message::{Answer, Call, Gift, ObjectCall},
    token::TokenKey,
};
use crate::{
    harness::{driver::Driver, message::ObjectDescriptor, object::HostedObject, schedule::Job},
    measure::JobTiming,
    plan::NodeIndex,
};

pub type JobFuture = BoxFuture<'static, Option<JobTiming>>;

pub struct Server {
    pub accept_job: Box<dyn Fn(Job, Vec<Gift>) -> JobFuture + Send + Sync>,
    objects: Objects,
    key: TokenKey,
}

impl Server {
    pub fn new(
        driver: &'static Driver,
        accept_job: impl Fn(Job, Vec<Gift>) -> JobFuture + Send + Sync + 'static,
    ) -> Self {
        Self {
            accept_job: Box::new(accept_job),
            objects: Objects::new(driver),
            key: TokenKey::new(driver.plan(), true),
        }
    }

    /// Verifies the call's token if its system has authenticated the `caller`.
    pub async fn handle_call(&self, caller: Option<NodeIndex>, call: Call) -> Result<Answer> {
        Ok(match call {
            Call::Ping => Answer::Done,
            Call::Assign(job, gifts) => Answer::Assigned((self.accept_job)(job, gifts).await),
            Call::Object(token, call) => {
                if let Some(caller) = caller {
                    self.key.verify_token(
                        &token,
                        caller,
                        matches!(call, ObjectCall::Put(_)),
                        self.objects.driver.now(),
                    )?;
                }
                self.objects.handle_call(token.object, call).await
            }
        })
    }
}

/// The objects of a shard. The first call on one creates it, so no call has to wait for the answer to `Create`.
pub struct Objects {
    driver: &'static Driver,
    objects: Mutex<HashMap<ObjectId, Arc<HostedObject>>>,
}

impl Objects {
    pub fn new(driver: &'static Driver) -> Self {
        Self { driver, objects: Mutex::default() }
    }

    pub async fn handle_call(&self, descriptor: ObjectDescriptor, call: ObjectCall) -> Answer {
        self.driver.wait_for_start().await;
        let start = Instant::now();
        let create_object = || HostedObject::create(self.driver, descriptor, None, None).into();
        let object = self.objects.lock().entry(descriptor.id).or_insert_with(create_object).clone();
        let create_answer = |reply| Answer::Reply(reply, start.elapsed().as_micros() as u32);
        match call {
            ObjectCall::Create => Answer::Done,
            ObjectCall::Release => {
                self.objects.lock().remove(&descriptor.id);
                Answer::Done
            }
            ObjectCall::Query(request) => create_answer(object.answer_query(request).await),
            ObjectCall::Get(request) | ObjectCall::Put(request) => create_answer(object.execute_request(&request, 0)),
        }
    }
}
