# Waits for the start line, which has the command's variables, and becomes the command of `tenure lock run`.
#
# Arguments: the start descriptor, the client's pid and the length of the command, which ends the client's command line.

tenure_start=$1
mapfile -d '' tenure_arguments 2>/dev/null <"/proc/$2/cmdline" || exit
set -- "${tenure_arguments[@]: -$3}"
read -r -u "$tenure_start" -a tenure_variables || exit
export "${tenure_variables[@]}"
tenure_restore_environment 2>/dev/null
[[ ! ${SHLVL:-} =~ ^(0|[1-9][0-9]{0,2})$ ]] || SHLVL=$((SHLVL + 1)) # The last exec subtracts 1.
exec {tenure_start}<&-
exec -- "$@"
