"""Outputs with store=site and store=temporary: their stores, their readers and their faults."""

import fcntl
import re
import shutil

import netCDF4
import numpy
import pytest
from harness import DEFAULT_TIMEOUT, wait_until
from launcher_support import reserve_ports
from simulated_hosts import HOSTS, MOCK_SSH

CELL_COUNT = 100_000
FIELD_SIZE = 4 * CELL_COUNT
# A member from row GATE_ROW on waits for the lock on `gate`. Its grid is incompressible.
MEMBER = """#!/bin/sh
if [ "$1" -ge GATE_ROW ]; then flock --shared GATE_PATH true; fi
cp "GRID_DIRECTORY/$1.bin" depth.bin
echo "hydrograph $1" > flow.txt
echo "$(($1 * 7))" > peak.txt
"""
LINKS = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]


class Study:
    def __init__(self, workspace):
        self.workspace = workspace
        self.gate = workspace.write_file("gate", "").open()
        self.prologue = ""

    def start_job(
        self, row_count=8, store="site", away=None, home=None, gate_row=1000, options=(), **settings
    ):
        fcntl.flock(self.gate, fcntl.LOCK_EX)
        self.grids = numpy.random.default_rng(1).random((row_count, CELL_COUNT), numpy.float32)
        for row, grid in enumerate(self.grids):
            if not (self.workspace.directory / f"grids/{row}.bin").exists():
                self.workspace.write_file(f"grids/{row}.bin", grid.tobytes())
        member = MEMBER.replace("GATE_ROW", str(gate_row)).replace("GATE_PATH", self.gate.name)
        member = member.replace("GRID_DIRECTORY", str(self.workspace.directory / "grids"))
        self.workspace.write_file("member.sh", member.replace("\n", "\n" + self.prologue, 1), 0o755)
        self.workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(row_count)))
        sites = [{"name": "home"} | (home or {"workers": 0}), {"name": "away"} | (away or {"workers": 2})]
        configuration = self.workspace.write_configuration(sites, LINKS, **settings)
        options = [
            *["--table", "rows.csv", "--output-column", "peak=peak.txt,shape=scalar", *options],
            *["--output-array", f"depth=depth.bin,format=raw,type=float,shape={CELL_COUNT},store={store}"],
            *["--output-file", f"flow=flow.txt,store={store}"],
        ]
        self.job = self.workspace.start_job(
            "./member.sh", "{row}", configuration=configuration, options=options
        )
        return self.job

    def run_job(self, expected_status=0, **options):
        self.start_job(**options).wait_for_exit(expected_status)
        return self.job

    def open_gate(self):
        fcntl.flock(self.gate, fcntl.LOCK_UN)

    def list_originals(self, pattern="*"):
        """Returns the paths of the blobs in every store, by the pattern UNIT-GENERATION-FIELD."""
        paths = self.workspace.directory.glob(f"**/*-????????????????/[0-9]*/{pattern}-{'?' * 32}-*")
        return sorted(path for path in paths if path.suffix != ".copy")

    def check_depths(self, is_complete=True):
        depths = self.job.export_dataset("--fields", "depth")["depth"]
        numpy.testing.assert_array_equal(
            depths, self.grids if is_complete else self.grids[depths[depths.dims[0]]]
        )


@pytest.fixture
def study(workspace):
    instance = Study(workspace)
    with instance.gate:
        yield instance


def measure_directory(path):
    return sum(file.stat().st_size for file in path.rglob("*") if file.is_file())


def test_site_fields_stay_out_of_the_log(study, workspace):
    job = study.run_job()
    assert measure_directory(job.output_directory / "log") < FIELD_SIZE
    assert len(study.list_originals()) == 16
    status = job.get_status()
    assert 8 * FIELD_SIZE < status["sites"][1]["store_bytes"] < 9 * FIELD_SIZE
    assert "the store of site away holds 3.2" in workspace.run_metacomm("status", "output").stdout
    job.verify_results()


