# shellcheck shell=bash
# Per-user archives of loaded classes. See journal/command-start-up.md. In each function, $1 is the
# directory of the installed jars, and $2 the command.

# Sets CACHE_DIRECTORY, or returns 1 if this user can have no cache.
find_cache_directory() {
  local parent=${XDG_CACHE_HOME:-${HOME:-}} root checksum
  root=${XDG_CACHE_HOME:-$parent/.cache}/cordon
  # The cache holds code, so under sudo it must not be the invoking user's.
  [[ -z ${CORDON_NO_CLASS_CACHE:-} && $parent == /* && $root != *:* && -O $parent ]] || return 1
  # No file is replaced without a new change time, and reading the jars would take 60 ms.
  checksum=$(LC_ALL=C && TZ=UTC stat -Lc '%n %s %z' "$JAVA_HOME/release" "$1"/*.jar | cksum) || return 1
  CACHE_DIRECTORY=$root/classes-${checksum// /-}
  [[ -d $CACHE_DIRECTORY ]] || (umask 077 && mkdir -p "$CACHE_DIRECTORY") 2>/dev/null || return 1
  [[ -O $root && -O $CACHE_DIRECTORY ]]
}

# Uses the archive of a short command. Without one, this run records the classes for it.
select_class_cache() {
  find_cache_directory "$1" && [[ -w $CACHE_DIRECTORY ]] || return 0
  JVM_OPTIONS+=("-Dcordon.cache.directory=$CACHE_DIRECTORY")
  if has_class_archive "$@"; then
    use_class_archive "$@"
  elif command -v flock >/dev/null && echo 2>/dev/null >"$CACHE_DIRECTORY/$$.classes"; then
    JVM_OPTIONS+=("-XX:DumpLoadedClassList=$CACHE_DIRECTORY/$$.classes")
    archive_recorded_classes "$@" </dev/null &>/dev/null &
  fi
}

# Uses the archive from create-manager-cache, if there is one.
select_manager_cache() {
  find_cache_directory "$1" && has_class_archive "$1" manager || return 0
  # The JVM inherits this lock, which keeps a later release from deleting its jars.
  exec 8<"$CACHE_DIRECTORY"
  if flock --shared --nonblock 8; then use_class_archive "$1" manager; fi
}

has_class_archive() { [[ -e $CACHE_DIRECTORY/$2.jsa ]] && has_all_jars "$1"; }

# A cleaner of caches can delete any file.
has_all_jars() {
  local originals=("$1"/*.jar) copies=("$CACHE_DIRECTORY"/jars/*.jar)
  ((${#originals[@]} == ${#copies[@]}))
}

# Adds the archive to JVM_OPTIONS, and sets JAR_DIRECTORY to its copies of the jars.
use_class_archive() {
  JAR_DIRECTORY=$CACHE_DIRECTORY/jars
  # Child JVMs can start after the cache has been deleted.
  JVM_OPTIONS+=("-Dcordon.installed.class.path=$(get_class_path "$1")")
  # The JVM ignores an archive that it cannot use, and must not say so on standard output.
  JVM_OPTIONS+=("-XX:SharedArchiveFile=$CACHE_DIRECTORY/$2.jsa" '-Xlog:cds*=off,aot*=off')
  # This is false on a noexec mount. Netty, unlike this provider, falls back to its jar.
  if [[ -x $JAR_DIRECTORY/libamazonCorrettoCryptoProvider.so ]]; then
    JVM_OPTIONS+=("-Djava.library.path=$JAR_DIRECTORY" -Dcom.amazon.corretto.crypto.provider.useExternalLib=true)
  fi
}

# Waits for this process to exit, and then archives the classes that it has loaded.
archive_recorded_classes() {
  class_list=$CACHE_DIRECTORY/$$.classes
  trap 'rm -f "$class_list"' EXIT
  while kill -0 $$; do sleep 1; done
  # A run that verified no certified state has loaded too few of the classes.
  grep -q '^io/cordon/protocol/Certificates ' "$class_list" || return
  write_class_archive "$1" "$2" "$class_list" -XX:+UseSerialGC
}

# Writes the archive from the class list $3, with the further arguments as JVM options.
write_class_archive() {
  cd "$CACHE_DIRECTORY" || return
  exec 9>lock
  flock 9
  if ! has_all_jars "$1"; then
    find .. -mindepth 1 -maxdepth 1 -name 'classes-*' ! -samefile . -mtime +7 -exec flock --nonblock {} rm -rf {} \;
    rm -rf ./*.jsa jars jars.partial
    mkdir jars.partial
    install -m 600 "$1"/*.jar jars.partial
    "$JAVA_HOME/bin/java" -cp "$(get_class_path "$1")" io.cordon.cli.CachedJars jars.partial/*
    find jars.partial -name '*.so' -exec chmod 700 {} +
    sync jars.partial jars.partial/*
    mv jars.partial jars
  fi
  [[ ! -e $2.jsa ]] || return 0
  nice "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED "${@:4}" -Xshare:dump \
    "-XX:SharedClassListFile=$3" -XX:SharedArchiveFile=archive.partial \
    -XX:+AOTClassLinking -cp "$(get_class_path "$CACHE_DIRECTORY/jars")"
  sync archive.partial
  mv archive.partial "$2.jsa"
}
