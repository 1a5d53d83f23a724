"""The outcome of a `save` that is cancelled around the replacement of its file."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import pytest

import tercet


def start_save(path: Path) -> tuple[tercet.ByteStream, tercet.Operation[int], Callable[[], None]]:
    """The returned function ends the stream, and blocks the event loop until the file exists."""
    writer, stream = tercet.ByteStream.pipe()
    writer.write(b"data").wait()

    def replace_file() -> None:
        writer.finish().wait()
        while not path.exists():
            time.sleep(0)

    return stream, stream.save(path), replace_file


async def test_timeout_after_the_replacement_lets_save_succeed(tmp_path: Path) -> None:
    _, save, replace_file = start_save(tmp_path / "file")
    async with asyncio.timeout(None) as timeout:
        asyncio.get_running_loop().call_soon(replace_file)
        timeout.reschedule(0)
        assert await save == 4
    assert timeout.expired()
    await asyncio.sleep(0.01)  # The cancellation has ended with its timeout.


async def test_task_that_is_cancelled_after_the_replacement_has_the_result(tmp_path: Path) -> None:
    _, save, replace_file = start_save(tmp_path / "file")
    task = asyncio.create_task(save)
    await asyncio.sleep(0)
    replace_file()
    task.cancel()
    assert await task == 4


@pytest.mark.parametrize("has_timeout", [False, True])
async def test_cancellation_after_the_replacement_arrives_at_the_next_wait(tmp_path: Path, has_timeout: bool) -> None:
    _, save, replace_file = start_save(tmp_path / "file")
    lengths = []

    async def save_and_sleep() -> None:
        async with asyncio.timeout(0 if has_timeout else None):
            lengths.append(await save)
        await asyncio.sleep(10)

    task = asyncio.create_task(save_and_sleep())
    asyncio.get_running_loop().call_soon(lambda: (replace_file(), task.cancel("reason")))
    with pytest.raises(asyncio.CancelledError):
        await task
    assert (lengths, task.cancelling()) == ([4], 1)


def test_close_after_the_replacement_lets_save_succeed(tmp_path: Path) -> None:
    for index in range(20):  # Each `close` races with the synchronization of the directory.
        stream, save, replace_file = start_save(tmp_path / str(index))
        replace_file()
        stream.close()
        assert save.wait() == 4


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_timeout_around_wait_for_matches_the_file(tmp_path: Path, is_replaced: bool) -> None:
    _, save, replace_file = start_save(tmp_path / "file")
    loop, length = asyncio.get_running_loop(), None

    def expire_timeout() -> None:
        if is_replaced:
            replace_file()
        timeout.reschedule(0)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as timeout:
            loop.call_later(0.01, expire_timeout)
            length = await asyncio.wait_for(save, 30)
    await asyncio.sleep(0.01)  # The cancellation has ended with its timeout.
    assert (timeout.expired(), length) == (True, 4 if is_replaced else None)
    assert (tmp_path / "file").exists() == is_replaced


async def test_wait_for_in_the_clean_up_of_a_cancelled_task_repeats_no_cancellation(tmp_path: Path) -> None:
    _, save, replace_file = start_save(tmp_path / "file")

    async def save_after_cancellation() -> int:
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError:
            asyncio.get_running_loop().call_later(0.01, replace_file)
            length = await asyncio.wait_for(save, 30)
            await asyncio.sleep(0.01)
        return length

    task = asyncio.create_task(save_after_cancellation())
    await asyncio.sleep(0)
    task.cancel()
    assert await task == 4


async def await_in_task(work: Awaitable[int], depth: int) -> int:
    """Awaits `work` through `depth` nested tasks, each of which passes a cancellation to the next."""
    return await (asyncio.create_task(await_in_task(work, depth - 1)) if depth else work)


@pytest.mark.parametrize(
    ("wrap_save", "depth"),
    [
        *itertools.product([lambda save: save, asyncio.create_task], range(3)),
        (partial(asyncio.wait_for, timeout=30), 0),
    ],
)
async def test_cancellation_after_the_replacement_returns_to_the_task_that_passed_it_on(
    tmp_path: Path, wrap_save: Callable[..., Awaitable[int]], depth: int
) -> None:
    _, save, replace_file = start_save(tmp_path / "file")
    lengths = []

    async def save_and_sleep() -> None:
        lengths.append(await await_in_task(wrap_save(save), depth))
        await asyncio.sleep(1)

    task = asyncio.create_task(save_and_sleep())
    await asyncio.sleep(0.01)
    for _ in range(depth + 1):
        await asyncio.sleep(0)
    replace_file()
    task.cancel("reason")
    with pytest.raises(asyncio.CancelledError, match="reason"):
        await task
    assert (lengths, task.cancelling()) == ([4], 1)


async def test_cancelled_task_that_cancels_a_save_is_not_cancelled_again(tmp_path: Path) -> None:
    _, save, replace_file = start_save(tmp_path / "file")
    save_task = asyncio.create_task(save)

    async def stop_save_after_cancellation() -> int:
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        replace_file()
        save_task.cancel()
        length = await save_task
        await asyncio.sleep(0.01)
        return length

    task = asyncio.create_task(stop_save_after_cancellation())
    await asyncio.sleep(0)
    task.cancel()
    assert await task == 4


async def test_cancellation_that_coincides_with_a_timeout_around_wait_for_is_repeated(tmp_path: Path) -> None:
    _, save, replace_file = start_save(tmp_path / "file")

    async def save_and_sleep() -> None:
        def cancel_twice() -> None:
            replace_file()
            timeout.reschedule(0)
            loop.call_soon(task.cancel)

        async with asyncio.timeout(None) as timeout:
            loop.call_later(0.01, cancel_twice)
            await asyncio.wait_for(save, 30)
        await asyncio.sleep(1)

    loop, task = asyncio.get_running_loop(), asyncio.create_task(save_and_sleep())
    await asyncio.wait([task])
    assert task.cancelled()


@pytest.mark.parametrize("has_waited", [False, True])
async def test_task_that_is_cancelled_after_the_task_of_its_save_has_ended_gets_the_result(
    tmp_path: Path, has_waited: bool
) -> None:
    _, save, replace_file = start_save(tmp_path / "file")

    async def await_save_task() -> None:
        save_task = asyncio.create_task(save)
        save_task.add_done_callback(lambda _: task.cancel())  # It precedes the callback that resumes `task`.
        if has_waited:
            asyncio.get_running_loop().call_soon(replace_file)
        else:
            replace_file()
            save.wait()
        lengths.append(await save_task)
        await asyncio.sleep(10)

    lengths, task = [], asyncio.create_task(await_save_task())
    await asyncio.wait([task])
    assert (lengths, task.cancelled()) == ([4], True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K33")
async def test_task_that_is_cancelled_in_gather_gets_the_result_of_its_save(tmp_path: Path) -> None:
    _, save, replace_file = start_save(tmp_path / "file")

    async def gather_save() -> list[int]:
        return await asyncio.gather(save)

    task = asyncio.create_task(gather_save())
    await asyncio.sleep(0.01)
    replace_file()
    task.cancel()
    await asyncio.wait([task])
    assert not task.cancelled()


async def test_gathered_saves_do_not_each_list_all_tasks(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    listings, all_tasks = [], asyncio.all_tasks
    monkeypatch.setattr(asyncio, "all_tasks", lambda *loop: listings.append(loop) or all_tasks(*loop))
    tasks = [asyncio.create_task(tercet.ByteStream(b"data").save(tmp_path / str(index))) for index in range(20)]
    assert await asyncio.gather(*tasks) == 20 * [4]
    await asyncio.sleep(0)
    assert not any(task.cancel() for task in tasks)
    assert len(listings) <= 1
