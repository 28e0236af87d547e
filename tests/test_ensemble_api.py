"""The ensemble API in C, C++ and Fortran, across three sites."""

import signal
import time

import psutil
import pytest
from harness import wait_until
from launcher_support import finish_job, hold_unit


@pytest.fixture
def program(compile_program):
    return compile_program("programs/ensemble_api.c", "-std=c99", "-Wall", "-Wextra", "-Werror")


def run_ensemble(workspace, *program, expected_status):
    """Returns the job's standard output and error."""
    configuration = workspace.write_three_site_configuration(live_variables=["STOPPING_UNIT"])
    arguments = ["run", "--config", configuration, "--output", "output", "--", *program]
    completed = workspace.run_metacomm(*arguments, expected_status=expected_status)
    assert "check failed" not in completed.stderr
    return completed.stdout + completed.stderr


def test_rounds_with_variable_length_fields_and_shared_input(workspace, program):
    assert "handled every round" in run_ensemble(workspace, program, "run", expected_status=1)
    workspace.run_command(program, "read", "output")


def test_callback_stops_the_run_and_a_resume_replays_the_rounds(workspace, program):
    workspace.environment["STOPPING_UNIT"] = "30"
    assert "the archive is full" in run_ensemble(workspace, program, "run", expected_status=3)
    del workspace.environment["STOPPING_UNIT"]
    assert "handled every round" in run_ensemble(workspace, program, "run", expected_status=1)
    workspace.run_command(program, "read", "output")


def test_large_variable_length_results(workspace, program):
    size = 40_000_000
    run_ensemble(workspace, program, "large", 2, size, expected_status=0)
    workspace.run_command(program, "read_large", "output", 2, size)


def test_master_reads_each_large_result_once(workspace, compile_program):
    result_size = 2_000_000
    hold_path = hold_unit(workspace, 30)
    program = compile_program("programs/scheduling_probe.c")
    job = workspace.start_job(program, 31, 50, result_size // 8, options=["--workers", 2])
    job.wait_for_saved_count(30)
    (master,) = job.find_processes("master")
    assert psutil.Process(master["pid"]).io_counters().read_chars < 1.5 * 30 * result_size
    finish_job(job, hold_path)


def test_invalid_usage_is_refused(workspace, program):
    assert "compute_result is NULL" in workspace.run_command(program, "invalid").stderr


@pytest.mark.parametrize(
    ("source", "compiler", "flags"),
    [
        ("typed_ensemble.cc", "mpicxx.metacomm", ["-std=c++17", "-Wall", "-Wextra", "-Werror"]),
        ("fortran_ensemble.f90", "mpifort.metacomm", []),
    ],
)
def test_language_binding(workspace, source, compiler, flags):
    program = workspace.compile_program(f"programs/{source}", *flags, compiler=compiler)
    assert "passed" in run_ensemble(workspace, program, "output", expected_status=1)


def test_ensemble_after_mpi_init_survives_its_only_worker(workspace, compile_program):
    configuration = workspace.write_configuration([{"name": "local", "workers": 1}])
    job = workspace.run_job(compile_program("programs/ensemble_with_mpi.c"), configuration=configuration)
    assert (workspace.directory / "crashed").exists()
    assert job.get_status()["saved_count"] == 20
    assert "the barrier was refused" in job.process.log_path.read_text()


@pytest.mark.parametrize("first_call", ["barrier", "duplicate"])
def test_ensemble_after_mpi_communication_is_refused(workspace, compile_program, first_call):
    output = run_ensemble(
        workspace, compile_program("programs/ensemble_with_mpi.c"), first_call, expected_status=1
    )
    assert "cannot precede mc_run_ensemble" in output


def test_result_that_the_master_cannot_hold_is_saved_and_refused(workspace, compile_program):
    sites = [{"name": "legacy", "abi": "ppc32", "workers": 2}, {"name": "x86", "workers": 1}]
    job = workspace.run_job(
        compile_program("programs/wide_results.c"), configuration=workspace.write_configuration(sites)
    )
    refusals = [
        line for line in job.process.log_path.read_text().splitlines() if line.startswith("refused: ")
    ]
    assert len(refusals) == job.get_status()["conversion_refusal_count"] == 20
    assert "4294967301" in refusals[0]
    assert "4294967301" in job.export_rows()[1].values()


@pytest.mark.parametrize("mode", ["main", "unit", "temporary"])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGUSR1])
def test_result_after_a_handled_sigterm_is_not_saved(workspace, compile_program, mode, signal_number):
    pids = workspace.write_file("pids", "")
    job = workspace.start_job(
        compile_program("programs/signal_handler_probe.c"), mode, options=["--workers", 1]
    )
    psutil.Process(int(wait_until(pids.read_text))).send_signal(signal_number)
    job.wait_for_exit()
    assert [row["value"] for row in job.export_rows()] == ["0"] * 3


