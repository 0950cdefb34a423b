openapi: 3.1.0
info:
  title: Tenure
  version: "1"
  description: |
    Keys, locks, leases and the change feed. Every node serves all of them.

    Every POST needs `Content-Type: application/json`. Unknown parameters and fields are errors.
    Rely on a lock or lease until the first send of its request plus `valid_for_ms`, on a monotonic clock.
servers: [{url: /}]
security: [{}, {bearerToken: []}, {tokenAsPassword: []}, {clientCertificate: []}]

paths:
  /v1/keys:
    get:
      operationId: listKeys
      summary: List keys in order. The listing is not a snapshot.
      parameters:
        - {name: reverse, in: query, description: Descending order., schema: {type: boolean, default: false}}
        - {name: end_before, in: query, description: Stops before this key in the listing's direction., schema: {type: string}}
        - $ref: '#/components/parameters/Prefix'
        - $ref: '#/components/parameters/StartAfter'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        '200':
          description: A page, which ends at the limit or after about 1 MiB.
          content: {application/json: {schema: {$ref: '#/components/schemas/KeyPage'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deletePrefix
      summary: Delete up to 10,000 keys with a prefix, each in its own write.
      parameters:
        - {name: prefix, in: query, required: true, schema: {type: string, minLength: 1}}
        - $ref: '#/components/parameters/StartAfter'
      responses:
        '200':
          description: Repeat the request while it returns next_start_after.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [deleted]
                properties: {deleted: {type: integer}, next_start_after: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/keys/{key}:
    parameters:
      - {name: key, in: path, required: true, description: 'Up to 1,024 bytes of UTF-8.', schema: {type: string}}
    get:
      operationId: getKey
      summary: Read a key. An absent key gets not_found.
      responses:
        '200':
          description: 'The key, or only its value for `Accept: application/octet-stream`.'
          headers:
            Tenure-Version: {description: The version of a raw value., schema: {type: integer, format: int64}}
            Tenure-Time-Left-Ms: {description: "The time left of a raw value's TTL, or 0 without one.", schema: {type: integer, format: int64}}
          content:
            application/json: {schema: {$ref: '#/components/schemas/Key'}}
            application/octet-stream: {schema: {type: string, format: binary}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: putKey
      summary: Store the request's body as the key's value.
      parameters:
        - $ref: '#/components/parameters/IfVersion'
        - $ref: '#/components/parameters/FenceLock'
        - $ref: '#/components/parameters/FenceToken'
        - {name: ttl_ms, in: query, description: Deletes the key after this time., schema: {type: integer, format: int64, minimum: 1}}
        - {name: delay_ms, in: query, schema: {$ref: '#/components/schemas/JobDelay'}}
        - {name: lease, in: query, description: Deletes the key when this lease ends., schema: {$ref: '#/components/schemas/LeaseId'}}
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/FirstAttempt'
      requestBody:
        description: Up to 1 MiB. The content type is ignored.
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        '200':
          description: The value is stored.
          content: {application/json: {schema: {$ref: '#/components/schemas/Write'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteKey
      summary: Delete a key if it exists.
      parameters:
        - $ref: '#/components/parameters/IfVersion'
        - $ref: '#/components/parameters/FenceLock'
        - $ref: '#/components/parameters/FenceToken'
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/FirstAttempt'
      responses:
        '200':
          description: The key is absent now.
          content: {application/json: {schema: {$ref: '#/components/schemas/Write'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/batch-gets:
    post:
      operationId: getKeys
      summary: Read keys of any partitions, each at its own instant.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys]
              properties:
                keys: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}
      responses:
        '200':
          description: The keys that exist among the first read_count, in the order of the request.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [keys, read_count]
                properties:
                  keys: {type: array, items: {$ref: '#/components/schemas/Key'}}
                  read_count: {type: integer, minimum: 1, description: 'Below the number of requested keys if their values exceed 8 MiB. Request the others again.'}
        default: {$ref: '#/components/responses/Error'}
  /v1/batch-writes:
    post:
      operationId: writeKeys
      summary: Put and delete distinct keys of any partitions, not atomically. After outcome_unknown, a retry with the same idempotency key completes the batch.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [operations]
              properties:
                operations:
                  description: Their keys and values may have 4 MiB together.
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    description: Either delete, or put with value or value_base64.
                    type: object
                    additionalProperties: false
                    properties:
                      put: {type: string}
                      value: {type: string}
                      value_base64: {type: string, contentEncoding: base64}
                      delete: {type: string}
      responses:
        '200':
          description: Every operation is applied.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [versions, deleted]
                properties:
                  versions: {type: array, description: 'The new version of each put, and 0 for each delete.', items: {type: integer, format: int64}}
                  deleted: {type: integer, description: How many of the deleted keys existed.}
        default: {$ref: '#/components/responses/Error'}
  /v1/counters/{key}:
    parameters: [{name: key, in: path, required: true, schema: {type: string}}]
    post:
      operationId: incrementKey
      summary: Add to a decimal value, or to 0 for an absent key. Any other value, or an overflow, gets condition_failed.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                delta: {type: integer, format: int64, default: 1}
                min: {$ref: '#/components/schemas/CounterBound'}
                max: {$ref: '#/components/schemas/CounterBound'}
                lock: {type: string, description: The lock that fences the write. Requires token.}
                token: {type: integer, format: int64}
      responses:
        '200':
          description: The new value.
          content: {application/json: {schema: {$ref: '#/components/schemas/Counter'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/claims:
    post:
      operationId: claimNext
      summary: Lock the first unlocked key with a prefix. If there is none within wait_ms, the error is not_found.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}, {$ref: '#/components/parameters/ReleaseSecret'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [prefix]
              properties:
                prefix: {type: string, description: Contains a hash tag.}
                max_attempts: {type: integer, minimum: 1, description: A job with this many claims is moved instead. Requires dead_letter.}
                dead_letter: {type: string, description: 'The prefix to which it moves, with the same hash tag.'}
                ttl_ms: {$ref: '#/components/schemas/LeasePeriod'}
                wait_ms: {type: integer, minimum: 0, maximum: 3600000, default: 0}
                holder: {type: string, maxLength: 256}
      responses:
        '200':
          description: The key, and the grant of the lock with the same name.
          content: {application/json: {schema: {$ref: '#/components/schemas/Claim'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/transactions:
    post:
      operationId: commitTransaction
      summary: Apply all operations atomically if all conditions hold. The keys may be in several partitions, unless a lock is acquired or released or a key has a lease.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}, {$ref: '#/components/parameters/ReleaseSecret'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Transaction'}}}
      responses:
        '200':
          description: The transaction is committed.
          content: {application/json: {schema: {$ref: '#/components/schemas/Write'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/locks:
    get:
      operationId: listLocks
      summary: List held locks in order of name.
      parameters:
        - $ref: '#/components/parameters/Prefix'
        - $ref: '#/components/parameters/StartAfter'
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: A page.
          content: {application/json: {schema: {$ref: '#/components/schemas/LockPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/locks/{name}:
    parameters: [{$ref: '#/components/parameters/LockName'}]
    post:
      operationId: acquireLock
      summary: Acquire a lock. A waiter that disconnects leaves the queue.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}, {$ref: '#/components/parameters/ReleaseSecret'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                ttl_ms: {$ref: '#/components/schemas/LeasePeriod'}
                lease: {$ref: '#/components/schemas/LeaseId', description: An existing lease. Excludes ttl_ms.}
                wait_ms: {type: integer, minimum: 0, maximum: 3600000, default: 0}
                holder: {type: string, maxLength: 256, description: A label for operators.}
                keep_queued: {type: boolean, default: false, description: 'After wait_ms, stay in the queue, and get lock_held with a wait_id.'}
                wait_id: {type: string, description: Continues that wait. Needs an Idempotency-Key.}
                shared: {$ref: '#/components/schemas/Shared'}
                permits: {$ref: '#/components/schemas/Permits'}
                weight: {$ref: '#/components/schemas/Weight'}
      responses:
        '200':
          description: The lock is granted. `valid_for_ms` is absent with an existing lease, whose deadline applies.
          content: {application/json: {schema: {$ref: '#/components/schemas/Grant'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: getLock
      summary: Show a lock's holders. A free lock gets not_found.
      responses:
        '200':
          description: The lock is held.
          content: {application/json: {schema: {$ref: '#/components/schemas/Lock'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: releaseLock
      summary: Release a grant whose holder has stopped using it.
      parameters:
        - $ref: '#/components/parameters/Token'
        - $ref: '#/components/parameters/IdempotencyKey'
        - $ref: '#/components/parameters/FirstAttempt'
        - $ref: '#/components/parameters/ReleaseSecret'
      responses:
        '200': {$ref: '#/components/responses/Release'}
        default: {$ref: '#/components/responses/Error'}
  /v1/lock-sets:
    post:
      operationId: acquireLockSet
      summary: Acquire all locks, of any partitions, or none. It takes no idempotency key; see unique_secret.
      parameters: [{$ref: '#/components/parameters/ReleaseSecret'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [locks]
              properties:
                locks: {$ref: '#/components/schemas/SetMembers'}
                ttl_ms: {$ref: '#/components/schemas/LeasePeriod'}
                wait_ms: {type: integer, minimum: 0, maximum: 3600000, default: 0}
                holder: {type: string, maxLength: 256, description: A label for operators.}
                unique_secret: {$ref: '#/components/schemas/UniqueSecret'}
      responses:
        '200':
          description: All locks are granted.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [set, locks, valid_for_ms]
                properties:
                  set: {$ref: '#/components/schemas/LockSetId'}
                  locks: {type: array, description: In the order of the request., items: {$ref: '#/components/schemas/Grant'}}
                  valid_for_ms: {$ref: '#/components/schemas/ValidFor'}
                  release_secret: {$ref: '#/components/schemas/GeneratedSecret'}
        default: {$ref: '#/components/responses/Error'}
  /v1/lock-sets/{set}:
    parameters: [{$ref: '#/components/parameters/LockSet'}]
    delete:
      operationId: releaseLockSet
      summary: Release a set whose holder has stopped using it. It is safe to repeat without an idempotency key.
      parameters: [{$ref: '#/components/parameters/ReleaseSecret'}]
      responses:
        '200': {$ref: '#/components/responses/Release'}
        default: {$ref: '#/components/responses/Error'}
  /v1/lock-sets/{set}/renew:
    parameters: [{$ref: '#/components/parameters/LockSet'}]
    post:
      operationId: renewLockSet
      summary: Restart the periods of the set's leases. After lease_not_found the whole set is lost.
      requestBody: {$ref: '#/components/requestBodies/Empty'}
      responses:
        '200':
          description: Every lease's period has started.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [set, valid_for_ms]
                properties:
                  set: {$ref: '#/components/schemas/LockSetId'}
                  valid_for_ms: {$ref: '#/components/schemas/ValidFor'}
        default: {$ref: '#/components/responses/Error'}
  /v1/lock-set-cancellations:
    post:
      operationId: cancelLockSet
      summary: Release the locks, and end the wait, of an acquisition whose outcome is unknown. It is safe to repeat.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [locks, unique_secret]
              properties:
                locks: {$ref: '#/components/schemas/SetMembers'}
                unique_secret: {$ref: '#/components/schemas/UniqueSecret'}
      responses:
        '200': {$ref: '#/components/responses/Release'}
        default: {$ref: '#/components/responses/Error'}
  /v1/grants/{name}:
    parameters: [{$ref: '#/components/parameters/LockName'}]
    get:
      operationId: checkToken
      summary: Check a fencing token. Any token but that of a live grant gets stale_token.
      parameters: [{$ref: '#/components/parameters/Token'}]
      responses:
        '200':
          description: The token was current at an instant during the request.
          content: {application/json: {schema: {$ref: '#/components/schemas/Grant'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/leases:
    post:
      operationId: grantLease
      summary: Create a lease, to which the keys and locks of one partition can attach.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}, {$ref: '#/components/parameters/ReleaseSecret'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [partition_key]
              properties:
                partition_key: {type: string, description: A key or hash tag that selects the partition.}
                ttl_ms: {$ref: '#/components/schemas/LeasePeriod'}
      responses:
        '200': {$ref: '#/components/responses/LeaseDeadline'}
        default: {$ref: '#/components/responses/Error'}
  /v1/leases/{lease}:
    parameters: [{$ref: '#/components/parameters/Lease'}]
    get:
      operationId: getLease
      summary: Show a lease.
      responses:
        '200':
          description: The lease has not ended.
          content: {application/json: {schema: {$ref: '#/components/schemas/Lease'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: releaseLease
      summary: End the caller's own lease now, with its keys and locks.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}, {$ref: '#/components/parameters/ReleaseSecret'}]
      responses:
        '200': {$ref: '#/components/responses/Release'}
        default: {$ref: '#/components/responses/Error'}
  /v1/leases/{lease}/renew:
    parameters: [{$ref: '#/components/parameters/Lease'}]
    post:
      operationId: renewLease
      summary: Restart the lease's period. It is safe to repeat without an idempotency key.
      requestBody: {$ref: '#/components/requestBodies/Empty'}
      responses:
        '200': {$ref: '#/components/responses/LeaseDeadline'}
        default: {$ref: '#/components/responses/Error'}
  /v1/lease-renewals:
    post:
      operationId: renewLeases
      summary: Restart the periods of leases of any partitions. It is safe to repeat without an idempotency key.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [leases]
              properties:
                leases: {type: array, minItems: 1, maxItems: 4096, items: {$ref: '#/components/schemas/LeaseId'}}
      responses:
        '200':
          description: Each lease is in one of the two lists. After an error, any of them may have been renewed.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [renewed, not_found]
                properties:
                  renewed:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [lease, valid_for_ms]
                      properties:
                        lease: {$ref: '#/components/schemas/LeaseId'}
                        valid_for_ms: {$ref: '#/components/schemas/ValidFor'}
                  not_found: {type: array, description: The leases that have ended or are revoked., items: {$ref: '#/components/schemas/LeaseId'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/leases/{lease}/revoke:
    parameters: [{$ref: '#/components/parameters/Lease'}]
    post:
      operationId: revokeLease
      summary: Block the renewals of another holder's lease, which then ends at its deadline.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}]
      requestBody: {$ref: '#/components/requestBodies/Empty'}
      responses:
        '200': {$ref: '#/components/responses/Empty'}
        default: {$ref: '#/components/responses/Error'}
  /v1/feed:
    parameters:
      - {name: Last-Event-ID, in: header, description: A cursor. Overrides cursor and from., schema: {type: string}}
    get:
      operationId: readFeed
      summary: Stream changes as server-sent events.
      parameters:
        - {name: from, in: query, schema: {$ref: '#/components/schemas/FeedStart'}}
        - {name: cursor, in: query, description: Overrides from., schema: {type: string}}
        - $ref: '#/components/parameters/Prefix'
        - {name: kinds, in: query, description: Comma-separated kinds of change., schema: {type: string}}
        - {name: partitions, in: query, description: 'Comma-separated partitions or ranges, such as 0,8-15.', schema: {type: string}}
        - {name: until_caught_up, in: query, schema: {type: boolean, default: false}}
        - {name: snapshot_if_expired, in: query, schema: {type: boolean, default: false}}
        - {name: short_ids, in: query, description: 'A reader name, which needs the consumers permission. Event ids then have at most 4,000 characters, and resume only with this name.', schema: {type: string}}
      responses:
        '200': {$ref: '#/components/responses/Events'}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: readFeedWithBody
      summary: Like readFeed, for a cursor that exceeds a proxy's header limit.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                from: {$ref: '#/components/schemas/FeedStart'}
                cursor: {type: string}
                prefix: {type: string}
                prefixes: {type: array, items: {type: string}, maxItems: 64}
                kinds: {type: string}
                partitions: {type: string}
                until_caught_up: {type: boolean}
                snapshot_if_expired: {type: boolean}
                short_ids: {type: string}
      responses:
        '200': {$ref: '#/components/responses/Events'}
        default: {$ref: '#/components/responses/Error'}
  /v1/watch:
    get:
      operationId: watch
      summary: Stream the current state of a key, a lock or a hash-tagged prefix, and then each change. Pass one of the three.
      parameters:
        - {name: Last-Event-ID, in: header, description: A cursor. Overrides cursor., schema: {type: string}}
        - {name: key, in: query, schema: {type: string}}
        - {name: lock, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: cursor, in: query, description: Resume instead of starting with the current state., schema: {type: string}}
      responses:
        '200': {$ref: '#/components/responses/Events'}
        default: {$ref: '#/components/responses/Error'}
  /v1/consumers:
    get:
      operationId: listConsumers
      summary: Show the lag of named consumers, as measured up to 10 s ago. Needs admin permission.
      parameters: [{name: fresh, in: query, description: 'Measure now, as a gateway always does.', schema: {type: boolean, default: false}}]
      responses:
        '200':
          description: The consumers.
          content:
            application/json:
              schema:
                type: object
                required: [consumers]
                properties: {consumers: {type: array, items: {$ref: '#/components/schemas/Consumer'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/consumers/{name}/feed:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: readConsumer
      summary: Run an instance of a named consumer. Each batch waits for the acknowledgement of the one before.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                from: {$ref: '#/components/schemas/FeedStart'}
                cursor: {type: string}
                prefix: {type: string}
                prefixes: {type: array, items: {type: string}, maxItems: 64}
                kinds: {type: string}
                partitions: {type: string}
                until_caught_up: {type: boolean}
                snapshot_if_expired: {type: boolean}
                label: {type: string}
                ttl_ms: {type: integer}
                processing_timeout_ms: {type: integer}
                max_batch_changes: {type: integer}
                application_cursors: {type: boolean, description: The caller stores a token and a cursor per shard.}
      responses:
        '200': {$ref: '#/components/responses/Events'}
        default: {$ref: '#/components/responses/Error'}
  /v1/consumers/{name}/acknowledge:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: acknowledgeBatch
      summary: Mark a batch as processed.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                receipt: {type: string}
                cursor: {type: string, description: "For an assigned event, the shard's stored cursor."}
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/consumers/{name}/reset:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: resetConsumer
      summary: Move a stopped consumer to a start or a cursor.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                from: {$ref: '#/components/schemas/FeedStart'}
                cursor: {type: string}
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/consumers/{name}/skip:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    post:
      operationId: skipChange
      summary: Move a stopped consumer past its next change in one partition.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                id: {type: string}
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/consumers/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getConsumer
      summary: Show the owner and the lag of each shard.
      responses:
        '200':
          description: The shards.
          content:
            application/json:
              schema:
                type: object
                required: [snapshot_complete, shards]
                properties:
                  snapshot_complete: {type: boolean}
                  shards:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      properties:
                        shard: {type: integer}
                        owner: {type: string}
                        lag_records: {type: integer}
                        lag_ms: {type: integer}
                        expired_partitions: {type: integer}
                        unavailable_partitions: {type: integer}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteConsumer
      summary: Delete a stopped consumer and its cursor.
      parameters: [{$ref: '#/components/parameters/IdempotencyKey'}, {$ref: '#/components/parameters/FirstAttempt'}]
      responses:
        '200': {description: Done., content: {application/json: {schema: {type: object, properties: {existed: {type: boolean}}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: getStatus
      summary: Show the cluster as this node sees it. Needs admin permission.
      responses:
        '200':
          description: The fields of `tenure status --json`, and those of the status page.
          content:
            application/json:
              schema:
                type: object
                required: [health, safe_to_restart, nodes, manager_details, gateways, problems, warnings, commit_delays, failovers, served_by, retention, partition_details]
                properties: {health: {type: string, enum: [healthy, degraded, unavailable]}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status/locks:
    get:
      operationId: listAvailableLocks
      summary: Like `GET /v1/locks`, but leaves out unavailable partitions. Needs admin permission.
      parameters:
        - $ref: '#/components/parameters/Prefix'
        - $ref: '#/components/parameters/StartAfter'
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: A page.
          content: {application/json: {schema: {$ref: '#/components/schemas/LockPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/top:
    get:
      operationId: getTop
      summary: List the busiest keys, partitions and callers of the last 10 to 20 s. Needs admin permission.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 10}}
      responses:
        '200':
          description: The output of `tenure top --json`.
          content:
            application/json:
              schema:
                type: object
                required: [requests_per_second, nodes, unanswered_nodes, keys, partitions, callers]
                properties:
                  requests_per_second: {type: number}
                  nodes: {type: integer}
                  unanswered_nodes: {type: array, items: {type: string}}
                  keys:
                    type: array
                    items: {type: object, required: [kind, key, partition, requests_per_second]}
                  partitions:
                    type: array
                    items: {type: object, required: [partition, node, requests_per_second]}
                  callers:
                    type: array
                    items: {type: object, required: [principal, host, requests_per_second]}
        default: {$ref: '#/components/responses/Error'}
  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the event loop answers. Needs no credential.
      responses:
        '200': {$ref: '#/components/responses/Probe'}
        default: {$ref: '#/components/responses/Error'}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node can serve requests. Needs no credential.
      responses:
        '200': {$ref: '#/components/responses/Probe'}
        default: {$ref: '#/components/responses/Error'}
  /syncz:
    get:
      operationId: checkSync
      summary: Check that the node is ready and that no partition waits for its replica. Needs no credential.
      responses:
        '200': {$ref: '#/components/responses/Probe'}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: getMetrics
      summary: Export metrics in Prometheus's text format. Needs the metrics permission.
      responses:
        '200': {description: The metrics., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: '#/components/responses/Error'}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}
    tokenAsPassword: {type: http, scheme: basic}
    clientCertificate: {type: mutualTLS}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Needs Tenure-First-Attempt-Ms. Identical requests with this key take effect once and get the same result, on any node, for 60 s after the first send. Other parameters or another body on the same method, path and partition get 422.
      schema: {type: string, minLength: 1, maxLength: 256}
    FirstAttempt:
      name: Tenure-First-Attempt-Ms
      in: header
      description: The time of the call's first attempt, in ms since 1970. Needs an Idempotency-Key. An attempt whose key is unknown takes effect only from 5 s before it to 80 s after it, on the primary's clock.
      schema: {type: integer, format: int64}
    ReleaseSecret:
      name: Tenure-Release-Secret
      in: header
      description: A lease and its locks end at once only by a request with the lease's secret. Any other release revokes the lease. Without this header, a new lease gets the response's release_secret. It has 16 to 256 characters, or is none, with which its tokens release it.
      schema: {type: string, minLength: 4, maxLength: 256}
    Prefix: {name: prefix, in: query, schema: {type: string}}
    StartAfter: {name: start_after, in: query, description: The previous page's next_start_after., schema: {type: string}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    IfVersion: {name: if_version, in: query, description: The required version. An absent key has version 0., schema: {type: integer, format: int64, minimum: 0}}
    FenceLock: {name: lock, in: query, description: The lock that fences the write. Requires token., schema: {type: string}}
    FenceToken: {name: token, in: query, description: The fencing token of lock., schema: {type: integer, format: int64}}
    Token: {name: token, in: query, required: true, schema: {type: integer, format: int64}}
    LockName: {name: name, in: path, required: true, schema: {type: string}}
    LockSet: {name: set, in: path, required: true, schema: {$ref: '#/components/schemas/LockSetId'}}
    Lease: {name: lease, in: path, required: true, schema: {$ref: '#/components/schemas/LeaseId'}}
  requestBodies:
    Empty:
      required: true
      content: {application/json: {schema: {type: object, additionalProperties: false}}}
  responses:
    Empty:
      description: The request took effect.
      content: {application/json: {schema: {type: object, additionalProperties: false}}}
    Release:
      description: The hold has ended, unless it is only revoked.
      content: {application/json: {schema: {title: Release, type: object, additionalProperties: false, properties: {revoked: {$ref: '#/components/schemas/Revoked'}}}}}
    Probe:
      description: The check passed.
      content: {application/json: {schema: {title: Probe, type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}}}
    LeaseDeadline:
      description: The lease's period has started.
      content:
        application/json:
          schema:
            title: LeaseDeadline
            type: object
            additionalProperties: false
            required: [lease, valid_for_ms]
            properties:
              lease: {$ref: '#/components/schemas/LeaseId'}
              valid_for_ms: {$ref: '#/components/schemas/ValidFor'}
              release_secret: {$ref: '#/components/schemas/GeneratedSecret'}
    Events:
      description: |
        Events of type `changes` (data: Changes; id: the cursor after them), `failure` (data: Error; ends the stream)
        and `end` (the stream has caught up). A comment is sent after 5 s without an event.
        A consumer with application_cursors also gets `assigned` and `revoked` (data: Shard).
      content: {text/event-stream: {schema: {type: string}}}
    Error:
      description: |
        400 invalid_argument, wrong_cluster; 401 not_authenticated; 403 not_authorized, cross_origin;
        404 not_found, lease_not_found, unknown_path; 405 method_not_allowed; 409 condition_failed, lock_held, stale_token;
        410 cursor_expired; 413 body_too_large; 415 unsupported_media_type; 422 idempotency_key_reused; 429 overloaded; 431 headers_too_large;
        500 internal; 503 unavailable; 504 outcome_unknown; 507 disk_full.
        Only with 500 and 504 can the request have had an effect.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    LeaseId: {type: string, pattern: '^[0-9]+$'}
    Shared: {type: boolean, description: 'Share the lock with other shared holders, as one of 10000 permits. Excludes permits.'}
    Permits: {type: integer, minimum: 1, maximum: 10000, description: 'The capacity of the lock, which all its holders and waiters state alike. Absent for an exclusive grant.'}
    Weight: {type: integer, minimum: 1, maximum: 10000, description: How many of the permits the grant takes. The default is 1.}
    LockSetId: {type: string, pattern: '^[0-9]+(-[0-9]+)*$'}
    UniqueSecret: {type: string, minLength: 16, maxLength: 256, description: 'The release secret of the set, instead of the header. No other acquisition may have it, since it identifies this one to a cancellation.'}
    SetMembers:
      type: array
      minItems: 1
      maxItems: 128
      items:
        title: SetMember
        type: object
        additionalProperties: false
        required: [lock]
        properties:
          lock: {type: string}
          shared: {$ref: '#/components/schemas/Shared'}
          permits: {$ref: '#/components/schemas/Permits'}
          weight: {$ref: '#/components/schemas/Weight'}
    LeasePeriod: {type: integer, minimum: 1000, maximum: 3600000, description: The default is 10000.}
    ValidFor: {type: integer, minimum: 0, description: 'How long the caller may rely on the hold, from before its first attempt. It is 12% less than the time waited and left.'}
    GeneratedSecret: {type: string, description: 'The release secret of a new lease whose request had no Tenure-Release-Secret.'}
    Revoked: {type: boolean, description: 'Present and true if a release lacked the secret, so that the lease ends at its deadline.'}
    CounterBound: {type: integer, format: int64, description: 'An inclusive bound on the new value, beyond which the request gets condition_failed.'}
    JobDelay: {type: integer, format: int64, minimum: 0, description: 'For how many ms no claim gets the key, unless it is written again.'}
    FeedStart: {type: string, description: 'earliest, latest, snapshot, or an ISO 8601 time with its offset.', default: latest}
    Error:
      type: object
      additionalProperties: false
      required: [error, message]
      properties:
        error:
          type: string
          enum: [invalid_argument, wrong_cluster, not_authenticated, not_authorized, cross_origin, not_found, lease_not_found,
                 unknown_path, method_not_allowed, condition_failed, lock_held, stale_token, cursor_expired, body_too_large,
                 unsupported_media_type, idempotency_key_reused, overloaded, headers_too_large, internal, unavailable, outcome_unknown, disk_full]
        message: {type: string}
        current_version: {type: integer, format: int64, description: With condition_failed.}
        key: {type: string, description: The key of the failed condition or increment.}
        wait_id: {type: string, description: With lock_held after keep_queued.}
        lease: {$ref: '#/components/schemas/LeaseId', description: 'With outcome_unknown, or stale_token from a claim, the lease of a grant that is not repeated after a restart.'}
        release_secret: {type: string, description: 'With lease, unless the request chose the secret.'}
        server_time_ms: {type: integer, format: int64, description: "The primary's clock, if it refused the attempt's date."}
        allow: {type: string, description: With method_not_allowed.}
    Key:
      type: object
      additionalProperties: false
      required: [key, version]
      properties:
        key: {type: string}
        value: {type: string, description: Present if the value is valid UTF-8.}
        value_base64: {type: string, contentEncoding: base64, description: Present otherwise.}
        version: {type: integer, format: int64}
        time_left_ms: {type: integer, format: int64}
        lease: {$ref: '#/components/schemas/LeaseId'}
    KeyPage:
      type: object
      additionalProperties: false
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: '#/components/schemas/Key'}}
        next_start_after: {type: string, description: Absent on the last page.}
    Write:
      type: object
      additionalProperties: false
      required: [version]
      properties:
        key: {type: string}
        existed: {type: boolean, description: For a delete.}
        version: {type: integer, format: int64, description: 'The new version. It is 0 if nothing changed, or if the keys are in several partitions.'}
        transaction_id: {type: string, description: Of a write with keys of several partitions. Its changes in the feed have it too.}
        revoked: {$ref: '#/components/schemas/Revoked'}
        counters: {type: object, description: The new value of each incremented key., additionalProperties: {type: integer, format: int64}}
        values:
          type: object
          description: Each key that a get named, as it was before the transaction, or null if it was absent.
          additionalProperties: {oneOf: [{$ref: '#/components/schemas/Key'}, {type: 'null'}]}
        token: {type: integer, format: int64, description: Of the acquired locks. Absent if a grant has already ended.}
        lease: {$ref: '#/components/schemas/LeaseId'}
        valid_for_ms: {$ref: '#/components/schemas/ValidFor'}
        release_secret: {$ref: '#/components/schemas/GeneratedSecret'}
    Counter:
      type: object
      additionalProperties: false
      required: [key, value, version]
      properties: {key: {type: string}, value: {type: integer, format: int64}, version: {type: integer, format: int64}}
    Claim:
      type: object
      additionalProperties: false
      required: [key, version, lock, token, lease, valid_for_ms]
      properties:
        key: {type: string}
        value: {type: string}
        value_base64: {type: string, contentEncoding: base64}
        version: {type: integer, format: int64}
        time_left_ms: {type: integer, format: int64, description: Of the key's TTL.}
        attempt: {type: integer, format: int64, minimum: 1, description: 'The claims since the key was last written. Absent below feature level 3.'}
        lock: {type: string}
        token: {type: integer, format: int64}
        lease: {$ref: '#/components/schemas/LeaseId'}
        valid_for_ms: {$ref: '#/components/schemas/ValidFor'}
        release_secret: {$ref: '#/components/schemas/GeneratedSecret'}
    Transaction:
      type: object
      additionalProperties: false
      properties:
        conditions: {type: array, items: {$ref: '#/components/schemas/TransactionCondition'}}
        operations: {type: array, items: {$ref: '#/components/schemas/TransactionOperation'}}
    TransactionCondition:
      oneOf:
        - $ref: '#/components/schemas/VersionCondition'
        - $ref: '#/components/schemas/ValueCondition'
        - $ref: '#/components/schemas/FenceCondition'
    TransactionOperation:
      oneOf:
        - $ref: '#/components/schemas/PutOperation'
        - $ref: '#/components/schemas/DeleteOperation'
        - $ref: '#/components/schemas/ReleaseOperation'
        - $ref: '#/components/schemas/IncrementOperation'
        - $ref: '#/components/schemas/GetOperation'
        - $ref: '#/components/schemas/DelayOperation'
        - $ref: '#/components/schemas/AcquireOperation'
    VersionCondition:
      type: object
      additionalProperties: false
      required: [key, version]
      properties: {key: {type: string}, version: {type: integer, format: int64}}
    ValueCondition:
      type: object
      additionalProperties: false
      required: [key]
      description: Needs either value or value_base64.
      properties: {key: {type: string}, value: {type: string}, value_base64: {type: string, contentEncoding: base64}}
    FenceCondition:
      type: object
      additionalProperties: false
      required: [lock, token]
      properties: {lock: {type: string}, token: {type: integer, format: int64}}
    PutOperation:
      type: object
      additionalProperties: false
      required: [put]
      description: Needs either value or value_base64.
      properties:
        put: {type: string}
        value: {type: string}
        value_base64: {type: string, contentEncoding: base64}
        ttl_ms: {type: integer, format: int64, minimum: 1}
        delay_ms: {$ref: '#/components/schemas/JobDelay'}
        lease: {$ref: '#/components/schemas/LeaseId'}
    DeleteOperation:
      type: object
      additionalProperties: false
      required: [delete]
      properties: {delete: {type: string}}
    ReleaseOperation:
      type: object
      additionalProperties: false
      required: [release, token]
      properties: {release: {type: string}, token: {type: integer, format: int64}}
    IncrementOperation:
      type: object
      additionalProperties: false
      required: [increment]
      properties:
        increment: {type: string}
        delta: {type: integer, format: int64, default: 1}
        min: {$ref: '#/components/schemas/CounterBound'}
        max: {$ref: '#/components/schemas/CounterBound'}
    GetOperation:
      type: object
      additionalProperties: false
      required: [get]
      properties: {get: {type: string}}
    DelayOperation:
      type: object
      additionalProperties: false
      required: [delay, delay_ms]
      properties: {delay: {type: string}, delay_ms: {$ref: '#/components/schemas/JobDelay'}}
    AcquireOperation:
      type: object
      additionalProperties: false
      required: [acquire]
      properties:
        acquire: {type: string}
        ttl_ms: {$ref: '#/components/schemas/LeasePeriod'}
        lease: {$ref: '#/components/schemas/LeaseId'}
        holder: {type: string, maxLength: 256}
        shared: {$ref: '#/components/schemas/Shared'}
        permits: {$ref: '#/components/schemas/Permits'}
        weight: {$ref: '#/components/schemas/Weight'}
    Grant:
      type: object
      additionalProperties: false
      required: [lock, token, lease]
      properties:
        lock: {type: string}
        token: {type: integer, format: int64}
        lease: {$ref: '#/components/schemas/LeaseId'}
        valid_for_ms: {$ref: '#/components/schemas/ValidFor'}
        release_secret: {$ref: '#/components/schemas/GeneratedSecret'}
    Lock:
      type: object
      additionalProperties: false
      required: [lock, token, lease, holder, principal, address, time_left_ms, waiters]
      properties:
        lock: {type: string}
        token: {type: integer, format: int64}
        lease: {$ref: '#/components/schemas/LeaseId'}
        holder: {type: string}
        principal: {type: string, description: The owner of the lease. Empty without security.}
        address: {type: string, description: Where the lease was requested.}
        time_left_ms: {type: integer}
        waiters: {type: integer}
        permits: {$ref: '#/components/schemas/Permits'}
        weight: {$ref: '#/components/schemas/Weight'}
        permits_in_use: {type: integer, description: The sum of the holders' weights.}
        holders:
          description: Every grant in order of token, unless the lock is held exclusively. The fields above are those of the first.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [token, lease, holder, principal, address, time_left_ms, permits, weight]
            properties:
              token: {type: integer, format: int64}
              lease: {$ref: '#/components/schemas/LeaseId'}
              holder: {type: string}
              principal: {type: string}
              address: {type: string}
              time_left_ms: {type: integer}
              permits: {$ref: '#/components/schemas/Permits'}
              weight: {$ref: '#/components/schemas/Weight'}
        queue:
          description: The first 100 waiters in their order. Absent in a listing.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [lease, holder, principal, address]
            properties:
              lease: {$ref: '#/components/schemas/LeaseId'}
              holder: {type: string}
              principal: {type: string}
              address: {type: string}
              permits: {$ref: '#/components/schemas/Permits'}
              weight: {$ref: '#/components/schemas/Weight'}
    LockPage:
      type: object
      additionalProperties: false
      required: [locks]
      properties:
        unavailable_partitions: {type: integer, description: Only from /v1/status/locks. The partitions that are left out.}
        locks: {type: array, items: {$ref: '#/components/schemas/Lock'}}
        next_start_after: {type: string, description: Absent on the last page.}
    Lease:
      type: object
      additionalProperties: false
      required: [lease, ttl_ms, time_left_ms, revoked, keys, locks]
      properties:
        lease: {$ref: '#/components/schemas/LeaseId'}
        ttl_ms: {type: integer}
        time_left_ms: {type: integer}
        revoked: {type: boolean}
        keys: {type: array, items: {type: string}}
        locks: {type: array, items: {type: string}}
    Consumer:
      type: object
      additionalProperties: false
      required: [name, instances, lag_records, lag_ms, retention_ms, expired_partitions, unavailable_partitions, snapshot_partitions, at_risk]
      properties:
        name: {type: string}
        instances: {type: integer}
        lag_records: {type: integer, format: int64}
        lag_ms: {type: integer, format: int64}
        retention_ms: {type: integer, format: int64}
        time_left_ms: {type: integer, description: The time until it loses history unless it advances.}
        expired_partitions: {type: integer}
        unavailable_partitions: {type: integer}
        snapshot_partitions: {type: integer}
        at_risk: {type: boolean}
        warning: {type: string}
    Shard:
      type: object
      additionalProperties: false
      required: [shard, token]
      properties:
        shard: {type: integer}
        token: {type: integer, format: int64}
        cursor: {type: string, description: Only in Changes.}
        receipt: {type: string, description: Only in an assigned event.}
    Changes:
      type: object
      additionalProperties: false
      required: [changes]
      properties:
        receipt: {type: string, description: Acknowledges this batch of a named consumer.}
        cursors:
          description: With application_cursors, what to store together with the changes.
          type: array
          items: {$ref: '#/components/schemas/Shard'}
        snapshot_complete: {type: boolean, description: This batch completes the reader's snapshot.}
        changes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, partition, index, kind, key]
            properties:
              id: {type: string}
              partition: {type: integer}
              index: {type: integer, format: int64}
              kind:
                type: string
                enum: [put, delete, lock_grant, lock_release, lock_expire, waiter_add, waiter_remove,
                       lease_grant, lease_renew, lease_revoke, lease_release, lease_expire, history_gap,
                       shared_lock_grant, shared_lock_release, shared_lock_expire, shared_waiter_add, shared_waiter_remove]
              key: {type: string}
              value: {type: string}
              value_base64: {type: string, contentEncoding: base64}
              token: {type: integer, format: int64}
              lease: {$ref: '#/components/schemas/LeaseId'}
              permits: {$ref: '#/components/schemas/Permits'}
              weight: {$ref: '#/components/schemas/Weight'}
              ttl_ms: {type: integer, description: 'The TTL of a put, or the time left of a snapshot row.'}
              time: {type: string, format: date-time, description: The primary's wall clock. Absent from snapshot rows.}
              principal: {type: string, description: Who made the change.}
              transaction_id: {type: string, description: Shared by the changes of a transaction across partitions.}
              transaction_partitions: {type: array, items: {type: integer}, description: The partitions in which that transaction writes.}
              expiry: {type: boolean, description: A deadline caused the change.}
              snapshot: {type: boolean, description: The change is a row of the initial snapshot.}
