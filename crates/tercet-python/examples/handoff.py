"""A three-party handoff. The three nodes share a process here, but communicate only over the network."""

import asyncio
import hashlib

import tercet


class Shard:
    def __init__(self) -> None:
        self.reserved_jobs: set[int] = set()

    @tercet.method
    async def reserve(self, job_id: int) -> None:
        self.reserved_jobs.add(job_id)

    @tercet.method
    async def put(self, job_id: int, data: tercet.ByteStream) -> dict[str, str]:
        if job_id not in self.reserved_jobs:
            return {"Err": f"job {job_id} is not reserved"}
        digest = hashlib.sha256()
        async for chunk in data:
            digest.update(chunk)
        return {"Ok": digest.hexdigest()}


class Worker:
    @tercet.method
    async def assign(self, job_id: int, shard: tercet.Reference) -> None:
        result = await shard.put(job_id=job_id, data=tercet.ByteStream.from_file(__file__))
        print(f"job {job_id}: uploaded {tercet.unwrap_result(result)}")


async def main() -> None:
    async with (
        tercet.Node("127.0.0.1:0") as shard_node,
        tercet.Node("127.0.0.1:0") as worker_node,
        tercet.Node() as scheduler_node,
    ):
        shard_uri = shard_node.publish("shard", shard_node.host(Shard()))
        worker_uri = worker_node.publish("worker", worker_node.host(Worker()))

        shard = await scheduler_node.connect(shard_uri)
        worker = await scheduler_node.connect(worker_uri)
        shard.reserve(job_id=7).detach()  # Not awaited, yet it runs before the worker's `put`.
        await worker.assign(job_id=7, shard=shard)  # Passing a reference is the handoff.


asyncio.run(main())
