# Sourced by the scripts that build this checkout, after they have set $root to its directory.
# shellcheck disable=SC2154

source "$root/.mvn/find-jdk.bash"

# Usage: build_module MODULE BUILD_DIRECTORY
# Packages MODULE and its dependencies with $jdk, without checks or tests. Each script passes its own
# BUILD_DIRECTORY, so that no two builds share class files.
build_module() (
  cd "$root" || exit
  rm -rf {.,integrations,tools}/*/"$2"/lib
  JAVA_HOME=$jdk MAVEN_OPTS="${MAVEN_OPTS:-} --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow" \
    mvn --batch-mode --quiet --threads 1C --projects "$1" --also-make package \
    -Dquick -Dmaven.test.skip "-Dtenure.build.directory=$2" >&2
)
