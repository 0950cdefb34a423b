# Runs the command of `tenure feed --exec`, which is in tenure_command, once for each batch.
#
# Arguments: the unused start descriptor, the status descriptor, the client's pid and the request
# descriptor. A request line is the client's descriptor for the batch's pipe. The status lines of a
# batch are the command's pid, once it has opened that pipe, and its exit code.

tenure_start=$1 tenure_status=$2 tenure_client=$3 tenure_requests=$4
export -n tenure_command
exec {tenure_start}<&- {tenure_stderr}>&2 2>/dev/null

trap : HUP INT QUIT TERM USR1 USR2 ALRM # The client decides when to stop.
while read -r -u "$tenure_requests" tenure_input; do
  (
    exec <"/proc/$tenure_client/fd/$tenure_input" || { echo >&"$tenure_status" && exit; }
    tenure_restore_environment
    echo "$BASHPID" >&"$tenure_status"
    exec 2>&"$tenure_stderr" {tenure_stderr}>&- {tenure_requests}<&- {tenure_status}>&-
    exec setsid sh -c "$tenure_command"
  )
  echo $? >&"$tenure_status"
done
