//! A token whose calls are recorded and checked like those of a Tercet reference.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use tercet::{CallError, UnknownReason};

use super::{
    message::{Answer, Call, ObjectCall},
    token::Token,
    transport::Transport,
};
use crate::measure::Class;
use crate::{
    harness::{
        driver::Driver,
        history::ReferenceHistory,
        message::{CallOutcome, Method, Reply},
        schedule::{CallShape, Transfer},
        system::ObjectReference,
    },
    measure::{Phase, PhaseRecorder, time_phase},
};

pub struct TokenReference<T: 'static> {
    pub history: Arc<ReferenceHistory>,
    transport: &'static T,
    token: Token,
}

impl<T: Transport> TokenReference<T> {
    pub fn new(driver: &'static Driver, transport: &'static T, token: Token) -> Self {
        Self { history: ReferenceHistory::acquire(driver, token.object), transport, token }
    }

    fn call(&self, method: Method, shape: CallShape) -> impl Future<Output = CallOutcome> + use<T> {
        let history = self.history.clone();
        let (sent, request) = history.record_send(method, shape, history.driver.call_timeout());
        let call = match method {
            Method::Query => ObjectCall::Query(request),
            Method::Get => ObjectCall::Get(request),
            Method::Put => ObjectCall::Put(request),
            Method::GetUploadOffset => unreachable!("a baseline resumes no upload"),
        };
        let answer = self.transport.call(self.token.object.host, Call::Object(self.token, call)).inspect(|answer| {
            if let (&Ok(Answer::Reply(_, handler_us)), Some(recorder)) = (answer, PhaseRecorder::get_current()) {
                recorder.add_duration(Phase::Handler, Duration::from_micros(handler_us.into()));
            }
        });
        time_phase(Phase::Network, answer).map(move |answer| {
            let result = match answer {
                // A baseline promises no order, so this index passes the check of it.
                Ok(Answer::Reply(reply, _)) => Ok(Reply { execution_index: reply.position.into(), ..reply }),
                Ok(_) => Err("the answer is not a reply".into()),
                Err(error) => Err(format!("{error:#}")),
            };
            history.record_end(
                sent,
                result.map_err(|text| CallError::OutcomeUnknown(UnknownReason::InvalidResult(text))).as_ref(),
            )
        })
    }

    /// Creates or releases a fresh object.
    pub fn manage_object(&self, call: ObjectCall) -> impl Future<Output = bool> + use<T> {
        self.transport.call(self.token.object.host, Call::Object(self.token, call)).map(|answer| answer.is_ok())
    }
}

impl<T: Transport> ObjectReference for TokenReference<T> {
    fn history(&self) -> &ReferenceHistory {
        &self.history
    }

    fn query(&self, shape: CallShape) -> impl Future<Output = CallOutcome> + use<T> {
        self.call(Method::Query, shape)
    }

    fn transfer_artifact(
        self: &Arc<Self>,
        Transfer { is_upload, byte_count }: Transfer,
        _: Class,
    ) -> impl Future<Output = bool> + use<T> {
        self.call(if is_upload { Method::Put } else { Method::Get }, CallShape { byte_count, ..CallShape::default() })
            .map(CallOutcome::is_success)
    }
}

impl<T> Drop for TokenReference<T> {
    fn drop(&mut self) {
        self.history.record_release();
    }
}
