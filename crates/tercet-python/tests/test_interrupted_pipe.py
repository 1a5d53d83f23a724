"""Ctrl-C also ends the producer of a pipe, whose end must then not pass for that of the data."""

import io
import signal

import pytest

import tercet
from scripts import run_script

STREAMS = {
    "bytes": "tercet.ByteStream.from_file(f'/dev/fd/{reader}')",
    "messages": "tercet.MessageStream(open(reader, 'rb'))",
    "wrapped": "tercet.MessageStream(io.BufferedReader(ReaderWithoutDescriptor(reader)))",
    "socket": "tercet.MessageStream(open(reader, 'rb'))",
}


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGTERM"])
@pytest.mark.parametrize("kind", STREAMS)
def test_pipe_that_ends_after_an_interrupt_fails_its_stream(kind: str, signal_name: str) -> None:
    process = run_script(f"""
        import io, socket
        class ReaderWithoutDescriptor(io.RawIOBase):
            def __init__(self, descriptor):
                self.readinto, self.readable = io.FileIO(descriptor).readinto, lambda: True

        class Store:
            @tercet.method
            def put(self, data):
                try:
                    return b"".join(data).decode()
                except tercet.StreamError as error:
                    return "{signal_name}" in str(error)

        store = tercet.Node().connect(host.publish("store", host.host(Store()))).wait()
        for is_interrupted in 2 * [True, False]:
            if is_interrupted:
                signal.signal(signal.{signal_name}, signal.default_int_handler)
            reader, writer = [end.detach() for end in socket.socketpair()] if "{kind}" == "socket" else os.pipe()
            call = store.put(data={STREAMS[kind]})
            os.write(writer, b"data")
            try:
                if is_interrupted:
                    signal.raise_signal(signal.{signal_name})
            except KeyboardInterrupt:
                print("KeyboardInterrupt")
            os.close(writer)
            print(call.wait())
    """)
    assert (process.stdout.split(), process.stderr) == (2 * ["KeyboardInterrupt", "True", "data"], "")


@pytest.mark.parametrize("kind", ["bytes", "messages"])
@pytest.mark.parametrize(
    "installation", ["", "asyncio.get_running_loop().add_signal_handler(signal.SIGINT, asyncio.current_task().cancel)"]
)
def test_handler_that_is_installed_during_a_stream_keeps_the_check(kind: str, installation: str) -> None:
    process = run_script(f"""
        async def interrupt():
            {installation}
            signal.raise_signal(signal.SIGINT)
            await asyncio.sleep(10)

        signal.signal(signal.SIGINT, signal.default_int_handler)
        reader, writer = os.pipe()
        stream = {STREAMS[kind]}
        read_stream = stream.read_all().wait if "{kind}" == "bytes" else lambda: list(stream)
        try:
            asyncio.run(interrupt())
        except (KeyboardInterrupt, asyncio.CancelledError):
            os.close(writer)
        read_stream()
    """)
    assert "the pipe ended after SIGINT" in process.stderr


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_output_of_an_asyncio_subprocess_is_a_pipe(is_interrupted: bool) -> None:
    process = run_script(f"""
        async def read_output():
            signal.signal(signal.SIGINT, lambda *_: None)
            producer = await asyncio.create_subprocess_exec("sleep", "100", stdout=asyncio.subprocess.PIPE)
            stream = tercet.MessageStream(producer.stdout)
            if {is_interrupted}:
                signal.raise_signal(signal.SIGINT)
            producer.kill()
            print([line async for line in stream])
        asyncio.run(read_output())
    """)
    assert "the pipe ended after SIGINT" in process.stderr if is_interrupted else process.stdout == "[]\n"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("action", ["SIG_IGN", "SIG_DFL"])
def test_stream_of_a_pipe_keeps_the_action_of_sigint(action: str, signal_number: signal.Signals) -> None:
    expected = (0, "b'data'\n") if action == "SIG_IGN" else (-signal_number, "")
    process = run_script(f"""
        signal.signal({signal_number}, signal.{action})
        reader, writer = os.pipe()
        stream = {STREAMS["bytes"]}
        os.write(writer, b"data")
        signal.raise_signal({signal_number})
        os.close(writer)
        print(stream.read_all().wait())
    """)
    assert (process.returncode, process.stdout) == expected


def test_file_object_without_a_descriptor_is_a_source() -> None:
    class Lines(io.BytesIO):
        seekable = fileno = None  # Both raise `AttributeError` in a member of a streamed `tarfile`.

    assert list(tercet.MessageStream(Lines(b"a\nb"))) == [b"a\n", b"b"]


@pytest.mark.parametrize(
    "create_pair",
    [
        "socket.create_connection(listener.getsockname()).detach(), listener.accept()[0].detach()",
        pytest.param(
            "os.pipe()",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="its producer may have got the signal"),
        ),
    ],
)
def test_source_that_outlives_a_signal_to_its_host_is_complete(create_pair: str) -> None:
    process = run_script(f"""
        import socket
        listener = socket.create_server(("127.0.0.1", 0))
        signal.signal(signal.SIGTERM, lambda *_: None)
        reader, writer = {create_pair}
        stream = tercet.MessageStream(open(reader, "rb"))
        signal.raise_signal(signal.SIGTERM)
        os.write(writer, b"data")
        os.close(writer)
        print(list(stream))
    """)
    assert process.stdout == "[b'data']\n"
