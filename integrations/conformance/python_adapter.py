"""Runs the conformance suite's commands, one JSON object per line, on the Python client."""

import json
import ssl
import sys
import threading
from dataclasses import asdict
from functools import partial

import tenure


def encode_entry(entry):
    return entry and {"key": entry.key, "value": entry.value.hex(), "version": entry.version}


def encode_entries(entries):
    return {key: encode_entry(entry) for key, entry in entries.items() if entry}


def encode_changes(changes):
    return [
        {name: getattr(change, name) for name in ("id", "partition", "kind", "key", "snapshot")}
        | {"value": change.value.hex()}
        for change in changes
    ]


def encode_lock(lock):
    return lock and {
        "name": lock.name,
        "grants": [
            [grant.token, grant.lease, grant.holder, grant.principal, grant.weight or 0] for grant in lock.grants
        ],
        "time_left": lock.grants[0].time_left,
        "waiter_count": lock.waiter_count,
        "waiters": [waiter.holder for waiter in lock.waiters],
    }


def encode_leader(leader):
    return leader and [leader.candidate, leader.term]


def send_callback(name, shard):
    print(json.dumps({"callback": name, "shard": shard.index, "token": shard.token}), flush=True)
    return json.loads(sys.stdin.readline())["cursor"]


def select_fields(command, *names):
    return {name: command[name] for name in names if name in command}


