# A test of record ages, shedding, health, the history floor and tracing

A model that wrote none of this code read it against its rules, and scripted the cases that the reading left open. It ran no random campaign.

| Area | Tried | Result |
| --- | --- | --- |
| Record ages | `AgesRecoveryTest`: two forced recoveries, a snapshot, an old state store, and a primary without the setting | No period ended early or late |
| | Only read: dropped samples, the migration, shared locks, lock sets, job delays, the order of journal entries, and every place where a client of this release or of 0.2.0 counts a deadline | Nothing found |
| Shedding and overlapping renewals | Only read | Nothing found. A call is shed only if every attempt was refused, and each renewal counts from its own first send |
| Health | 17 combinations of a busy, crawling, cut-off or slow node, on five simulated nodes with ten partitions | No partition stayed blocked. Two faults, below |
| History floor | A caught-up cursor of an idle partition | A wrong `CURSOR_EXPIRED`, below. Gaps, trims and deletions were only read |
| `lock run` | 13 commands on real processes, against 0.2.0 | Four differed, below |

A wrong guess: on ages, an acquisition on an existing lease states the whole period without a renewal. No client counts from it, and HTTP omits it.

## Found at commit 7e86cf39

- **The budget.** A node whose sync hangs kept the only share, so a second node with syncs of 1.2 s was not evicted. Its partitions committed 22 puts a minute instead of 590. Release 0.2.0 committed 19 to 23.
- **A busy node that sends but receives nothing** paused a partition for 14.6 s, against 2.7 s if it was not busy.
- **The floor of an idle partition** passed its own record, and so the cursor of a reader that had every change. With a retention of 60 s, a cursor expired 11 s after it was saved, once two replicas were rebuilt. Feature level 2 resumed it.

At commit e4735dab the first case commits 590 puts a minute, and the second pauses for 3.7 s. Beside a hung node, one whose loop runs once in 0.9 s still holds three partitions at 66 puts a minute.

## lock run

Exit codes, signals, job control on a terminal, an `exec` from a second thread, a Go program, a JVM and a nested `lock run` behaved as before. Tracing changed these:

| Command | Under the tracer | Now |
| --- | --- | --- |
| A set-user-ID program, unless as root | Ran without its privileges | Works |
| `strace`, and a program built with `-fsanitize=address` | Exit code 1, with a message about `ptrace` | Need `--no-trace` |
| `epoll_wait` while a child exits | `EINTR`, although SIGCHLD is ignored | The same. A stop and continue causes that too |

`sudo` in a scheduled job is common, and 0.2.0 documented it.

| Option | Verdict |
| --- | --- |
| Trace only as root | Other users' late children would again survive SIGKILL to both supervisors |
| Detach before the `execve` | Needs a stop at every system call, or a seccomp filter, which disables set-user-ID programs itself |
| **Repeat the `execve`** | Chosen. At the exec event the tracer writes 35 bytes of code to the entry point, and detaches |

Such a program has the limits of 0.2.0 again: under another user it outlives a lost lock. An execute-only program, as some distributions' `sudo` is, hides its memory and still needs `--no-trace`.
The first version warned whenever it could not inspect a process. Root without `CAP_SYS_PTRACE`, as in a container, then got a warning at each exec of a command that had changed its user.

**Tests.** `ScriptCommandsTest.grantsPrivilegesOfSetIdProgram` and `printsNoWarningForCommandThatChangesItsUser`. A static program, file capabilities and `passwd -S` were run once as `nobody`; `sudo` itself was not installed.
