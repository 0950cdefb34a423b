# Sourced by the commands in this directory.
root=$(readlink -f "$(dirname "${BASH_SOURCE[0]}")/..")
source "$root/.mvn/build.bash"

# Usage: run_main CLASS MAX_HEAP_OPTION ARGUMENTS...
# Builds the verification module and runs CLASS from a private copy of the jars, from which servers
# restart too. So several runs can build and run side by side.
run_main() {
  local output=target/harness
  jdk=$(find_jdk)
  jars=$(mktemp -d)
  trap 'rm -rf "$jars"' EXIT
  (
    cd "$root" || exit
    flock 9
    build_module verification $output
    cp "cli/$output"/lib/{.,tools}/*.jar "verification/$output"/*.jar "$jars"
  ) 9<"$root/verification"

  "$jdk/bin/java" -cp "$jars/*" -XX:+UseZGC "$2" --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow "$1" "${@:3}" &
  trap 'kill $!; wait $!' INT TERM
  wait $!
}
