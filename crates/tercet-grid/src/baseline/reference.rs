//! A token whose calls are recorded and checked like those of a Tercet reference.

use std::sync::Arc;

use futures_util::FutureExt;
use tercet::{CallError, UnknownReason};

use super::{
    System,
    message::{Answer, Call, ObjectCall},
    token::Token,
};
use crate::node::{
    driver::Driver,
    history::ReferenceHistory,
    interface::{Method, Reply},
    schedule::CallShape,
};

pub struct TokenReference<S: 'static> {
    pub history: Arc<ReferenceHistory>,
    system: &'static S,
    token: Token,
}

/// Each future returns whether its call succeeded.
impl<S: System> TokenReference<S> {
    pub fn new(driver: &'static Driver, system: &'static S, token: Token) -> Self {
        Self { history: ReferenceHistory::acquire(driver, token.object), system, token }
    }

    pub fn call(&self, method: Method, shape: CallShape) -> impl Future<Output = bool> + use<S> {
        let history = self.history.clone();
        let (sent, request) = history.record_send(method, shape, history.driver.call_timeout());
        let call = match method {
            Method::Query => ObjectCall::Query(request),
            Method::Get => ObjectCall::Get(request),
            Method::Put => ObjectCall::Put(request),
        };
        self.system.call(self.token.object.host, Call::Object(self.token, call)).map(move |answer| {
            let result = match answer {
                // A baseline promises no order, so this index passes the check of it.
                Ok(Answer::Reply(reply)) => Ok(Reply { execution_index: reply.position.into(), ..reply }),
                Ok(_) => Err("the answer is not a reply".into()),
                Err(error) => Err(format!("{error:#}")),
            };
            history.record_end(
                sent,
                result.map_err(|text| CallError::OutcomeUnknown(UnknownReason::InvalidResult(text))).as_ref(),
            )
        })
    }

    pub fn query_unscored(&self, shape: CallShape) -> impl Future<Output = bool> + use<S> {
        crate::node::traffic::count_unscored_call(self.history.driver, shape, self.call(Method::Query, shape))
    }

    /// Creates or releases a fresh object.
    pub fn manage_object(&self, call: ObjectCall) -> impl Future<Output = bool> + use<S> {
        self.system.call(self.token.object.host, Call::Object(self.token, call)).map(|answer| answer.is_ok())
    }
}

impl<S> Drop for TokenReference<S> {
    fn drop(&mut self) {
        self.history.record_release();
    }
}
