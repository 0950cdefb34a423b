# Sourced by the scripts that build and run this checkout.

exit_with_error() {
  echo "error: $1" >&2
  exit 3
}

# Prints the home of a Java 25 that has the program $1, by default javac.
find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if [[ -x $candidate/bin/${1:-javac} ]] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  exit_with_error "Tenure needs Java 25 with ${1:-javac}. Install it from https://adoptium.net/temurin/releases/?version=25 and set JAVA_HOME to it."
}