def test_temporary_fields_without_a_reader_are_deleted(study):
    study.run_job(row_count=24, store="temporary", away={"workers": 2, "store_size": "3MB"})
    assert study.list_originals() == []


def test_full_store_ends_the_run_and_a_larger_one_continues(study):
    job = study.run_job(expected_status=1, away={"workers": 2, "store_size": "1.5MB"})
    assert "no store has room for the field depth" in job.read_output()
    status = job.get_status()
    assert (status["saved_count"], status["failed_count"]) == (3, 0)
    assert sum(path.stat().st_size for path in study.list_originals()) < 1.5e6
    study.run_job(away={"workers": 2, "store_size": "4MB"})
    assert len(study.list_originals()) == 16


def test_full_store_ends_the_run_if_the_other_site_is_refused(study, workspace):
    script = f'#!/bin/sh\n{workspace.directory}/member.sh "$1"\necho 1000 > peak.txt\n'
    other = workspace.write_file("other.sh", script, 0o755)
    home = {"workers": 1, "store_size": "1.5MB"}
    study.run_job(row_count=2, home=home, away={"workers": 0, "program": [other]})
    options = {"home": home, "away": {"workers": 1, "program": [other]}, "options": ["--append"]}
    # A new site may save every row before its first check. After the retry, its results are held.
    assert study.start_job(**options).process.wait(DEFAULT_TIMEOUT) in (1, 2)
    workspace.run_metacomm("retry", "output", "--site", "away", expected_status=None)
    job = study.run_job(1, **options)
    assert "does not reproduce" in job.read_output()
    assert "no store has room for the field depth" in job.read_output()


def test_retry_deletes_the_fields_of_the_discarded_result(study, workspace):
    study.run_job()
    discarded_paths = study.list_originals("3-*")
    workspace.run_metacomm("retry", "output", "--units", "3")
    study.run_job()
    assert [path.exists() for path in discarded_paths] == [False, False]
    assert len(study.list_originals("3-*")) == 2
    assert len(study.list_originals()) == 16
    study.check_depths()


@pytest.fixture
def ssh_site(workspace):
    """The keys of a site whose store only its mock ssh reaches."""
    ssh_command = [workspace.write_file("hosts/ssh", MOCK_SSH, 0o755)]
    directory = workspace.directory / "site_files"
    return {
        "launcher": "ssh",
        "hosts": HOSTS[:2],
        "workers": 2,
        "first_port": reserve_ports(),
        "ssh_command": ssh_command,
        "directory": directory,
    }


def list_fetched(job):
    return sorted(
        path.name.partition("-")[0] for path in (job.output_directory / "stores").glob("fetched-*/*/*")
    )


def test_readers_fetch_only_what_they_are_asked_for(study, workspace, ssh_site):
    job = study.run_job(away=ssh_site)
    completed = workspace.run_metacomm("export", "output")
    assert "depth" not in completed.stdout and ",21" in completed.stdout
    assert "Left out the fields in the sites' stores: depth, flow" in completed.stderr
    assert list_fetched(job) == []
    dataset = job.export_dataset("--fields", "depth,peak", "--where", "peak>40")
    numpy.testing.assert_array_equal(dataset["depth"], study.grids[6:])
    assert list_fetched(job) == ["6", "7"]
    workspace.run_metacomm("extract", "output", "--output", "files")
    assert (workspace.directory / "files/3/flow.txt").read_text() == "hydrograph 3\n"
    workspace.run_metacomm("summarize", "output", "--field", "depth", "--output", "summary.nc")
    with netCDF4.Dataset(workspace.directory / "summary.nc") as summary:
        numpy.testing.assert_array_equal(summary["depth_maximum"][:], study.grids.max(axis=0))
    assert "identical" in workspace.run_metacomm("rerun", "output", "1").stderr


