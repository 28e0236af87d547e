"""A job returns the results of one experiment, or says which revision computed each."""

import contextlib
import os

import pytest
from harness import SOURCE_DIRECTORY, Job, wait_until
from revision_support import HELD_UNIT, UNIT_COUNT, Probe, export_column

TWO_REVISIONS = [1] * HELD_UNIT + [2] * (UNIT_COUNT - HELD_UNIT)
DIFFERENCES = {
    "argument": 'arguments ("12 2 1" instead of "12 1 1")',
    "version": "executable (",
    "library": "library libversion.so (",
    "plugin": "library libversion.so (",
    "wrapper": "launch script (",
    "shared_input": "shared input (",
    "input": "inputs (among units 0",
}


@pytest.mark.parametrize("part", DIFFERENCES)
def test_changed_resume_is_refused_until_it_is_accepted_as_a_revision(workspace, part):
    probe = Probe(workspace, part)
    probe.run_half()
    probe.change(2)
    job = probe.run(expected_status=2)
    assert DIFFERENCES[part] in job.read_output()
    assert export_column(job, probe.get_column()) == [1] * HELD_UNIT

    job = probe.run("--accept-changes")
    assert export_column(job, probe.get_column()) == export_column(job, "revision") == TWO_REVISIONS
    assert probe.run("--accept-changes").get_status()["revision"] == 2

    workspace.run_metacomm("retry", "output", "--revision", 1)
    job = probe.run()
    assert export_column(job, probe.get_column()) == export_column(job, "revision") == [2] * UNIT_COUNT
    job.verify_results()


def test_restored_program_resumes_as_the_same_revision(workspace):
    probe = Probe(workspace, "version")
    probe.run_half()
    probe.change(2)
    probe.run(expected_status=2)
    probe.change(1)
    assert list(probe.run().export_dataset()["revision"]) == [1] * UNIT_COUNT


@pytest.mark.parametrize(
    ("part", "command_prefix"),
    [("version", []), ("version", ["env", "A=1"]), ("library", []), ("wrapper", [])],
)
def test_running_job_keeps_its_code_after_a_rebuild(workspace, part, command_prefix):
    probe = Probe(workspace, part)
    probe.prefix = command_prefix
    job = probe.start_held()
    probe.change(2)
    for rank in (1, 2):
        job.kill_process("worker", rank=rank)
    job.kill_process("master")
    probe.release()
    job.wait_for_exit()
    assert export_column(job, probe.get_column()) == [1] * UNIT_COUNT
    assert not any((job.output_directory / "run/code").iterdir())


def test_worker_whose_code_cannot_be_pinned_is_turned_away(workspace):
    probe = Probe(workspace, "plugin")
    job = probe.start_held()
    probe.change(2)
    for rank in (1, 2):
        job.kill_process("worker", rank=rank)
    probe.release()
    job.wait_for_status(lambda status: status["rejected_workers"])
    assert "library libversion.so" in workspace.run_metacomm("status", "output").stdout
    probe.change(1)
    job.wait_for_exit()
    assert export_column(job, "library") == [1] * UNIT_COUNT


@pytest.mark.parametrize("part", ["shared_input", "input"])
def test_acceptance_does_not_cover_a_change_during_the_run(workspace, part):
    # The observer exempts /proc. It would check the new size of `hold` on a worker, and all of them are held.
    probe = Probe(workspace, part, extra_flags=['-DHOLD_PATH="/proc/self/cwd/hold"'])
    probe.run_half(2)
    workspace.write_file("hold", bytes(HELD_UNIT))
    job = probe.start("--accept-changes")
    job.wait_for_saved_count(HELD_UNIT)
    probe.change(2)
    job.kill_process("master")
    job.wait_for_exit(2)
    assert export_column(job, part) == [1] * HELD_UNIT


@pytest.mark.parametrize("worker_count", [0, 1])
def test_added_worker_of_another_program_is_turned_away(workspace, worker_count):
    probe = Probe(workspace)
    probe.build_model(2, "other_model")
    probe.options = ["--workers", worker_count]
    job = probe.start_held(worker_count)
    job.wait_for_status(lambda status: status["state"] == "running")
    add_worker = ["metacomm", "worker", "--job", "output", "--"]
    for command, difference in [
        (["./other_model", 12, 1, 1], "executable"),
        (["./model", 12, 2, 1], "arguments"),
    ]:
        assert difference in workspace.run_command(*add_worker, *command, expected_status=2).stderr
    workspace.start_command(*add_worker, "env", workspace.directory / "model", 12, 1, 1)
    job.wait_for_status(lambda status: status["sites"][0]["worker_count"] == worker_count + 1)
    probe.release()
    job.wait_for_exit()
    assert export_column(job, "version") == export_column(job, "argument") == [1] * UNIT_COUNT


