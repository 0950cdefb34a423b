# Precedes each script that starts a user's command.

# Exports each variable tenure_saved_NAME as NAME. An empty LC_ALL was not set.
tenure_restore_environment() {
  for tenure_name in "${!tenure_saved_@}"; do
    unset -v "${tenure_name#tenure_saved_}" # A variable such as RANDOM then loses its meaning.
    export "${tenure_name#tenure_saved_}=${!tenure_name}"
    unset "$tenure_name"
  done
  [[ -n $LC_ALL ]] || unset LC_ALL
}

