# Runs the command of `tenure lock run` in the caller's process group, so with the caller's terminal.
#
# Arguments: the start descriptor, the status descriptor, the client's pid and the length of the
# command, which ends the client's command line. The start line has the command's variables. The
# status lines are the command's pid, before it starts, and its exit code.

tenure_start=$1 tenure_status=$2
exec {tenure_stderr}>&2 2>/dev/null
mapfile -d '' tenure_arguments <"/proc/$3/cmdline" || exit
set -- "${tenure_arguments[@]: -$4}"

trap : HUP INT QUIT TERM USR1 USR2 ALRM # What the process group receives is meant for the command.
(
  echo "$BASHPID" >&"$tenure_status"
  read -r -u "$tenure_start" -a tenure_variables || { echo >&"$tenure_status" && exit; }
  export "${tenure_variables[@]}"
  tenure_restore_environment
  exec 2>&"$tenure_stderr" {tenure_stderr}>&- {tenure_start}<&- {tenure_status}>&-
  exec -- "$@"
)
echo $? >&"$tenure_status"
