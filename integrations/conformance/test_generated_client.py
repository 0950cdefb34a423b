"""The data cases, on a client that openapi-generator makes from a server's `/openapi.yaml`."""

import importlib
import ssl
import subprocess
import sys
from urllib.request import Request, urlopen

import pytest
import test_clients
import test_jobs
import test_transactions

DATA_CASES = {
    test_clients: [
        "test_keys_and_values_round_trip",
        "test_oversized_value_is_rejected",
        "test_scan_reads_every_page",
        "test_scan_continues_with_larger_pages",
        "test_range_scan_and_prefix_deletion_cover_all_partitions",
        "test_write_with_lost_response_applies_once",
        "test_claim_with_lost_response_locks_one_job",
        "test_transaction_is_atomic_and_applies_once",
    ],
    test_jobs: [name for name in vars(test_jobs) if name.startswith("test_")],
    # A generated client does not parse event streams.
    test_transactions: [
        name
        for name in vars(test_transactions)
        if name.startswith("test_") and name != "test_changes_name_their_transaction"
    ],
}
globals().update({name: getattr(module, name) for module, names in DATA_CASES.items() for name in names})
accounts = test_transactions.accounts


@pytest.fixture(scope="module")
def generated(cluster, tmp_path_factory):
    """Generates and imports the client."""
    directory = tmp_path_factory.mktemp("generated")
    request = Request(f"{cluster.node_urls[0]}/openapi.yaml", headers={"Authorization": f"Bearer {cluster.token}"})
    with urlopen(request, context=ssl.create_default_context(cafile=cluster.ca_file)) as response:
        (directory / "openapi.yaml").write_bytes(response.read())
    command = ["openapi-generator-cli", "generate", "-g", "python", "-i", "openapi.yaml"]
    command += ["--package-name", "tenure_generated"]
    subprocess.check_call(command, cwd=directory, stdout=subprocess.DEVNULL)
    sys.path.append(str(directory))
    return importlib.import_module("tenure_generated")


@pytest.fixture
def language():
    return "generated"


@pytest.fixture
def client(generated, cluster, proxy, fallback_proxy, key):
    adapter_type = importlib.import_module("generated_adapter").GeneratedAdapter
    adapter = adapter_type([proxy.endpoint, fallback_proxy.endpoint], cluster.token, str(cluster.ca_file))
    # This completes the handshake, so that a later fault affects a request that has been sent.
    adapter.call("get", key)
    return adapter


def test_lock_and_lease_calls_match_their_schemas(generated, client, key):
    api = client.api
    lease = api.grant_lease(generated.GrantLeaseRequest(partition_key=key, ttl_ms=60_000))
    grant = api.acquire_lock(key, generated.AcquireLockRequest(lease=lease.lease, permits=8, weight=3))
    assert api.check_token(name=key, token=grant.token).lease == lease.lease
    assert [holder.weight for holder in api.get_lock(key).holders] == [3]
    assert [lock.token for lock in api.list_locks(prefix=key).locks] == [grant.token]
    assert api.get_lease(lease.lease).locks == [key]
    assert api.renew_lease(lease.lease, {}).valid_for_ms > 0
    assert api.renew_leases(generated.RenewLeasesRequest(leases=[lease.lease])).not_found == []
    assert api.release_lock(name=key, token=grant.token).revoked is True
    assert api.release_lease(lease.lease, tenure_release_secret=lease.release_secret).revoked is None

    members = [generated.SetMember(lock=key + "a"), generated.SetMember(lock=key + "b", shared=True)]
    locks = api.acquire_lock_set(generated.AcquireLockSetRequest(locks=members), tenure_release_secret="none")
    assert [grant.lock for grant in locks.locks] == [key + "a", key + "b"]
    assert api.renew_lock_set(locks.set, {}).valid_for_ms > 0
    api.release_lock_set(locks.set)
    acquisition = client.commit([generated.AcquireOperation(acquire=key + "a")])
    assert acquisition.token > locks.locks[0].token
