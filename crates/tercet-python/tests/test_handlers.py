"""How a call starts and ends on its host."""

import asyncio
import contextlib
import contextvars
import decimal
import gc
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import pytest

import tercet
from objects import wait_until
from scripts import run_script

TENANT = contextvars.ContextVar("tenant", default="none")


class BlockingShard:
    def __init__(self) -> None:
        self.entries: list[str] = []
        self.error: BaseException = KeyError("absent")

    @tercet.method
    def append(self, entry: str, delay_s: float = 0) -> None:
        time.sleep(delay_s)
        self.entries.append(entry)

    @tercet.method
    def raise_error(self) -> None:
        raise self.error

    @tercet.method
    def get_tenant(self) -> str:
        return TENANT.get()


class Shard(BlockingShard):
    def __init__(self) -> None:
        super().__init__()
        self.is_open = asyncio.Event()

    @tercet.method
    async def wait_until_open(self) -> None:
        self.entries.append("waiting")
        await self.is_open.wait()

    @tercet.method
    async def append_async(self, entry: str) -> None:
        self.entries.append(entry)

    @tercet.method
    async def raise_error_async(self) -> None:
        raise self.error

    @tercet.method(concurrent=True)
    async def get_tenant_async(self) -> str:
        return TENANT.get()

    @tercet.method(concurrent=True)
    async def catch_timeout(self) -> str:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.01):
                await self.is_open.wait()
        await asyncio.sleep(0)
        return "continued"


@pytest.fixture
def server() -> Shard:
    return Shard()


@pytest.fixture(autouse=True)
def remove_interceptors() -> Iterator[None]:
    yield
    tercet.set_interceptors([])


def set_handler_wrapper(function: Callable[[str], Iterator[None]]) -> None:
    """Runs every handler in the context manager of `function(method)`."""

    class Wrapper(tercet.Interceptor):
        def around_handler(self, interface: str, method: str, context: tercet.Context) -> Any:
            return contextlib.contextmanager(function)(method)

    tercet.set_interceptors([Wrapper()])


async def test_no_call_passes_one_that_an_interrupted_host_cannot_start(
    host: tercet.Node, service: tercet.Reference, server: Shard
) -> None:
    service.wait_until_open().detach()
    service.append(entry="reserve").detach()
    call = service.append_async(entry="put")
    await wait_until(lambda: server.entries and host.get_statistics()["incoming_call_count"] == 3)
    asyncio.get_running_loop().call_soon(server.is_open.set)
    await host.__aexit__(KeyboardInterrupt, KeyboardInterrupt(), None)
    with contextlib.suppress(tercet.CallError):
        await call
    assert server.entries[1:2] in ([], ["reserve"])


async def test_method_does_not_start_after_a_revocation_during_its_interceptor(
    host: tercet.Node, service: tercet.Reference, server: Shard
) -> None:
    is_checking, may_continue = threading.Event(), threading.Event()

    def check_token(method: str) -> Iterator[None]:
        is_checking.set()
        may_continue.wait(20)
        yield

    set_handler_wrapper(check_token)
    revocable, revoker = service.revocable()
    call = host.redeem(await revocable.issue_certificate(host.id)).append(entry="revoked")
    await wait_until(is_checking.is_set)
    await revoker.revoke()
    may_continue.set()
    with pytest.raises(tercet.NotExecutedError, match="revoked"):
        await call
    assert server.entries == []


async def test_revocation_waits_for_a_method_that_has_just_passed_its_check(
    host: tercet.Node, client: tercet.Node
) -> None:
    start_times: list[float] = []
    may_return = threading.Event()

    class SlowStarter:
        @tercet.method
        def start(self) -> None:
            start_times.append(time.monotonic())
            may_return.wait(20)

    revocable, revoker = (await client.connect(host.publish("starter", host.host(SlowStarter())))).revocable()
    called_at = time.monotonic()
    call = host.redeem(await revocable.issue_certificate(host.id)).start()
    await wait_until(lambda: start_times)
    await revoker.revoke()
    revoked_at = time.monotonic()
    may_return.set()
    await call
    assert revoked_at - called_at > 0.9


