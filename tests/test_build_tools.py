"""The ways to build against an installation, with the programs of examples/reservoir."""

import shlex
import shutil
import sys

import pytest
from harness import SOURCE_DIRECTORY, Workspace

EXAMPLE_DIRECTORY = SOURCE_DIRECTORY / "examples/reservoir"
# The fastest reservoir has the rate 200/256, and its outflow after six hours is 10 * (1 - (56/256)^6).
EXPECTED_LINE = "member 27 has the highest peak, 9.998904 mm/h"

CMAKE_PROJECT = f"""
cmake_minimum_required(VERSION 3.25)
project(user LANGUAGES C CXX Fortran)
find_package(MPI 3.1 REQUIRED)
if(NOT MPI_Fortran_HAVE_F77_HEADER OR NOT MPI_Fortran_HAVE_F90_MODULE OR NOT MPI_Fortran_HAVE_F08_MODULE)
  message(FATAL_ERROR "FindMPI did not find every Fortran binding")
endif()
add_executable(with_find_mpi {EXAMPLE_DIRECTORY}/reservoir_mpi.c)
target_link_libraries(with_find_mpi MPI::MPI_C)

find_package(metacomm 0.1 REQUIRED)
add_executable(with_package {EXAMPLE_DIRECTORY}/reservoir_ensemble.c)
target_link_libraries(with_package metacomm::metacomm)
add_executable(with_fortran_package {EXAMPLE_DIRECTORY}/reservoir_ensemble.f90)
target_link_libraries(with_fortran_package metacomm::fortran)
"""


def check_example(workspace, program):
    output = workspace.directory / f"{program.name}.output"
    configuration = workspace.write_three_site_configuration(worker_count=1)
    assert (
        EXPECTED_LINE
        in workspace.run_metacomm("run", "--config", configuration, "--output", output, "--", program).stdout
    )


@pytest.mark.parametrize(
    ("source", "compiler"),
    [
        ("reservoir_mpi.c", "mpicc.metacomm"),
        ("reservoir_ensemble.c", "mpicc.metacomm"),
        ("reservoir_typed.cc", "mpicxx.metacomm"),
        ("reservoir_ensemble.f90", "mpifort.metacomm"),
    ],
)
def test_examples_give_the_same_answer(workspace, source, compiler):
    check_example(workspace, workspace.compile_program(EXAMPLE_DIRECTORY / source, compiler=compiler))


def test_wrapper_works_from_a_moved_prefix_with_spaces(workspace):
    moved = Workspace(workspace.directory / "moved prefix", workspace.directory)
    for name in ("include", "lib"):
        shutil.copytree(workspace.prefix / name, moved.prefix / name)
    (moved.prefix / "bin").mkdir()
    shutil.copy(workspace.prefix / "bin/mpicc.metacomm", moved.prefix / "bin")
    moved.run_command("mpicc.metacomm", "-c", EXAMPLE_DIRECTORY / "reservoir_mpi.c", "-o", "an object.o")
    command = shlex.split(moved.run_command("mpicc.metacomm", "-show", "an object.o", "-o", "program").stdout)
    assert f"-L{moved.prefix}/lib" in command
    moved.run_command(*command)
    check_example(workspace, workspace.directory / "program")


def test_wrapper_answers_both_query_dialects(workspace):
    def get_words(option):
        return workspace.run_command("mpicxx.metacomm", option).stdout.split()

    for option in ("--showme:compile", "-compile-info"):
        assert f"-I{workspace.prefix}/include" in get_words(option)
        assert "-lmetacomm" not in get_words(option)
    for option in ("--showme:link", "-link-info"):
        assert "-lmetacomm" in get_words(option)
    workspace.run_command("mpicxx.metacomm", "--showme:unknown", expected_status=2)


def test_two_plugins_share_one_mpi_state(workspace):
    first = workspace.compile_program("programs/mpi/profiled_plugin.c", "-shared", "-fPIC")
    second = shutil.copy(first, workspace.directory / "second.so")
    script = (
        f"from ctypes import CDLL; exit(CDLL('{first}').initialize_mpi() + CDLL('{second}').finalize_mpi())"
    )
    workspace.run_command("mpiexec.metacomm", "-n", 2, sys.executable, "-c", script)


@pytest.mark.parametrize("flags", [[], ["-static-metacomm"]])
def test_program_may_replace_a_call_and_use_its_profiling_name(workspace, flags):
    program = workspace.compile_program("programs/mpi/profiled_plugin.c", *flags)
    assert ("libmetacomm.so" in workspace.run_command("ldd", program).stdout) == (not flags)
    workspace.run_command("mpiexec.metacomm", "-n", 2, program)


def test_pkg_config(workspace):
    environment = {"PKG_CONFIG_PATH": str(workspace.prefix / "lib/pkgconfig")}
    flags = workspace.run_command(
        "pkg-config", "--cflags", "--libs", "metacomm", environment=environment
    ).stdout
    check_example(
        workspace,
        workspace.compile_program(
            EXAMPLE_DIRECTORY / "reservoir_ensemble.c", *shlex.split(flags), compiler="cc"
        ),
    )


def test_cmake_packages(workspace):
    workspace.write_file("CMakeLists.txt", CMAKE_PROJECT)
    options = [f"-DCMAKE_PREFIX_PATH={workspace.prefix}", f"-DMPI_HOME={workspace.prefix}/lib/metacomm"]
    workspace.run_command("cmake", "-S", ".", "-B", "build", *options)
    workspace.run_command("cmake", "--build", "build")
    mpiexec = workspace.prefix / "lib/metacomm/bin/mpiexec"
    assert (
        f"MPIEXEC_EXECUTABLE:FILEPATH={mpiexec}" in (workspace.directory / "build/CMakeCache.txt").read_text()
    )
    assert EXPECTED_LINE in workspace.run_command(mpiexec, "-n", 3, "build/with_find_mpi").stdout
    for name in ("with_package", "with_fortran_package"):
        check_example(workspace, workspace.directory / "build" / name)
