"""Jobs in which ranks from `make build-cross` run under qemu-user beside native ones."""

import os
from fractions import Fraction

import numpy
import pytest
from harness import SOURCE_DIRECTORY, declare_unobserved

EMULATORS = {
    "x86_64": [],
    "ppc32": ["qemu-ppc", "-L", "/usr/powerpc-linux-gnu"],
    "aarch64": ["qemu-aarch64", "-L", "/usr/aarch64-linux-gnu"],
}
ABIS = list(EMULATORS)
FLOOD_OPTIONS = ["--members", "12"]


@pytest.fixture(scope="session")
def binary_directories(build_directory):
    directories = {abi: build_directory / (abi if EMULATORS[abi] else "") / "bin" for abi in ABIS}
    if not all(directory.is_dir() for directory in directories.values()):
        pytest.skip("run `make build-cross` first")
    return directories


@pytest.fixture
def build_commands(workspace, binary_directories):
    """Returns a function that compiles a test program for each ABI, and returns the commands by ABI."""

    def build(source):
        wrapper = "mpicc.metacomm" if source.endswith(".c") else "mpifort.metacomm"
        for abi, directory in binary_directories.items():
            workspace.run_command(
                directory / wrapper, SOURCE_DIRECTORY / "tests/programs" / source, "-o", abi
            )
        return {abi: [*EMULATORS[abi], workspace.directory / abi] for abi in ABIS}

    return build


@pytest.fixture
def flood_commands(binary_directories):
    return {
        abi: [*EMULATORS[abi], directory / "flood_ensemble"] for abi, directory in binary_directories.items()
    }


def run_sites(workspace, sites, master_site, command, output="output", expected_status=0):
    """Returns the job's standard output."""
    # qemu-user has no ptrace.
    configuration = workspace.write_configuration(
        sites, master_site=master_site, portable_bytes=True, **declare_unobserved()
    )
    arguments = ["run", "--config", configuration, "--output", output, "--", *command]
    return workspace.run_metacomm(*arguments, expected_status=expected_status).stdout


def run_mixed_job(workspace, commands, master_abi, arguments=(), **options):
    sites = [{"name": abi, "workers": 2, "program": command} for abi, command in commands.items()]
    return run_sites(workspace, sites, master_abi, [*commands["x86_64"], *arguments], **options)


@pytest.mark.parametrize(
    ("source", "master_abi"),
    [
        ("datatypes.c", "ppc32"),
        ("collectives.c", "aarch64"),
        ("point_to_point.c", "x86_64"),
        ("bindings_f08.f90", "ppc32"),
    ],
)
def test_mpi_conformance(workspace, build_commands, source, master_abi):
    assert "passed with 7 ranks" in run_mixed_job(workspace, build_commands(f"mpi/{source}"), master_abi)


def test_wide_long_is_refused_by_real_ppc32(workspace, build_commands):
    output = run_mixed_job(workspace, build_commands("mpi/wide_long.c"), "x86_64")
    assert output.count("exact, then 7") == 4
    assert output.count("refused, then 7") == 2


@pytest.mark.parametrize("master_abi", ABIS)
def test_flood_ensemble_log_opens_on_every_abi(workspace, flood_commands, master_abi):
    run_mixed_job(workspace, flood_commands, master_abi, FLOOD_OPTIONS)
    workspace.run_metacomm("verify", "output")
    for command in flood_commands.values():
        workspace.run_command(*command, *FLOOD_OPTIONS, "--verify", "output")


def test_rounds_and_variable_length_fields_with_a_big_endian_master(workspace, build_commands):
    commands = build_commands("ensemble_api.c")
    assert "handled every round" in run_mixed_job(workspace, commands, "ppc32", ["run"], expected_status=1)
    for command in commands.values():
        workspace.run_command(*command, "read", "output")


@pytest.mark.parametrize("abi", [*ABIS, "stand_in"])
def test_declared_precision_is_exact_on_every_abi(workspace, build_commands, abi):
    commands = build_commands("declared_precision.c")
    setting = {"program": commands[abi]} if abi in ABIS else {"abi": "ppc32"}
    sites = [
        {"name": "home", "workers": 0},
        {"name": "remote", "workers": 1} | setting | declare_unobserved(),
    ]
    job = workspace.run_job(*commands["x86_64"], configuration=workspace.write_configuration(sites))
    dataset = job.export_dataset()
    for name, step in {"level": 0.001, "depth": 0.01}.items():
        values = dataset.exact.values.astype(dataset[name].dtype).ravel().tolist()
        expected = [float(round(Fraction(value) / Fraction(step)) * Fraction(step)) for value in values]
        assert (dataset[name].values.ravel() == numpy.array(expected, dataset[name].dtype)).all()
        assert dataset[name].precision == step


@pytest.mark.parametrize("abi", ["ppc32", "aarch64"])
def test_stand_in_saves_the_bytes_of_a_real_binary(workspace, flood_commands, compile_program, abi):
    flags = ["-std=c++20", "-static-metacomm", f"-I{SOURCE_DIRECTORY / 'src'}"]
    dump = compile_program("programs/dump_stored_results.cc", *flags, compiler="mpicxx.metacomm")
    stored = []
    for name, setting in {"stand_in": {"abi": abi}, "real": {"program": flood_commands[abi]}}.items():
        sites = [{"name": "master", "workers": 0}, {"name": "remote", "workers": 2} | setting]
        run_sites(workspace, sites, "master", [*flood_commands["x86_64"], *FLOOD_OPTIONS], output=name)
        stored.append(workspace.run_command(dump, name).stdout.splitlines())
    assert len(stored[0]) == 24
    assert stored[0] == stored[1]


@pytest.mark.skipif(
    "METACOMM_LARGE_TESTS" not in os.environ, reason="writes 4.5 GB; set METACOMM_LARGE_TESTS"
)
@pytest.mark.parametrize("master_abi", ["ppc32", "x86_64"])
def test_log_past_4_gb_opens_on_every_abi(workspace, build_commands, master_abi):
    commands = build_commands("ensemble_api.c")
    arguments = [450, 10_000_000]
    sites = [
        {"name": "master", "workers": 0, "program": commands[master_abi]},
        {"name": "remote", "workers": 4},
    ]
    configuration = workspace.write_configuration(sites, compression=False)
    job = workspace.start_job(*commands["x86_64"], "large", *arguments, configuration=configuration)
    job.wait_for_exit(0, timeout=1200)
    for command in commands.values():
        workspace.run_command(*command, "read_large", "output", *arguments, timeout=1200)


def test_shared_memory_between_32_bit_ranks_and_tcp_across_byte_orders(workspace, build_commands):
    """The ppc32 workers share rings with each other, and fall back to TCP towards the x86_64 master."""
    commands = build_commands("mpi/point_to_point.c")
    selector = ["sh", "-c", '[ "$METACOMM_RANK" = 0 ] && exec "$0"; exec "$@"']
    program = [*selector, *commands["x86_64"], *commands["ppc32"]]
    sites = [{"name": "site", "workers": 3, "transport": "shm", "program": program}]
    assert "passed with 4 ranks" in run_sites(workspace, sites, "site", commands["x86_64"])
