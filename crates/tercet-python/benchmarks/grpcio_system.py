"""The benchmark's servers and clients for grpcio, with mutual TLS. Messages are raw bytes, which saves it protobuf."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import trustme

CHUNK_BYTES = 1 << 20


def create_certificates(directory):
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(directory / "authority.pem")
    certificate.private_key_pem.write_to_path(directory / "key.pem")
    certificate.cert_chain_pems[0].write_to_path(directory / "certificate.pem")


def read_certificates(directory):
    return [(directory / f"{name}.pem").read_bytes() for name in ("authority", "key", "certificate")]


def configure_server(server, directory, echo, upload):
    """Adds the handlers and a port to `server`, and returns its address."""
    handlers = {
        "echo": grpc.unary_unary_rpc_method_handler(echo),
        "upload": grpc.stream_unary_rpc_method_handler(upload),
    }
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("Service", handlers)])
    authority, key, certificate = read_certificates(directory)
    credentials = grpc.ssl_server_credentials([(key, certificate)], authority, require_client_auth=True)
    return f"127.0.0.1:{server.add_secure_port('127.0.0.1:0', credentials)}"


async def serve_async(directory, report_address):
    async def echo(payload, context):
        return payload

    async def upload(chunks, context):
        return b"%d" % sum([len(chunk) async for chunk in chunks])

    server = grpc.aio.server()
    address = configure_server(server, directory, echo, upload)
    await server.start()
    report_address(address)
    await server.wait_for_termination()


def serve_blocking(directory, report_address):
    def echo(payload, context):
        return payload

    def upload(chunks, context):
        return b"%d" % sum(map(len, chunks))

    server = grpc.server(ThreadPoolExecutor(4))
    address = configure_server(server, directory, echo, upload)
    server.start()
    report_address(address)
    server.wait_for_termination()


def read_chunks(path):
    with path.open("rb", buffering=0) as file:
        while chunk := file.read(CHUNK_BYTES):
            yield chunk


class AsyncClient:
    api = grpc.aio

    def __init__(self, channel):
        self.channel = channel
        self.call_echo = channel.unary_unary("/Service/echo", _registered_method=True)
        self.call_upload = channel.stream_unary("/Service/upload", _registered_method=True)

    @classmethod
    async def connect(cls, address, directory):
        credentials = grpc.ssl_channel_credentials(*read_certificates(directory))
        return cls(cls.api.secure_channel(address, credentials, [("grpc.enable_http_proxy", 0)]))

    async def echo(self, payload):
        return await self.call_echo(payload)

    async def upload_file(self, path):
        return int(await self.call_upload(read_chunks(path)))

    async def close(self):
        await self.channel.close()


class BlockingClient(AsyncClient):
    """Its calls block; they are coroutines only to share the measuring loop."""

    api = grpc

    async def echo(self, payload):
        return self.call_echo(payload)

    async def upload_file(self, path):
        return int(self.call_upload(read_chunks(path)))

    async def close(self):
        self.channel.close()
