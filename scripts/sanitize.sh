#!/bin/bash
# Builds with sanitizers below BUILD_DIRECTORY, and fails at their first report.
# Usage: scripts/sanitize.sh BUILD_DIRECTORY [address] [thread] [fuzz]    (default: all three)
#   address  The unit tests and a three-site job with kills, in a Debug build with ASan and UBSan.
#   thread   The unit tests of the directories that start threads, with TSan.
#   fuzz     Every *_fuzz.cc for FUZZ_SECONDS (default 10), with libFuzzer, ASan and UBSan.
set -euo pipefail

mkdir -p "${1:?usage: sanitize.sh BUILD_DIRECTORY [address] [thread] [fuzz]}"
root_directory=$(realpath "$1")
shift
cd "$(dirname "$0")/.."
job_count=${JOB_COUNT:-$(nproc)}
memory_flags='-fsanitize=address,undefined -fno-sanitize-recover=all'
export UBSAN_OPTIONS=print_stacktrace=1 TSAN_OPTIONS=halt_on_error=1

# Usage: build_targets NAME FLAGS TARGET...
build_targets() {
  cmake -S . -B "$root_directory/$1" -G Ninja -DCMAKE_BUILD_TYPE=Debug -DMETACOMM_BUILD_TESTS=ON \
    -DCMAKE_{C,CXX}_FLAGS="$2" -DCMAKE_{C,CXX}_FLAGS_DEBUG=-g1 >/dev/null
  cmake --build "$root_directory/$1" --parallel "$job_count" --target "${@:3}"
}

# Usage: run_unit_tests NAME TEST...
run_unit_tests() {
  local IFS='|'
  ctest --test-dir "$root_directory/$1" --parallel "$job_count" --output-on-failure --timeout 1800 \
    --tests-regex "^(${*:2})\$"
}

run_job() {
  local bin=$root_directory/address/bin output=$root_directory/address/job example=examples/flood_ensemble
  local program=("$bin/flood_ensemble" --members 300)
  rm -rf "$output" "$output"-report.*
  # The launcher restarts a process that a sanitizer has stopped, so the exit status does not show a report.
  ASAN_OPTIONS=log_path=$output-report UBSAN_OPTIONS=$UBSAN_OPTIONS:log_path=$output-report \
    "$bin/metacomm" run --config $example/demo_sites.toml --faults $example/demo_faults.toml \
    --output "$output" -- "${program[@]}" --unit-seconds 4
  "$bin/metacomm" verify "$output"
  "${program[@]}" --verify "$output"
  if cat "$output"-report.* 2>/dev/null || grep -r 'runtime error:' "$output/logs"; then
    echo "A sanitizer reported an error in the job in $output." >&2
    return 1
  fi
}

check_address() {
  local tests
  mapfile -t tests < <(find src -name '*_test.cc' | cut -d / -f 2 | sort -u | sed 's/$/_test/')
  build_targets address "$memory_flags" "${tests[@]}" metacomm_cli flood_ensemble
  run_unit_tests address "${tests[@]}"
  run_job
}

check_thread() {
  local tests=(base_test gateway_test result_log_test transport_test)
  build_targets thread '-fsanitize=thread -O1' "${tests[@]}"
  # These simulations have one thread, and take most of the time.
  GTEST_FILTER='-LogSimulationTest.*:RouterCoreTest.*' run_unit_tests thread "${tests[@]}"
}

check_fuzz() {
  CC=clang-19 CXX=clang++-19 build_targets fuzz "$memory_flags -fsanitize=fuzzer-no-link -O1" fuzz_targets
  find src -name '*_fuzz.cc' -printf '%f\n' | sed 's/\.cc$//' | (
    cd "$root_directory/fuzz"
    # shellcheck disable=SC2016  # The inner shell expands these.
    xargs -P "$job_count" -n 1 sh -c 'mkdir -p "corpus/$1"
      if "bin/$1" -max_total_time="$0" -artifact_prefix="$1-" "corpus/$1" >"$1.log" 2>&1; then
        echo "$1: $(tail -n 1 "$1.log")"
      else
        tail -n 60 "$1.log"; exit 1
      fi' "${FUZZ_SECONDS:-10}"
  )
}

(($# > 0)) || set -- address thread fuzz
for check; do
  case $check in
    address) check_address ;;
    thread) check_thread ;;
    fuzz) check_fuzz ;;
    *)
      echo "Unknown check '$check'; expected address, thread or fuzz." >&2
      exit 2
      ;;
  esac
done
