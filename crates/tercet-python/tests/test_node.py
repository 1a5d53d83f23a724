"""Keys, configuration, interface definitions and the example."""

import hashlib
import logging
import socket
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

import tercet
from objects import Service
from tercet._logging import _forward_events

PACKAGE_DIRECTORY = Path(__file__).parents[1]


async def test_uri_survives_a_restart_with_a_stored_key(tmp_path, client, fixed_address):
    path = tmp_path / "node.key"
    tercet.NodeKey.generate().save(path)
    with pytest.raises(FileExistsError):
        tercet.NodeKey.generate().save(path)

    async with tercet.Node(fixed_address, key=tercet.NodeKey.load(path)) as first:
        uri = first.publish("service", first.host(Service()))
    async with tercet.Node(first.addresses[0], key=tercet.NodeKey.parse(path.read_text())) as second:
        with pytest.raises(tercet.BrokenReferenceError, match="publishes no object"):
            await client.connect(uri)
        second.publish("service", second.host(Service()))
        assert await (await client.connect(f" {uri}\r\n")).echo(value=1) == 1


@pytest.mark.parametrize("uses_file", [False, True])
async def test_configuration_applies(tmp_path, uses_file):
    path = tmp_path / "node.toml"
    path.write_text("max_message_bytes = 2048")
    async with tercet.Node(config=path if uses_file else {"max_message_bytes": 2048}) as node:
        with pytest.raises(tercet.NotExecutedError, match="max_message_bytes = 2048"):
            await node.host(Service()).echo(value=bytes(4096))


@pytest.mark.parametrize(("key", "value"), [("max_conections", 1), ("max_connections", 0), ("call_timeout", 5)])
def test_invalid_setting_is_named(key, value):
    with pytest.raises(ValueError, match=key):
        tercet.Node(config={key: value})


async def test_address_in_use_is_an_os_error(host):
    with pytest.raises(OSError, match=host.addresses[0]):
        tercet.Node(host.addresses[0])


async def test_invalid_interfaces_are_rejected(host):
    with pytest.raises(TypeError, match="no method decorated"):
        host.host(object())
    with pytest.raises(TypeError, match="requires async def"):
        tercet.method(concurrent=True)(lambda self: None)
    with pytest.raises(TypeError, match="'values' must not be variadic"):
        tercet.method(lambda self, *values: None)


def test_documented_example_uploads_its_source():
    example = PACKAGE_DIRECTORY / "examples/handoff.py"
    output = subprocess.check_output([sys.executable, example], text=True)
    assert output == f"job 7: uploaded {hashlib.sha256(example.read_bytes()).hexdigest()}\n"
    assert example.read_text() in (PACKAGE_DIRECTORY / "../../docs/python.md").read_text()


class Recipient:
    @tercet.method
    async def use(self, service: tercet.Reference) -> object:
        try:
            # A call that is made before the refusal arrives has an unknown outcome.
            await service.ready()
        except tercet.BrokenReferenceError as error:
            return str(error)
        return await service.echo(value="accepted")


async def test_allowed_peers_can_change(client: tercet.Node) -> None:
    async with tercet.Node("127.0.0.1:0", allowed_peers=[]) as host:
        uri = host.publish("service", host.host(Service()))
        with pytest.raises(tercet.BrokenReferenceError, match="peer_filter"):
            await client.connect(uri)
        host.set_allowed_peers({client.id})
        assert await (await client.connect(uri)).echo(value=1) == 1
    with pytest.raises(ValueError, match="without allowed_peers"):
        client.set_allowed_peers([])


async def test_trusted_giver_admits_its_recipient(client: tercet.Node) -> None:
    async with tercet.Node("127.0.0.1:0", trusted_givers=[]) as host, tercet.Node("127.0.0.1:0") as worker:
        uri = host.publish("service", host.host(Service()))
        host.set_allowed_peers([client.id])
        service = await client.connect(uri)
        recipient = await client.connect(worker.publish("recipient", worker.host(Recipient())))
        assert "peer_filter" in await recipient.use(service=service)
        host.set_trusted_givers([client.id])
        assert await recipient.use(service=service) == "accepted"


async def test_host_refuses_an_unknown_argument_that_must_be_understood(service: tercet.Reference) -> None:
    echo = service.echo.must_understand("value", "offset")
    assert (await echo(value=1), await echo(value=2, offset=None), await service.echo(value=3, offset=8)) == (1, 2, 3)
    with pytest.raises(tercet.NotExecutedError, match='no parameter "offset"'):
        await echo(value=4, offset=8)


async def test_handle_follows_a_host_that_drains_and_restarts(
    tmp_path: Path, client: tercet.Node, fixed_address: str
) -> None:
    key_path, uri_path = tmp_path / "node.key", tmp_path / "service.uri"
    async with tercet.Node(fixed_address, key=tercet.NodeKey.load_or_generate(key_path)) as first:
        tercet.save_uri(first.publish("service", first.host(Service())), uri_path)
        handle = client.keep_connected(tercet.load_uri(uri_path))
        service = await handle.ready()
        assert (service.reference_state, uri_path.stat().st_mode & 0o777) == ("healthy", 0o600)
        await first.drain()
        assert await service.wait_for_reference_state("draining") == "draining"
        assert (handle.current, await service.append(entry="old")) == (None, ["old"])
    assert await service.wait_for_reference_state("healthy") == "broken"

    async with tercet.Node(first.addresses[0], key=tercet.NodeKey.load_or_generate(key_path)) as second:
        second.publish("service", second.host(Service()))
        assert await (await handle.ready()).append(entry="new") == ["new"]


@pytest.mark.parametrize("function", [tercet.Node, tercet.NodeKey.load, tercet.load_uri, tercet.unwrap_result])
async def test_error_repeats_no_misplaced_secret(
    host: tercet.Node, tmp_path: Path, function: Callable[[str], object]
) -> None:
    tercet.NodeKey.generate().save(tmp_path / "key")
    for text in [(tmp_path / "key").read_text().strip(), host.publish("service", host.host(Service()))]:
        with pytest.raises((OSError, TypeError, ValueError)) as error:
            function(text)
        assert text[-40:-20] not in str(error.value)


def test_exception_in_a_log_filter_loses_only_its_line(caplog: pytest.LogCaptureFixture) -> None:
    def check_record(record: logging.LogRecord) -> bool:
        if record.getMessage() == "first":
            raise RuntimeError("the filter has failed")
        return record.getMessage() == "second"

    receiver, sender = socket.socketpair(type=socket.SOCK_DGRAM)
    with receiver, sender, caplog.filtering(check_record):
        for line in [b"WARN first", b"WARN second", b""]:
            sender.send(line)
        _forward_events(receiver)
    assert caplog.messages == ["second"]


def test_string_is_refused_as_a_list_of_node_ids() -> None:
    with pytest.raises(TypeError, match="iterable of node IDs"):
        tercet.Node(allowed_peers=tercet.NodeKey.generate().id)
