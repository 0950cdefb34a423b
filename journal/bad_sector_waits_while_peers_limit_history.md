# A node with a bad sector waits while its peers limit their history

[The history floor](history-floor.md) fixed this bug. It is the limit of [the confirmation of a rebuild](rebuild_confirmed_by_settings.md).

**Cause.** Each node deletes archive files at its own times, so the node may have the last copy of some records. No small fix avoided losing them.
