# Fixture of the send_program cases: a private sshd, and a site whose working directory has an old build of the model.
source "$(dirname "${BASH_SOURCE[0]}")/clusters.sh"

# write_model PATH SCALE writes a model that prints SCALE times its last argument.
write_model() {
  printf '#!/bin/sh\nfor cell; do :; done\nprintf $((cell * %d))\n' "$2" > "$1"
  chmod +x "$1"
}

# write_ssh_sites LINE... writes ./sites.toml. The only workers are at the site lab, which also gets the lines.
# Of the loopback addresses, only 127.0.0.1 accepts ssh connections.
write_ssh_sites() {
  cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 0

[[site]]
name = "lab"
launcher = "ssh"
ssh_command = ["ssh", "-F", "$work_directory/ssh/config"]
first_port = $(choose_first_port)
directory = "$work_directory/lab"
working_directory = "$work_directory/lab_project"
send_program = true
TOML
  printf '%s\n' "$@" >> sites.toml
}

# report_program_version runs ./model for ten rows. The case passes if the results are those of the current build, or
# if the run is refused without a result.
report_program_version() {
  write_table 10
  run_job $hang_timeout --config sites.toml --table table.csv -- ./model {x}
  local current_count=$(count_saved_rows out '$4 == 2 * $3') old_count=$(count_saved_rows out '$4 == $3')
  local summary="exit status $exit_status; $current_count results of the current build, $old_count of the site's old build"
  ((old_count == 0)) || report_failure "$summary"
  ((exit_status == 0 && current_count == 10 || exit_status == 2)) && report_pass "$summary"
  report_setup_error "$summary: $(tail -n 1 stderr)"
}

start_sshd "AuthorizedKeysFile $work_directory/ssh/user_key.pub"
mkdir lab_project
write_model lab_project/model 1
write_model model 2
