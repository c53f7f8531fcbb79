# shellcheck shell=bash
# A per-user archive of loaded classes for short commands. See journal/command-start-up.md.

# Adds the archive of command $2, for the jars in directory $1, to JVM_OPTIONS, and sets
# JAR_DIRECTORY to its copies of those jars. Without one, this run records the classes for it.
select_class_cache() {
  local parent=${XDG_CACHE_HOME:-${HOME:-}} root checksum directory
  root=${XDG_CACHE_HOME:-$parent/.cache}/cordon
  # The cache holds code, so under sudo it must not be the invoking user's.
  [[ -z ${CORDON_NO_CLASS_CACHE:-} && $parent == /* && $root != *:* && -O $parent ]] || return 0
  # No file is replaced without a new change time, and reading the jars would take 60 ms.
  checksum=$(LC_ALL=C TZ=UTC stat -Lc '%n %s %z' "$JAVA_HOME/release" "$1"/*.jar | cksum) || return 0
  directory=$root/classes-${checksum// /-}
  [[ -d $directory ]] || (umask 077 && mkdir -p "$directory") 2>/dev/null || return 0
  [[ -O $root && -O $directory && -w $directory ]] || return 0
  if [[ -e $directory/$2.jsa ]] && has_all_jars "$1" "$directory/jars"; then
    JAR_DIRECTORY=$directory/jars
    # The JVM ignores an archive that it cannot use, and must not say so on standard output.
    JVM_OPTIONS+=("-XX:SharedArchiveFile=$directory/$2.jsa" '-Xlog:cds*=off,aot*=off')
  elif command -v flock >/dev/null && echo 2>/dev/null >"$directory/$$.classes"; then
    JVM_OPTIONS+=("-XX:DumpLoadedClassList=$directory/$$.classes")
    create_class_cache "$1" "$2" "$directory" </dev/null &>/dev/null &
  fi
}

# Succeeds if directory $2 has as many jars as $1. A cleaner of caches can delete any file.
has_all_jars() {
  local originals=("$1"/*.jar) copies=("$2"/*.jar)
  ((${#originals[@]} == ${#copies[@]}))
}

# Waits for this process to exit, and then writes the archive of command $2 in directory $3.
create_class_cache() {
  class_list=$3/$$.classes
  trap 'rm -f "$class_list"' EXIT
  while kill -0 $$; do sleep 1; done
  cd "$3" || return
  # A run that verified no certified state has loaded too few of the classes.
  grep -q '^io/cordon/protocol/Certificates ' "$class_list" || return
  exec 9>lock
  flock 9
  if ! has_all_jars "$1" jars; then
    find .. -mindepth 1 -maxdepth 1 -name 'classes-*' -mtime +7 -exec rm -rf {} +
    rm -rf ./*.jsa jars jars.partial
    mkdir jars.partial
    install -m 600 "$1"/*.jar jars.partial
    "$JAVA_HOME/bin/java" -cp "$(get_class_path "$1")" io.cordon.cli.UnsignedJars jars.partial/*
    sync jars.partial jars.partial/*
    mv jars.partial jars
  fi
  [[ ! -e $2.jsa ]] || return
  nice "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -XX:+UseSerialGC -Xshare:dump \
    "-XX:SharedClassListFile=$class_list" -XX:SharedArchiveFile=archive.partial \
    -XX:+AOTClassLinking -cp "$(get_class_path "$3/jars")"
  sync archive.partial
  mv archive.partial "$2.jsa"
}