def test_fetch_resumes_after_its_connection_is_lost(study, workspace, ssh_site):
    job = study.run_job(away=ssh_site)
    ssh = ssh_site["ssh_command"][0]
    real_ssh = workspace.write_file("hosts/real_ssh", ssh.read_text(), 0o755)
    # Each of the two hosts sends less than two grids.
    ssh.write_text(f'#!/bin/bash\nexec {real_ssh} "$@" > >(stdbuf -o0 head -c 600000; kill -- -$$)\n')
    arguments = ["export", "output", "--fields", "depth", "--output", "depth.nc"]
    completed = workspace.run_metacomm(*arguments, expected_status=1)
    assert "site away is out of reach" in completed.stderr
    assert not (workspace.directory / "depth.nc").exists()
    assert any(workspace.run_metacomm(*arguments, expected_status=None).returncode == 0 for _ in range(6))
    study.check_depths()
    assert len(list_fetched(job)) == 8


def test_damaged_and_missing_fields_are_refused_and_computed_again(study, workspace, ssh_site):
    study.run_job(away=ssh_site)
    assert "No unit is retried" in workspace.run_metacomm("retry", "output", "--lost-fields").stdout
    with study.list_originals("2-*-1")[0].open("r+b") as blob:
        blob.seek(300_000)
        blob.write(b"damage")
    study.list_originals("5-*-0")[0].unlink()
    completed = workspace.run_metacomm("export", "output", "--fields", "depth", expected_status=1)
    assert "field depth of unit 2: it is missing or damaged at site away" in completed.stderr
    assert "retry --lost-fields" in completed.stderr
    report = workspace.run_metacomm("verify", "output", "--stored-fields", expected_status=1).stdout
    assert re.search(r"with a lost field.*: 2 \(unit ids 2, ?5\)", report)
    assert workspace.run_metacomm("retry", "output", "--lost-fields").stdout.startswith("2 saved")
    study.run_job(away=ssh_site)
    study.check_depths()
    assert len(study.list_originals()) == 16


def test_fields_are_read_during_the_job_and_cleaned_after_it(study, workspace, ssh_site):
    store_directory = workspace.directory / "scratch"
    job = study.start_job(away=ssh_site | {"store_directory": store_directory}, gate_row=4)
    job.wait_for_saved_count(1)
    study.check_depths(is_complete=False)
    assert "is running" in workspace.run_metacomm("clean", "output", expected_status=2).stderr
    study.open_gate()
    job.wait_for_exit()
    assert all(path.is_relative_to(store_directory) for path in study.list_originals())
    assert "Removed 3.2" in workspace.run_metacomm("clean", "output").stdout
    assert list(store_directory.iterdir()) == []
    assert [row["peak"] for row in job.export_rows()][-1] in ("49", "49.0")


def test_fields_survive_kills_on_emulated_hosts(study, workspace):
    hosts = {"emulate_hosts": {"count": 2, "cores": 2}}
    job = study.start_job(row_count=40, away=hosts, home={"workers": 1}, gate_row=20, reissue_timeout="6s")
    job.wait_for_saved_count(5)
    job.kill_process("gateway", site="away")
    job.kill_process("worker", site="away")
    job.kill_process("master")
    study.open_gate()
    job.wait_for_exit()
    study.check_depths()
    workspace.run_metacomm("clean", "output")
    assert study.list_originals() == []


def test_site_whose_stored_field_differs_is_refused(study, workspace):
    """The scalar and the file agree, so only the stored grid shows the difference."""
    member = '#!/bin/sh\n./member.sh "$1"\ncp GRIDS/$((($1 + 1) % 16)).bin depth.bin\n'
    other = workspace.write_file(
        "other.sh",
        member.replace("GRIDS", f"{workspace.directory}/grids").replace(
            "./member", f"{workspace.directory}/member"
        ),
        0o755,
    )
    job = study.start_job(
        row_count=16, home={"workers": 1}, away={"workers": 2, "program": [other]}, gate_row=8
    )

    def has_away_started():
        status = job.get_status()
        return status and (status["sites"][1]["running_count"] > 0 or status["failed_sites"])

    # Otherwise home could compute every member before away has connected.
    wait_until(has_away_started)
    study.open_gate()
    job.wait_for_exit(2)
    assert "site away" in job.read_output() and "it changes depth by" in job.read_output()


