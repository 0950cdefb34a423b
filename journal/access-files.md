# Access files

## Problem

In 0.1.0 a revocation could silently do nothing, in three ways, and an alias granted the wrong prefix.

| Fault | Cause |
| --- | --- |
| A revocation in a file with a tab left the token working | The server kept the previous version, and said so only in its log |
| `security revoke` as root revoked nothing | The atomic replacement kept mode 600 but not the owner, so the servers could not read the new file |
| At 3 MiB revocation failed and nodes could not restart | Expired tokens were never removed, the parser has a default size limit, and the command wrote a file that no reader accepted |
| `read: [*o]` granted the prefix `o` | Jackson returns an alias as a string that holds the anchor's name |

The tests missed them because they ran as one user, on small files that the commands had written, and the test of an invalid file
asserted the log line as the correct outcome.

## What a server does with an invalid file

| Option | Result |
| --- | --- |
| Refuse every client | One typo, copied to all servers, ends every lease, and locks out the admin's `status` |
| Exit | The same, and it cannot start again |
| Apply the part that parses | Which revocations apply depends on where the typo is |
| Store the policy in the managers' log | One version everywhere, but a revocation would need a manager leader, and the managers need the policy before they have one |
| **Keep the last valid version, and report it (chosen)** | The revocation is late, and `status`, a metric, a critical alert and the commands say so |

Nodes report the file's hash and error in their heartbeat when either changes, and managers in their reports to the leader. The error
covers `ca.pem` and the certificate too, which had the same fault. The hash is of the bytes, not of the parsed policy, so that
`sha256sum` tells which copy a server has.

## One YAML reader

There were three, with different rules for documents, empty values and numbers. Resolving aliases was rejected: the commands rewrite
`access.yaml` and would expand them, so a later edit of the anchor would no longer reach its uses, and an upgrade would silently change
what an existing file grants. The reader makes one pass over the parser's events, and refuses anchors, aliases, tags, merge keys and
second documents with the line. Scalars are converted by their field's type, so `no` and `010` stay strings.

116 rewritten copies of an access file, a cluster file, a settings file and a workload (other line endings, byte order marks, quoting,
indentation and spellings) showed no misread. They did show two spellings of an expiry that were refused, and a no-break space that the
error did not name; both are fixed.

## Rewriting the file

The replacement starts as a copy with attributes, which carries the owner, group and ACL. A user who cannot keep the owner gets an error
instead of a file that the servers may be unable to read. The lock file had the same fault in reverse: once root had created it, the
servers' user could not edit. The limit is 16 MiB, of which the last is reserved for revocations.
