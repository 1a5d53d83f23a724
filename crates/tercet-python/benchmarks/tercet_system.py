"""The benchmark's servers and clients for Tercet, with default settings."""

import asyncio
import signal

import tercet


class AsyncService:
    @tercet.method(concurrent=True)
    async def echo(self, payload):
        return payload

    @tercet.method
    async def upload(self, data):
        return sum([len(chunk) async for chunk in data])


class BlockingService:
    @tercet.method
    def echo(self, payload):
        return payload

    @tercet.method
    def upload(self, data):
        return sum(map(len, data))


async def serve_async(directory, report_address):
    async with tercet.Node("127.0.0.1:0") as node:
        report_address(node.publish("service", node.host(AsyncService())))
        await asyncio.Event().wait()


def serve_blocking(directory, report_address):
    with tercet.Node("127.0.0.1:0") as node:
        report_address(node.publish("service", node.host(BlockingService())))
        signal.pause()


class AsyncClient:
    def __init__(self, node, service):
        self.node = node
        self.service = service

    @classmethod
    async def connect(cls, uri, directory):
        node = tercet.Node()
        return cls(node, await node.connect(uri))

    async def echo(self, payload):
        return await self.service.echo(payload=payload)

    async def upload_file(self, path):
        return await self.service.upload(data=tercet.ByteStream.from_file(path))

    async def close(self):
        await self.node.shutdown()


class BlockingClient(AsyncClient):
    """Its calls block; they are coroutines only to share the measuring loop."""

    async def echo(self, payload):
        return self.service.echo(payload=payload).wait()

    async def upload_file(self, path):
        return self.service.upload(data=tercet.ByteStream.from_file(path)).wait()
