# Kills the running command of `tenure feed --exec`, with every process of its session, when standard
# input closes. Each input line is the command's process id, or is empty after a command has succeeded.
# shellcheck shell=sh

trap '' HUP INT QUIT TERM
session=
while read -r line; do session=$line; done
[ -n "$session" ] || exit 0

kill -s KILL -- "-$session" "$session" # The command may not have created its session yet.
found=true
while $found; do
  found=false
  for directory in /proc/[0-9]*; do
    read -r line <"$directory/stat" || continue
    # shellcheck disable=SC2086
    set -- ${line##*) } # The state, parent, process group and session.
    if [ "$4" = "$session" ] && kill -s KILL "${directory#/proc/}" && [ "$1" != Z ]; then
      found=true
    fi
  done
done
