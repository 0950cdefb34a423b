# Backups without partial transactions

## Problem

A backup copies each partition at its own instant, and a restore point cuts each log by its own clock. Either could contain one part of a transaction.

## Options

| Option | Verdict |
| --- | --- |
| Block transactions during a backup | Rejected: a backup takes minutes to hours |
| Cut the logs where no transaction is in progress | Rejected: transactions overlap, so under load no such cut exists |
| Copy intents and decisions, and resolve them during the restore | The first design, and model-checked. Rejected: a backup reads scans and the feed, and a restore writes keys through the client. It would have needed an export and an import of internal state, and a second implementation of T4 |
| Markers in the feed, and a cut that is closed under dependencies | Chosen. A commit's changes are in the feed already, so the restore takes the commits of the decisions in its cut, even beyond the cut |

The model of copies was rewritten for the chosen rule. It has a counterexample for each of five simplifications, in `verification/models/transactions/counterexamples.txt`:

| Simplification | Why a restore has a partial transaction |
| --- | --- |
| Omit the commits beyond the cut | The decision is in the cut, and its commit is not |
| Take a decision whose commits are not in the log | The same, at the log's end |
| Read the end of a log before the last snapshot | A later snapshot has a part whose decision lies beyond that end |
| An end that does not wait for intents | A decision before the end has a commit after it |
| No second pass | One partition's end is read before another's decision |

## Forced recovery

The report is a separate call, `tenure partition recover --list-transactions`. It must wait for the intents and decisions from before the recovery, and those can depend on another partition that still awaits its own recovery.
It finds a transaction by a retained record that depends on a lost one, so it misses one whose partitions were all recovered.
