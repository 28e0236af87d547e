# Preamble of the Python client's cases: serial.sh, which sources common.sh, and a wider test for a refusal.
source "$(dirname "${BASH_SOURCE[0]}")/serial.sh"

# is_script_refused also accepts an error of metacomm that a future raised, whose traceback has no frame of metacomm.
is_script_refused() {
  ((exit_status == 1)) || return 1
  grep -qE '^metacomm\.errors\.(RefusedError|UnitsFailedError): ' stderr ||
    { grep -E '^  File ' stderr | grep -q '/metacomm/' && grep -qE '^(TypeError|ValueError): ' stderr; }
}

# require_refusal_without_declaration [ARGUMENT...] runs script.py without its options `send=[...], ` and
# `per_process=[...], `, in a copy of the working directory. It must be refused, with each of their names.
require_refusal_without_declaration() {
  [ "${CONTROL:-0}" != 1 ] || return 0
  local pattern='(send|per_process)=\[[^]]*\], ' files=(*) name
  mkdir undeclared && cp -r "${files[@]}" undeclared
  sed -E "s/$pattern//g" script.py > undeclared/script.py
  (cd undeclared && run_script "$@" && is_script_refused) || report_failure "the script without declarations is not refused"
  for name in $(grep -oE "$pattern" script.py | grep -oE '"[^"]*"'); do
    grep -F RefusedError undeclared/stderr | grep -qF "$name" || report_failure "no refusal has $name: $(tail -n 1 undeclared/stderr)"
  done
}

# require_refusal_before_launch [ARGUMENT...] is the same for a refusal that must precede the first unit.
require_refusal_before_launch() {
  require_refusal_without_declaration "$@"
  [ ! -e undeclared/out/log ] || report_failure "the script without declarations has started its job"
}
