"""Traces in OpenTelemetry. This module needs the `opentelemetry-api` package.

tercet.set_interceptors([OpenTelemetryInterceptor()])
"""

from contextlib import AbstractContextManager

from opentelemetry import propagate, trace

from tercet import Context, Interceptor, Timings


class OpenTelemetryInterceptor(Interceptor):
    """Sends the current span's context with each call, and runs each handler in a child span of its caller's.

    The span that awaits a call gets an event with the call's timings.
    """

    def __init__(self, tracer_provider: trace.TracerProvider | None = None) -> None:
        self._tracer = trace.get_tracer("tercet", tracer_provider=tracer_provider)

    def before_call(self, method: str, metadata: dict[str, str]) -> None:
        propagate.inject(metadata)

    def after_call(self, method: str, timings: Timings) -> None:
        if (span := trace.get_current_span()).is_recording():
            phases = {f"{phase}_us": round(seconds * 1e6) for phase, seconds in timings.phases.items()}
            span.add_event("call", {"rpc.method": method, **phases})

    def around_handler(self, interface: str, method: str, context: Context) -> AbstractContextManager[object]:
        return self._tracer.start_as_current_span(
            f"{interface}/{method}",
            propagate.extract(context.metadata),
            trace.SpanKind.SERVER,
            {"rpc.system": "tercet", "rpc.service": interface, "rpc.method": method},
        )
