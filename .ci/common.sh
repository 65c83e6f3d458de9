#!/usr/bin/env bash
# Sourced by .ci/run and .ci/full, in the repository's root.

target_directory="$(realpath -m "${CARGO_TARGET_DIR:-target}")"
rm -rf "$target_directory/ci"
mkdir -p "$target_directory/ci"
CI_START_TIME="$(date +%s)"
export CI_START_TIME CI_TIMES="$target_directory/ci/stages"

print_times() {
  printf '\n%-24s%-8s%8s%10s%8s\n' stage result start_s elapsed_s cpu_s
  sort -n -k 3 "$CI_TIMES"
  echo "$0: exit_code=$1 after $(($(date +%s) - CI_START_TIME)) s on $(nproc) cores"
}
trap 'print_times $?' EXIT

# With fewer cores, stages that overlap would starve the nodes of the fault tests.
has_spare_cores() { [ "$(nproc)" -ge 16 ]; }

# Each argument is a shell command. They overlap on a large machine. Fails, once all have ended, if any has failed.
run_all() {
  local command process_id process_ids=() exit_code=0
  for command in "$@"; do
    (trap - EXIT && eval "$command") &
    if has_spare_cores; then process_ids+=($!); else wait $! || exit_code=1; fi
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id" || exit_code=1; done
  return "$exit_code"
}

# Runs the audit's groups that have no known violation. The arguments are further flags.
run_audit() {
  local flags=() release exit_code=0
  for release in 0.2 0.3; do
    [ ! -x "$target_directory/vatwork-$release" ] || flags+=(--previous-binary "$target_directory/vatwork-$release")
  done
  .ci/stage audit scripts/audit "${flags[@]}" "$@" planted safety clients || exit_code=1
  .ci/stage audit-switch scripts/audit --previous-binary "$target_directory/vatwork-0.4" "$@" switch || exit_code=1
  return "$exit_code"
}
