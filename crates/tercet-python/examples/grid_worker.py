"""A worker for the Rust build grid: the counterpart of `crates/tercet-grid/src/app/worker.rs`. It prints its URI."""

import asyncio
from typing import Any

import tercet


class ConcatenatingWorker:
    """Waits for the build time, then concatenates its inputs."""

    @tercet.method(concurrent=True)
    async def run(self, assignment: dict[str, Any]) -> dict[str, Any]:
        """Builds and uploads the output of `assignment`."""
        build_time = assignment["build_time"]
        await asyncio.sleep(build_time["secs"] + build_time["nanos"] / 1e9)
        try:
            return {"Ok": await concatenate_inputs(assignment)}
        except tercet.TercetError as error:
            return {"Err": str(error)}


async def concatenate_inputs(assignment: dict[str, Any]) -> Any:
    """Streams the downloads into the upload, and returns the output's digest."""
    writer, data = tercet.ByteStream.pipe()
    upload = call_gift(assignment["output"], "put", name=assignment["output_name"], data=data)
    try:
        for gift, digest in assignment["inputs"]:
            async for chunk in tercet.unwrap_result(await call_gift(gift, "get", digest=digest)):
                await writer.write(chunk)
    except BaseException:
        writer.abort()
        raise
    await writer.finish()
    return tercet.unwrap_result(await upload)


def call_gift(gift: dict[str, Any], method: str, **arguments: Any) -> tercet.Call:
    """Makes the first call on the shard in `gift`. The grid's history names a call by its reference and position."""
    shard: tercet.Reference = gift["shard"]
    return shard[method](call_id={"reference": gift["id"], "position": 0}, **arguments)


async def main() -> None:
    async with tercet.Node("127.0.0.1:0") as node:
        print(node.publish("worker", node.host(ConcatenatingWorker())), flush=True)
        await asyncio.Event().wait()


asyncio.run(main())
