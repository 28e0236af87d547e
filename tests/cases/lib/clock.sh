# shellcheck shell=bash
# set_clock_phase PERCENT offsets the wall clock of later commands to PERCENT of the next period of 2^24 ms (4.66 h).
cc -O2 -shared -fPIC "$cases_directory/programs/clock_offset.c" -o clock_offset.so || report_setup_error "clock_offset.c does not compile"
period_start_ms=$((($(date +%s%3N) / 2 ** 24 + 1) * 2 ** 24))
set_clock_phase() {
  CLOCK_OFFSET_SECONDS=$(((period_start_ms + 2 ** 24 * $1 / 100) / 1000 - $(CLOCK_OFFSET_SECONDS=0 date +%s)))
  export CLOCK_OFFSET_SECONDS LD_PRELOAD=$work_directory/clock_offset.so
}
