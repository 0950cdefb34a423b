# Admission

[Overload](../docs/overload.md) has the rules, and [ablation](ablation.md) what each is worth.

## Problem

[Release 0.1.0](overload.md) had a cap for each incident. A cap refused whoever came next, and none counted responses. On eight cores, one run each, a calm client lost
60 leases of 1 s beside `large-gets`, 43 beside `large-puts` and 88 beside `flood`. The first and the last also caused failovers.

## Decisions

The alternatives were compared by reasoning, and not built.

| Decision | Instead of | Reason |
| --- | --- | --- |
| Buffers and retained state have separate pools | One pool | Held locks would leave reads without memory |
| Shares shrink with the square of the free space | Fixed max-min shares | Charged memory cannot be taken back, so room must remain for a late, small caller |
| A read waits until its response fits | Refusal | Its size is known only after evaluation, and a retry would cost as much again |
| Every call passes through its queue | A direct path when idle | Overload then runs code that is already compiled |
| The excess waits in the client, behind a byte window | Refusing it | A refusal costs the node a frame in each direction |
| The commit window follows the commit delay | The commit rate | A lower limit lowered the rate, which lowered the limit |

## What the first version missed

`bench/stress` on eight cores, one run each unless stated.

| Case | Symptom | Cause and change | Afterwards |
| --- | --- | --- | --- |
| `small-heap` | Nodes with 256 MiB ran out of memory, in two of two runs | The guess was the row loader, whose four threads could each hold 64 values of 1 MiB. A heap dump showed 16 MiB in lists of loaded values, and 64 MiB in the archiver's copy of a journal segment. Loads now end after 512 KiB, and a segment takes a sixteenth of the heap. The two were measured together | No exit in four runs |
| `large-puts` | 436 calls of the calm client failed | Any write fits into an empty window, so no limit slowed 1 MiB puts until the backlog closed the window for all. They are now paced | No failure, but the calm client's longest call took 2 s. The next row's change may explain this by itself; the pacing's gain is shown only in the simulator |
| `random-pauses` | 20,201 calls failed; in 0.1.0, none | A stall shrinks the window, and the client refused new calls after 1 s behind it. Stalls no longer count | 3,920 and 0 failed in two runs. Put p50 rose from 0.3 s to 5.1 and 0.9 s |

Also tried on `random-pauses`: keeping a caller's window while nothing commits. Two runs had 0 and 7,531 failures and a put p50 of 0.6 s, so it was dropped.

## Open

- Reads and writes share a caller's window, so writes that are held back delay the same client's gets.
- Three nodes on one disk are limited by it under `large-puts`. Nothing reserves disk time for the journal's syncs.