def test_rebuilt_program_of_another_site_needs_a_revision(workspace):
    probe = Probe(workspace)
    probe.build_model(1, "remote_model")
    sites = [{"name": "home", "workers": 0}, {"name": "remote", "workers": 2, "program": ["./remote_model"]}]
    probe.options = ["--config", workspace.write_configuration(sites)]
    probe.run_half()
    probe.build_model(2, "remote_model")
    assert "site remote" in probe.run(expected_status=2).read_output()
    job = probe.run("--accept-changes")
    assert export_column(job, "version") == export_column(job, "revision") == TWO_REVISIONS


def test_worker_of_an_earlier_revision_starts_again_from_the_current_files(workspace):
    probe = Probe(workspace)
    probe.build_model(1, "remote_model")
    sites = [{"name": name, "workers": 0} for name in ("home", "remote")]
    workspace.run_metacomm("init", "--config", workspace.write_configuration(sites), "--job", "job")
    for site in ("home", "remote"):
        workspace.start_command("metacomm", "gateway", "--job", "job", "--site", site)
    workspace.start_command(
        "metacomm", "worker", "--job", "job", "--site", "remote", "--", "./remote_model", 12, 1, 1
    )
    workspace.write_file("hold", bytes(HELD_UNIT))
    master = ["metacomm", "master", "--job", "job", "--output", "output"]
    job = Job(
        workspace,
        workspace.directory / "output",
        workspace.start_command(*master, "--", *probe.get_command()),
    )
    job.wait_for_saved_count(HELD_UNIT)
    job.process.terminate()
    job.wait_for_exit(3)
    probe.build_model(2)
    probe.build_model(2, "remote_model")
    probe.release()
    workspace.run_command(*master, "--accept-changes", "--", *probe.get_command())
    assert export_column(job, "version") == export_column(job, "revision") == TWO_REVISIONS


def test_changed_inputs_of_a_later_round_are_recomputed_only_if_accepted(workspace):
    probe = Probe(workspace, "later_input", round_count=3)
    probe.run_half(2 * UNIT_COUNT + 2)
    probe.change(2)
    assert "all later rounds again" in probe.run(expected_status=2).read_output()
    job = probe.run("--accept-changes")
    assert export_column(job, "input") == [1] * UNIT_COUNT + [14] * UNIT_COUNT + [26] * UNIT_COUNT
    assert export_column(job, "revision") == [1] * UNIT_COUNT + [2] * 2 * UNIT_COUNT


def test_no_unit_runs_before_the_hash_of_its_input_is_durable(workspace, compile_program):
    later_input, external = workspace.directory / "later_input", workspace.directory / "external"
    os.mkfifo(later_input)
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], log_replicas=2)
    job = workspace.start_job(
        compile_program("programs/revision_probe.c"), 1, 1, 2, configuration=configuration
    )

    def open_if_read(path):
        with contextlib.suppress(OSError):
            return os.fdopen(os.open(path, os.O_WRONLY | os.O_NONBLOCK), "w")

    # The master is making the input of the second round. Its unit will wait for `external`.
    input_file = wait_until(lambda: open_if_read(later_input))
    os.mkfifo(external)
    with job.pause_process("replica", 0), job.pause_process("replica", 1):
        later_input.unlink()
        input_file.close()
        job.wait_for_status(lambda status: status["state"] == "stalled")
        assert open_if_read(external) is None
    with wait_until(lambda: open_if_read(external)):
        external.unlink()
    job.wait_for_exit()


def run_table(workspace, *options, expected_status=0):
    options = [
        "--workers",
        2,
        "--table",
        "members.csv",
        "--template",
        "value.txt",
        "--input",
        "in{unit_id}:in",
        *options,
    ]
    return workspace.run_job("./member", "script.sh", "{x}", options=options, expected_status=expected_status)


@pytest.mark.parametrize(
    ("name", "contents", "difference", "expected_output"),
    [
        ("member", '#!/bin/sh\nprintf 2; sh "$@"\n', "executable", "2s3t3i"),
        ("script.sh", 'printf "S$1"; cat value.txt; head -c 1 in\n', "script.sh", "1S3t3i"),
        ("value.txt", "T{x}", "template value.txt", "1s3T3i"),
        ("in2", "I", "inputs (among units 2)", "1s3t3I"),
        ("members.csv", "x\n1\n2\n4\n", "rows", "1s4t4i"),
    ],
)
def test_changed_table_run_needs_a_revision(workspace, name, contents, difference, expected_output):
    files = {
        "member": '#!/bin/sh\nprintf 1; sh "$@"\n',
        "script.sh": 'printf "s$1"; cat value.txt; head -c 1 in\n',
        "value.txt": "t{x}",
        "members.csv": "x\n1\n2\n3\n",
        "in0": "i",
        # The units of one lease share an input hash. An input above 4 MiB ends its lease.
        "in1": "i" * (5 << 20),
        "in2": "i",
    }
    for file_name, text in files.items():
        workspace.write_file(file_name, text, 0o755)
    rows = run_table(workspace).export_rows()
    workspace.write_file(name, contents, 0o755)
    job = run_table(workspace, expected_status=2)
    assert difference in job.read_output()
    assert job.export_rows() == rows
    if name != "members.csv":
        run_table(workspace, "--accept-changes")
        workspace.run_metacomm("retry", "output", "--units", 2)
    job = run_table(workspace, "--accept-changes")
    assert [row["stdout"] for row in job.export_rows()] == ["1s1t1i", "1s2t2i", expected_output]
    assert export_column(job, "revision") == [1, 1, 2]


