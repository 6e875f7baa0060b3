# shellcheck shell=bash
# Sourced by the launchers in this checkout, which set $root to its directory.
: "${root:?}"

# The protobuf plugin keeps the classes of deleted messages, which then do not compile.
delete_stale_protobuf_classes() {
  local generated
  for generated in "$root"/*/target/generated-sources/protobuf; do
    if [[ -d $generated && -n $(find "${generated%/target/*}/src/main/protobuf" -newer "$generated" -print -quit) ]]; then
      rm -rf "$generated" "${generated%/generated-sources/*}/protobuf-maven-plugin"
    fi
  done
}

run_maven() {
  delete_stale_protobuf_classes
  (cd "$root" && ./mvnw --batch-mode --no-transfer-progress "$@")
}

is_up_to_date() {
  [[ -e $1 && -z $(find "$root"/pom.xml "$root"/*/pom.xml "$root"/*/src/main -newer "$1" -print -quit) ]]
}

# Packages the module $1 and its dependencies if a source file is newer than the last build.
# The other arguments are the command that runs Keelson from the result.
build_if_stale() {
  local stamp=$root/$1/target/build.stamp
  is_up_to_date "$stamp" && return
  mkdir -p "$root/$1/target" "$root/.cache"
  (
    # Concurrent commands wait for one build.
    if command -v flock >/dev/null; then flock 9; fi
    is_up_to_date "$stamp" && exit
    echo "Building Keelson. The first build downloads its dependencies." >&2
    touch "$stamp.new"
    # Deleted instead of overwritten, because running nodes have the jars open.
    rm -rf "$stamp" "$root/$1/target/keelson"
    run_maven --quiet --threads 1C -Dquick -Dmaven.test.skip -Ddistribution.format=dir -Ddistribution.name=keelson \
      -Ddistribution.hasBaseDirectory=false --projects "$1" --also-make package >"$root/.cache/build.log" 2>&1 </dev/null || {
      cat "$root/.cache/build.log" >&2
      exit 1
    }
    if [[ ${KEELSON_OPTIMIZE:-true} == true ]]; then
      echo "Creating the JVM start-up caches (KEELSON_OPTIMIZE=false skips this)." >&2
      "${@:2}" optimize >>"$root/.cache/build.log" 2>&1 9>&- || echo "Continuing without them; see $root/.cache/build.log." >&2
    fi
    mv "$stamp.new" "$stamp"
  ) 9>"$root/.cache/build.lock"
}

build_benchmarks() {
  build_if_stale benchmarks "$JAVA_HOME/bin/java" -cp "$root/benchmarks/target/keelson/*" dev.keelson.cli.KeelsonCommand
}
