# Lets the command of `tenure lock run` start, and ends all descendants when the control pipe closes
# or the deadline passes. This process is a subreaper, so a descendant stays in its tree whatever
# session it joins and whichever of its parents exit.
#
# Arguments: the control descriptor, the runner's start descriptor, and the grace period in
# centiseconds. The first control line has the command's variables. Each further line is a deadline
# in centiseconds of /proc/uptime. `tenure feed` sends no line. Exit code 0 means that no descendant is left.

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

# Starts the command once there is a future deadline, and returns when the last one has passed.
supervise_command() {
  local line is_complete=true
  tenure_deadline=0
  read -r tenure_variables || return
  until compute_timeout; do
    read -r line || return
    tenure_deadline=$line
  done
  echo "$tenure_variables" >&"$tenure_start"
  while compute_timeout; do
    if read -r -t "$tenure_timeout" line; then
      ! $is_complete || tenure_deadline=$line
      is_complete=true
    else
      (($? > 128)) || return
      # A step of the wall clock ends `read` early, possibly within a line. The client repeats its deadline.
      is_complete=false
    fi
  done
}

trap '' HUP INT QUIT TERM USR1 USR2 PIPE # This process must not end before its descendants.
exec 2>/dev/null
exec <&"$1" # `read -t` fails on a descriptor above 1,023.
tenure_control=$1 tenure_start=$2 tenure_grace=$3
supervise_command
exec {tenure_control}<&- </dev/null # The client then knows that an exit code may follow a signal.

# The grace period starts no later than the deadline, even if this process was paused past it.
read_uptime
tenure_deadline=$(((tenure_uptime < tenure_deadline ? tenure_uptime : tenure_deadline) + tenure_grace))
compute_timeout && signal_descendants TERM
while compute_timeout && signal_descendants 0; do sleep 0.01; done
while signal_descendants KILL; do sleep 0.01; done
exit 0
