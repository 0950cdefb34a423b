# Admin commands exited with 0 when their output was lost

`admin_commands_ignore_output_errors` was found by a model tester of the command line.
With standard output on a full disk, `status`, `backup` and `restore --list` exited with 0 and no message.

**Cause.** A `PrintWriter` hides errors, and only the data commands asked for them.

**Fix.** `TenureCommand` checks the writer after every command that has succeeded, and exits with 3, or with 141 for a closed pipe.

**Cost.** Under `pipefail`, `tenure status | head -1` can now fail, as `tenure scan | head -1` does. Servers are not affected, since their writer never reports an error.

**Test.** `ContinuousBackupTest.exitsWith3IfTheResultCannotBePrinted`.