@pytest.mark.parametrize("method", ["append", "append_async"])
async def test_failed_exit_of_an_interceptor_fails_the_call(service: tercet.Reference, method: str) -> None:
    def run_transaction(method: str) -> Iterator[None]:
        yield
        raise OSError("the commit has failed")

    set_handler_wrapper(run_transaction)
    with pytest.raises(tercet.OutcomeUnknownError, match="the commit has failed"):
        await service[method](entry="lost")


async def test_next_call_starts_after_the_interceptors_have_exited(service: tercet.Reference, server: Shard) -> None:
    def run_transaction(method: str) -> Iterator[None]:
        yield
        time.sleep(0.1)
        server.entries.append("commit")

    set_handler_wrapper(run_transaction)
    await asyncio.gather(service.append(entry="first"), service.append(entry="second"))
    assert server.entries == ["first", "commit", "second", "commit"]


@pytest.mark.parametrize("method", ["raise_error", "raise_error_async"])
async def test_suppressed_exception_fails_its_call(service: tercet.Reference, method: str) -> None:
    errors = []

    def record_error(method: str) -> Iterator[None]:
        try:
            yield
        except KeyError as error:
            errors.append(error)

    set_handler_wrapper(record_error)
    with pytest.raises(tercet.OutcomeUnknownError, match="suppressed"):
        await service[method]().timeout(5)
    await service.append(entry="next")


class UnprintableError(Exception):
    def __str__(self) -> str:
        raise RuntimeError("no text")


