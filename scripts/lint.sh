#!/bin/bash
# Checks the format of all sources and runs the static analysers. Reports every finding before it fails.
# Usage: scripts/lint.sh BUILD_DIRECTORY    (it configures BUILD_DIRECTORY/lint)
set -uo pipefail

build_directory=$(realpath -m "${1:?usage: scripts/lint.sh BUILD_DIRECTORY}/lint")
cd "$(dirname "$0")/.." || exit
PATH=$PATH:${XDG_CACHE_HOME:-$HOME/.cache}/metacomm/tools/bin
job_count=${JOB_COUNT:-$(nproc)}
failed_checks=()

list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
}

# Usage: run_check NAME COMMAND...
run_check() {
  echo "== $1"
  "${@:2}" || failed_checks+=("$1")
}

check_cpp_format() {
  list_files '*.c' '*.cc' '*.h' '*.hpp' | xargs -0 -P "$job_count" -n 32 clang-format-19 --dry-run --Werror
}

# Each file is analysed by itself, which shows the missing includes that a unity build hides. The largest start first, so
# that none is left to run alone at the end.
analyze_cpp() {
  cmake -S . -B "$build_directory" -G Ninja -DMETACOMM_BUILD_TESTS=ON -DMETACOMM_UNITY_BUILD=OFF >/dev/null || return
  list_files '*.cc' | xargs -0 ls --zero -S |
    xargs -0 -P "$job_count" -n 1 clang-tidy-19 --quiet -p "$build_directory" \
      --extra-arg=-Wno-unknown-warning-option 2>&1 | sed '/^[0-9]* warnings\? generated\.$/d'
}

check_python_types() {
  list_files '*.py' ':!tests/' | xargs -0 --no-run-if-empty /usr/bin/python3 -m mypy
}

analyze_shell_scripts() {
  list_files '*.sh' '*.bash' .ci/run | xargs -0 shellcheck
}

analyze_cpp &
analysis_job=$!
run_check clang-format check_cpp_format
run_check ruff ruff check .
run_check "ruff format" ruff format --check --quiet .
run_check mypy check_python_types
run_check shellcheck analyze_shell_scripts
run_check clang-tidy wait "$analysis_job"

if ((${#failed_checks[@]} > 0)); then
  echo "Failed checks: ${failed_checks[*]}" >&2
  exit 1
fi
