# shellcheck shell=bash
# What the scripts in this folder share. They run from the repository's root.
export CARGO_INCREMENTAL=0
# One unit a crate takes the least CPU. With many cores the build would wait minutes for the store's.
if (($(nproc) < 8)); then export CARGO_PROFILE_DEV_CODEGEN_UNITS=1; fi

step() {
  printf '\n== [%4ds] %s\n' "$SECONDS" "$*"
  "$@"
}