def test_worker_restarts_with_its_pinned_script_while_its_site_is_cut_off(workspace):
    probe = Probe(workspace, "wrapper")
    sites = [{"name": "home", "workers": 0}, {"name": "remote", "workers": 1}]
    links = [{"sites": ["home", "remote"], "emulate": {"delay": "5ms"}}]
    probe.options = ["--config", workspace.write_configuration(sites, links)]
    job = probe.start_held()
    workspace.run_metacomm("testbed", "cut", "output", "remote")
    probe.change(2)
    killed_worker = job.kill_process("worker")
    probe.release()
    spools = job.output_directory / "gateways"
    wait_until(lambda: list(spools.glob("remote-*/**/*.spool")), description="a result of the new worker")
    assert job.wait_for_process("worker")["pid"] != killed_worker["pid"]
    workspace.run_metacomm("testbed", "heal", "output", "remote")
    job.wait_for_exit()
    assert export_column(job, "argument") == [1] * UNIT_COUNT


def test_retry_does_not_accept_changed_inputs(workspace):
    probe = Probe(workspace, "input")
    probe.run()
    workspace.run_metacomm("retry", "output", "--units", f"0-{UNIT_COUNT - 2}")
    probe.change(2)
    assert DIFFERENCES["input"] in probe.run(expected_status=2).read_output()
    job = probe.run("--accept-changes")
    assert export_column(job, "input") == export_column(job, "revision") == [2] * (UNIT_COUNT - 1) + [1]


def test_finished_job_is_refused_after_a_rebuild_of_its_plugin(workspace):
    probe = Probe(workspace, "plugin")
    probe.run()
    probe.run()
    probe.change(2)
    assert DIFFERENCES["plugin"] in probe.run(expected_status=2).read_output()
    assert probe.run("--accept-changes").get_status()["revision"] == 2


@pytest.mark.parametrize(
    ("part", "file_name"), [("version", "model"), ("plugin", "libversion.so"), ("wrapper", "wrapper")]
)
def test_reattach_is_refused_after_a_rebuild(workspace, part, file_name):
    probe = Probe(workspace, part)
    job = probe.start_held()
    job.process.kill()
    job.process.wait()
    probe.change(2)
    assert f"/{file_name}. Restore that" in probe.run(expected_status=2).read_output()
    probe.change(1)
    job = probe.start()
    probe.release()
    job.wait_for_exit()
    assert export_column(job, probe.get_column()) == [1] * UNIT_COUNT


@pytest.mark.parametrize("is_plugin", [False, True], ids=["absolute_rpath", "plugin"])
def test_reissued_rank_whose_library_cannot_be_pinned_ends_the_job(workspace, is_plugin):
    for version, name in [(1, "libversion.so"), (2, "rebuilt.so")]:
        workspace.write_file("version.c", f"long get_library_version(void) {{ return {version}; }}\n")
        workspace.run_command("cc", "-shared", "-fPIC", "version.c", "-o", name)
    flags = (
        [f'-DPLUGIN_PATH="{workspace.directory}/libversion.so"', "-ldl"]
        if is_plugin
        else ["-L.", "-lversion", f"-Wl,--disable-new-dtags,-rpath,{workspace.directory}"]
    )
    source = SOURCE_DIRECTORY / "tests/programs/mpi/versioned_worker.c"
    workspace.run_command("mpicc.metacomm", source, "-o", "model", *flags)
    # Otherwise the worker's own check of its repeated answer may end the job first.
    settings = {"mpi_reissue": {"task_tags": [1], "result_tags": [2], "varying_values": "any"}}
    configuration = workspace.write_configuration([{"name": "home", "workers": 1}], **settings)
    output = workspace.run_job("./model", configuration=configuration, expected_status=1).read_output()
    assert "task 0: version 1" in output
    assert "version 2" not in output
    assert "the job started in: library libversion.so (" in output
