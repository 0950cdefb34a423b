# One lease table with an undo log

## Problem

A primary kept two lease tables: the committed one, and a copy to which it applied each effect as it produced it. That doubled its memory and its work per lock operation, and a promotion
copied the whole table on the event loop. A lock was charged about 790 B in each table, against a fixed budget, so 266,000 held locks refused every caller. The deadlines were in a red-black tree,
whose first element every write read.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| An overlay of the changed leases and locks | No copy at a promotion, but the orders by deadline and by name must merge two structures |
| Locks as rows of the store | Unbounded count, but an acquisition or an expiry could wait for the disk |
| **One table, and a log of its uncommitted changes** | Chosen |

[An undo log was rejected earlier](state-cache.md), because it seemed to need every rule twice. That was wrong. Every effect comes down to adding a row, removing a row or setting a lease's deadline, and only these
three are undone. A commit marks the rows for write-back, so a primary no longer decodes its own lease effects. A lease keeps its committed deadline beside the latest one, for replies (R11).

The table now outlives a primary's period of serving, and so would the mark of an [unannounced grant](absent-waiters.md). A second primary could announce that grant, and the first, promoted again, would withdraw it.
So the mark names its period of serving. `HoldStateTest.keepsAGrantThatAnEarlierPrimaryMayHaveAnnounced` covers it.

Rows are their own hash and list nodes, a grant is its lock's entry, only contended locks have a queue, deadlines are in a binary heap (since [replaced](lock-cycles.md)), and consecutive rows share their owner's and holder's text.

## Who pays

A primary charges each row to the caller that added it. Secondaries, and a new primary's inherited rows, are charged to the node itself, because a record does not name its caller. So a node cannot refuse what
other primaries admit. With equal heaps and evenly spread locks that is harmless. A caller that fills many partitions of one secondary, each through another primary, can still exceed that node's budget.
