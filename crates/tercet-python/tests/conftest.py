"""Nodes on the loopback interface."""

import ipaddress
import itertools
import os

import pytest

import tercet
from objects import Service

PORTS = itertools.count(10_000)


@pytest.fixture
def fixed_address():
    """It stays free while its node restarts: no other process has its IP, and its port is not ephemeral."""
    return f"{ipaddress.IPv4Address('127.64.0.0') + os.getpid()}:{next(PORTS)}"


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
