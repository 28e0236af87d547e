"""The portable tarballs, with nothing else installed. `make test-portable` builds them and runs this file."""

import os
import re
import shutil
from pathlib import Path

import netCDF4
import numpy
import psutil
import pytest
from cluster_services import SshServer
from harness import SOURCE_DIRECTORY, declare_unobserved, wait_until
from launcher_support import assign_ports, wait_for_restart

OLD_COMPILERS = os.environ.get("METACOMM_OLD_COMPILERS")
pytestmark = pytest.mark.skipif(OLD_COMPILERS is None, reason="run `make test-portable`")
MEMBER_COUNT = 60


def unpack_tarball(workspace, build_directory, architecture):
    tarball = max(build_directory.glob(f"packages/*-portable-{architecture}.tar.gz"), key=os.path.getmtime)
    workspace.run_command("tar", "xf", tarball)
    return workspace.directory / tarball.name.removesuffix(".tar.gz")


@pytest.fixture
def installations(workspace, build_directory):
    """Unpacks the tarballs into the working directory, and leaves only the x86-64 one on the PATH."""
    directories = {name: unpack_tarball(workspace, build_directory, name) for name in ("x86_64", "ppc32")}
    workspace.environment["PATH"] = f"{directories['x86_64'] / 'bin'}:/usr/bin:/bin"
    workspace.environment["XDG_CACHE_HOME"] = str(workspace.directory / "cache")
    return directories


def describe_legacy_site(server, **settings):
    """Everything at this site runs under qemu, from the copy that the launcher sends."""
    settings |= {"command_prefix": ["qemu-ppc"], "metacomm_path": "/missing", "workers": 2}
    settings |= declare_unobserved()  # qemu-user has no ptrace.
    return server.describe_site("legacy", hosts=["127.0.0.5"], **settings)


def write_legacy_configuration(workspace, **settings):
    sites = [{"name": "home", "workers": 0}, describe_legacy_site(SshServer(workspace), **settings)]
    links = [{"sites": ["home", "legacy"], "emulate": {"bandwidth": "20Mbit/s", "delay": "20ms"}}]
    return workspace.write_configuration(assign_ports(sites), links)


def kill_and_cut_legacy_site(workspace, job):
    status = job.wait_for_saved_count(2)
    entries = [entry for entry in status["processes"] + status["agents"] if entry["site"] == "legacy"]
    assert len(entries) >= 4
    assert {Path(psutil.Process(entry["pid"]).exe()).name for entry in entries} == {"qemu-ppc"}
    for role in ("worker", "gateway"):
        wait_for_restart(job, job.kill_process(role, site="legacy"))
    workspace.run_metacomm("testbed", "cut", "output", "legacy")
    wait_until(
        lambda: any(path.stat().st_size for path in workspace.directory.glob("legacy files/**/*.spool"))
    )
    workspace.run_metacomm("testbed", "heal", "output", "legacy")
    job.wait_for_exit()
    job.verify_results()


def test_api_run_on_a_whole_ppc32_site(workspace, installations):
    legacy_program = installations["ppc32"] / "libexec/metacomm/flood_ensemble"
    configuration = write_legacy_configuration(
        workspace, program=["qemu-ppc", legacy_program], send_program=True
    )
    program = [installations["x86_64"] / "libexec/metacomm/flood_ensemble", "--members", MEMBER_COUNT]
    kill_and_cut_legacy_site(
        workspace, workspace.start_job(*program, "--unit-seconds", 0.4, configuration=configuration)
    )
    assert (
        f"verified {MEMBER_COUNT} of {MEMBER_COUNT}"
        in workspace.run_command(*program, "--verify", "output").stdout
    )


def test_table_run_on_a_whole_ppc32_site(workspace, installations):
    workspace.write_file("table.csv", "x\n" + "".join(f"{number}.5\n" for number in range(MEMBER_COUNT)))
    options = ["--table", "table.csv", "--output-column", "level=-,shape=100"]
    program = ["sh", "-c", "sleep 0.4; seq $0 1 999 | head -100", "{x}"]
    job = workspace.start_job(*program, configuration=write_legacy_configuration(workspace), options=options)
    kill_and_cut_legacy_site(workspace, job)
    expected = [[number + 0.5 + step for step in range(100)] for number in range(MEMBER_COUNT)]
    assert job.export_dataset()["level"].values.tolist() == expected


