"""The MPI subset across three sites. The conformance programs also run under MPICH, which validates them."""

import pytest

CONFORMANCE_SOURCES = [
    "point_to_point.c",
    "datatypes.c",
    "collectives.c",
    "communicators.c",
    "inter_communicators.c",
    "nonblocking_collectives.c",
    "topologies.c",
    "objects.c",
    "bindings_include.f",
    "bindings_module.f90",
    "bindings_f08.f90",
]
# The master's site comes last, so rank 0 is not adjacent to the other ranks of its site.
SITES = [
    {"name": "legacy", "abi": "ppc32", "workers": 3},
    {"name": "arm", "abi": "aarch64", "workers": 2},
    {"name": "x86", "abi": "x86_64", "workers": 1},
]
SUCCESS_LINE = "passed with 7 ranks"


def run_on_three_sites(workspace, *program, expected_status=0, **settings):
    """Returns the job's standard output and error."""
    configuration = workspace.write_configuration(SITES, master_site="x86", **settings)
    arguments = ["run", "--config", configuration, "--output", "output", "--", *program]
    completed = workspace.run_metacomm(*arguments, expected_status=expected_status)
    return completed.stdout + completed.stderr


def compile_source(workspace, source, implementation):
    wrapper = "mpicc" if source.endswith(".c") else "mpifort"
    return workspace.compile_program(f"programs/mpi/{source}", compiler=f"{wrapper}.{implementation}")


@pytest.mark.parametrize(
    "source", [*CONFORMANCE_SOURCES, "extensions.c", "unlike_widths.c", "bindings_objects.f90"]
)
def test_program_passes_across_sites(workspace, source):
    program = compile_source(workspace, source, "metacomm")
    assert SUCCESS_LINE in run_on_three_sites(
        workspace, program, portable_bytes=source in CONFORMANCE_SOURCES
    )


@pytest.mark.parametrize("rank_count", [4, 7])
@pytest.mark.parametrize("source", ["collectives.c", "nonblocking_collectives.c", "topologies.c"])
def test_program_passes_on_one_host(workspace, compile_program, source, rank_count):
    program = compile_program(f"programs/mpi/{source}")
    assert (
        f"passed with {rank_count} ranks"
        in workspace.run_command("mpiexec.metacomm", "-n", rank_count, program).stdout
    )


@pytest.mark.parametrize(
    "source", ["collectives.c", "communicators.c", "inter_communicators.c", "nonblocking_collectives.c"]
)
def test_program_passes_through_the_log_of_reissue(workspace, compile_program, source):
    program = compile_program(f"programs/mpi/{source}")
    table = {"task_tags": [999], "result_tags": [999]}
    assert SUCCESS_LINE in run_on_three_sites(workspace, program, portable_bytes=True, mpi_reissue=table)


@pytest.mark.parametrize("worker_count", [3, 6, 8, 11])
def test_short_paths_of_small_messages(workspace, compile_program, worker_count):
    site = {"name": "legacy", "abi": "ppc32", "workers": worker_count, "transport": "shm"}
    configuration = workspace.write_configuration([{"name": "home", "workers": 0}, site])
    job = workspace.start_job(compile_program("programs/mpi/small_messages.c"), configuration=configuration)
    job.wait_for_exit(0)
    assert f"passed with {worker_count + 1} ranks" in job.read_output()


@pytest.mark.parametrize("arguments", [[], ["portable"]])
def test_bytes_cross_abis_only_if_they_are_declared_portable(workspace, compile_program, arguments):
    program = compile_program("programs/mpi/opaque_bytes.c")
    output = run_on_three_sites(workspace, program, *arguments, portable_bytes=bool(arguments))
    assert SUCCESS_LINE in output
    assert "returns an error: MPI_ERR_CONVERSION" in output


@pytest.mark.parametrize("binding", ["include 'mpif.h'", "use mpi"])
@pytest.mark.parametrize("statement", ["call MPI_Abort(MPI_WIN_NULL, 1, ierror)", "mode = MPI_WIN_NULL"])
def test_missing_fortran_constant_fails_to_build(workspace, binding, statement):
    source = workspace.write_file("missing.f90", f"program missing\n{binding}\n{statement}\nend program\n")
    assert (
        "mpi_win_null" in workspace.run_command("mpifort.metacomm", source, expected_status=1).stderr.lower()
    )


@pytest.mark.parametrize("source", CONFORMANCE_SOURCES)
def test_conformance_program_passes_under_mpich(workspace, source):
    program = compile_source(workspace, source, "mpich")
    assert "passed with 4 ranks" in workspace.run_command("mpiexec.mpich", "-n", 4, program).stdout


@pytest.mark.parametrize(
    "scenario",
    [
        "notification",
        "revocation",
        "crossing_send",
        "repeated_shrinking",
        "asynchronous_deaths",
        "tolerant_master",
    ],
)
def test_survivors_finish_after_a_death(workspace, compile_program, scenario):
    output = run_on_three_sites(
        workspace, compile_program("programs/mpi/failures.c"), scenario, expected_status=1
    )
    assert SUCCESS_LINE in output
    assert "check failed" not in output


@pytest.mark.parametrize(
    ("scenario", "expected_text"),
    [
        ("abort", "error code 42"),
        ("fatal_barrier", "fatal error in MPI_Barrier"),
        ("fatal_idle", "every rank has MPI_ERRORS_ARE_FATAL"),
    ],
)
def test_unhandled_failure_ends_the_job(workspace, compile_program, scenario, expected_text):
    output = run_on_three_sites(
        workspace, compile_program("programs/mpi/failures.c"), scenario, expected_status=1
    )
    assert expected_text in output
    assert SUCCESS_LINE not in output


def test_call_outside_the_subset_fails_to_build(workspace):
    source = workspace.write_file(
        "spawn.c", "#include <mpi.h>\nint main(void) { return MPI_Win_fence(0, 0); }\n"
    )
    assert "MPI_Win_fence" in workspace.run_command("mpicc.metacomm", source, expected_status=1).stderr
