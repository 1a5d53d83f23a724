"""Traffic classes."""

import collections
import heapq
import itertools
import threading
import time

import pytest

import tercet
from tercet._job_queue import Job, JobQueue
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


def test_callers_share_of_the_threads_covers_all_of_its_classes():
    pool, may_return, started = ThreadPool(64), threading.Event(), threading.Event()
    try:
        for weight, _ in itertools.product([1, 2, 4, 8], range(64)):
            pool.submit("greedy", may_return.wait, lambda: False, (str(weight), weight))
        pool.submit("other", started.set, lambda: False, ("1", 1))
        assert started.wait(10)
    finally:
        may_return.set()
        pool.shutdown(wait=True)


def simulate_thread_time(thread_count, loads):
    """`loads` has the caller count and the job duration of each class. Each class keeps 128 jobs under way."""
    queue, ends, now, sequence, totals = (
        JobQueue(thread_count, thread_count == 64),
        [],
        0,
        itertools.count(),
        collections.Counter(),
    )

    def add_job(caller, weighted_class):
        queue.add_job(caller, Job(lambda: weighted_class, lambda: False, now), weighted_class)

    for weighted_class, (caller_count, _) in loads.items():
        for index in range(128):
            add_job(f"{weighted_class[0]}-{index % caller_count}", weighted_class)
    while now < 400:
        while admission := queue.admit_job(now):
            duration = loads[admission.job.run()][1]
            heapq.heappush(ends, (now + duration, next(sequence), duration, admission))
        now, _, duration, admission = heapq.heappop(ends)
        totals[admission.job.run()[0]] += duration * (now > 40)
        queue.finish_job(admission, duration)
        add_job(admission.caller, admission.job.run())
    return totals


@pytest.mark.parametrize("thread_count", [1, 4, 64])
@pytest.mark.parametrize(("heavy_caller_count", "light_duration"), [(32, 1), (4, 1), (32, 4), (4, 4)])
def test_share_of_a_class_depends_on_neither_its_callers_nor_its_methods(
    thread_count, heavy_caller_count, light_duration
):
    totals = simulate_thread_time(
        thread_count, {("light", 1): (32, light_duration), ("heavy", 8): (heavy_caller_count, 0.5)}
    )
    assert totals["heavy"] / totals.total() == pytest.approx(8 / 9, abs=0.05)


def test_admission_does_not_visit_all_waiting_callers():
    class Caller(str):
        lookup_count = 0

        def __hash__(self):
            Caller.lookup_count += 1
            return super().__hash__()

    pool, may_start = ThreadPool(1), threading.Event()
    for index in range(1000):
        pool.submit(Caller(index), may_start.wait, lambda: False, [("light", 1), ("heavy", 8)][index % 2])
    may_start.set()
    pool.shutdown(wait=True)
    assert 1000 < Caller.lookup_count < 100 * 1000
