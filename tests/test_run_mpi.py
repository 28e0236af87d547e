"""Starting MPI programs with `metacomm run` and `mpiexec.metacomm`."""

import subprocess

import pytest
from harness import wait_until


@pytest.fixture
def program(compile_program):
    return compile_program("programs/launcher_mpi.c")


def test_output_of_every_rank_reaches_the_user(workspace, program):
    configuration = workspace.write_three_site_configuration(1)
    completed = workspace.run_metacomm("run", "--config", configuration, "--output", "output", "--", program)
    assert sorted(completed.stdout.splitlines()) == [
        "rank 0 of 4 at x86 has 0",
        "rank 1 of 4 at x86 has 1",
        "rank 2 of 4 at legacy has 3",
        "rank 3 of 4 at arm has 6",
    ]
    assert sorted(completed.stderr.splitlines()) == [f"diagnostic of rank {rank}" for rank in range(4)]


def test_standard_input_reaches_rank_0_only(workspace, program):
    text = "".join(f"line {number}\n" for number in range(100_000))
    command = ["mpiexec.metacomm", "-np", "3", program, "echo"]
    completed = subprocess.run(
        command,
        env=workspace.environment,
        input=text,
        capture_output=True,
        text=True,
        timeout=120,
        check=True,
    )
    assert "".join(line for line in completed.stdout.splitlines(True) if not line.startswith("rank")) == text


@pytest.mark.parametrize(("action", "rank_status"), [("fail", 5), ("abort", 7)])
def test_failing_rank_sets_the_exit_status(workspace, program, action, rank_status):
    job = workspace.run_job(program, action, options=["--workers", 2], expected_status=1)
    assert f"exited with status {rank_status}" in job.read_output()
    workspace.run_command("mpiexec.metacomm", "-n", 3, program, action, expected_status=rank_status)
    assert workspace.find_live_processes() == []


def test_killed_rank_ends_the_job_and_is_not_restarted(workspace, program):
    job = workspace.start_job(program, "wait", options=["--workers", 2])
    wait_until(lambda: "rank 2 of 3" in job.read_output())
    job.kill_process("worker", rank=1)
    job.wait_for_exit(1)
    assert job.read_output().count("rank 1 of 3") == 1
    assert "was killed by signal 9" in job.read_output()


def test_rank_that_exits_before_mpi_init_ends_the_job(workspace, program):
    script = '[ "$METACOMM_RANK" != 1 ] && exec "$0"'
    workspace.run_job("sh", "-c", script, program, options=["--workers", 2], expected_status=1)


def test_mpiexec_runs_plain_commands_and_checks_its_options(workspace):
    script = "echo $METACOMM_RANK $LABEL"
    completed = workspace.run_command("mpiexec.metacomm", "-n", 2, "-genv", "LABEL", "x", "sh", "-c", script)
    assert sorted(completed.stdout.splitlines()) == ["0 x", "1 x"]
    for arguments in (
        ["-n", "0", "true"],
        ["-n", "2"],
        ["-unknown", "true"],
        ["-host", "elsewhere.invalid", "true"],
        ["true", ":"],
    ):
        assert "Usage" in workspace.run_command("mpiexec.metacomm", *arguments, expected_status=2).stderr


def test_mpiexec_starts_the_programs_that_colons_separate(workspace, program):
    script = 'echo $METACOMM_RANK $1 $LABEL $SHARED $(basename "$PWD"); exec "$0" > /dev/null'
    workspace.write_file("other directory/file", "")
    master = ["-genv", "SHARED=s", "-env", "LABEL", "a b", "sh", "-c", script, program, "master"]
    workers = ["-n", 2, "-wdir", "other directory", "sh", "-c", script, program, "worker"]
    assert sorted(workspace.run_command("mpiexec.metacomm", *master, ":", *workers).stdout.splitlines()) == [
        f"0 master a b s {workspace.directory.name}",
        "1 worker s other directory",
        "2 worker s other directory",
    ]


