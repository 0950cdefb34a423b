# A copy of a live backup could not be restored

`live_backup_copy_lacks_new_segment` was found by a model tester of the operator's tools.
The copy listed the files, the backup then started a segment, and the copied checkpoint named that segment.

**Cause.** Copying the checkpoint first covers files that grow, but not files that are created after the listing.

**Fix.** Each number of segments has its own copy of the checkpoint, `checkpoint.json.NNNNNN`. It is created with the segment, and gets its final content before the next one is listed in a checkpoint.
If the last segments are absent together with their numbered checkpoints, the chain ends at the last numbered one, with a warning. A segment that is missing alone is still damage.

Ending at the last segment that is present was rejected: a lost file would restore less with exit code 0, and the cursor and time of that end were not stored.

**Cost.** One more file for each segment, of the size of a checkpoint. Earlier releases ignore these files.

**Test.** `RestorePointTest.restoresCopyWhoseFilesWereListedBeforeLaterSegments`.
