"""Use without an event loop, and from several threads and processes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import tercet
from objects import Service
from scripts import run_script


class BlockingService:
    @tercet.method
    def double(self, value):
        return 2 * value

    @tercet.method
    def reverse_stream(self, data):
        return tercet.ByteStream(b"".join(data)[::-1])

    @tercet.method
    def get_thread_id(self):
        return threading.get_ident()


@pytest.fixture
def blocking_service():
    with tercet.Node("127.0.0.1:0") as host, tercet.Node() as client:
        yield client.connect(host.publish("service", host.host(BlockingService()))).wait()


def test_threads_share_a_reference(blocking_service):
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(lambda value: blocking_service.double(value=value).wait(), range(500))
        assert list(results) == list(range(0, 1000, 2))


def test_streams_are_iterable(blocking_service):
    assert b"".join(blocking_service.reverse_stream(data=tercet.ByteStream(b"abc")).wait()) == b"cba"


async def test_blocking_method_runs_outside_the_event_loop(host):
    assert await host.host(BlockingService()).get_thread_id() != threading.get_ident()


def test_async_methods_need_an_event_loop():
    with tercet.Node() as node, pytest.raises(RuntimeError, match="running event loop"):
        node.host(Service())


def test_interpreter_exits_cleanly_with_calls_in_progress():
    process = run_script("""
        echo = tercet.Node().connect(uri).wait()
        calls = [echo.echo(value=index) for index in range(5000)]
        calls[0].wait()
    """)
    assert (process.returncode, process.stderr) == (0, "")


def test_signal_interrupts_a_blocking_wait():
    process = run_script("""
        echo = tercet.Node().connect(uri).wait()
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.setitimer(signal.ITIMER_REAL, 0.1)
        echo.closed().wait()
    """)
    assert "KeyboardInterrupt" in process.stderr


def test_call_that_arrives_during_interpreter_exit_is_served():
    process = run_script("""
        import atexit
        echo = tercet.Node().connect(uri).wait()
        @atexit.register
        def call_at_exit():
            print(echo.echo(value=1).timeout(5).wait())
    """)
    assert process.stderr == ""
    assert process.stdout == "1\n"


@pytest.mark.parametrize("statement", ["echo.echo(value=Job())", "tercet.set_interceptors([Delay()]); echo.echo()"])
def test_interpreter_exits_cleanly_while_a_native_call_runs_python_code(statement: str) -> None:
    process = run_script(f"""
        import dataclasses, threading, time

        def sleep_in_native_call(*_):
            is_called.set()
            time.sleep(0.2)

        @dataclasses.dataclass(init=False)
        class Job:
            job_id: None = property(sleep_in_native_call)

        class Delay(tercet.Interceptor):
            before_call = sleep_in_native_call

        class SlowOutput:
            closed = False
            def flush(self, sleep=time.sleep, is_finalizing=sys.is_finalizing):
                sleep(0.5 * is_finalizing())

        def make_calls():
            while True:
                {statement}

        echo, is_called, sys.stdout = tercet.Node().connect(uri).wait(), threading.Event(), SlowOutput()
        threading.Thread(target=make_calls, daemon=True).start()
        is_called.wait()
    """)
    assert (process.returncode, process.stderr) == (0, "")


@pytest.mark.parametrize(
    "statement",
    [
        "tercet.set_interceptors([Blocker()]); echo.echo()",
        "echo.echo(value=Job())",
        "echo.echo(value=Table())",
        "echo.echo(value=Rows())",
        "tercet.load_uri(Blocker())",
        "tercet.Node(allowed_peers=Rows())",
        "echo.echo(value=JobWithFinalizer())",
    ],
)
def test_interpreter_exits_cleanly_if_blocked_code_returns_during_the_finalization(statement: str) -> None:
    process = run_script(f"""
        import dataclasses, resource, threading, time
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        is_called, lock = threading.Event(), threading.Lock()

        def block_thread(*_):
            is_called.set()
            lock.acquire()

        class Blocker(tercet.Interceptor):
            before_call = __fspath__ = block_thread

        class Table(dict):
            items = block_thread

        class Rows(list):
            def __iter__(self):
                yield block_thread()

        class Text(str):
            __del__ = block_thread

        @dataclasses.dataclass(init=False)
        class Job:
            job_id: None = property(block_thread)

        class JobWithFinalizer(Job):
            job_id = property(lambda _: Text())

        class Output:
            closed = False
            def flush(self, lock=lock, sleep=time.sleep, is_finalizing=sys.is_finalizing):
                if is_finalizing() and lock.locked():
                    lock.release()
                    sleep(5)

        def make_call():
            {statement}

        lock.acquire()
        echo = host.host(Echo())
        threading.Thread(target=make_call, daemon=True).start()
        is_called.wait()
        sys.stdout = Output()
    """)
    assert process.returncode == 0
