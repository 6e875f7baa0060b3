# shellcheck shell=bash
# Sourced by the launchers. Exports JAVA_HOME as a JDK of version 25 or later, or exits.

is_supported_jdk() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  local candidate java_on_path=
  is_supported_jdk "${JAVA_HOME:-}" && return
  command -v java >/dev/null && java_on_path=$(realpath "$(command -v java)")
  for candidate in /usr/lib/jvm/*25* "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'TEXT'
error: Keelson needs JDK 25 or later, and none was found. Install one, for example with
  sudo apt-get install openjdk-25-jdk-headless    (Debian 13, Ubuntu 24.04 or later)
  brew install openjdk@25                         (macOS)
or unpack one from https://adoptium.net/temurin/releases/?version=25 and set JAVA_HOME to its directory.
TEXT
  exit 1
}

find_jdk
export JAVA_HOME
