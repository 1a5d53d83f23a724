"""Blobs between Python nodes, and to and from the `tercet` command."""

import asyncio
import contextlib
import json
import math
import random
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

import tercet
from scripts import build_executable, run_script

LARGE_CONTENT = random.Random(0).randbytes(16 << 20)
EMPTY_HASH = "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262"


class Store:
    def __init__(self, node: tercet.Node, path: Path) -> None:
        self.node, self.path = node, path

    @tercet.method
    async def put(self, blob: tercet.Reference) -> int:
        return (await self.node.fetch_blob(blob).save(self.path)).length

    @tercet.method
    def get(self) -> tercet.Reference:
        return self.node.host_blob(self.path).wait()


class BlockingStore(Store):
    @tercet.method
    def put(self, blob: tercet.Reference) -> int:
        return self.node.fetch_blob(blob).save(self.path).wait().length


@contextlib.asynccontextmanager
async def host_behind_proxy(content: bytes, max_bytes: int) -> AsyncIterator[tuple[tercet.Node, str]]:
    """Yields a node and the URI of its blob, whose TCP proxy stops forwarding after `max_bytes`."""
    tasks: list[asyncio.Task[None]] = []

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal max_bytes
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while chunk := await reader.read(1 << 16):
                max_bytes -= len(chunk)
                if max_bytes < 0:
                    await asyncio.Future()
                writer.write(chunk)

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host_reader, host_writer = await asyncio.open_connection(*node.addresses[0].split(":"))
        tasks.extend(map(asyncio.create_task, [copy_bytes(reader, host_writer), copy_bytes(host_reader, writer)]))

    config = {"paths": "tcp_only", "shutdown_timeout": "100ms"}
    async with tercet.Node("127.0.0.1:0", config=config) as node:
        proxy = await asyncio.start_server(forward_connection, "127.0.0.1")
        uri = node.publish("blob", await node.host_blob(content))
        try:
            yield node, uri.replace(node.addresses[0], f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
        finally:
            proxy.close()
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


@pytest.mark.parametrize("length", [0, 1000, 3_000_000])
async def test_file_is_handed_off_and_saved(
    host: tercet.Node, client: tercet.Node, tmp_path: Path, length: int
) -> None:
    (tmp_path / "input").write_bytes(LARGE_CONTENT[:length])
    blob = await client.connect(host.publish("blob", await host.host_blob(tmp_path / "input")))
    async with tercet.Node("127.0.0.1:0") as node:
        store = await client.connect(node.publish("store", node.host(Store(node, tmp_path / "output"))))
        assert await store.put(blob=blob) == length
    assert (tmp_path / "output").read_bytes() == LARGE_CONTENT[:length]
    assert client.get_blob_statistics()["received_bytes"] == 0


def test_blocking_upload_and_download_with_progress(tmp_path: Path) -> None:
    with tercet.Node("127.0.0.1:0") as server, tercet.Node() as client:
        store = client.connect(server.publish("store", server.host(BlockingStore(server, tmp_path / "file")))).wait()
        assert store.put(blob=client.host_blob(LARGE_CONTENT).wait()).timeout(math.inf).wait() == len(LARGE_CONTENT)
        fetch = client.fetch_blob(store.get().wait())
        assert fetch.progress is None
        read = fetch.read_all()
        byte_counts = [progress.verified_bytes for progress in fetch]
        assert read.wait() == LARGE_CONTENT
        assert byte_counts == sorted(set(byte_counts))
        assert byte_counts[-1] == fetch.progress.verified_bytes == fetch.progress.length == len(LARGE_CONTENT)


@pytest.mark.parametrize("interruption", ["cancel_fetch", "cancel_task", "drop_operation", "lose_host"])
async def test_interrupted_save_continues(host: tercet.Node, tmp_path: Path, interruption: str) -> None:
    path = tmp_path / "file"
    path.write_bytes(b"original")
    async with tercet.Node(config={"paths": "tcp_only", "shutdown_timeout": "100ms"}) as client:
        async with host_behind_proxy(LARGE_CONTENT, len(LARGE_CONTENT) // 2) as (first_host, uri):
            fetch = client.fetch_blob(uri, reconnect_timeout=0)
            save = fetch.save(path)
            async for progress in fetch:
                if progress.verified_bytes >= len(LARGE_CONTENT) // 4:
                    break
            if interruption == "cancel_fetch":
                fetch.cancel()
                with pytest.raises(tercet.BlobError, match="cancelled"):
                    await save
            elif interruption == "cancel_task":
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(save, 0.01)
            elif interruption == "drop_operation":
                del save
            else:
                await first_host.shutdown()
                with pytest.raises(tercet.BlobUnavailableError):
                    await save
            assert all([progress.verified_bytes < progress.length async for progress in fetch])
        assert path.read_bytes() == b"original"
        await client.fetch_blob(host.publish("blob", await host.host_blob(LARGE_CONTENT))).save(path)
    assert path.read_bytes() == LARGE_CONTENT
    assert host.get_blob_statistics()["sent_bytes"] <= len(LARGE_CONTENT) * 3 // 4
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("length", [1000, 1_000_000])
async def test_task_that_is_cancelled_after_the_replacement_has_the_result(
    host: tercet.Node, client: tercet.Node, tmp_path: Path, length: int
) -> None:
    uri = host.publish("blob", await host.host_blob(LARGE_CONTENT[:length]))
    task = asyncio.create_task(client.fetch_blob(uri).save(tmp_path / "file"))
    await asyncio.sleep(0)
    while not (tmp_path / "file").exists():
        time.sleep(0)
    task.cancel()
    assert (await task).length == length


@pytest.mark.parametrize("max_upload_rate", [None, 0])
async def test_recipient_serves_a_later_one_within_its_limit(
    host: tercet.Node, tmp_path: Path, max_upload_rate: int | None
) -> None:
    uri = host.publish("blob", await host.host_blob(LARGE_CONTENT))
    config = tercet.BlobConfig(location="eu/rack1", max_upload_rate=max_upload_rate)
    async with tercet.Node("127.0.0.1:0", blob_config=config) as first, tercet.Node(blob_config=config) as second:
        await first.fetch_blob(uri).save(tmp_path / "file")
        assert await second.fetch_blob(uri).read_all() == LARGE_CONTENT
        near_bytes = second.get_blob_statistics()["received_bytes_by_shared_depth"][2]
        assert (near_bytes > 0) == (max_upload_rate is None)

        first.stop_serving_blobs()
        sent_bytes = first.get_blob_statistics()["sent_bytes"]
        second.stop_serving_blobs()
        assert await second.fetch_blob(uri).read_all() == LARGE_CONTENT
        assert first.get_blob_statistics()["sent_bytes"] == sent_bytes


async def test_invalid_input_is_refused(host: tercet.Node, client: tercet.Node, tmp_path: Path) -> None:
    uri = host.publish("blob", await host.host_blob(b"content"))
    with pytest.raises(FileNotFoundError, match="missing"):
        await host.host_blob(tmp_path / "missing")
    with pytest.raises(FileNotFoundError, match="missing"):
        await client.fetch_blob(uri).save(tmp_path / "missing/file")
    with pytest.raises(tercet.BlobError, match=EMPTY_HASH):
        await client.fetch_blob(uri, expected_hash=EMPTY_HASH).read_all()
    with pytest.raises(tercet.BlobError, match="max_length = 6"):
        await client.fetch_blob(uri, max_length=6).read_all()
    with pytest.raises(ValueError, match="invalid blob hash"):
        client.fetch_blob(uri, expected_hash="abc")
    with pytest.raises(ValueError, match="invalid location"):
        tercet.BlobConfig(location="a//b")
    with pytest.raises(TypeError, match="Reference or a URI, got Operation"):
        client.fetch_blob(host.host_blob(b""))
    fetch = client.fetch_blob(uri)
    with pytest.raises(ValueError, match="has not started"):
        next(fetch)
    assert await fetch.read_all() == b"content"
    with pytest.raises(ValueError, match="already started"):
        fetch.read_all()


def test_forked_child_cannot_use_the_fetch_of_its_parent() -> None:
    result = run_script("""
        client = tercet.Node()
        fetch = client.fetch_blob(host.publish("blob", host.host_blob(bytes(4 << 20)).wait()))
        read = fetch.read_all()
        if os.fork() == 0:
            fetch.cancel()
            try:
                next(fetch)
            except tercet.ForkedProcessError:
                del fetch, read
                sys.exit(0)
            os._exit(1)
        print(os.wait()[1], len(read.wait()))
    """)
    assert (result.stdout, result.stderr) == (f"0 {4 << 20}\n", "")


def test_node_that_hosts_a_blob_outlives_its_variable() -> None:
    result = run_script("""
        import gc
        node = tercet.Node("127.0.0.1:0")
        uri = node.publish("blob", node.host_blob(b"content").wait())
        del node
        gc.collect()
        print(host.fetch_blob(uri).read_all().wait())
    """)
    assert (result.stdout, result.stderr) == ("b'content'\n", "")


@pytest.fixture(scope="session")
def command() -> str:
    return build_executable("tercet-cli")


def test_blobs_pass_to_and_from_a_rust_node(command: str, tmp_path: Path) -> None:
    (tmp_path / "input").write_bytes(LARGE_CONTENT)
    with tercet.Node("127.0.0.1:0") as node:
        uri = node.publish("store", node.host(BlockingStore(node, tmp_path / "stored")))
        subprocess.run([command, "call", uri, "put", '{"blob": {"$blob": "input"}}'], cwd=tmp_path, check=True)
        result = json.loads(subprocess.check_output([command, "call", uri, "get", "-o", "output"], cwd=tmp_path))
        description = node.host_blob(LARGE_CONTENT).wait().get_description().wait()
    assert result == {"$blob": {"path": "output", "bytes": len(LARGE_CONTENT), "hash": description["hash"]}}
    assert (tmp_path / "output").read_bytes() == LARGE_CONTENT


class TokenCheck(tercet.Interceptor):
    def __init__(self):
        self.sent_token = None
        self.handled_methods = []

    def before_call(self, method, metadata):
        if self.sent_token:
            metadata["token"] = self.sent_token

    @contextlib.contextmanager
    def around_handler(self, interface, method, context):
        if context.metadata.get("token") != "secret":
            raise PermissionError("invalid token")
        self.handled_methods.append(f"{interface}.{method}")
        yield


@pytest.mark.parametrize("content", [b"content", LARGE_CONTENT], ids=["small", "large"])
async def test_interceptors_see_the_calls_of_a_fetch(host: tercet.Node, client: tercet.Node, content: bytes) -> None:
    uri, check = host.publish("blob", await host.host_blob(content)), TokenCheck()
    tercet.set_interceptors([check])
    try:
        with pytest.raises(tercet.BlobUnavailableError, match="invalid token"):
            await client.fetch_blob(uri).read_all()
        assert (
            await client.fetch_blob((await client.connect(uri)).with_options(metadata={"token": "secret"})).read_all()
            == content
        )
        check.sent_token = "secret"
        assert await client.fetch_blob(uri).read_all() == content
    finally:
        tercet.set_interceptors([])
    assert check.handled_methods.count("Blob.open_blob") == 2


async def test_default_of_an_interceptor_does_not_replace_the_metadata_of_a_blob(
    host: tercet.Node, client: tercet.Node
) -> None:
    tenants, content = set(), bytes(1_000_000)

    class DefaultTenant(tercet.Interceptor):
        def before_call(self, method: str, metadata: dict[str, str]) -> None:
            metadata.setdefault("tenant", "default")

        def around_handler(self, interface: str, method: str, context: tercet.Context) -> contextlib.nullcontext[None]:
            tenants.add(context.metadata["tenant"])
            return contextlib.nullcontext()

    blob = await client.connect(host.publish("blob", await host.host_blob(content)))
    tercet.set_interceptors([DefaultTenant()])
    try:
        assert await client.fetch_blob(blob.with_options(metadata={"tenant": "a"})).read_all() == content
    finally:
        tercet.set_interceptors([])
    assert tenants == {"a"}


async def test_progress_of_a_fetch_restarts_the_timeout_of_its_handler(host: tercet.Node) -> None:
    class Worker:
        @tercet.method
        async def install(self, toolchain: tercet.Reference) -> int:
            end = time.monotonic() + 2.5
            while time.monotonic() < end:
                content = await host.fetch_blob(toolchain).read_all()
            return len(content)

    async with tercet.Node(config={"call_timeout": "1s"}) as caller:
        worker = await caller.connect(host.publish("worker", host.host(Worker())))
        assert await worker.install(toolchain=await caller.host_blob(LARGE_CONTENT)) == len(LARGE_CONTENT)


async def test_host_a_buffer_or_a_file_with_a_tree(host: tercet.Node, tmp_path: Path) -> None:
    (tmp_path / "content").write_bytes(LARGE_CONTENT)
    blobs = [await host.host_blob(source) for source in (bytearray(LARGE_CONTENT), memoryview(LARGE_CONTENT))]
    blobs += [await host.host_blob(tmp_path / "content", tree_path=tmp_path / "tree") for _ in range(2)]
    assert [await host.fetch_blob(blob).read_all() == LARGE_CONTENT for blob in blobs] == [True] * 4
    assert (tmp_path / "tree").stat().st_size > 0
