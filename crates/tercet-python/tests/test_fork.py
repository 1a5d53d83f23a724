"""Children of `os.fork`."""

import subprocess
import sys
import textwrap
from pathlib import Path

from scripts import run_script


def list_output_lines(body: str) -> list[str]:
    process = run_script(body)
    assert (process.returncode, process.stderr) == (0, "")
    return process.stdout.splitlines()


def test_child_can_start_its_own_node() -> None:
    lines = list_output_lines("""
        if os.fork() == 0:
            print(tercet.Node().connect(uri).wait().echo(value="child").wait())
            sys.exit()
        os.wait()
    """)
    assert lines == ["child"]


def test_children_generate_different_keys_and_incarnations() -> None:
    lines = list_output_lines("""
        key = tercet.NodeKey.generate()
        for _ in range(3):
            if os.fork() == 0:
                reference = tercet.Node(key=key).host(Echo())
                reference.ready().wait()
                print(tercet.NodeKey.generate().id, tercet.Node().id, reference.object_id, sep="\\n", flush=True)
                os._exit(0)
            os.wait()
    """)
    assert len(set(lines)) == 9


def test_inherited_objects_raise_and_keep_working_in_the_parent() -> None:
    lines = list_output_lines("""
        echo = tercet.Node().connect(uri).wait()
        call, revoker = echo.echo(value="parent"), echo.revocable()[1]
        if os.fork() == 0:
            for use_object in (
                lambda: echo.echo(value=1).timeout(1).wait(),
                lambda: tercet.Node().host(Echo()).echo(value=echo),
                lambda: host.connect(uri),
                lambda: host.host(Echo()),
                call.wait,
                revoker.revoke,
            ):
                try:
                    use_object()
                except tercet.TercetError as error:
                    print(type(error).__name__)
            sys.exit()
        os.wait()
        print(echo.echo(value=call.wait()).wait())
    """)
    assert lines == [*6 * ["ForkedProcessError"], "parent"]


def test_children_exit_through_with_statements_while_the_parent_is_busy() -> None:
    lines = list_output_lines("""
        import collections, threading

        def replace_finished_calls():
            expected = 0
            while calls:
                assert calls.popleft().wait() == expected
                if len(exit_codes) < 10:
                    calls.append(echo.echo(value=expected + 200))
                expected += 1

        with host, tercet.Node() as client, client.connect(uri).wait() as echo:
            calls = collections.deque(echo.echo(value=index) for index in range(200))
            exit_codes = []
            thread = threading.Thread(target=replace_finished_calls, daemon=True)
            thread.start()
            for _ in range(10):
                if os.fork() == 0:
                    sys.exit(7)
                exit_codes.append(os.waitstatus_to_exitcode(os.wait()[1]))
            thread.join()
            print(*exit_codes, sep="\\n")
    """)
    assert lines == 10 * ["7"]


def test_child_exits_through_an_async_with_statement() -> None:
    lines = list_output_lines("""
        async def main():
            try:
                async with tercet.Node() as client:
                    echo = client.host(Echo())
                    await echo.echo(value=1)
                    if os.fork() == 0:
                        sys.exit(7)
                    print(os.waitstatus_to_exitcode(os.wait()[1]), await (await client.connect(uri)).echo(value=2))
            except SystemExit as error:
                if sys.version_info >= (3, 14):  # A forked child cannot leave `asyncio.run`, even without this package.
                    os._exit(error.code)
                raise
        asyncio.run(main())
    """)
    assert lines == ["7 2"]


def test_running_child_does_not_keep_the_parents_port() -> None:
    lines = list_output_lines("""
        reader, writer = os.pipe()
        child_id = os.fork()
        if child_id == 0:
            os.write(writer, b"started")
            signal.pause()
        try:
            os.read(reader, 7)
            host.shutdown().wait()
            print(tercet.Node(host.addresses[0]).addresses == host.addresses)
        finally:
            os.kill(child_id, signal.SIGKILL)
    """)
    assert lines == ["True"]


def test_parent_and_child_each_log_their_own_refusals() -> None:
    lines = list_output_lines("""
        import contextlib, logging.handlers, queue

        def print_refusal_record():
            records = queue.SimpleQueue()
            logging.basicConfig(level=logging.INFO, handlers=[logging.handlers.QueueHandler(records)], force=True)
            with tercet.Node("127.0.0.1:0", allowed_peers=[]) as node, tercet.Node() as client:
                with contextlib.suppress(tercet.BrokenReferenceError):
                    client.connect(node.publish_administration("administration")).wait()
                record = records.get()
                print(record.name, record.levelname, f"peer={client.id}" in record.getMessage(), flush=True)

        if os.fork() == 0:
            print_refusal_record()
            sys.exit()
        os.wait()
        print_refusal_record()
    """)
    assert lines == 2 * ["tercet INFO True"]


