"""The objects of methods and sources that a shutdown interrupts."""

from pathlib import Path

import pytest

from scripts import run_script

LOG_CLASS = """
        import threading, time
        has_started = threading.Event()

        class Log:
            def __init__(self, path):
                self.file = open(path, "w")

            @tercet.method
            def append(self):
                self.file.write("confirmed")

            @tercet.method
            def block(self, seconds):
                has_started.set()
                time.sleep(seconds)
                self.file.write(" and complete")

            @tercet.method
            def wait_for_line(self):
                return tercet.MessageStream(self.block(100) for _ in range(1))

            @tercet.method
            def tail(self):
                def generate_lines():
                    try:
                        while True:
                            has_started.set()
                            time.sleep(0.001)
                            yield "line"
                    finally:
                        time.sleep(0.1)
                        self.file.write(" and complete")
                return tercet.MessageStream(generate_lines())
"""


@pytest.mark.parametrize(
    ("statement", "shutdown_timeout", "ends_with_shutdown"),
    [("log.block(seconds=2)", "20s", True), ("log.block(seconds=2)", "10ms", False), ("log.tail()", "20s", True)],
)
def test_interrupt_keeps_the_buffered_writes_of_an_object_in_use(
    tmp_path: Path, statement: str, shutdown_timeout: str, ends_with_shutdown: bool
) -> None:
    process = run_script(f"""{LOG_CLASS}
        try:
            with tercet.Node("127.0.0.1:0", config={{"shutdown_timeout": "{shutdown_timeout}"}}) as node:
                log = host.connect(node.publish("log", node.host(Log("{tmp_path}/log")))).wait()
                log.append().wait()
                call = {statement}
                has_started.wait()
                raise KeyboardInterrupt
        finally:
            if {ends_with_shutdown}:
                os._exit(0)
    """)
    assert (tmp_path / "log").read_text() == "confirmed and complete", process.stderr


def test_second_interrupt_ends_the_wait_for_a_method(tmp_path: Path) -> None:
    process = run_script(f"""{LOG_CLASS}
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with tercet.Node(config={{"shutdown_timeout": "1h"}}) as node:
            call = node.host(Log("{tmp_path}/log")).block(seconds=100)
            has_started.wait()
            signal.setitimer(signal.ITIMER_REAL, 1)
            raise KeyboardInterrupt
    """)
    assert process.stderr.count("\nKeyboardInterrupt\n") == 2


def test_method_that_outlasts_a_planned_restart_does_not_delay_the_exit(tmp_path: Path) -> None:
    process = run_script(f"""{LOG_CLASS}
        key, config = tercet.NodeKey.generate(), {{"shutdown_timeout": "10ms"}}
        with tercet.Node(key=key, state_directory="{tmp_path}/state", config=config) as node:
            call = node.host_persistent("log", Log("{tmp_path}/log")).block(seconds=100)
            has_started.wait()
            node.shutdown_for_restart(0).wait()
    """)
    assert process.returncode == 0


def test_shutdown_that_ends_the_wait_for_a_successor_is_no_restart(tmp_path: Path) -> None:
    process = run_script(f"""{LOG_CLASS}
        key, config = tercet.NodeKey.generate(), {{"shutdown_timeout": "10ms"}}
        with tercet.Node(key=key, state_directory="{tmp_path}/state", config=config) as node:
            log = node.host(Log("{tmp_path}/log"))
            log.append().wait()
            call = log.block(seconds=3)
            has_started.wait()
            node.shutdown()
            node.shutdown_for_successor(0).wait()
    """)
    assert (tmp_path / "log").read_text() == "confirmed and complete", process.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K430")
@pytest.mark.parametrize("statement", ["call = log.block(seconds=100)", "call = log.wait_for_line()"])
def test_object_whose_thread_stays_blocked_keeps_its_buffered_writes(tmp_path: Path, statement: str) -> None:
    process = run_script(f"""{LOG_CLASS}
        key, config = tercet.NodeKey.generate(), {{"shutdown_timeout": "10ms"}}
        with tercet.Node(key=key, state_directory="{tmp_path}/state", config=config) as node:
            log = node.host(Log("{tmp_path}/log"))
            log.append().wait()
            {statement}
            has_started.wait()
            node.shutdown_for_restart(0).wait()
    """)
    process.check_returncode()
    assert (tmp_path / "log").read_text() == "confirmed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K431")
def test_object_of_a_closed_loop_is_finalized_in_its_daemon_thread() -> None:
    process = run_script("""
        import threading
        class Journal:
            @tercet.method
            async def append(self):
                pass
            def __del__(self):
                print(threading.current_thread() is thread)

        async def host_journal():
            host.publish("journal", host.host(Journal()))

        has_closed = threading.Event()
        def run_loop():
            asyncio.run(host_journal())
            has_closed.set()
            threading.Event().wait()

        thread = threading.Thread(target=run_loop, daemon=True)
        thread.start()
        has_closed.wait()
        host.shutdown().wait()
    """)
    process.check_returncode()
    assert process.stdout == "True\n"
