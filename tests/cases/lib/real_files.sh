# Preamble of the cases that recreate public reports and real files. It adds functions to those of the format cases.
source "$(dirname "${BASH_SOURCE[0]}")/formats.sh"
export GDAL_PAM_ENABLED=NO

# write_grid_model writes ./model.sh, which writes its arguments as the one row of the grid depth.asc.
write_grid_model() {
  cat > model.sh <<'MODEL'
#!/bin/sh
printf 'ncols %d\nnrows 1\nxllcorner 0\nyllcorner 0\ncellsize 10\nNODATA_value -9999\n%s\n' $# "$*" > depth.asc
MODEL
  chmod +x model.sh
}

# run_summary ARGUMENT... summarizes ./out into ./summary.nc, and writes the messages to ./summary.log.
run_summary() { metacomm summarize out --output summary.nc "$@" > summary.log 2>&1; }

# check_values LABEL FILE VARIABLE EXPECTED adds a finding unless the NetCDF variable has these values, to 6 digits.
check_values() {
  local actual
  actual=$(read_netcdf_values "$2" "$3" | awk '{ for (i = 1; i <= NF; ++i) if ($i != "_") $i = sprintf("%.6g", $i) } 1')
  [ "$actual" = "$4" ] || add_finding "$1: $3 is [$actual], expected [$4]"
}

# check_added_worker_threads VARIABLE=VALUE... adds 4 workers with these variables, and expects one thread in each member.
check_added_worker_threads() {
  unset OMP_NUM_THREADS OMP_THREAD_LIMIT
  printf '#include <omp.h>\n#include <stdio.h>\nint main(void) { printf("%%d", omp_get_max_threads()); }\n' > model.c
  cc -fopenmp model.c -o model || report_setup_error "model.c does not compile with -fopenmp"
  printf '[[site]]\nname = "campus"\nworkers = 0\naddress = "127.0.0.1"\nfirst_port = %d\n' "$(choose_first_port)" > sites.toml
  start_table --config sites.toml -- ./model
  wait_until $hang_timeout has_status out True && wait_until $hang_timeout test -s out/table_program -a -s out/job/job.json ||
    report_setup_error "the job did not start"
  env "$@" metacomm worker --job out --site campus --count 4 -- $(cat out/table_program) > worker.log 2>&1 &
  wait_for_table
  check_outcome "threads of each of 4 workers on 4 processors" stdout 1
}
