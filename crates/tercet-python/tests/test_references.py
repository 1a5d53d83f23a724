"""Handoff, pipelining, grants and the lifetime of objects."""

import weakref

import pytest

import tercet
from objects import Service, wait_until


async def test_gift_runs_after_the_givers_earlier_calls(service, recipient, host):
    service.append(entry="giver", delay_s=0.2).detach()
    await recipient.keep_reference(reference=service)
    result = await recipient.call_kept_reference(name="append", arguments={"entry": "recipient"})
    assert result == {"Ok": ["giver", "recipient"]}
    assert host.get_statistics()["counters"]["certificates_accepted"] == 1


async def test_certificate_works_once_for_its_recipient_and_outlives_its_giver(service, client):
    async with tercet.Node() as named, tercet.Node() as other:
        certificate = await service.issue_certificate(named.id)
        with pytest.raises(tercet.BrokenReferenceError, match="another recipient"):
            await other.redeem(certificate).ready()
        gift = named.redeem(certificate)
        await gift.ready()
        assert gift.object_id == service.object_id
        with pytest.raises(tercet.BrokenReferenceError, match="already redeemed"):
            await named.redeem(certificate).ready()
        await client.shutdown()
        assert await gift.echo(value=1) == 1


async def test_host_calls_back_a_client_that_does_not_listen(service, client):
    await service.keep_reference(reference=client.host(Service()))
    assert await service.call_kept_reference(name="echo", arguments={"value": 3}) == {"Ok": 3}


async def test_pipelined_reference_is_the_returned_object(service):
    call, child = service.create_child.pipeline()
    child.append(entry="pipelined").detach()
    assert await tercet.unwrap_result(await call).append(entry="direct") == ["pipelined", "direct"]


async def test_call_behind_a_failed_pipelined_call_is_not_executed(service):
    _, child = service.echo.pipeline(value=None)
    with pytest.raises(tercet.NotExecutedError, match="no reference"):
        await child.echo(value=1)


async def test_grant_limits_methods(service, recipient, server):
    await recipient.keep_reference(reference=service.restrict(methods=["echo"]))
    assert await recipient.call_kept_reference(name="echo", arguments={"value": 1}) == {"Ok": 1}
    result = await recipient.call_kept_reference(name="append", arguments={"entry": "forbidden"})
    assert "outside the grant" in result["Err"]
    assert server.entries == []


async def test_grant_limits_onward_gifts(service):
    async with tercet.Node() as first, tercet.Node() as second:
        gift = first.redeem(await service.restrict(onward_gifts=False).issue_certificate(first.id))
        await gift.ready()
        with pytest.raises(tercet.BrokenReferenceError, match="forbids onward gifts"):
            await second.redeem(await gift.issue_certificate(second.id)).ready()


async def test_grant_limits_lifetime(service):
    async with tercet.Node() as holder:
        gift = holder.redeem(await service.restrict(lifetime=0.2).issue_certificate(holder.id))
        assert "lifetime" in await gift.closed()


async def test_revoked_gift_runs_no_call(service, recipient):
    gift, revoker = service.revocable()
    await recipient.keep_reference(reference=gift)
    assert await revoker.revoke() is None
    result = await recipient.call_kept_reference(name="append", arguments={"entry": "revoked"})
    assert "revoked" in result["Err"]
    assert await service.append(entry="giver") == ["giver"]


async def test_object_is_dropped_with_its_last_reference(host, client):
    target = Service()
    weak_target = weakref.ref(target)
    with await client.connect(host.publish("target", host.host(target))) as reference:
        del target
        assert host.unpublish("target")
        assert await reference.echo(value=1) == 1
    await wait_until(lambda: weak_target() is None)
    with pytest.raises(ValueError, match="released"):
        reference.echo(value=1)


async def test_references_in_arguments_and_results_are_released_without_the_cycle_collector(service, host):
    child = tercet.unwrap_result(await service.create_child())
    await service.echo(value=child)
    assert host.get_statistics()["object_count"] == 2
    del child
    await wait_until(lambda: host.get_statistics()["object_count"] == 1)


async def test_reference_breaks_when_its_host_shuts_down(service, host):
    await host.shutdown()
    assert "shut down" in await service.closed()
    with pytest.raises(tercet.NotExecutedError):
        service.echo(value=1).detach()
