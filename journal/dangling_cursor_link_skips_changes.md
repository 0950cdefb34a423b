# A link to an absent cursor file skipped changes

`dangling_cursor_link_skips_changes` was found by a model tester of library assumptions. With the link's volume unmounted, the reader started at `latest`
and replaced the link by a file.

**Cause.** `Files.exists` is false for a dangling link and for every error, and that counted as a first run.

**Fix.** Only a name that is known not to exist starts at `--from`. A dangling link is refused, and any other error is reported. Creating the link's target was rejected: an empty
mount point looks like a first run.

**Test.** `ScriptCommandsTest.refusesCursorLinkWithoutTarget`.
