"""Nodes on the loopback interface."""

import pytest

import tercet
from objects import Service


@pytest.fixture
async def host():
    async with tercet.Node("127.0.0.1:0") as node:
        yield node


@pytest.fixture
async def client():
    async with tercet.Node() as node:
        yield node


@pytest.fixture
def server():
    """The object behind `service`."""
    return Service()


@pytest.fixture
async def service(host, client, server):
    """The client's reference to an object on the host."""
    server.node = host
    return await client.connect(host.publish("service", host.host(server)))


@pytest.fixture
async def recipient(client):
    """The client's reference to an object on a third node."""
    async with tercet.Node("127.0.0.1:0") as node:
        yield await client.connect(node.publish("recipient", node.host(Service(node))))
