//! Reflection, dynamic calls and dynamic objects.

use anyhow::Result;
use tercet::{
    ByteStream, Context, DynamicObject, InterfaceDescription, MethodDescription, ParameterDescription, Reference,
    Remote, RequestError, Value,
};
use tokio::sync::mpsc;

use crate::support::*;

struct Echo;

impl DynamicObject for Echo {
    fn describe(&self) -> InterfaceDescription {
        let wait = MethodDescription { name: "wait".into(), is_concurrent: true, ..Default::default() };
        InterfaceDescription { name: "Echo".into(), methods: vec![wait], ..Default::default() }
    }

    async fn call(&self, _: Context, method: &str, arguments: Value) -> Result<Value, RequestError> {
        match (method, arguments.get("entry")) {
            ("wait", _) => std::future::pending().await,
            ("echo", _) => Ok(arguments),
            ("append", Some(&Value::Integer(entry))) => Ok(Value::Integer(entry + 1)),
            _ => Err(RequestError::UnknownMethod),
        }
    }
}

#[tokio::test]
async fn description_matches_the_trait() -> Result<()> {
    let (_client, host) = start_pair().await;
    let description = host.service.as_reference().describe().await?;
    let find_method = |name| description.methods.iter().find(|method| method.name == name).unwrap();
    let expected = MethodDescription {
        name: "append".into(),
        documentation: "Appends `entry` to the log, and returns the log's length.".into(),
        parameters: vec![ParameterDescription { name: "entry".into(), type_name: "u64".into() }],
        return_type: "usize".into(),
        is_concurrent: false,
    };
    assert_eq!(description.name, "Service");
    assert_eq!(description.methods[0], expected);
    assert!(find_method("append_then_wait").is_concurrent);
    assert_eq!(find_method("inspect_context").parameters, []);
    assert_eq!(find_method("inspect_context").return_type, "(NodeId, Option<Duration>)");
    Ok(())
}

#[tokio::test]
async fn dynamic_calls_pass_references_and_streams() -> Result<()> {
    let (_client, host, recipient) = start_triple().await;
    let (call, child) = host.service.as_reference().call_dynamic_pipelined("create_child", Value::Map(Vec::new()));
    let arguments = Value::from_fields([("target", child.into()), ("entry", 7.into())]);
    let result = recipient.service.as_reference().call_dynamic("append_to", arguments).await?;
    assert_eq!(result, Value::from_fields([("Ok", 1.into())]));
    let Value::Reference(child) = call.await? else { panic!("expected a reference") };
    assert_eq!(child.cast::<ServiceRef>().read_log().await?, [7]);

    let download = child.call_dynamic("download", Value::from_fields([("length", 300.into())])).await?;
    let Value::Stream(download) = download else { panic!("expected a stream") };
    let result = child.call_dynamic("upload", Value::from_fields([("data", ByteStream::from_stream(download).into())]));
    assert_eq!(result.await?.get("Ok"), Some(&Value::Bytes(generate_bytes(300).into())));
    Ok(())
}

#[tokio::test]
async fn dynamic_object_serves_typed_and_dynamic_callers() -> Result<()> {
    let (_host, echo) = host_remotely(|node| Reference::new_dynamic(node, Echo)).await;
    echo.call_dynamic("wait", Value::Null).detach()?;
    let create_value = || {
        let map = Value::Map(vec![(1.into(), vec![0, 255].into())]);
        Value::Array(vec![Value::Null, true.into(), u64::MAX.into(), i64::MIN.into(), 0.5.into(), "é".into(), map])
    };
    assert_eq!(echo.call_dynamic("echo", create_value()).await?, create_value());
    assert_eq!(echo.cast::<ServiceRef>().append(7).await?, 8);
    assert_contains(expect_not_executed(echo.cast::<ServiceRef>().read_log().await), "no method \"read_log\"");
    assert_eq!(echo.describe().await?, Echo.describe());
    Ok(())
}

#[tokio::test]
async fn dynamic_result_is_pipelined_only_through_ok() -> Result<()> {
    let (_host, echo) = host_remotely(|node| Reference::new_dynamic(node, Echo)).await;
    for (variant, is_usable) in [("Ok", true), ("Err", false)] {
        let (_, pipelined) = echo.call_dynamic_pipelined("echo", Value::from_fields([(variant, echo.clone().into())]));
        assert_eq!(pipelined.describe().await.is_ok(), is_usable, "variant = {variant}");
    }
    Ok(())
}

/// Sends the context and the arguments of each call to an executor, and never replies.
struct DeferringObject(mpsc::UnboundedSender<(Context, Value)>);

impl DynamicObject for DeferringObject {
    const DEFERS_START: bool = true;

    fn describe(&self) -> InterfaceDescription {
        Echo.describe()
    }

    async fn call(&self, context: Context, _: &str, arguments: Value) -> Result<Value, RequestError> {
        _ = self.0.send((context, arguments));
        std::future::pending().await
    }
}

#[tokio::test]
async fn unblock_queue_dispatches_the_next_call_only_outside_the_runtime() -> Result<()> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let (_host, object) = host_remotely(|node| Reference::new_dynamic(node, DeferringObject(sender))).await;
    for index in 0..3 {
        object.call_dynamic("wait", index.into()).detach()?;
    }
    let (first_context, _) = receiver.recv().await.unwrap();

    // The join blocks the runtime's only thread, so the driver cannot dispatch the second call.
    std::thread::spawn(move || first_context.unblock_queue()).join().unwrap();
    let (second_context, arguments) = receiver.try_recv()?;
    assert_eq!(arguments, 1.into());

    second_context.unblock_queue();
    assert!(receiver.is_empty(), "the third call was dispatched before the driver ran");
    assert_eq!(receiver.recv().await.unwrap().1, 2.into());
    Ok(())
}

/// Refuses each call after it has waited for a permit.
struct LateRefusal(std::sync::Arc<tokio::sync::Semaphore>);

impl DynamicObject for LateRefusal {
    fn describe(&self) -> InterfaceDescription {
        Echo.describe()
    }

    async fn call(&self, _: Context, _: &str, _: Value) -> Result<Value, RequestError> {
        tokio::task::yield_now().await;
        self.0.acquire().await.unwrap().forget();
        Err(RequestError::InvalidArguments("the job is unknown".into()))
    }
}

#[tokio::test]
async fn refusal_is_not_executed_only_while_later_calls_wait() -> Result<()> {
    let permits = std::sync::Arc::new(tokio::sync::Semaphore::new(0));
    let (_host, object) = host_remotely(|node| Reference::new_dynamic(node, LateRefusal(permits.clone()))).await;
    let concurrent_call = object.call_dynamic("wait", Value::Null);
    object.describe().await?;
    permits.add_permits(2);
    assert_contains(expect_unknown(concurrent_call.await), "the job is unknown");
    assert_contains(expect_not_executed(object.call_dynamic("other", Value::Null).await), "the job is unknown");
    Ok(())
}
