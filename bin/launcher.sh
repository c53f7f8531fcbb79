# shellcheck shell=bash
# Starts a JVM. Shared by the scripts of a checkout and the launcher of the release archive.

readonly REQUIRED_JAVA_VERSION=25
# The same when a cache is recorded, created and used. Without the module, a flight recording
# would disable the cache. Cached adapters are machine code for the training machine's processor.
readonly AOT_OPTIONS=(--add-modules=jdk.jfr -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching)

# Succeeds if directory $1 is a supported Java installation that has the program $2.
is_supported_java() {
  [[ -x $1/bin/$2 && -r $1/release && $(<"$1/release") =~ (^|$'\n')JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[2] >= REQUIRED_JAVA_VERSION))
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
    archive | backup | export | index | restore | verify) JVM_OPTIONS=(-XX:+UseG1GC) ;;
    changefeed) JVM_OPTIONS=(-XX:+UseSerialGC) ;;
    *) JVM_OPTIONS=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1) ;;
  esac
  # Commands that execute a service must see the same exception messages as managers.
  JVM_OPTIONS+=(-XX:-OmitStackTraceInFastThrow -XX:+ShowCodeDetailsInExceptionMessages)
}

# Prints the jars of directory $1 in a fixed order, which an ahead-of-time cache depends on.
get_class_path() {
  local LC_ALL=C IFS=: jars
  jars=("$1"/*.jar)
  echo "${jars[*]}"
}

# Prints the path of the ahead-of-time cache for this JDK and the jars and options in directory $1.
# The name has their checksum, so that no upgrade runs classes from an earlier cache.
get_aot_cache_path() {
  local LC_ALL=C checksum
  checksum=$(cat "$JAVA_HOME/release" "$1/jvm.options" "$1"/*.jar | cksum)
  echo "$1/manager-${checksum// /-}.aot"
}

# Returns whether one of a manager's arguments names a host directory that has never run.
is_first_start() {
  local argument
  for argument; do
    [[ ! -e ${argument#--config=}/data/first-start ]] || return 0
  done
  return 1
}

# Adds the manager's ahead-of-time cache in directory $1 to JVM_OPTIONS, if it has one that applies.
# The other parameters are the manager's arguments.
select_aot_cache() {
  local cache_files=("$1"/manager-*.aot) cache_file
  [[ -e ${cache_files[0]} ]] || return 0
  cache_file=$(get_aot_cache_path "$1")
  if [[ -r $cache_file ]]; then
    JVM_OPTIONS+=("${AOT_OPTIONS[@]}" "-XX:AOTCache=$cache_file"
      "-Dcordon.trained.classes=$cache_file.classes")
    # This saves 7% of a new process's CPU time, and more in its first flood. On one core it delays
    # a restart beyond the suspicion timeout. See journal/slow-hosts.md.
    if (($(nproc) > 1)) || is_first_start "${@:2}"; then JVM_OPTIONS+=(-XX:+AOTCompileEagerly); fi
  else
    echo "warning: ${cache_files[0]} is for another JDK or other jars, and is not used" >&2
  fi
}

# Replaces the shell with a JVM that has JVM_OPTIONS and class path $1. Main class $2 gets the rest.
exec_java() {
  # shellcheck disable=SC2086  # CORDON_JAVA_OPTIONS is a list of words.
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow "${JVM_OPTIONS[@]}" ${CORDON_JAVA_OPTIONS:-} -cp "$@"
}