def test_invalid_store_settings_are_refused(workspace):
    workspace.write_file("rows.csv", "row\n1\n")
    for declaration, message in [
        ("peak=peak.txt,shape=scalar,store=site", "a scalar is always saved at the master"),
        ("flow=flow.txt,store=there", "expected master, site or temporary"),
    ]:
        job = workspace.run_job(
            "true", options=["--table", "rows.csv", "--output-column", declaration], expected_status=2
        )
        assert message in job.read_output()


def test_c_program_stores_a_field_in_another_abi(workspace, ssh_site):
    program = workspace.compile_program("programs/stored_ensemble.c")
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 0}, {"name": "away", "abi": "ppc32"} | ssh_site]
    )
    job = workspace.run_job(program, configuration=configuration)
    assert measure_directory(job.output_directory / "log") < FIELD_SIZE
    assert "side effect" not in job.read_output() + str(job.get_status())
    assert workspace.run_command(program, "output").stdout == "13 100004 35\n"
    assert list_fetched(job) == ["4", "5"]
    assert job.export_dataset("--fields", "depth")["depth"][7, 3] == 10
    assert list(job.export_rows()[0]).count("peak") == 1


def test_drain_says_that_stored_fields_stay(study, workspace):
    job = study.start_job(gate_row=4)
    job.wait_for_status(lambda status: status["sites"][1]["store_bytes"] > 0)
    assert "They do not move" in workspace.run_metacomm("drain", "output", "--site", "away").stdout


def test_worker_with_another_store_is_refused(workspace):
    program = workspace.compile_program("programs/stored_ensemble.c")
    away = {"name": "away", "workers": 1, "command_prefix": ["env", "DEPTH_STORE=temporary"]}
    configuration = workspace.write_configuration([{"name": "home", "workers": 0}, away], LINKS)
    job = workspace.run_job(program, configuration=configuration, expected_status=2)
    assert "store of the field depth (temporary instead of site)" in job.read_output()


def test_check_without_the_deleted_fields_is_named(study, workspace):
    sites = {"home": {"workers": 1}, "away": {"workers": 0}, "live_variables": ["RAIN"]}
    study.run_job(row_count=2, store="temporary", **sites)
    workspace.environment["RAIN"] = "1"
    job = study.run_job(row_count=4, store="temporary", options=["--append"], **sites)
    assert "was not checked in the stored fields of unit" in job.read_output()


def test_resume_with_another_store_is_refused(workspace):
    program = workspace.compile_program("programs/stored_ensemble.c")
    workspace.run_job(program)
    job = workspace.run_job(
        program, options=["--accept-changes"], environment={"DEPTH_STORE": "master"}, expected_status=2
    )
    assert "store of the field depth (master instead of site)" in job.read_output()

    workspace.write_file("rows.csv", "row\n1\n")
    for store, expected_status in [("site", 0), ("master", 2)]:
        options = [
            "--output",
            "table_output",
            "--table",
            "rows.csv",
            "--output-file",
            f"grid=grid,store={store}",
        ]
        completed = workspace.run_metacomm(
            "run",
            *options,
            "--accept-changes",
            "--",
            "sh",
            "-c",
            "echo {row} > grid",
            expected_status=expected_status,
        )
    assert "outputs" in completed.stderr


def test_handle_result_is_refused_a_stored_field_without_nan(workspace):
    program = workspace.compile_program("programs/stored_ensemble.c")
    job = workspace.start_job(program, environment={"HAS_INTEGER_DEPTH": "1"})
    assert (
        job.process.wait(DEFAULT_TIMEOUT) != 0 and "does not get the stored field depth" in job.read_output()
    )


