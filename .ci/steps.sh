# shellcheck shell=bash
# What the scripts in this folder share. They run from the repository's root.
export CARGO_INCREMENTAL=0

step() {
  printf '\n== [%4ds] %s\n' "$SECONDS" "$*"
  "$@"
}
