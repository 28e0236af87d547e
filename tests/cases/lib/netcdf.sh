# Preamble of the cases whose members save a NetCDF file. It replaces the usual preamble.
source "$(dirname "${BASH_SOURCE[0]}")/barrier.sh"

# write_netcdf_model [LINE] writes the job of write_two_site_model. Its model.sh SETTINGS X writes out/flow.nc, and then runs
# LINE. The file SETTINGS may assign the variables that the first line has.
write_netcdf_model() {
  command -v ncgen > /dev/null || report_setup_error "ncgen is missing"
  write_two_site_model 'scale=10 format=nc4 threads=1 queue=batch step_count=2 residual=1e-9; . "./$1"; mkdir out
ncgen -k $format -o out/flow.nc <<CDL || exit 1
netcdf flow {
dimensions: time = 2; step = $step_count;
variables: double time(time); float flow(time); int tile_count; double step_size(step); double residual; double cpu_time;
  double duration; double nproc; :history = "$queue $(date)";
data: time = 0, 1; flow = 0.5, $(awk "BEGIN { printf \"%.12g\", $scale * $2 }"); tile_count = $threads; nproc = $threads; residual = $residual;
  step_size = $(seq -s, $step_count); cpu_time = $threads.5; duration = $threads.$(od -An -N2 -tu2 /dev/urandom | tr -d " ");
}
CDL
'"${1:-}"
}
