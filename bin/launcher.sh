# shellcheck shell=bash
# Starts a JVM. Shared by the scripts of a checkout and the launcher of the release archive.

readonly REQUIRED_JAVA_VERSION=25

# Succeeds if directory $1 is a supported Java installation that has the program $2.
is_supported_java() {
  local version
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} >= REQUIRED_JAVA_VERSION))
}

# Exports JAVA_HOME, or returns 1 if no supported installation has the program $1 (default: javac).
find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/*; do
    if is_supported_java "$candidate" "${1:-javac}"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk "$@" && return
  cat >&2 <<MESSAGE
Cordon needs JDK $REQUIRED_JAVA_VERSION or later and found none in JAVA_HOME, PATH or /usr/lib/jvm.
Install one, for example with one of these commands, and set JAVA_HOME:
  apt-get install openjdk-$REQUIRED_JAVA_VERSION-jdk-headless
  conda create -n jdk -c conda-forge openjdk=$REQUIRED_JAVA_VERSION
MESSAGE
  exit 1
}

# Sets JVM_OPTIONS for the cordon subcommand $1. $2 is the manager's option file.
select_jvm_options() {
  case $1 in
    manager) JVM_OPTIONS=("@$2") ;;
    # A fixed heap keeps the process under 1 GiB; journal/gateway.md has the measurements.
    gateway)
      JVM_OPTIONS=(-XX:+UseParallelGC -Xmx640m -XX:InitialRAMPercentage=100 -XX:NewRatio=1
        -XX:+ExitOnOutOfMemoryError -XX:+UseCompactObjectHeaders
        -XX:TrimNativeHeapInterval=2000 -Dio.netty.leakDetection.level=disabled)
      ;;
    # These hash much data, and only C2 uses the SHA instructions.
    backup | export | restore | verify) JVM_OPTIONS=(-XX:+UseG1GC) ;;
    *) JVM_OPTIONS=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1) ;;
  esac
}

# Replaces the shell with a JVM that has JVM_OPTIONS and class path $1. Main class $2 gets the rest.
exec_java() {
  # shellcheck disable=SC2086  # CORDON_JAVA_OPTIONS is a list of words.
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow "${JVM_OPTIONS[@]}" ${CORDON_JAVA_OPTIONS:-} -cp "$@"
}
