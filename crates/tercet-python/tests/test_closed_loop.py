"""Objects whose event loop is closed without a cancellation of its tasks."""

import asyncio
from collections.abc import AsyncIterator

import pytest

import tercet
from objects import wait_until


class Shard:
    def __init__(self) -> None:
        self.events: list[str] = []

    @tercet.method
    async def sleep(self) -> None:
        self.events.append("started")
        try:
            await asyncio.sleep(60)
        finally:
            self.events.append("ended")

    @tercet.method
    def list_events(self) -> list[str]:
        return self.events


@pytest.mark.parametrize("call_state", ["later", "queued", "running"])
def test_call_on_a_closed_loop_ends_and_lets_later_ones_start(call_state: str) -> None:
    async def host_shard() -> tercet.Reference:
        return node.host(shard).with_options(timeout=10)

    with tercet.Node() as node:
        shard, loop = Shard(), asyncio.new_event_loop()
        reference = loop.run_until_complete(host_shard())
        if call_state == "later":
            loop.close()
        call = reference.sleep()
        if call_state == "running":
            loop.run_until_complete(wait_until(lambda: shard.events))
        loop.close()
        with pytest.raises(tercet.CallError, match="cancelled" if shard.events else "event loop") as error:
            call.wait()
        assert error.type is (tercet.OutcomeUnknownError if call_state == "running" else tercet.NotExecutedError)
        assert reference.list_events().wait() == (["started", "ended"] if call_state == "running" else [])


@pytest.mark.timeout(20)
def test_message_stream_of_a_closed_loop_fails() -> None:
    async def generate_messages() -> AsyncIterator[int]:
        yield 1
        await asyncio.sleep(60)

    async def open_stream() -> tercet.MessageStream[int]:
        stream = tercet.MessageStream(generate_messages())
        assert await anext(stream) == 1
        return stream

    loop = asyncio.new_event_loop()
    stream = loop.run_until_complete(open_stream())
    loop.close()
    with pytest.raises(tercet.StreamError, match="interrupted"):
        next(stream)