class Adapter:
    def run_command(self, command):
        key, value = command.get("key"), bytes.fromhex(command.get("value", ""))
        version, cursor = command.get("version"), command.get("cursor")
        fence = self.lock if command.get("fenced") else None
        lock_options = {name: command[name] for name in ("ttl", "wait") if name in command}
        lock_options |= {"group": self.group} if command.get("grouped") else {}
        bounds = {name: command[name] for name in ("min", "max") if name in command}
        mode = {name: command[name] for name in ("shared", "permits", "weight") if name in command}
        feed_options = {
            "start": command.get("start", "latest"),
            "prefix": key,
            "until_caught_up": command.get("finite", False),
        }
        feed_options |= select_fields(command, "prefixes", "partitions", "snapshot_if_expired")
        feed_options |= select_fields(command, "label", "max_batch_changes")
        lock_options |= select_fields(command, "holder")
        leased = {"lease": self.lease} if command.get("leased") else {}
        match command["operation"]:
            case "connect":
                context = ssl.create_default_context(cafile=command["ca_file"]) if "ca_file" in command else None
                self.client = tenure.Client(
                    command["endpoints"], access_token=command["token"], ssl_context=context, timeout=command["timeout"]
                )
            case "close":
                self.client.close()
            case "get":
                return encode_entry(self.client.get(key))
            case "put":
                return self.client.put(key, value, if_version=version, ttl=command.get("ttl"), fence=fence, **leased)
            case "delete":
                return self.client.delete(key, if_version=version, fence=fence)
            case "increment":
                return self.client.increment(key, fence=fence, **bounds)
            case "get_ttl":
                return self.client.get(key).ttl or 0
            case "get_all_atomically":
                return encode_entries(self.client.get_all_atomically(command["keys"]))
            case "get_all":
                return encode_entries(self.client.get_all(command["keys"]))
            case "put_all":
                return self.client.put_all(dict.fromkeys(command["keys"], value))
            case "delete_all":
                return self.client.delete_all(command["keys"])
            case "swap":
                transaction = self.client.begin_transaction().if_value(key, bytes.fromhex(command["expected"]))
                transaction.get(key).get(key + "count").put(key, value).increment(key + "count", **bounds)
                return encode_entries(transaction.commit().values)
            case "put_all_atomically":
                transaction = self.client.begin_transaction()
                for name in command["keys"]:
                    transaction.put(name, value, **leased)
                return transaction.commit().version
            case "transfer":
                transaction = self.client.begin_transaction().increment(key, -1, **bounds)
                commit = transaction.increment(command["keys"][0]).commit()
                return {"version": commit.version, "counters": commit.counters, "id": commit.transaction_id}
            case "scan":
                options = {name: command[name] for name in ("end_before", "reverse", "limit") if name in command}
                return [entry.key for entry in self.client.scan(key, **options)]
            case "delete_prefix":
                return self.client.delete_prefix(key)
            case "acquire":
                self.lost = threading.Event()
                self.hold = self.lock = self.client.acquire_lock(
                    key, on_lost=self.lost.set, **lock_options, **mode, **leased
                )
                return self.lock.token
            case "acquire_all":
                self.lost = threading.Event()
                self.hold = self.lock = self.client.acquire_all(
                    command["keys"], on_lost=self.lost.set, **lock_options, **mode
                )
                return self.lock.tokens
            case "create_group":
                self.group_lost = threading.Event()
                self.group = self.client.create_lock_group(ttl=command["ttl"], on_lost=self.group_lost.set)
            case "select_group":
                self.hold, self.lost = self.group, self.group_lost
            case "put_under_set":
                return self.client.begin_transaction().if_held(self.lock).put(key, value).commit().version
            case "claim":
                self.lost = threading.Event()
                if job := self.client.claim_next(key, on_lost=self.lost.set, **lock_options):
                    self.hold = self.lock = job.lock
                return encode_entry(job)
            case "submit_job":
                return self.client.put(key, value, delay=command["delay"])
            case "claim_job":
                policy = {name: command[name] for name in ("max_attempts", "dead_letter")}
                self.job = self.client.claim_next(key, **lock_options, **policy)
                return self.job and [self.job.key, self.job.attempt]
            case "retry_later":
                self.client.retry_later(self.job, command["delay"])
            case "finish":
                transaction = self.client.begin_transaction().if_version(self.lock.name, version).if_held(self.lock)
                transaction.delete(self.lock.name).put(key + "result", value).increment(key + "count")
                return transaction.release(self.lock).commit().counters
            case "release":
                self.hold.release()
            case "is_held":
                return self.hold.is_held()
            case "get_time_left":
                return self.hold.get_time_left()
            case "wait_for_loss":
                return self.lost.wait(command["wait"])
            case "watch":
                self.batches = self.client.watch(key=key, cursor=cursor)
            case "read_feed":
                self.batches = self.client.read_feed(cursor=cursor, **feed_options)
            case "consume_feed":
                self.batches = self.client.consume_feed(command["consumer"], **feed_options)
            case "read_batch":
                batch = next(self.batches, None)
                return batch and {
                    "values": [change.value.hex() for change in batch.changes],
                    "transactions": [
                        [change.transaction_id, change.transaction_partitions]
                        for change in batch.changes
                        if change.transaction_id
                    ],
                    "cursor": batch.cursor,
                    "changes": encode_changes(batch.changes),
                    "snapshot_complete": batch.snapshot_complete,
                }
            case "consume_exactly_once":
                callbacks = [partial(send_callback, name) for name in ("assigned", "revoked")]
                self.batches = self.client.consume_exactly_once(command["consumer"], *callbacks, **feed_options)
            case "read_shard_batch":
                self.batch = batch = next(self.batches, None)
                return batch and {
                    "changes": encode_changes(batch.changes),
                    "cursors": [[shard.index, shard.token, cursor] for shard, cursor in batch.cursors.items()],
                }
            case "acknowledge":
                self.batch.acknowledge()
            case "grant_lease":
                self.lost = self.lease_lost = threading.Event()
                self.hold = self.lease = self.client.grant_lease(key, ttl=command["ttl"], on_lost=self.lost.set)
                return self.lease.id
            case "select_lease":
                self.hold, self.lost = self.lease, self.lease_lost
            case "campaign":
                self.lost = threading.Event()
                self.hold = self.lock = self.client.campaign(
                    key, command["holder"], ttl=command["ttl"], on_lost=self.lost.set
                )
                return self.lock.token
            case "observe_leader":
                self.leaders = self.client.observe_leader(key)
                return encode_leader(next(self.leaders))
            case "wait_for_leader_change":
                return encode_leader(next(self.leaders))
            case _:
                return self.run_management_command(command, key, command.get("consumer"))
        return None

    def run_management_command(self, command, key, consumer):
        match command["operation"]:
            case "get_leader":
                return encode_leader(self.client.get_leader(key))
            case "get_lock_info":
                return encode_lock(self.client.get_lock_info(key))
            case "list_locks":
                return [encode_lock(lock) for lock in self.client.list_locks(key)]
            case "check_token":
                return self.client.check_token(key, command["fencing_token"])
            case "revoke_lock":
                self.client.revoke_lock(key, command["fencing_token"])
            case "get_lease_info":
                lease = self.client.get_lease_info(command["lease"])
                return lease and asdict(lease)
            case "renew_lease":
                self.client.renew_lease(command["lease"])
            case "revoke_lease":
                self.client.revoke_lease(command["lease"])
            case "list_consumers":
                return {
                    status.name: [status.instance_count, status.lag_records, status.retention]
                    for status in self.client.list_consumers()
                }
            case "get_consumer_info":
                info = self.client.get_consumer_info(consumer)
                return info and {
                    "snapshot_complete": info.snapshot_complete,
                    "shards": [[shard.index, shard.owner or "", shard.lag_records] for shard in info.shards],
                }
            case "reset_consumer":
                self.client.reset_consumer(consumer, **select_fields(command, "start", "cursor"))
            case "skip_change":
                self.client.skip_change(consumer, command["change_id"])
            case "delete_consumer":
                return self.client.delete_consumer(consumer)
            case operation:
                sys.exit(f"unknown operation {operation!r}")
        return None


if __name__ == "__main__":
    adapter = Adapter()
    for line in sys.stdin:
        try:
            response = {"result": adapter.run_command(json.loads(line))}
        except tenure.TenureError as error:
            response = {"error": error.code, "message": error.message, "current_version": error.current_version}
            response["key"] = error.key
        except ValueError as error:
            response = {"error": "invalid_configuration", "message": str(error)}
        print(json.dumps(response), flush=True)
