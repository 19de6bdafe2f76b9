# shellcheck shell=bash
# What the scripts in this folder share. They run from the repository's root.
export CARGO_INCREMENTAL=0 CARGO_PROFILE_DEV_CODEGEN_UNITS=1

step() {
  printf '\n== [%4ds] %s\n' "$SECONDS" "$*"
  "$@"
}
