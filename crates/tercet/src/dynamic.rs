//! Reflection, and calls and objects without generated code.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::call::Method;
use crate::object::{Handler, create_object, encode_result};
use crate::summary::DESCRIBE_METHOD;
use crate::{Call, Context, Node, Reference, RequestError, Value};

/// The methods of an object, as returned by [`Reference::describe`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct InterfaceDescription {
    /// The name of the trait.
    pub name: String,
    /// The trait's documentation comment.
    pub documentation: String,
    /// The methods in declaration order.
    pub methods: Vec<MethodDescription>,
    /// The structs and enums in arguments and results, except those with `flatten`, `tag` or `untagged`, whose
    /// structure serde does not reveal.
    pub types: Vec<TypeDescription>,
}

/// A struct, an enum or a variant in an [`InterfaceDescription`], with the names under which it is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TypeDescription {
    /// The name of the type without its module, or the name of the variant.
    pub name: String,
    /// The fields of a struct or variant. Unnamed ones are sent as an array, and a single unnamed one as its value.
    pub fields: Vec<ParameterDescription>,
    /// The variants of an enum.
    pub variants: Vec<TypeDescription>,
}

/// One method of an [`InterfaceDescription`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MethodDescription {
    /// The name by which the method is called.
    pub name: String,
    /// The method's documentation comment.
    pub documentation: String,
    /// The parameters that callers pass, in declaration order.
    pub parameters: Vec<ParameterDescription>,
    /// The return type as written in the source.
    pub return_type: String,
    /// Whether later calls on the same reference can start before this one has finished.
    pub is_concurrent: bool,
}

/// One parameter of a [`MethodDescription`], or one field of a [`TypeDescription`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ParameterDescription {
    /// The key in the map. It is empty for an unnamed field, and for a parameter whose fields are flattened into the map.
    pub name: String,
    /// The type as written in the source.
    pub type_name: String,
}

/// An object whose methods are known only at run time, such as one that is written in another language.
///
/// ```
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// struct Echo;
///
/// impl DynamicObject for Echo {
///     fn describe(&self) -> InterfaceDescription {
///         let echo = MethodDescription { name: "echo".into(), ..Default::default() };
///         InterfaceDescription { name: "Echo".into(), methods: vec![echo], ..Default::default() }
///     }
///
///     async fn call(&self, _: Context, method: &str, arguments: Value) -> Result<Value, RequestError> {
///         if method == "echo" { Ok(arguments) } else { Err(RequestError::UnknownMethod) }
///     }
/// }
///
/// let echo = Reference::new_dynamic(&node, Echo);
/// assert_eq!(echo.call_dynamic("echo", Value::from(7)).await?, Value::from(7));
/// # Ok(()) });
/// ```
pub trait DynamicObject: Send + Sync + 'static {
    /// Whether [`call`](Self::call) queues the method for another executor, which calls [`Context::check_start`]. A
    /// concurrent method then delays later calls until [`Context::unblock_queue`], so that it can still be refused.
    const DEFERS_START: bool = false;

    /// Describes the object. It is called once, when the object is hosted, and decides which methods are concurrent
    /// and which arguments a caller can mark as `must_understand`.
    fn describe(&self) -> InterfaceDescription;

    /// Runs one call.
    ///
    /// [`RequestError::UnknownMethod`] and [`RequestError::InvalidArguments`] tell the caller that the call was not
    /// executed, so they must be returned only before any side effect. Once a concurrent method has let later calls
    /// start, at its first wait or through [`Context::unblock_queue`], their outcome is unknown instead.
    fn call(
        &self,
        context: Context,
        method: &str,
        arguments: Value,
    ) -> impl Future<Output = Result<Value, RequestError>> + Send;
}

impl Reference {
    /// Hosts `object` on `node`. The object is dropped when its last reference is released.
    pub fn new_dynamic<T: DynamicObject>(node: &Node, object: T) -> Self {
        let (description, object) = (object.describe(), Arc::new(object));
        let summary =
            description.methods.iter().fold(description.name.clone(), |text, method| text + "\n" + &method.name);
        create_object(node, summary.into(), T::DEFERS_START, move |mut call| {
            if call.method == DESCRIBE_METHOD {
                return Ok(Handler::new(true, std::future::ready(encode_result(&description, false))));
            }
            let (object, name) = (object.clone(), call.method.to_owned());
            let method = description.methods.iter().find(|method| method.name == name);
            let is_concurrent = method.is_some_and(|method| method.is_concurrent);
            let parameters = method.map_or(&[][..], |method| &method.parameters);
            let has_parameter = |name: &str| parameters.iter().any(|parameter| parameter.name == name);
            let (arguments, context) = (call.decode_arguments(has_parameter)?, call.into_context());
            Ok(Handler::new(is_concurrent && !T::DEFERS_START, async move {
                let result = object.call(context, &name, arguments).await?;
                encode_result(&result, is_pipeline_target(&result))
            }))
        })
    }

    /// Calls `method` with a map of `arguments` by parameter name.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// let arguments = Value::from_fields([("amount", Value::from(3))]);
    /// assert_eq!(counter.as_reference().call_dynamic("add", arguments).await?, Value::from(3));
    /// # Ok(()) });
    /// ```
    pub fn call_dynamic(&self, method: &str, arguments: Value) -> Call<Value> {
        self.start_dynamic_call(method, &arguments, false)
    }

    /// Like [`call_dynamic`](Self::call_dynamic), and also returns the reference that [`Call::pipeline`] would.
    ///
    /// That reference breaks unless the result is a reference, possibly inside `{"Ok": ...}`.
    pub fn call_dynamic_pipelined(&self, method: &str, arguments: Value) -> (Call<Value>, Reference) {
        let call = self.start_dynamic_call(method, &arguments, true);
        let reference = call.pipelined_reference();
        (call, reference)
    }

    /// Returns a clone whose dynamic calls treat the arguments `names` as [`#[must_understand]`](crate::interface#evolution).
    /// A call in which they are absent or `Null` is not affected.
    pub fn with_must_understand(&self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.with_options(|options| options.must_understand.extend(names.into_iter().map(Into::into)))
    }

    /// Asks the object for its interface.
    ///
    /// This is a call of the method `$describe`, which a [`Grant`](crate::Grant) with a method set must include.
    pub fn describe(&self) -> Call<InterfaceDescription> {
        self.start_dynamic_call(DESCRIBE_METHOD, &Value::Map(Vec::new()), false)
    }

    fn start_dynamic_call<T>(&self, name: &str, arguments: &Value, returns_reference: bool) -> Call<T> {
        let is_given = |name: &&str| arguments.get(name).is_some_and(|value| *value != Value::Null);
        let must_understand = self.options().must_understand.iter().map(String::as_str).filter(is_given);
        Call::start(self, Method { interface: "", name: name.into(), returns_reference }, arguments, must_understand)
    }
}

/// The dynamic counterpart of [`Pipeline::has_target`](crate::Pipeline::has_target).
fn is_pipeline_target(result: &Value) -> bool {
    match result {
        Value::Reference(_) => true,
        Value::Map(entries) if entries.len() == 1 => result.get("Ok").is_some_and(is_pipeline_target),
        _ => false,
    }
}
