"""Where the time of calls, handoffs and streams went. A busy machine can only lengthen a phase."""

import asyncio

import pytest
from opentelemetry.sdk.trace import TracerProvider

import tercet
from tercet.opentelemetry import OpenTelemetryInterceptor

DELAY_S = 0.2
# The host's timer can expire within the clock's resolution.
MIN_DELAY_S = 0.19


async def test_read_the_handler_and_the_queue_of_calls(service):
    first, second = service.append(entry="a", delay_s=DELAY_S), service.echo(value=1)
    assert first.timings is None
    await asyncio.gather(first, second)
    assert first.timings["handler"] > MIN_DELAY_S
    assert second.timings["queue"] > 0
    assert first.timings.total == pytest.approx(sum(first.timings.phases.values()))
    assert first.timings[first.timings.longest_phase] == max(first.timings.phases.values())
    assert "handler " in str(first.timings)
    with pytest.raises(KeyError, match="hander"):
        first.timings["hander"]


async def test_read_the_timings_of_a_failed_call(service):
    call = service.raise_error()
    with pytest.raises(tercet.OutcomeUnknownError):
        await call
    assert call.timings["handler"] > 0


async def test_read_the_timings_of_a_handoff_and_their_totals(client, service):
    assert service.handoff_timings["handshake"] > 0
    handoffs = client.get_statistics()["counters"]["timings"]["handoffs"]
    assert handoffs["count"] == 1
    assert handoffs["timings"]["handshake_us"] == round(service.handoff_timings["handshake"] * 1e6)


async def test_track_the_source_of_an_upload(service):
    writer, stream = tercet.ByteStream.pipe()
    tracker, call = stream.track_timings(), service.hash_stream(data=stream)
    await writer.write(b"first")
    while tracker.timings["source"] < DELAY_S:
        await asyncio.sleep(0.01)
    await writer.finish()
    await call
    assert tracker.timings["source"] >= DELAY_S
    assert tracker.timings["unknown"] == 0


async def test_track_the_reader_of_a_download(service, tmp_path):
    (tmp_path / "input").write_bytes(bytes(1000))
    stream = await service.open_file(path=str(tmp_path / "input"))
    tracker = stream.track_timings()
    await asyncio.sleep(DELAY_S)
    await stream.save(tmp_path / "output")
    assert tracker.timings["reader"] > MIN_DELAY_S


async def test_track_a_message_stream(service):
    async def generate_messages():
        yield 1

    stream = tercet.MessageStream(generate_messages())
    assert stream.track_timings().timings.total == 0


@pytest.fixture
def restore_interceptors():
    yield
    tercet.set_interceptors([])


async def test_pass_the_timings_of_each_call_to_interceptors_once(service, restore_interceptors):
    records = []

    class Recorder(tercet.Interceptor):
        def after_call(self, method, timings):
            records.append((method, timings.total))

    tercet.set_interceptors([Recorder()])
    success, failure = service.echo(value=1), service.raise_error()
    for _ in range(2):
        await success
        with pytest.raises(tercet.OutcomeUnknownError):
            failure.wait() if failure.timings else await failure
    assert records == [("echo", success.timings.total), ("raise_error", failure.timings.total)]


async def test_add_the_timings_of_a_call_to_the_current_span(service, restore_interceptors):
    provider = TracerProvider()
    tercet.set_interceptors([OpenTelemetryInterceptor(provider)])
    with provider.get_tracer("test").start_as_current_span("job") as span:
        await service.append(entry="a", delay_s=DELAY_S)
    (event,) = span.events
    assert (event.name, event.attributes["rpc.method"]) == ("call", "append")
    assert event.attributes["handler_us"] > MIN_DELAY_S * 1e6
