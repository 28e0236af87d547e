# Preamble of the cases about file formats. It adds functions to those of the table cases.
source "$(dirname "${BASH_SOURCE[0]}")/tables.sh"

# select_variant TRIGGER CONTROL prints its second argument with CONTROL=1, and otherwise its first.
select_variant() { if [ "${CONTROL:-}" = 1 ]; then printf %s "$2"; else printf %s "$1"; fi; }

require_success() {
  [ "$exit_status" = 0 ] || report_setup_error "$1 has exit status $exit_status: $(tail -n 1 stderr)"
}

# run_array_member FILE [KEYS] saves a copy of FILE, with its suffix, as the array v of one member.
run_array_member() {
  run_table --workers 1 --discard-stdout --output-array "v=result.${1##*.}${2:-}" -- cp "$PWD/$1" "result.${1##*.}"
}

# has_failure_message PATTERN succeeds if the last run has a failed member whose message matches PATTERN.
has_failure_message() { ((exit_status == 1)) && metacomm failures out | grep -qiE "$1"; }

# read_netcdf_values FILE VARIABLE prints the values with spaces between them. A fill value is "_".
read_netcdf_values() {
  ncdump -v "$2" "$1" | sed -n '/^data:/,$p' | tr -d '\n' | sed "s/.* $2 =//; s/;.*//; s/,/ /g" | xargs
}

# read_netcdf_attribute FILE VARIABLE ATTRIBUTE prints a text attribute, or nothing if it is absent.
read_netcdf_attribute() { ncdump -h "$1" | sed -n "s/^\s*\(string \)\?$2:$3 = \"\(.*\)\" ;\$/\2/p"; }