def test_results_of_a_library_that_is_refused_late_are_not_saved(workspace):
    source = """
    #include <dlfcn.h>
    #include <metacomm.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <unistd.h>
    static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
      static int start_count;
      const int is_first_rank = atoi(getenv("METACOMM_RANK")) == 1;
      FILE* starts = fopen(is_first_rank ? "starts-1" : "starts-2", "a");
      fputs("x", starts);
      fclose(starts);
      const char* gate = is_first_rank ? "/proc/self/cwd/gate-1" : "/proc/self/cwd/gate-2";
      if (start_count++ > 0 || !is_first_rank)
        while (access(gate, F_OK) != 0) usleep(10000);
      void* library = dlopen(is_first_rank ? "1/plugin" : "2/plugin", RTLD_NOW);
      *(int*)result = *(int*)dlsym(library, "value");
      return 0;
    }
    int main(void) {
      mc_ensemble ensemble = {.unit_count = 200, .result_type = MPI_INT, .compute_result = compute_result};
      return mc_run_ensemble(&ensemble);
    }
    """
    for rank in (1, 2):
        path = workspace.write_file(f"{rank}/plugin.c", f"int value = {rank};")
        workspace.run_command("cc", "-shared", path, "-o", path.with_suffix(""))
    model = workspace.compile_program(workspace.write_file("model.c", source), "-ldl")
    starts = workspace.write_file("starts-2", "")
    job = workspace.start_job(model, options=["--workers", 2])
    job.wait_for_saved_count(1)
    job.wait_for_status(lambda status: starts.read_text() and status["sites"][0]["queued_count"] > 2)
    with job.pause_process("master"):
        workspace.write_file("gate-2", "")
        wait_until(lambda: len(starts.read_text()) > 2, description="units before the verdict")
    wait_until(lambda: "plugin" in (job.output_directory / "logs/local.log").read_text())
    workspace.write_file("gate-1", "")
    job.wait_for_exit()
    assert {row["value"] for row in job.export_rows()} == {"1"}


def test_wait_for_the_admission_of_a_library_is_no_timeout(workspace):
    source = """
    #include <dlfcn.h>
    #include <metacomm.h>
    #include <stdio.h>
    #include <unistd.h>
    static int compute_result(uint64_t unit_id, const void* input, void* result, void* context) {
      FILE* starts = fopen("starts", "a");
      fputs("x", starts);
      fclose(starts);
      while (access("gate", F_OK) != 0) usleep(10000);
      return dlopen("./plugin", RTLD_NOW) == NULL;
    }
    int main(void) {
      mc_ensemble ensemble = {.unit_count = 1, .result_type = MPI_INT, .compute_result = compute_result};
      return mc_run_ensemble(&ensemble);
    }
    """
    timeout_seconds = 5
    workspace.compile_program(workspace.write_file("plugin.c", "int value;"), "-shared", compiler="cc")
    model = workspace.compile_program(workspace.write_file("model.c", source), "-ldl")
    starts = workspace.write_file("starts", "")
    job = workspace.start_job(model, options=["--workers", 1, "--unit-timeout", f"{timeout_seconds}s"])
    wait_until(starts.read_text)
    with job.pause_process("master"):
        workspace.write_file("gate", "")
        time.sleep(timeout_seconds + 1)
    job.wait_for_exit()
    assert starts.read_text() == "x"
