# shellcheck shell=bash
# Preamble of the cases in which a finished run is resumed with other replica hosts.
source "$(dirname "${BASH_SOURCE[0]}")/ssh_hosts.sh"

# start_table HOST HOST [OPTION...]. run_table also waits for the exit.
start_table() {
  # shellcheck disable=SC2119 # It needs no further settings.
  write_settings
  add_ssh_site a 9000 "$1" "$2"
  start_run 127.0.0.1 "${table_options[@]}" "${@:3}"
}
run_table() { start_table "$@"; wait_for_exit $hang_timeout; }
require_exit_status() {
  [ "$exit_status" = "$1" ] || report_setup_error "run has exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
}
export_results() { run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null; }
remove_output_directory() { rm -rf disks/127.0.0.1/home/out; }

write_table 4
echo 'date +%N' >> member.sh
run_table 127.0.0.{2,3}
require_exit_status 0
export_results > saved.csv