def test_preflight_projects_the_store(workspace, ssh_site):
    workspace.write_file("rows.csv", "row\n" + "1\n" * 1000)
    store_directory = workspace.directory / "scratch"
    away = {"name": "away", "store_size": "100MB", "store_directory": store_directory} | ssh_site
    configuration = workspace.write_configuration([{"name": "home", "workers": 0}, away])
    options = ["--table", "rows.csv", "--output-file", "grid=grid.bin,store=site", "--config", configuration]
    output = workspace.run_metacomm(
        "preflight", *options, "--", "sh", "-c", "head -c 200000 /dev/zero > grid.bin"
    ).stdout
    assert "in the site's store: 200" in output
    assert re.search(r"store of away: 200.* MB, but it has room for only 100", output)
    assert list(store_directory.iterdir()) == []


def test_clean_of_a_copy_spares_the_original(study, workspace):
    job = study.run_job()
    shutil.copytree(
        job.output_directory, workspace.directory / "second", ignore=shutil.ignore_patterns("run")
    )
    assert "is a copy of" in workspace.run_metacomm("clean", "second", expected_status=2).stderr
    job.output_directory = job.output_directory.rename(workspace.directory / "third")
    study.check_depths()


def test_members_move_from_a_full_store_to_another_site(study):
    study.prologue = f'[ "$METACOMM_SITE" = away ] || flock --shared {study.gate.name} true\n'
    job = study.start_job(row_count=24, home={"workers": 1}, away={"workers": 2, "store_size": "500kB"})
    status = job.wait_for_status(lambda status: status["sites"][1]["store_refused_field"] == "depth")
    study.open_gate()
    job.wait_for_exit()
    assert status["sites"][1]["store_bytes"] <= 500_000
    assert job.get_status()["sites"][1]["saved_count"] <= 1
    study.check_depths()


def test_site_with_a_full_store_returns_its_units(study):
    study.prologue = f'[ "$METACOMM_SITE" = away ] || flock --shared {study.gate.name} true\n'
    job = study.start_job(row_count=24, home={"workers": 1}, away={"workers": 2, "store_size": "500kB"})

    def is_away_empty(status):
        away = status["sites"][1]
        return away["store_refused_field"] == "depth" and away["queued_count"] + away["running_count"] == 0

    assert job.wait_for_status(is_away_empty)["failed_count"] == 0
    study.open_gate()
    job.wait_for_exit()
    study.check_depths()


def test_large_field_is_uploaded_and_fetched_in_many_chunks(workspace, ssh_site):
    """A store that does not exist yet is not seen by its worker."""
    contents = numpy.random.default_rng(2).bytes(20_000_001)
    source = workspace.write_file("source.bin", contents)
    workspace.write_file("rows.csv", "row\n1\n")
    configuration = workspace.write_configuration(
        [{"name": "home", "workers": 0}, {"name": "away"} | ssh_site]
    )
    options = ["--table", "rows.csv", "--output-file", "grid=grid.bin,store=site"]
    workspace.run_job("cp", source, "grid.bin", configuration=configuration, options=options)
    workspace.run_metacomm("extract", "output", "--output", "files")
    assert (workspace.directory / "files/0/grid.bin").read_bytes() == contents


def test_stored_field_of_a_member_with_side_effects_is_checked(study, workspace):
    """Such a member is repeated only before it is saved."""
    study.prologue = f'echo "$1" > {workspace.directory}/note-"$1"\n'
    other = workspace.write_file("other.sh", f'#!/bin/sh\n{workspace.directory}/member.sh "$1"\n', 0o755)
    job = study.run_job(row_count=24, home={"workers": 1}, away={"workers": 2, "program": [other]})
    assert "does not reproduce" not in job.read_output()
    study.check_depths()


