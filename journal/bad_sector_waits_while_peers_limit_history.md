# A node with a bad sector waits while its peers limit their history

This bug is open, and `verification/known-issues/sectors/bad_sector_waits_while_peers_limit_history.py` shows it. It is the limit of [the confirmation of a rebuild](rebuild_confirmed_by_settings.md).

**Cause.** Each node deletes archive files at its own times, so the node may have the last copy of some records. We found no small fix that cannot lose them, and attempted none.
