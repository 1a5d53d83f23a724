"""The object that most tests host."""

import asyncio
import hashlib

import tercet


class Service:
    """Exercises each kind of argument and outcome."""

    def __init__(self, node=None):
        self.node = node
        self.entries = []
        self.kept_reference = None

    @tercet.method
    async def echo(self, value):
        return value

    @tercet.method
    async def append(self, entry: str, delay_s: float = 0) -> list[str]:
        """Returns all entries."""
        await asyncio.sleep(delay_s)
        self.entries.append(entry)
        return self.entries

    @tercet.method
    async def keep_reference(self, reference):
        await reference.ready()
        self.kept_reference = reference

    @tercet.method
    async def call_kept_reference(self, name, arguments):
        try:
            return {"Ok": await self.kept_reference[name](**arguments)}
        except tercet.NotExecutedError as error:
            return {"Err": str(error)}

    @tercet.method
    async def create_child(self):
        return {"Ok": self.node.host(Service(self.node))}

    @tercet.method
    async def hash_stream(self, data):
        digest = hashlib.sha256()
        try:
            async for chunk in data:
                digest.update(chunk)
        except tercet.StreamError as error:
            return {"Err": str(error)}
        return {"Ok": digest.digest()}

    @tercet.method
    async def open_file(self, path):
        return tercet.ByteStream.from_file(path)

    @tercet.method
    async def open_truncated_stream(self):
        writer, stream = tercet.ByteStream.pipe()
        await writer.write(b"partial")
        writer.abort()
        return stream

    @tercet.method(concurrent=True)
    async def wait_for_cancellation(self, context: tercet.Context):
        self.entries.append(context.caller)
        await context.cancelled()
        self.entries.append("cancelled")

    @tercet.method
    async def raise_error(self):
        raise KeyError("absent")

    @tercet.method
    async def return_set(self):
        return {1}

    async def clear_entries(self):
        self.entries.clear()


async def wait_until(condition):
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.005)
