# A late child of the command survives SIGKILL to all supervisors

This bug is open, and `verification/known-issues/other/lock_run_late_child_survives_killed_supervisors.py` shows it. It is the rest of [a bug that a model tester of `lock run` found](lock_run_child_survives_killed_supervisors.md), whose file has the rejected mechanisms.

**Cause.** Once no supervisor runs, only a kill that was armed beforehand can act. None covers a child that started later in the caller's process group.
