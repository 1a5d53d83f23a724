"""Traffic classes."""

import threading
import time

import pytest

import tercet
from tercet._thread_pool import ThreadPool


class Shard:
    @tercet.method
    def get_class(self, context: tercet.Context):
        return context.traffic_class


async def test_gift_has_the_selected_class(client):
    config = {"traffic_classes": {"interactive": 8, "control": 16}}
    async with tercet.Node("127.0.0.1:0", config=config) as host, tercet.Node() as worker:
        shard = await client.connect(host.publish("shard", host.host(Shard()).allow_classes(["interactive"])))
        gift = worker.redeem(await shard.select_class("interactive").issue_certificate(worker.id))
        assert [await gift.get_class(), await shard.get_class()] == ["interactive", "default"]
        assert host.get_statistics()["classes"]["interactive"]["calls_handled"] == 1
        for reference, name in [(shard, "control"), (gift, "interactive")]:
            with pytest.raises(tercet.BrokenReferenceError, match=f'cannot select traffic class "{name}"'):
                await reference.select_class(name).issue_certificate(client.id)


def test_thread_pool_admits_classes_by_weight(monkeypatch):
    pool, may_start, order, now = ThreadPool(1), threading.Event(), [], [0.0]

    def run_job(name):
        order.append(name)
        now[0] += 1 / 8

    monkeypatch.setattr(
        "tercet._thread_pool.time", type("Clock", (), {"monotonic": lambda: now[0], "sleep": time.sleep})
    )
    pool.submit("first", may_start.wait, lambda: False, ("batch", 1))
    for index in range(40):
        pool.submit(f"worker-{index}", lambda: run_job("batch"), lambda: False, ("batch", 1))
    for _ in range(40):
        pool.submit("user", lambda: run_job("interactive"), lambda: False, ("interactive", 8))
    may_start.set()
    pool.shutdown(wait=True)
    assert (len(order), order[:36].count("batch")) == (80, 4)
