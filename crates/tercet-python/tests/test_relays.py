"""Streams that carry the messages or bytes of a received stream."""

import asyncio
import itertools
from collections.abc import AsyncIterator

import pytest

import tercet

TIMEOUT_SECONDS = 3
JOB = "j" * 1000


class JobList:
    def __init__(self) -> None:
        self.tasks: list[asyncio.Task[None]] = []

    @tercet.method
    async def list_jobs(self) -> tercet.MessageStream[str]:
        return tercet.MessageStream(itertools.repeat(JOB))

    @tercet.method
    async def download(self) -> tercet.ByteStream:
        return tercet.ByteStream.from_file("/dev/zero")

    @tercet.method
    async def relay_directly(self, upstream: tercet.Reference) -> tercet.MessageStream[str]:
        return tercet.MessageStream(await upstream.list_jobs().timeout(TIMEOUT_SECONDS))

    @tercet.method
    def relay_in_a_thread(self, upstream: tercet.Reference) -> tercet.MessageStream[str]:
        return tercet.MessageStream(job for job in upstream.list_jobs().timeout(TIMEOUT_SECONDS).wait())

    @tercet.method
    def relay_two_streams(self, upstream: tercet.Reference) -> tercet.MessageStream[str]:
        streams = [upstream.list_jobs().timeout(TIMEOUT_SECONDS).wait() for _ in range(2)]
        return tercet.MessageStream(job for job, _ in zip(*streams, strict=True))

    @tercet.method
    async def relay_through_a_pipe(self, upstream: tercet.Reference) -> tercet.MessageStream[str]:
        output = await self.echo(await upstream.download().timeout(TIMEOUT_SECONDS))

        async def generate_jobs() -> AsyncIterator[str]:
            async for chunk in await upstream.echo(data=output).timeout(TIMEOUT_SECONDS):
                for _ in range(len(chunk) // len(JOB)):
                    yield JOB

        return tercet.MessageStream(generate_jobs())

    @tercet.method
    async def echo(self, data: tercet.ByteStream) -> tercet.ByteStream:
        writer, output = tercet.ByteStream.pipe()

        async def copy_chunks() -> None:
            try:
                async for chunk in data:
                    await writer.write(chunk)
            except tercet.StreamError:
                writer.abort()

        self.tasks.append(asyncio.create_task(copy_chunks()))
        return output


@pytest.mark.parametrize("method", ["relay_directly", "relay_in_a_thread", "relay_two_streams", "relay_through_a_pipe"])
async def test_slow_reader_keeps_the_stream_behind_a_relay(host: tercet.Node, client: tercet.Node, method: str) -> None:
    relay = await client.connect(host.publish("relay", host.host(JobList())))
    # The timeout of this call sets how often the reader reports its progress.
    messages = await getattr(relay, method)(upstream=client.host(JobList())).timeout(TIMEOUT_SECONDS)
    for index in range(20_000):
        assert await anext(messages) == JOB
        if index < 50:
            await asyncio.sleep(TIMEOUT_SECONDS / 25)
    messages.close()


@pytest.mark.xfail(strict=True, raises=tercet.StreamError, reason="a chunk of a pipe names only one received stream")
async def test_slow_reader_keeps_both_streams_behind_a_pipe(host: tercet.Node, client: tercet.Node) -> None:
    class Relay(JobList):
        @tercet.method
        async def join_jobs(self, upstream: tercet.Reference) -> tercet.ByteStream:
            left, right = [await upstream.list_jobs().timeout(TIMEOUT_SECONDS) for _ in range(2)]

            async def generate_chunks() -> AsyncIterator[bytes]:
                async for job in left:
                    yield 32 * (job + await anext(right)).encode()

            return await self.echo(generate_chunks())

    relay = await client.connect(host.publish("relay", host.host(Relay())))
    data = await relay.join_jobs(upstream=client.host(JobList())).timeout(TIMEOUT_SECONDS)
    for index in range(20_000):
        await anext(data)
        # These reads free too few bytes to renew the relay's credit, which would let it read both streams.
        if index < 8:
            await asyncio.sleep(TIMEOUT_SECONDS / 3)
    data.close()
