"""Derives a remote interface from the `@method` functions of a class."""

import functools
import inspect
import re
import sys
import types
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar, get_type_hints, overload

from tercet._native import Context, Description

Function = TypeVar("Function", bound=Callable[..., Any])

_METHOD_ATTRIBUTE = "__tercet_method__"
_CONTEXT_PATTERN = re.compile(r"(None\s*\|\s*|(typing\.)?Optional\[)?(tercet\.)?Context(\s*\|\s*None|\])?")


@overload
def method(function: Function, /) -> Function: ...
@overload
def method(*, concurrent: bool = False) -> Callable[[Function], Function]: ...
def method(function: Function | None = None, /, *, concurrent: bool = False) -> Any:
    """Makes a method callable by the holders of a reference. Other methods are unreachable.

    An `async def` method runs on the event loop that hosted the object, and a `def` method in a thread. A parameter
    that is annotated with `Context` receives the call's context.

    A call starts when the previous call on the same reference has finished. With `concurrent=True`, the method starts
    in order but does not delay later calls.
    """

    def mark_function(function: Any) -> Any:
        if isinstance(function, staticmethod | classmethod):
            return type(function)(mark_function(function.__func__))
        # Other classes may share `function`, as in `delete = tercet.method(Store.delete)`.
        marked = _copy_function(function) if inspect.isfunction(function) else _DescriptorWrapper(function)
        setattr(marked, _METHOD_ATTRIBUTE, Method(function, concurrent, has_receiver=True))
        return marked

    return mark_function if function is None else mark_function(function)


def _copy_function(function: types.FunctionType) -> types.FunctionType:
    copy = types.FunctionType(
        function.__code__, function.__globals__, function.__name__, function.__defaults__, function.__closure__
    )
    copy.__kwdefaults__ = function.__kwdefaults__
    functools.update_wrapper(copy, function)
    return copy


class _DescriptorWrapper:
    """Carries the mark of a method that another decorator, such as `functools.cache`, has turned into an object."""

    def __init__(self, descriptor: Any) -> None:
        if inspect.ismethod(descriptor) or not hasattr(descriptor, "__get__"):
            raise TypeError(f"{descriptor!r} must be an unbound function")
        self.__wrapped__ = descriptor

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        return self if instance is None else self.__wrapped__.__get__(instance, owner)

    def __call__(self, /, *arguments: object, **keywords: object) -> Any:
        return self.__wrapped__(*arguments, **keywords)

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__wrapped__, name)


class Method:
    """The signature of a remotely callable method."""

    def __init__(self, function: Callable[..., Any], is_concurrent: bool, *, has_receiver: bool) -> None:
        self.function = function
        self.is_async = inspect.iscoroutinefunction(function)
        self.is_concurrent = is_concurrent
        if is_concurrent and not self.is_async:
            raise TypeError(f"{function.__qualname__}: concurrent=True requires async def; threads start in any order")
        signature = _read_signature(function)
        self.documentation = inspect.getdoc(function) or ""
        self.return_type = _format_annotation(signature.return_annotation)
        self.parameters: list[tuple[str, str]] = []
        self._required_names: set[str] = set()
        self._context_name: str | None = None
        for name, parameter in list(signature.parameters.items())[int(has_receiver) :]:
            if parameter.kind not in (parameter.POSITIONAL_OR_KEYWORD, parameter.KEYWORD_ONLY):
                raise TypeError(f"{function.__qualname__}: parameter {name!r} must not be {parameter.kind.description}")
            if _is_context_annotation(parameter.annotation, function):
                self._context_name = name
                continue
            self.parameters.append((name, _format_annotation(parameter.annotation)))
            if parameter.default is parameter.empty:
                self._required_names.add(name)

    def bind_arguments(self, arguments: object, context: Context) -> dict[str, Any]:
        """Returns the keyword arguments for a call. Unknown names are ignored, so that newer callers can add some."""
        if not isinstance(arguments, dict):
            raise TypeError(f"arguments must be a map, got {type(arguments).__name__}")
        if missing_names := self._required_names.difference(arguments):
            raise TypeError(f"missing arguments: {', '.join(sorted(missing_names))}")
        keywords = {name: arguments[name] for name, _ in self.parameters if name in arguments}
        if self._context_name is not None:
            keywords[self._context_name] = context
        return keywords


@dataclass(frozen=True)
class Interface:
    """The remotely callable methods of a class."""

    methods: dict[str, Method]
    description: Description


_interfaces: weakref.WeakKeyDictionary[type, Interface] = weakref.WeakKeyDictionary()


def get_interface(cls: type) -> Interface:
    """Returns the interface of `cls`, which is computed once."""
    if cls not in _interfaces:
        methods = {}
        for name, member in inspect.getmembers(cls, lambda member: hasattr(member, _METHOD_ATTRIBUTE)):
            marked = methods[name] = getattr(member, _METHOD_ATTRIBUTE)
            if isinstance(inspect.getattr_static(cls, name), staticmethod):
                methods[name] = Method(marked.function, marked.is_concurrent, has_receiver=False)
        if not methods:
            raise TypeError(f"class {cls.__qualname__} has no method decorated with @tercet.method")
        _interfaces[cls] = Interface(methods, Description(cls.__name__, inspect.getdoc(cls) or "", methods))
    return _interfaces[cls]


def _read_signature(function: Callable[..., Any]) -> inspect.Signature:
    try:
        return inspect.signature(function)
    except Exception:
        if sys.version_info >= (3, 14):  # It evaluates lazy annotations, whose names may not be defined yet.
            import annotationlib

            return inspect.signature(function, annotation_format=annotationlib.Format.STRING)
        raise


def _is_context_annotation(annotation: object, function: Callable[..., Any]) -> bool:
    namespace = getattr(inspect.unwrap(function), "__globals__", {})
    try:
        hint = get_type_hints(types.SimpleNamespace(__annotations__={"parameter": annotation}), namespace)["parameter"]
    except Exception:  # The name may be imported only for type checkers, or inside a function.
        return isinstance(annotation, str) and _CONTEXT_PATTERN.fullmatch(annotation.strip("'\"")) is not None
    return hint in (Context, Context | None)


def _format_annotation(annotation: object) -> str:
    if annotation is inspect.Signature.empty:
        return "Any"
    return annotation if isinstance(annotation, str) else inspect.formatannotation(annotation)
