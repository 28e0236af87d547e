# Preamble of the Python client's cases: serial.sh, which sources common.sh, and a wider test for a refusal.
source "$(dirname "${BASH_SOURCE[0]}")/serial.sh"

# is_script_refused also accepts an error of metacomm that a future raised, whose traceback has no frame of metacomm.
is_script_refused() {
  ((exit_status == 1)) || return 1
  grep -qE '^metacomm\.errors\.(RefusedError|UnitsFailedError): ' stderr ||
    { grep -E '^  File ' stderr | grep -q '/metacomm/' && grep -qE '^(TypeError|ValueError): ' stderr; }
}