def test_flood_ensemble_on_two_ssh_sites_that_have_nothing(workspace, installations):
    """The steps of docs/clusters.md, "Copy metacomm and the program to a site"."""
    for architecture, directory in installations.items():
        sources = (directory / "share/doc/metacomm/examples/flood_ensemble").glob("*.c")
        compiler = directory / "bin/mpicc.metacomm"
        workspace.run_command(compiler, "-O2", "-ffp-contract=off", *sources, "-o", f"flood-{architecture}")
    servers = [SshServer(workspace, name=name) for name in ("modern", "legacy")]
    sites = [
        {"name": "home", "workers": 0},
        servers[0].describe_site(
            "modern", hosts=["127.0.0.[2-3]"], metacomm_path="/missing", send_program=True
        ),
        describe_legacy_site(servers[1], program=["qemu-ppc", "./flood-ppc32"], send_program=True),
    ]
    program = ["./flood-x86_64", "--members", MEMBER_COUNT]
    job = workspace.run_job(
        *program, "--unit-seconds", 0.5, configuration=workspace.write_configuration(assign_ports(sites))
    )
    assert {row["site"] for row in job.export_rows("--provenance")} == {"modern", "legacy"}
    workspace.run_command(*program, "--verify", "output")


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_ppc32_reads_and_exports_netcdf_and_geotiff(workspace, installations, file_format):
    values = numpy.arange(6, dtype="f4").reshape(2, 3) / 3
    with netCDF4.Dataset(workspace.directory / "grid.nc", "w", format=file_format) as file:
        file.createDimension("row", 2)
        file.createDimension("column", 3)
        file.createVariable("flow", "f4", ["row", "column"], zlib=True)[:] = values
    workspace.run_command(
        "gdal_translate", "-b", 1, "-co", "COMPRESS=DEFLATE", "NETCDF:grid.nc:flow", "grid.tif"
    )
    workspace.write_file("table.csv", "x\n1\n")
    options = [
        "--table",
        "table.csv",
        "--output-array",
        "a.nc,variable=flow",
        "--output-array",
        "depth=a.tif",
    ]
    program = ["sh", "-c", 'cp "$0" a.nc; cp "$1" a.tif', "grid.nc", "grid.tif", "{x}"]
    job = workspace.run_job(*program, configuration=write_legacy_configuration(workspace), options=options)
    legacy_command = ["qemu-ppc", installations["ppc32"] / "bin/metacomm"]
    workspace.run_command(*legacy_command, "export", "output", "--format", "netcdf", "--output", "legacy.nc")
    with netCDF4.Dataset(workspace.directory / "legacy.nc") as exported:
        for dataset in (exported, job.export_dataset()):
            numpy.testing.assert_array_equal(dataset["flow"][0], values)
            # GDAL puts the last row of a NetCDF grid at the top.
            numpy.testing.assert_array_equal(dataset["depth"][0], values[::-1])


def test_flood_ensemble_on_a_whole_aarch64_site(workspace, installations, build_directory):
    directory = unpack_tarball(workspace, build_directory, "aarch64")
    sources = (directory / "share/doc/metacomm/examples/flood_ensemble").glob("*.c")
    compiler = {"METACOMM_CC": "aarch64-linux-gnu-gcc"}
    workspace.run_command(
        directory / "bin/mpicc.metacomm",
        "-O2",
        "-ffp-contract=off",
        *sources,
        "-o",
        "flood",
        environment=compiler,
    )
    emulator = ["qemu-aarch64", "-L", "/usr/aarch64-linux-gnu"]
    site = describe_legacy_site(SshServer(workspace), program=[*emulator, "./flood"], send_program=True)
    sites = [{"name": "home", "workers": 0}, site | {"command_prefix": emulator}]
    program = [installations["x86_64"] / "libexec/metacomm/flood_ensemble", "--members", MEMBER_COUNT]
    workspace.run_job(*program, configuration=workspace.write_configuration(assign_ports(sites)))
    workspace.run_command(*program, "--verify", "output")
    workspace.run_command(*emulator, directory / "libexec/metacomm.dynamic", "verify", "output")


def test_commands_need_no_library_but_glibc_2_17(workspace, installations):
    for directory in installations.values():
        for path in ("bin/metacomm", "libexec/metacomm/status_server"):
            assert "no dynamic section" in workspace.run_command("readelf", "-d", directory / path).stdout
    for path in ("libexec/metacomm.dynamic", "lib/libmetacomm.so", "lib/libmetacomm_fortran.so"):
        text = workspace.run_command("readelf", "-dV", installations["x86_64"] / path).stdout
        assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", text))) <= 17
        names = set(re.findall(r"NEEDED.*\[([a-z+_-]+)", text))
        assert names <= {"libc", "libm", "libdl", "librt", "libpthread", "ld-linux-x", "libmetacomm"}
        assert "path: [/" not in text


def test_static_command_resolves_names_and_serves_the_status(workspace, installations):
    """Only getent knows the second name, as on a cluster with NIS."""
    (installations["x86_64"] / "libexec/metacomm.dynamic").unlink()
    workspace.write_file(
        installations["x86_64"] / "bin/getent", "#!/bin/sh\necho 127.0.0.1 STREAM $3\n", 0o755
    )
    # A label of over 63 bytes is not a DNS name, so no query is sent.
    addresses = {"home": "localhost", "away": "n" * 64}
    sites = [
        {"name": name, "workers": int(name == "away"), "address": address}
        for name, address in addresses.items()
    ]
    workspace.write_file("table.csv", "x\n1\n2\n")
    configuration = workspace.write_configuration(assign_ports(sites))
    job = workspace.run_job("printf", "{x}", configuration=configuration, options=["--table", "table.csv"])
    assert [row["stdout"] for row in job.export_rows()] == ["1", "2"]
    server = workspace.start_command("metacomm", "status", "output", "--serve")
    wait_until(lambda: "http://127.0.0.1" in server.log_path.read_text())


@pytest.mark.parametrize(
    ("wrapper", "source", "flags"),
    [
        ("mpicc", "reservoir_ensemble.c", []),
        ("mpicc", "reservoir_ensemble.c", ["-static-metacomm"]),
        ("mpifort", "reservoir_ensemble.f90", []),
    ],
)
def test_model_links_with_old_compilers_and_glibc(workspace, installations, wrapper, source, flags):
    for variable, name in {"METACOMM_CC": "gcc", "METACOMM_FC": "gfortran"}.items():
        workspace.environment[variable] = f"{OLD_COMPILERS}/bin/x86_64-conda-linux-gnu-{name}"
    shutil.copytree(SOURCE_DIRECTORY / "examples/reservoir", workspace.directory, dirs_exist_ok=True)
    workspace.run_command(f"{wrapper}.metacomm", source, *flags, "-o", "model")
    workspace.run_job("./model", options=["--workers", 2]).verify_results()
