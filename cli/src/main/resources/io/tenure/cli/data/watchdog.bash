# Runs the command of `tenure lock run`, and ends all its descendants when it exits, when the control
# pipe closes or when the deadline passes. This process is a subreaper, so a descendant stays in its
# tree whatever session it joins and whichever of its parents exit.
#
# Arguments: the control pipe, the grace period in centiseconds, and the command. The pipe's first
# line has the command's variables. Each further line is a deadline in centiseconds of /proc/uptime.
# The exit code is the command's. The command gets each variable tenure_saved_NAME as NAME.

read_uptime() {
  read -r tenure_uptime _ </proc/uptime
  tenure_uptime=$((10#${tenure_uptime/./}))
}

# Sets tenure_timeout to the seconds until the deadline. Fails if it has passed.
compute_timeout() {
  read_uptime
  local remaining=$((tenure_deadline - tenure_uptime))
  printf -v tenure_timeout %d.%02d $((remaining / 100)) $((remaining % 100))
  ((remaining > 0))
}

# Appends the descendants of process $1 to tenure_pids.
find_descendants() {
  local file pid children
  for file in /proc/"$1"/task/*/children; do
    children=()
    read -r -a children <"$file"
    for pid in "${children[@]}"; do
      tenure_pids+=("$pid")
      find_descendants "$pid"
    done
  done
}

# Sends signal $1 to every descendant. Fails if there is none.
signal_descendants() {
  tenure_pids=()
  find_descendants $$
  ((${#tenure_pids[@]} > 0)) || return 1
  kill "-$1" "${tenure_pids[@]}"
  return 0
}

exec {tenure_control}<"$1" {tenure_stderr}>&2 2>/dev/null || exit
tenure_grace=$2
shift 2

read -r -u "$tenure_control" -a tenure_variables || exit
tenure_deadline=0
until compute_timeout; do
  read -r -u "$tenure_control" tenure_deadline || exit
done

# A signal interrupts the wait below. It must not end this process before its descendants.
trap : HUP INT QUIT TERM USR1

set -m # Without job control, the command would ignore SIGINT and read /dev/null.
(
  export "${tenure_variables[@]}"
  exec 2>&"$tenure_stderr" {tenure_stderr}>&- {tenure_control}<&-
  for tenure_name in "${!tenure_saved_@}"; do
    export "${tenure_name#tenure_saved_}=${!tenure_name}"
    unset "$tenure_name"
  done
  exec -- "$@"
) &
tenure_command=$!
set +m

# The signal is repeated, because the wait may not have begun.
{
  while compute_timeout && read -r -u "$tenure_control" -t "$tenure_timeout" tenure_deadline; do :; done
  while kill -USR1 $$; do sleep 0.01; done
} &
wait "$tenure_command"
trap '' HUP INT QUIT TERM USR1

read_uptime
tenure_deadline=$((tenure_uptime + tenure_grace))
signal_descendants TERM
while compute_timeout && signal_descendants 0; do sleep 0.01; done
kill -KILL -- "-$tenure_command" # The kernel signals a group at once, however fast it forks.
while signal_descendants KILL; do sleep 0.01; done
wait "$tenure_command"