def test_mpiexec_accepts_the_options_of_other_launchers(workspace):
    workspace.write_file("hosts", "# two, or more\nlocalhost slots=2 # a, b\n127.0.0.1:2\n")
    options = "--allow-run-as-root --mca btl self --bind-to=none -hostfile hosts -H localhost:2 -ppn 2"
    assert workspace.run_command("mpiexec.metacomm", *options.split(), "echo", "x").stdout == "x\nx\n"
    assert workspace.run_command("mpiexec.metacomm", "-f", "hosts", "echo", "x").stdout == "x\n" * 4


def test_program_without_a_launcher_is_the_only_rank(workspace, program):
    assert workspace.run_command(program).stdout.startswith("rank 0 of 1 ")
    completed = workspace.run_command(program, environment={"PMI_SIZE": "4"}, expected_status=1)
    assert "another launcher" in completed.stderr


def test_arguments_reach_the_program_unchanged(workspace):
    words = ["", "[a,b]", "[]", "{}", "--", "--help", "a b", "$HOME", "++", "status", "\x01["]
    completed = workspace.run_command("mpiexec.metacomm", "printf", "%s\n", *words)
    assert completed.stdout.splitlines() == words


def test_mpiexec_ends_when_its_output_is_closed(workspace):
    assert workspace.run_command("sh", "-c", "mpiexec.metacomm -n 2 yes | head -n 1").stdout == "y\n"


def test_killed_mpiexec_leaves_no_process_or_directory(workspace, program):
    directory = workspace.directory / "temporary"
    directory.mkdir()
    process = workspace.start_command(
        "mpiexec.metacomm", "-n", 2, program, "wait", environment={"TMPDIR": str(directory)}
    )
    wait_until(lambda: "rank 1 of 2" in process.log_path.read_text())
    process.kill()
    wait_until(lambda: not workspace.find_live_processes())
    assert list(directory.iterdir()) == []


def test_ranks_on_other_hosts_do_not_bind_the_address_of_the_head_node(workspace, compile_program):
    """The ranks get a job description whose `address`, from TEST-NET-1, is on no interface of this host."""
    script = """
        copy=job-$METACOMM_RANK && cp -r "$METACOMM_JOB_DIRECTORY" $copy
        sed -i 's/"address": ""/"address": "192.0.2.1"/' $copy/job.json && grep -q 192.0.2.1 $copy/job.json
        METACOMM_JOB_DIRECTORY=$PWD/$copy exec "$0"
    """
    program = compile_program("programs/launcher_mpi.c")
    completed = workspace.run_command(
        "mpiexec.metacomm", "-n", 3, "--transport", "tcp", "sh", "-ec", script, program
    )
    assert "rank 2 of 3" in completed.stdout


def run_over_ofi(workspace, compile_program, variables):
    program = compile_program("programs/launcher_mpi.c")
    completed = workspace.run_command(
        "mpiexec.metacomm", "-n", 4, "--transport", "ofi", program, environment=variables
    )
    assert "rank 3 of 4 at local has 6" in completed.stdout
    return completed


def test_provider_without_ip_addresses_is_chosen_and_reported(workspace, compile_program):
    library = compile_program("programs/mock_fabric.c", "-shared", "-fPIC", "-ldl", compiler="cc")
    (workspace.directory / "libfabric.so.1").symlink_to(library)
    real_library = workspace.run_command("cc", "-print-file-name=libfabric.so.1").stdout.strip()
    variables = {
        "LD_LIBRARY_PATH": str(workspace.directory),
        "REAL_LIBFABRIC": real_library,
        "FI_PROVIDER": "sockets",
    }
    completed = run_over_ofi(workspace, compile_program, variables)
    assert completed.stderr.count("uses the libfabric provider sockets") == 1


def test_shm_provider_that_crashes_is_not_used(workspace, compile_program):
    assert "uses TCP, because" in run_over_ofi(workspace, compile_program, {"FI_PROVIDER": "shm"}).stderr
