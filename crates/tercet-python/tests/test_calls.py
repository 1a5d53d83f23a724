"""Values, order and outcomes of calls."""

import asyncio
from dataclasses import dataclass

import pytest

import tercet
from objects import wait_until


@dataclass
class Job:
    job_id: int
    inputs: tuple[str, ...]


async def test_data_round_trips_with_its_types(service):
    value = [None, True, 1, -(2**63), 2**64 - 1, 0.1, "é\0", b"\xff", {"a": {}, 1: [], (1, ("x",)): 2}]
    assert repr(await service.echo(value=value)) == repr(value)


async def test_large_message_round_trips(service):
    value = bytes(range(256)) * 20_000
    assert await service.echo(value=value) == value


async def test_dataclass_is_sent_as_a_map(service):
    assert await service.echo(value=Job(7, ("a.c",))) == {"job_id": 7, "inputs": ["a.c"]}


async def test_invalid_arguments_raise_before_the_call(service, server):
    cycle = []
    cycle.append(cycle)
    for entry, exception, message in [
        ({1}, TypeError, "set"),
        (2**127, OverflowError, "128"),
        (cycle, ValueError, "64"),
    ]:
        with pytest.raises(exception, match=message):
            service.append(entry=entry)
    with pytest.raises(TypeError, match="by keyword"):
        service.append("a")
    assert await service.append(entry="valid") == ["valid"]


async def test_calls_run_in_the_order_in_which_they_were_made(service):
    first = service.append(entry="first", delay_s=0.05)
    service.append(entry="second").detach()
    assert await service.append(entry="third") == ["first", "second", "third"]
    assert await first == ["first"]


async def test_each_of_many_calls_gets_its_own_result(service):
    assert await asyncio.gather(*(service.echo(value=index) for index in range(2000))) == list(range(2000))


async def test_call_can_be_awaited_again_and_by_several_tasks(service):
    call = service.append(entry="once", delay_s=0.1)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(call, 0.001)
    assert await asyncio.gather(asyncio.ensure_future(call), asyncio.ensure_future(call)) == [["once"], ["once"]]


async def test_unknown_arguments_are_ignored(service):
    assert await service.echo(value=1, added_in_next_version=2) == 1


@pytest.mark.parametrize(
    ("name", "message"),
    [("clear_entries", "no method"), ("__init__", "no method"), ("append", "missing arguments: entry")],
)
async def test_refused_call_is_not_executed(service, name, message):
    with pytest.raises(tercet.NotExecutedError, match=message):
        await service[name]()


@pytest.mark.parametrize(("name", "message"), [("raise_error", "KeyError: 'absent'"), ("return_set", "type set")])
async def test_failed_handler_is_logged_and_has_an_unknown_outcome(service, caplog, name, message):
    with pytest.raises(tercet.OutcomeUnknownError, match=message):
        await service[name]()
    assert message in caplog.text
    assert await service.echo(value=1) == 1


async def test_timeout_has_an_unknown_outcome(service):
    with pytest.raises(tercet.OutcomeUnknownError, match="50ms"):
        await service.wait_for_cancellation().timeout(0.05)


async def test_cancel_signals_a_concurrent_handler(service, server, client):
    call = service.wait_for_cancellation()
    assert await service.append(entry="later") == [client.id, "later"]
    call.cancel()
    with pytest.raises(tercet.OutcomeUnknownError, match="cancelled"):
        await call
    await wait_until(lambda: "cancelled" in server.entries)


async def test_describe_lists_only_decorated_methods(service):
    description = await service.describe()
    methods = {method["name"]: method for method in description["methods"]}
    assert description["name"] == "Service"
    assert "clear_entries" not in methods
    assert methods["append"] == {
        "name": "append",
        "documentation": "Returns all entries.",
        "parameters": [{"name": "entry", "type_name": "str"}, {"name": "delay_s", "type_name": "float"}],
        "return_type": "list[str]",
        "is_concurrent": False,
    }


def test_unwrap_result():
    assert tercet.unwrap_result({"Ok": None}) is None
    with pytest.raises(tercet.ApplicationError) as raised:
        tercet.unwrap_result({"Err": {"Full": 3}})
    assert raised.value.value == {"Full": 3}
    with pytest.raises(TypeError):
        tercet.unwrap_result({"Ok": 1, "Err": 2})


async def test_several_tasks_run_one_call_and_are_cancelled_separately(service: tercet.Reference) -> None:
    call = service.append(entry="once", delay_s=0.05)
    unstarted, started, *others = [asyncio.create_task(call) for _ in range(4)]
    unstarted.cancel()
    await asyncio.sleep(0)
    started.cancel()
    assert "pending" in repr(others[0])
    assert await asyncio.gather(*others, call) == 3 * [["once"]]
    assert unstarted.cancelled() and started.cancelled()


async def test_task_has_the_outcome_of_its_call(service: tercet.Reference) -> None:
    async with asyncio.TaskGroup() as group:
        task = group.create_task(service.echo(value=(1, 2)))
    assert task.result() == [1, 2]
    with pytest.raises(tercet.NotExecutedError):
        await asyncio.create_task(service.absent())
