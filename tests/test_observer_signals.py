"""Every signal stops a traced rank, also while it exchanges a message with its observer."""

UNIT_COUNT = 300
# Their report is several times as large as the buffer that a rank shares with its observer.
FILE_COUNT = 3000
# Unit 0 reads the first FILE_COUNT files, and each other unit one more. A timer interrupts them all the time.
SOURCE = """
#include <metacomm.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
static void start_timer(int signal_number) {
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 200}, NULL);
}
static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = start_timer, .sa_flags = SA_RESTART}, NULL);
  for (int index = unit_id == 0 ? 0 : FILE_COUNT + unit_id - 1; index < FILE_COUNT + unit_id; ++index) {
    char path[100];
    sprintf(path, "rain/%d", index);
    FILE* file = fopen(path, "r");
    if (file == NULL || fscanf(file, "%d", (int*)result) != 1 || fclose(file) != 0) return 1;
  }
  start_timer(0);
  return 0;
}
int main(void) {
  return mc_run_ensemble(
      &(mc_ensemble){.unit_count = UNIT_COUNT, .result_type = MPI_INT, .compute_result = compute_result});
}
"""


def test_worker_with_a_timer_reports_all_of_its_files(workspace):
    definitions = [f"-DUNIT_COUNT={UNIT_COUNT}", f"-DFILE_COUNT={FILE_COUNT}"]
    source_path = workspace.write_file("model.c", SOURCE)
    workspace.run_command("mpicc.metacomm", *definitions, source_path, "-o", "model")
    for index in range(FILE_COUNT + UNIT_COUNT):
        workspace.write_file(f"rain/{index}", "1")
    status = workspace.run_job("./model", options=["--workers", 1]).get_status()
    assert (status["saved_count"], status["worker_death_count"]) == (UNIT_COUNT, 0)
    changed_paths = ["rain/0", "rain/999", f"rain/{FILE_COUNT - 1}"]
    for path in changed_paths:
        workspace.write_file(path, "22")
    output = workspace.run_job("./model", options=["--workers", 1], expected_status=2).read_output()
    assert [path for path in changed_paths if f"file {path} (" in output] == changed_paths
