# `lock run` changed variables that bash interprets

`lock_run_changes_environment` was found by a model tester of the command line.
Exported `PS1`, `IFS`, `OPTIND`, `RANDOM` and others were dropped or had bash's values.

**Cause.** The launcher and the command's parent are bash scripts, and bash resets these variables at its start.

**Fix.** The launcher reads them from its original environment in `/proc`, and passes them on as `tenure_saved_NAME`. The command's parent unsets each one, which ends its special meaning, and exports the caller's value.

Starting the command through `env` was rejected, because that takes a name with `=` for an assignment.

**Limit.** Read-only variables of bash, such as `SHELLOPTS`, cannot be restored.

**Test.** `.ci/check-launcher`.
