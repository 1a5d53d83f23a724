"""Values and signatures that could change or fail on their way."""

import collections
import functools
import itertools
from dataclasses import dataclass
from typing import TYPE_CHECKING, Annotated, Any, Optional

import pytest

import tercet
from objects import Service

if TYPE_CHECKING:
    from tercet import Context


@dataclass(frozen=True)
class Source:
    name: str


@dataclass(frozen=True)
class Target:
    name: str


@dataclass(eq=False)
class Key:
    """Is hashed by its identity, and arrives as a tuple."""

    value: object


async def test_keys_that_would_arrive_equal_are_refused(service: tercet.Reference) -> None:
    with pytest.raises(ValueError, match="Target"):
        service.echo(value={Source("main"): 10, Target("main"): 20})


async def test_keys_that_are_equal_only_in_python_fail_the_call_or_stream(
    host: tercet.Node, service: tercet.Reference
) -> None:
    entries = {Key(1): "integer", Key(1.0): "float"}

    class Producer:
        @tercet.method
        def get_entries(self) -> dict[Key, str]:
            return entries

    with pytest.raises(tercet.NotExecutedError, match="equal in Python"):
        await service.echo(value=entries)
    with pytest.raises(tercet.OutcomeUnknownError, match="equal in Python"):
        await host.host(Producer()).get_entries()
    with pytest.raises(tercet.StreamError, match="equal in Python"):
        await anext(tercet.MessageStream([entries]))


async def test_keys_with_equal_hashes_are_limited(service: tercet.Reference) -> None:
    def create_entries(length: int) -> dict[Key, None]:
        return {Key(digits): None for digits in itertools.product([-1, -2], repeat=length)}  # hash(-1) == hash(-2)

    assert len(await service.echo(value=create_entries(8))) == 256
    with pytest.raises(tercet.NotExecutedError, match="equal hashes"):
        await service.echo(value=create_entries(12))


def create_clustered_keys(slot_count: int) -> list[int]:
    """Returns keys that fill half of a dictionary's probe cycle, and then keys whose probes follow that run."""
    keys = [0]
    while len(keys) < slot_count // 2:
        keys.append((5 * keys[-1] + 1) % slot_count)
    occupied_indices, start_indices = set(keys), set(keys[: len(keys) // 2])
    for key in itertools.count(slot_count):
        index, perturbation = key % slot_count, key
        while perturbation and index in occupied_indices:
            perturbation >>= 5
            index = (5 * index + perturbation + 1) % slot_count
        if not perturbation and index in start_indices:
            keys.append(key)
        if len(keys) > 0.6 * slot_count:
            break
    return keys


async def test_keys_with_one_probe_sequence_are_limited(service: tercet.Reference) -> None:
    with pytest.raises(tercet.NotExecutedError, match="probes"):
        await service.echo(value=dict.fromkeys(create_clustered_keys(2**15)))


@pytest.mark.parametrize("step", [1, -1, 1000, 2**12, 2**20, 2**32, 2**44, 2**64, 0.1, 2**-20])
async def test_regular_keys_are_not_limited(service: tercet.Reference, step: float) -> None:
    entries = dict.fromkeys(index * step for index in range(87_000))  # Nearly fills a table.
    assert await service.echo(value=entries) == entries


async def test_ordered_dictionary_keeps_its_order(service: tercet.Reference) -> None:
    entries = collections.OrderedDict(a=1, b=2, c=3)
    entries.move_to_end("a")
    assert list(await service.echo(value=entries)) == ["b", "c", "a"]


class Adder:
    @staticmethod
    @tercet.method
    def add_static(left: int = 0, right: int = 0) -> int:
        return left + right

    @tercet.method
    @staticmethod
    def add_marked_static(left: int = 0, right: int = 0) -> int:
        return left + right

    @tercet.method
    @classmethod
    def add_with_class(cls, left: int = 0, right: int = 0) -> int:
        return left + right

    @tercet.method
    @functools.cache  # noqa: B019
    def add_cached(self, left: int = 0, *, right: int = 0) -> int:
        return left + right


@pytest.mark.parametrize("method", ["add_static", "add_marked_static", "add_with_class", "add_cached"])
async def test_decorated_method_gets_every_argument(host: tercet.Node, method: str) -> None:
    assert await host.host(Adder())[method](left=1, right=2) == 3


async def test_marking_an_inherited_function_affects_only_that_class(host: tercet.Node) -> None:
    class Administrator(Service):
        clear_entries = tercet.method(Service.clear_entries)
        append = tercet.method(concurrent=True)(Service.append)

    class Reader(Service):
        pass

    await host.host(Administrator()).clear_entries()
    reader = host.host(Reader())
    with pytest.raises(tercet.NotExecutedError, match="no method"):
        await reader.clear_entries()
    assert not next(method for method in (await reader.describe())["methods"] if method["name"] == "append")[
        "is_concurrent"
    ]


@pytest.mark.parametrize(
    "annotation",
    [
        tercet.Context | None,
        Optional[tercet.Context],  # noqa: UP045
        Annotated[tercet.Context, "text"],
        "tercet.Context | None",
        "Context | None",
    ],
)
async def test_caller_cannot_supply_the_context(host: tercet.Node, annotation: Any) -> None:
    def get_caller(self: object, context: "Context") -> str:
        return context.caller

    get_caller.__annotations__["context"] = annotation
    inspector = host.host(type("Inspector", (), {"get_caller": tercet.method(get_caller)})())
    assert await inspector.get_caller(context="forged") == host.id


async def test_integer_of_128_bits_round_trips(service: tercet.Reference) -> None:
    integers = [-(2**127), -(2**63) - 1, 2**64, 2**127 - 1]
    assert await service.echo(value=integers) == integers


async def test_large_parts_of_a_result_keep_their_positions(service: tercet.Reference) -> None:
    data, text = bytes(range(256)) * 20, "é" * 5000
    value = [None, data, {(None, text): None, (None, text + "!"): text, data: [None, data]}, None, text]
    assert await service.echo(value=value) == value
