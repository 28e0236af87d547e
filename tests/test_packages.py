"""The tarball, the Debian package, the manual page and shell completion, outside the checkout."""

import shutil

import pytest
import xarray
from harness import SOURCE_DIRECTORY
from study_file_support import list_cells, run_study


@pytest.fixture(scope="module")
def package_directory(build_directory, build_once):
    script = SOURCE_DIRECTORY / "packaging/build_packages.sh"
    return build_once(
        "packages", lambda workspace: workspace.run_command(script, build_directory, ".", timeout=600)
    )


@pytest.fixture(params=["tar.gz", "deb"])
def installation(request, workspace, package_directory):
    """The prefix of an unpacked package, which is the only metacomm on the workspace's PATH."""
    directory = workspace.directory / "moved here"
    directory.mkdir()
    package = next(package_directory.glob(f"*.{request.param}"))
    if request.param == "deb":
        workspace.run_command("dpkg-deb", "--extract", package, directory)
        directory /= "opt/metacomm"
    else:
        workspace.run_command("tar", "xf", package, "--strip-components=1", "--directory", directory)
    workspace.environment["PATH"] = f"{directory / 'bin'}:/usr/bin:/bin"
    return directory


def test_package_runs_the_main_job_from_any_directory(workspace, installation):
    sources = (installation / "share/doc/metacomm/examples/flood_ensemble").glob("*.c")
    workspace.run_command("mpicc.metacomm", "-O2", *sources, "-o", "flood_ensemble")
    program = ["./flood_ensemble", "--members", 60]
    workspace.run_job(*program, configuration=workspace.write_three_site_configuration(1)).verify_results()
    workspace.run_command(*program, "--verify", "output")


def test_package_runs_its_example_study(workspace, installation):
    shutil.copytree(installation / "share/doc/metacomm/examples/basin_study", workspace.directory / "basin")
    workspace.write_file("basin/events.csv", workspace.run_command("basin/sample_events.py", 6, 2).stdout)
    job = run_study(workspace, study="basin/study.toml")
    costs = list(map(float, list_cells(job, "damage", "cost", "--status", "saved")))
    hazard = xarray.load_dataset(job.output_directory / "summaries/hazard.nc")
    # Each flood covers the channel, and a cost is 1,000 for each metre in each cell.
    assert hazard["depth_exceedance_count"].max() == len(costs) > 1
    assert 1000 * float(hazard["depth_maximum"].sum()) == pytest.approx(max(costs), abs=1)


def test_debian_package_has_dependencies_and_valid_links(workspace, package_directory):
    package = next(package_directory.glob("*.deb"))
    dependencies = workspace.run_command("dpkg-deb", "--field", package, "Depends").stdout
    assert "libssl3" in dependencies and "netcdf" not in dependencies
    workspace.run_command("dpkg-deb", "--extract", package, "root")
    root = workspace.directory / "root"
    links = [path for path in (root / "usr").rglob("*") if path.is_symlink()]
    assert {"metacomm", "mpicc.metacomm", "metacomm.1"} <= {link.name for link in links}
    assert all((root / link.readlink().relative_to("/")).exists() for link in links)
    assert not (root / "usr/include").exists()


def test_manual_page_describes_the_commands(workspace, prefix):
    page = workspace.run_command(
        "groff", "-man", "-ww", "-Tascii", "-P-cbou", prefix / "share/man/man1/metacomm.1"
    )
    assert page.stderr == ""
    for text in [
        "metacomm export DIR",
        "--format {csv,netcdf,geotiff}",
        "--table FILE",
        "metacomm testbed cut",
    ]:
        assert text in page.stdout
    assert "table-rank" not in page.stdout


@pytest.mark.parametrize(
    ("line", "expected_candidates"),
    [
        ("metacomm exp", ["export"]),
        ("metacomm export results --format ", ["csv", "netcdf", "geotiff"]),
        ("metacomm run --quiet --output-c", ["--output-column"]),
        ("metacomm status results --s", ["--serve"]),
        ("metacomm testbed he", ["heal"]),
        ("metacomm run --table ", []),
        ("metacomm run -- ./model --", []),
    ],
)
def test_bash_completion(workspace, prefix, line, expected_candidates):
    script = 'source "$1"; COMP_LINE=$2 COMP_POINT=${#2} _complete_metacomm metacomm; echo "${COMPREPLY[@]}"'
    path = prefix / "share/bash-completion/completions/metacomm"
    assert (
        workspace.run_command("bash", "-c", script, "bash", path, line).stdout.split() == expected_candidates
    )
