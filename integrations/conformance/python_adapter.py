"""Runs the conformance suite's commands, one JSON object per line, on the Python client."""

import json
import ssl
import sys
import threading

import tenure


def encode_entry(entry):
    return entry and {"key": entry.key, "value": entry.value.hex(), "version": entry.version}


def encode_entries(entries):
    return {key: encode_entry(entry) for key, entry in entries.items() if entry}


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
                return self.client.put(key, value, if_version=version, ttl=command.get("ttl"), fence=fence)
            case "delete":
                return self.client.delete(key, if_version=version, fence=fence)
            case "increment":
                return self.client.increment(key, fence=fence, **bounds)
            case "get_ttl":
                return self.client.get(key).ttl or 0
            case "get_all_atomically":
                return encode_entries(self.client.get_all_atomically(command["keys"]))
            case "swap":
                transaction = self.client.begin_transaction().if_value(key, bytes.fromhex(command["expected"]))
                transaction.get(key).get(key + "count").put(key, value).increment(key + "count", **bounds)
                return encode_entries(transaction.commit().values)
            case "put_all_atomically":
                transaction = self.client.begin_transaction()
                for name in command["keys"]:
                    transaction.put(name, value)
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
                self.lock = self.client.acquire_lock(key, on_lost=self.lost.set, **lock_options, **mode)
                return self.lock.token
            case "acquire_all":
                self.lost = threading.Event()
                self.lock = self.client.acquire_all(command["keys"], on_lost=self.lost.set, **lock_options, **mode)
                return self.lock.tokens
            case "create_group":
                self.group_lost = threading.Event()
                self.group = self.client.create_lock_group(ttl=command["ttl"], on_lost=self.group_lost.set)
            case "select_group":
                self.lock, self.lost = self.group, self.group_lost
            case "put_under_set":
                return self.client.begin_transaction().if_held(self.lock).put(key, value).commit().version
            case "claim":
                self.lost = threading.Event()
                if job := self.client.claim_next(key, on_lost=self.lost.set, **lock_options):
                    self.lock = job.lock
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
                self.lock.release()
            case "is_held":
                return self.lock.is_held()
            case "get_time_left":
                return self.lock.get_time_left()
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
                }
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