def test_child_does_not_read_the_messages_of_its_parent() -> None:
    lines = list_output_lines("""
        import time
        stream = tercet.MessageStream(range(3))
        time.sleep(0.2)
        next(stream)
        if os.fork() == 0:
            try:
                print(next(stream))
            except tercet.ForkedProcessError:
                print("refused")
            sys.exit()
        os.wait()
        print(list(stream))
    """)
    assert lines == ["refused", "[1, 2]"]


def test_node_can_start_while_another_thread_forks() -> None:
    # A hook that was registered before the package's runs after it.
    script = """
        import os, threading
        def start_node():
            thread = threading.Thread(target=tercet.Node)
            thread.start()
            thread.join()
        os.register_at_fork(before=start_node)
        import tercet
        if os.fork() == 0:
            os._exit(0)
        os.wait()
    """
    subprocess.run([sys.executable, "-W", "ignore", "-c", textwrap.dedent(script)], check=True, timeout=20)


def test_child_of_a_handler_thread_can_wait_without_its_parents_pool() -> None:
    lines = list_output_lines("""
        import threading
        has_started, is_locked, has_forked = threading.Event(), threading.Event(), threading.Event()

        class Forker:
            @tercet.method
            def run_child(self):
                has_started.set()
                is_locked.wait()
                if os.fork() == 0:
                    signal.alarm(15)
                    writer, stream = tercet.ByteStream.pipe()
                    threading.Timer(1.5, writer.finish).start()
                    stream.read_all().wait()
                    os._exit(7)
                has_forked.set()
                return os.waitstatus_to_exitcode(os.wait()[1])

        call = host.host(Forker()).run_child()
        has_started.wait()
        with host._executor._scheduler._condition:  # The dispatcher holds it while it starts a thread.
            is_locked.set()
            has_forked.wait()
        print(call.wait())
    """)
    assert lines == ["7"]


def test_child_can_use_what_another_thread_was_using_for_the_first_time() -> None:
    lines = list_output_lines("""
        import builtins, contextlib, threading
        is_importing, has_forked, import_module = threading.Event(), threading.Event(), builtins.__import__

        def pause_import(*arguments, **keywords):
            if threading.current_thread() is thread:
                is_importing.set()
                has_forked.wait()
            return import_module(*arguments, **keywords)

        def load_absent_uri():
            with contextlib.suppress(OSError):
                tercet.load_uri("/absent")

        thread, builtins.__import__ = threading.Thread(target=load_absent_uri), pause_import
        thread.start()
        assert is_importing.wait(20)
        if os.fork() == 0:
            signal.alarm(10)
            load_absent_uri()
            os._exit(0)
        has_forked.set()
        print(os.wait()[1])
    """)
    assert lines == ["0"]


def test_child_keeps_no_lock_of_a_parent_that_has_crashed(tmp_path: Path) -> None:
    lines = list_output_lines(f"""
        options = dict(key=tercet.NodeKey.generate(), state_directory={str(tmp_path)!r})
        reader, writer = os.pipe()
        if os.fork() == 0:
            owner = tercet.Node(**options)
            if os.fork() == 0:
                os.close(writer)
                os.read(reader, 1)
            os._exit(0)
        os.wait()
        with tercet.Node(**options):
            print("started")
    """)
    assert lines == ["started"]


def test_child_keeps_a_file_with_the_descriptor_and_inode_of_an_earlier_lock(tmp_path: Path) -> None:
    lines = list_output_lines(f"""
        lock_path = {str(tmp_path.resolve() / "lock")!r}
        def is_lock(descriptor):
            return os.path.realpath(f"/proc/self/fd/{{descriptor}}") == lock_path

        with tercet.Node(key=tercet.NodeKey.generate(), state_directory={str(tmp_path)!r}):
            [descriptor] = filter(is_lock, range(256))
        while is_lock(descriptor):
            os.sched_yield()
        # A file system gives the inode of a deleted lock to a new file.
        while not is_lock(descriptor):
            os.open(lock_path, os.O_RDONLY)
        if os.fork() == 0:
            os._exit(is_lock(descriptor))
        print(os.waitstatus_to_exitcode(os.wait()[1]))
    """)
    assert lines == ["1"]