@pytest.mark.parametrize("method", ["raise_error", "raise_error_async"])
@pytest.mark.parametrize("error_type", [ValueError, UnprintableError, SystemExit])
async def test_any_exception_fails_only_its_call(
    client: tercet.Node, method: str, error_type: type[BaseException], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("logging.Logger.handle", lambda *_: None)  # The test's log cannot encode the text either.
    async with tercet.Node("127.0.0.1:0", max_handler_threads=1) as node:
        server = Shard()
        server.error = error_type("caf\udce9")
        service = await client.connect(node.publish("shard", node.host(server)))
        with pytest.raises(tercet.OutcomeUnknownError, match=error_type.__name__):
            await service[method]().timeout(5)
        await service.append(entry="next").timeout(5)


async def test_refusal_with_a_surrogate_is_not_executed(service: tercet.Reference) -> None:
    def refuse_call(method: str) -> Iterator[None]:
        raise PermissionError("caf\udce9")

    set_handler_wrapper(refuse_call)
    with pytest.raises(tercet.NotExecutedError, match="PermissionError"):
        await service.append_async(entry="refused")


@pytest.mark.parametrize("parameters", ["number, frame", "*_"])
def test_signal_handler_can_exit_during_an_async_method(parameters: str) -> None:
    process = run_script(f"""
        class Busy:
            @tercet.method
            async def compute(self):
                signal.raise_signal(signal.SIGTERM)
        async def main():
            await host.host(Busy()).compute()
        signal.signal(signal.SIGTERM, lambda {parameters}: sys.exit(7))
        asyncio.run(main())
    """)
    assert process.returncode == 7


async def test_attribute_that_hides_a_method_fails_only_its_call(service: tercet.Reference, server: Shard) -> None:
    vars(server)["get_tenant"] = "not callable"
    with pytest.raises(tercet.NotExecutedError, match="TypeError"):
        await service.get_tenant().timeout(5)
    await service.append(entry="next").timeout(5)


async def test_concurrent_method_can_catch_a_cancellation(service: tercet.Reference) -> None:
    assert await service.catch_timeout() == "continued"


@pytest.mark.parametrize("shard_type", [BlockingShard, Shard])
def test_object_outlives_the_event_loop_that_hosted_it(shard_type: type[BlockingShard]) -> None:
    async def host_shard() -> tuple[tercet.Reference, weakref.ref[BlockingShard]]:
        shard = shard_type()
        return node.host(shard), weakref.ref(shard)

    with tercet.Node() as node:
        reference, shard = asyncio.run(host_shard())
        assert reference.get_tenant().timeout(5).wait() == "none"
        with pytest.raises(tercet.NotExecutedError, match="event loop" if shard_type is Shard else "no method"):
            reference.get_tenant_async().timeout(5).wait()
        reference.release()
        asyncio.run(wait_until(lambda: gc.collect() >= 0 and shard() is None))


@pytest.mark.parametrize("method", ["get_tenant", "get_tenant_async"])
async def test_handler_has_the_context_variables_of_its_own_object(host: tercet.Node, method: str) -> None:
    async def host_shard(tenant: str) -> tercet.Reference:
        TENANT.set(tenant)
        return host.host(Shard())

    references = [await asyncio.create_task(host_shard(tenant)) for tenant in ("first", "second")]
    assert [await reference[method]() for reference in references] == ["first", "second"]


def test_handler_of_a_blocking_program_shares_no_decimal_context() -> None:
    class Calculator:
        @tercet.method
        def set_precision(self, precision: int) -> None:
            decimal.getcontext().prec = precision

    with decimal.localcontext(prec=12) as context, tercet.Node() as node:
        node.host(Calculator()).set_precision(precision=2).wait()
        assert context.prec == 12


async def test_handlers_of_a_task_start_with_its_decimal_context_and_do_not_share_it(host: tercet.Node) -> None:
    class Calculator:
        @tercet.method
        def replace_precision(self, precision: int) -> int:
            previous, decimal.getcontext().prec = decimal.getcontext().prec, precision
            return previous

    with decimal.localcontext(prec=12):
        calculator = host.host(Calculator())
        assert [await calculator.replace_precision(precision=2) for _ in range(2)] == [12, 12]


async def test_keys_with_different_references_to_one_object_stay_distinct(host: tercet.Node) -> None:
    class Counter:
        @tercet.method
        def count(self, entries: dict) -> int:
            return len(entries)

    uri = host.publish("counter", host.host(Counter()))
    first, second = await host.connect(uri), await host.connect(uri)
    assert await first.count(entries={(first, 1): 1, (second, 1): 2}) == 2


async def test_one_caller_does_not_take_every_thread(host: tercet.Node, client: tercet.Node) -> None:
    class Store(BlockingShard):
        @tercet.method
        def put(self, data: tercet.ByteStream) -> int:
            return sum(map(len, data))

    uri = host.publish("store", host.host(Store()))
    pipes = [tercet.ByteStream.pipe() for _ in range(70)]
    uploads = [(await client.connect(uri)).put(data=stream) for _, stream in pipes]
    try:
        await wait_until(lambda: host.get_statistics()["incoming_call_count"] == len(pipes))
        async with tercet.Node() as other_client:
            assert await (await other_client.connect(uri)).get_tenant().timeout(10) == "none"
    finally:
        for writer, _ in pipes:
            await writer.finish()
    assert await asyncio.gather(*uploads) == len(pipes) * [0]


async def test_intercepted_health_check_needs_no_handler_thread(client: tercet.Node) -> None:
    has_started, may_return = threading.Event(), threading.Event()

    class Blocker:
        @tercet.method
        def block(self) -> None:
            has_started.set()
            may_return.wait()

    class Passive(tercet.Interceptor):
        def around_handler(self, interface: str, method: str, context: tercet.Context) -> Any:
            return contextlib.nullcontext()

    tercet.set_interceptors([Passive()])
    async with tercet.Node("127.0.0.1:0", max_handler_threads=1) as host:
        administration = await client.connect(host.publish_administration("administration"))
        call = host.host(Blocker()).block()
        try:
            await wait_until(has_started.is_set)
            assert await administration.health().timeout(10) == "serving"
        finally:
            may_return.set()
        await call


async def test_interceptors_see_the_calls_that_the_library_answers(
    host: tercet.Node, client: tercet.Node, service: tercet.Reference
) -> None:
    names = []

    class TokenCheck(tercet.Interceptor):
        def around_handler(self, interface: str, method: str, context: tercet.Context) -> Any:
            names.append(f"{interface}.{method}")
            if "token" not in context.metadata:
                raise PermissionError("no token")
            return contextlib.nullcontext()

    administration = await client.connect(host.publish_administration("administration"))
    tercet.set_interceptors([TokenCheck()])
    for make_call in (service.describe, lambda: administration.evict(node_id=client.id)):
        with pytest.raises(tercet.NotExecutedError, match="no token"):
            await make_call()
    assert (await service.with_options(metadata={"token": ""}).describe())["name"] == "Shard"
    assert await administration.with_options(metadata={"token": ""}).health() == "serving"
    assert names == ["Shard.$describe", "Administration.evict", "Shard.$describe", "Administration.health"]


@pytest.mark.parametrize("blob", ["b'x' * 2**21", "{'Ok': 'x' * 2**21}"])
def test_results_that_wait_for_their_caller_are_not_copied(blob: str) -> None:
    process = run_script(f"""
        import contextlib, resource
        BLOB, CALL_COUNT = {blob}, 300

        class Store:
            barrier, result_count = asyncio.Barrier(CALL_COUNT), 0

            @tercet.method(concurrent=True)
            async def get(self):
                await self.barrier.wait()
                Store.result_count += 1
                return BLOB

        async def main():
            store_uri = host.publish("store", host.host(Store()))
            initial_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
            if os.fork() == 0:
                store = tercet.Node().connect(store_uri).wait()
                calls = [store.get() for _ in range(CALL_COUNT)]
                with contextlib.suppress(tercet.OutcomeUnknownError):  # A suspect caller loses results.
                    while calls:
                        assert calls.pop(0).wait() == BLOB
                os._exit(0)
            assert (await asyncio.to_thread(os.wait))[1] == 0 and Store.result_count == CALL_COUNT
            print((resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - initial_kib) >> 10)

        asyncio.run(main())
    """)
    assert int(process.stdout) < 300, "the growth in MiB must be less than half of the results"


def test_annotations_can_name_what_is_not_yet_defined() -> None:
    process = run_script("""
        source = '''if True:
            class Store:
                @tercet.method
                def get(self, key: Key, context: Context | None) -> list[os.Record]:
                    return context.caller == host.id
        '''
        import __future__  # From 3.14 on, annotations are lazy without it.
        exec(compile(source, "store", "exec", __future__.annotations.compiler_flag * (sys.version_info < (3, 14))))
        store = host.host(Store())
        [method] = store.describe().wait()["methods"]
        print(store.get(key=1, context=2).wait(), method["parameters"], method["return_type"])
    """)
    assert (process.stdout, process.stderr) == ("True [{'name': 'key', 'type_name': 'Key'}] list[os.Record]\n", "")


@pytest.mark.parametrize("method", ["fail", "fail_async"])
def test_interceptor_that_converts_an_exception_keeps_no_argument(method: str) -> None:
    process = run_script(f"""
        import contextlib, gc, logging
        gc.disable()
        logging.disable()

        class Converter(tercet.Interceptor):
            @contextlib.contextmanager
            def around_handler(self, interface, method, context):
                try:
                    yield
                except KeyError as error:
                    raise ValueError("converted") from error

        class Service:
            @tercet.method
            def fail(self, gift):
                raise KeyError

            @tercet.method
            async def fail_async(self, gift):
                raise KeyError

        class Gift(Echo):
            def __del__(self):
                is_released.set()

        async def main():
            with contextlib.suppress(tercet.OutcomeUnknownError):
                await host.host(Service()).{method}(gift=host.host(Gift()))
            await asyncio.wait_for(is_released.wait(), 10)

        is_released = asyncio.Event()
        tercet.set_interceptors([tercet.Interceptor(), Converter(), tercet.Interceptor()])
        asyncio.run(main())
    """)
    assert (process.returncode, process.stderr) == (0, "")
