# shellcheck shell=bash
# Shared by the scripts in this directory: keeps the built commands current.

CORDON_ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
source "$CORDON_ROOT/bin/launcher.sh"
readonly MANAGER_OPTION_FILE=$CORDON_ROOT/runtime/cordon-manager/src/main/resources/io/cordon/manager/jvm.options
# Outside target/, so that `mvn clean` does not delete the jars of running processes.
readonly BUILDS_DIRECTORY=$CORDON_ROOT/.builds

run_maven() {
  command -v mvn >/dev/null || {
    echo "Cordon needs Maven 3.8 or later to build: apt-get install maven" >&2
    exit 1
  }
  (cd "$CORDON_ROOT" && mvn --batch-mode --no-transfer-progress "$@")
}

find_conda() { command -v micromamba || command -v mamba || command -v conda; }

# Installs packages from conda-forge alone in directory $1. The other arguments name them.
create_conda_environment() {
  local conda
  conda=$(find_conda) || {
    echo "Installing ${*:2} needs micromamba, mamba or conda. Install one, or the package itself." >&2
    exit 1
  }
  "$conda" create --yes --quiet --override-channels --channel conda-forge --prefix "$@"
}

# Succeeds if the published build of module $1 is newer than every source file and directory.
is_build_current() {
  local stamp=$BUILDS_DIRECTORY/$1/stamp
  [[ -e $stamp && -z $(find "$CORDON_ROOT"/pom.xml \
    "$CORDON_ROOT"/*/cordon-*/{pom.xml,src/main} \
    -newer "$stamp" -print -quit) ]]
}

# Copies the jars that Maven built for module $1 into a new immutable directory, so that a later
# build cannot change the classes under a running process. File $2 carries the build's start time.
publish_build() {
  local module=$1 start_stamp=$2 directory jar jars version class_path=
  local poms=("$CORDON_ROOT"/*/"$module"/pom.xml)
  local target=${poms[0]%/pom.xml}/target
  version=$(sed -n 's/^version=//p' "$target/maven-archiver/pom.properties")
  directory=$(mktemp -d "$BUILDS_DIRECTORY/$module.XXXXXX")
  chmod 755 "$directory"
  IFS=: read -r -a jars <<<"$(<"$target/class-path")"
  for jar in "$target/$module-$version.jar" "${jars[@]}"; do
    # Libraries never change, so a hard link is as good as a copy.
    [[ ${jar##*/} != cordon-* ]] && ln "$jar" "$directory" 2>/dev/null ||
      cp "$jar" "$directory"
    class_path+=${class_path:+:}$directory/${jar##*/}
  done
  echo "$class_path" >"$directory/class-path"
  touch -r "$start_stamp" "$directory/stamp"
  ln -sfn "${directory##*/}" "$BUILDS_DIRECTORY/$module"
  # Processes that still run an earlier build keep its jars open, and are not affected.
  find "$BUILDS_DIRECTORY" -maxdepth 1 -name "$module.*" -mmin +60 -exec rm -rf {} +
}

# Builds and publishes module $1 if it is stale. Concurrent callers wait for one build.
ensure_build() {
  local module=$1
  is_build_current "$module" && return
  mkdir -p "$BUILDS_DIRECTORY"
  (
    if command -v flock >/dev/null; then flock 9; fi
    is_build_current "$module" && exit
    echo "Building $module ..." >&2
    touch "$BUILDS_DIRECTORY/started"
    run_maven --quiet -Pfast -Dmaven.test.skip -T4 -pl ":$module" -am package >&2 9>&-
    publish_build "$module" "$BUILDS_DIRECTORY/started"
  ) 9>"$BUILDS_DIRECTORY/lock"
}

# Replaces the shell with main class $2 of module $1. JVM_OPTIONS holds the command's own options.
exec_main_class() {
  local module=$1 main_class=$2
  shift 2
  require_jdk
  ensure_build "$module"
  exec_java "$(<"$BUILDS_DIRECTORY/$module/class-path")" "$main_class" "$@"
}