def run_copy(study, workspace, name, *options):
    """Repeats the command of study.job in another output directory."""
    arguments = [str(word) for word in study.job.process.args[1:]]
    arguments[arguments.index("--output") + 1] = name
    return workspace.run_metacomm(arguments[0], *options, *arguments[1:])


@pytest.mark.parametrize("cleaned_name, kept_name", [("output", "second"), ("second", "output")])
def test_resumed_copy_and_original_keep_their_fields_without_each_other(
    study, workspace, ssh_site, cleaned_name, kept_name
):
    job = study.run_job(away=ssh_site)
    shutil.copytree(
        job.output_directory, workspace.directory / "second", ignore=shutil.ignore_patterns("run")
    )
    run_copy(study, workspace, "second")
    workspace.run_metacomm("clean", cleaned_name)
    workspace.run_metacomm("verify", kept_name, "--stored-fields")
    workspace.run_metacomm("clean", kept_name)
    assert study.list_originals() == []


def test_directory_from_another_file_system_is_cleaned_with_the_printed_option(study, workspace, ssh_site):
    job = study.run_job(away=ssh_site)
    shutil.copytree(
        job.output_directory, workspace.directory / "second", ignore=shutil.ignore_patterns("run")
    )
    shutil.rmtree(job.output_directory)
    assert "clean second --shared" in workspace.run_metacomm("clean", "second", expected_status=2).stderr
    run_copy(study, workspace, "second")
    assert "clean second --shared" in workspace.run_metacomm("clean", "second").stdout
    assert len(study.list_originals()) == 16
    workspace.run_metacomm("clean", "second", "--shared")
    assert study.list_originals() == []


def test_directory_whose_run_was_adopted_cannot_clean(study, workspace, ssh_site):
    job = study.run_job(away=ssh_site)
    shutil.copytree(
        job.output_directory, workspace.directory / "second", ignore=shutil.ignore_patterns("run")
    )
    run_copy(study, workspace, "second", "--adopt")
    assert "has continued the run" in workspace.run_metacomm("clean", "output", expected_status=1).stderr
    workspace.run_metacomm("verify", "second", "--stored-fields")


def test_earlier_store_is_collected_and_cleaned(study, workspace, ssh_site):
    study.run_job(away=ssh_site)
    discarded_paths = study.list_originals("3-*")
    workspace.run_metacomm("retry", "output", "--units", "3")
    study.run_job(away=ssh_site | {"store_directory": workspace.directory / "scratch"})
    assert [path.exists() for path in discarded_paths] == [False, False]
    study.check_depths()
    workspace.run_metacomm("clean", "output")
    assert study.list_originals() == []


def test_run_with_a_lost_field_has_status_1_until_it_is_retried_or_cleaned(study, workspace, ssh_site):
    study.run_job(away=ssh_site)
    study.list_originals("5-*-0")[0].unlink()
    assert "1 members have lost a field" in study.run_job(1, away=ssh_site).read_output()
    workspace.run_metacomm("retry", "output", "--lost-fields")
    study.run_job(away=ssh_site)
    study.check_depths()
    workspace.run_metacomm("clean", "output")
    study.run_job(away=ssh_site)


def test_fields_of_a_removed_site_are_discarded_only_with_the_printed_option(study, workspace, ssh_site):
    study.run_job(away=ssh_site)
    workspace.write_file("one_site.toml", '[[site]]\nname = "home"\nworkers = 1\n')
    arguments = [str(word) for word in study.job.process.args[1:]]
    arguments[arguments.index("--config") + 1] = "one_site.toml"
    assert "stored fields are unconfirmed: site away" in workspace.run_metacomm(*arguments).stderr
    completed = workspace.run_metacomm("retry", "output", "--lost-fields", expected_status=1)
    assert "retry output --unavailable-fields" in completed.stderr
    assert workspace.run_metacomm("retry", "output", "--unavailable-fields").stdout.startswith("8 saved")
    workspace.run_metacomm(*arguments)
    study.check_depths()
