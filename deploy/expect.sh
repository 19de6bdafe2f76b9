# shellcheck shell=bash
# Waits until the command prints this.
expect() {
  for _ in {1..240}; do
    [[ $("${@:2}" 2>&1) == "$1" ]] && return
    sleep 0.5
  done
  echo "expected '$1' from ${*:2}, but got: $("${@:2}" 2>&1)"
  return 1
}
