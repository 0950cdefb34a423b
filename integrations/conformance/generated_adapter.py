"""Runs the conformance suite's data commands on the client that openapi-generator makes from `/openapi.yaml`."""

import base64
import time
import uuid

import pydantic
import tenure
import tenure_generated as generated
import urllib3
from tenure_generated import TransactionCondition as Condition
from tenure_generated import TransactionOperation as Operation


def encode_entry(entry):
    value = base64.b64decode(entry.value_base64) if entry.value is None else entry.value.encode()
    return {"key": entry.key, "value": value.hex(), "version": entry.version}


def encode_entries(entries):
    return {key: encode_entry(entry) for key, entry in entries.items() if entry}


def to_base64(hexadecimal):
    return base64.b64encode(bytes.fromhex(hexadecimal)).decode()


def to_milliseconds(seconds):
    return None if seconds is None else round(seconds * 1000)


def create_api(url, token, ca_file):
    configuration = generated.Configuration(host=url, access_token=token, ssl_ca_cert=ca_file, retries=False)
    return generated.DefaultApi(generated.ApiClient(configuration))


class GeneratedAdapter:
    """Adds only what docs/http-api.md asks of every caller: paging, and a retry with the same idempotency key."""

    def __init__(self, urls, token, ca_file):
        self.api, self.fallback_api = (create_api(url, token, ca_file) for url in urls)

    def call(self, operation, key=None, **parameters):
        try:
            return getattr(self, operation)(key, **parameters)
        except generated.ApiException as exception:
            response = exception.data
            if response.error == "not_found":
                return None
            error = tenure.TenureError(response.error, response.message, response.current_version)
            error.key = response.key
            raise error from exception
        except pydantic.ValidationError as exception:
            raise tenure.TenureError("invalid_argument", str(exception)) from exception

    def send_write(self, method, *arguments, **parameters):
        parameters |= {"idempotency_key": uuid.uuid4().hex, "tenure_first_attempt_ms": to_milliseconds(time.time())}
        try:
            return getattr(self.api, method)(*arguments, **parameters)
        except urllib3.exceptions.ProtocolError:
            self.api = self.fallback_api
            return getattr(self.api, method)(*arguments, **parameters)

    def commit(self, operations, conditions=(), **parameters):
        transaction = generated.Transaction(
            conditions=[Condition(condition) for condition in conditions],
            operations=[Operation(operation) for operation in operations],
        )
        return self.send_write("commit_transaction", transaction, **parameters)

    def get(self, key):
        return encode_entry(self.api.get_key(key))

    def get_ttl(self, key):
        return (self.api.get_key(key).time_left_ms or 0) / 1000

    def put(self, key, value="", version=None, ttl=None, delay=None):
        options = {"if_version": version, "ttl_ms": to_milliseconds(ttl), "delay_ms": to_milliseconds(delay)}
        return self.send_write("put_key", key, bytes.fromhex(value), **options).version

    submit_job = put

    def delete(self, key, version=None):
        return self.send_write("delete_key", key, if_version=version).existed

    def increment(self, key, **bounds):
        return self.send_write("increment_key", key, generated.IncrementKeyRequest(**bounds)).value

    def scan(self, key, limit=float("inf"), **options):
        keys, start_after = [], None
        while len(keys) < limit:
            page = self.api.list_keys(
                prefix=key, start_after=start_after, limit=min(limit - len(keys), 1000), **options
            )
            keys += [entry.key for entry in page.keys]
            if (start_after := page.next_start_after) is None:
                break
        return keys

    def delete_prefix(self, key):
        return self.api.delete_prefix(key).deleted

    def get_all_atomically(self, _, keys):
        return encode_entries(self.commit([generated.GetOperation(get=key) for key in keys]).values) if keys else {}

    def put_all_atomically(self, _, keys, value):
        return self.commit([generated.PutOperation(put=key, value_base64=to_base64(value)) for key in keys]).version

    def swap(self, key, expected, value, **bounds):
        operations = [
            generated.GetOperation(get=key),
            generated.GetOperation(get=key + "count"),
            generated.PutOperation(put=key, value_base64=to_base64(value)),
            generated.IncrementOperation(increment=key + "count", **bounds),
        ]
        condition = generated.ValueCondition(key=key, value_base64=to_base64(expected))
        return encode_entries(self.commit(operations, [condition]).values)

    def transfer(self, key, keys, **bounds):
        withdrawal = generated.IncrementOperation(increment=key, delta=-1, **bounds)
        result = self.commit([withdrawal, generated.IncrementOperation(increment=keys[0])])
        return {"version": result.version, "counters": result.counters, "id": result.transaction_id}

    def claim(self, key, ttl=None, wait=0, **policy):
        self.secret = {"tenure_release_secret": uuid.uuid4().hex}
        request = generated.ClaimNextRequest(
            prefix=key, ttl_ms=to_milliseconds(ttl), wait_ms=to_milliseconds(wait), **policy
        )
        self.job = self.send_write("claim_next", request, **self.secret)
        return encode_entry(self.job)

    def claim_job(self, key, **options):
        self.claim(key, **options)
        return [self.job.key, self.job.attempt]

    def release(self, _):
        self.send_write("release_lock", name=self.job.lock, token=self.job.token, **self.secret)

    def retry_later(self, _, delay):
        release = generated.ReleaseOperation(release=self.job.lock, token=self.job.token)
        self.commit(
            [generated.DelayOperation(delay=self.job.key, delay_ms=to_milliseconds(delay)), release], **self.secret
        )

    def finish(self, key, version, value=""):
        conditions = [
            generated.VersionCondition(key=self.job.key, version=version),
            generated.FenceCondition(lock=self.job.lock, token=self.job.token),
        ]
        operations = [
            generated.DeleteOperation(delete=self.job.key),
            generated.PutOperation(put=key + "result", value_base64=to_base64(value)),
            generated.IncrementOperation(increment=key + "count"),
            generated.ReleaseOperation(release=self.job.lock, token=self.job.token),
        ]
        return self.commit(operations, conditions, **self.secret).counters
