"""The output of MPI ranks is complete, or the job fails."""

import gzip
import random
import subprocess

import pytest
from cluster_services import SshServer
from harness import wait_until
from launcher_support import assign_ports, find_processes_named


@pytest.fixture
def program(compile_program):
    return compile_program("programs/launcher_mpi.c")


def test_slow_output_filter_is_awaited_and_background_process_is_killed(workspace, program):
    script = 'sleep 1000 & exec > >(sleep 12; cat > "filtered.$METACOMM_RANK"); "$0"'
    completed = workspace.run_command("mpiexec.metacomm", "-n", 2, "bash", "-c", script, program)
    for rank in range(2):
        assert (workspace.directory / f"filtered.{rank}").read_text().startswith(f"rank {rank} of 2")
    assert "killed the background processes of rank 1" in completed.stderr
    assert workspace.find_live_processes() == []


# Each sends the standard output to $file, through a command that outlasts the timeout of other processes.
FILTERS = [
    'exec > >(sh -c "$slow" > "$file")',
    'exec > >(cat | timeout 60 sh -c "$slow" | cat > "$file")',
    'exec 2> /dev/null > >(exec setsid sh -c "$slow" > "$file")',
    'mkfifo "$file.pipe"; (sh -c "$slow" < "$file.pipe" > "$file.new"; mv "$file.new" "$file") &'
    'exec > "$file.pipe"',
]
MONITORS = [
    "true",
    "sleep 1000 &",
    "echo 1 | { read -r line; sleep 1000; } &",
    "timeout 1000 sh <<< 'sleep 1000' &",
    "setsid sleep 1000 &",
]


def test_random_wrappers_keep_their_filters_and_lose_their_monitors(workspace, program):
    generator, rank_count = random.Random(1), 12
    for rank in range(rank_count):
        lines = [generator.choice(MONITORS), FILTERS[rank % len(FILTERS)], generator.choice(MONITORS)]
        workspace.write_file(f"wrapper.{rank}", "\n".join(lines) + "\n")
    script = 'slow="sleep 12; gzip" file=$METACOMM_RANK.gz; . "./wrapper.$METACOMM_RANK"; "$0"'
    workspace.run_command("mpiexec.metacomm", "-n", rank_count, "bash", "-c", script, program)
    for rank in range(rank_count):
        text = gzip.decompress((workspace.directory / f"{rank}.gz").read_bytes()).decode()
        assert text.startswith(f"rank {rank} of {rank_count}")
    wait_until(lambda: workspace.find_live_processes() == [])


def test_run_reports_a_failed_write_and_keeps_the_output(workspace, program):
    with open("/dev/full", "w") as full_device:
        completed = subprocess.run(
            ["metacomm", "run", "--workers", "1", "--output", "output", "--", program],
            cwd=workspace.directory,
            env=workspace.environment,
            stdin=subprocess.DEVNULL,
            stdout=full_device,
            stderr=subprocess.PIPE,
            text=True,
            timeout=120,
            check=False,
        )
    assert completed.returncode == 1
    assert "No space left on device" in completed.stderr
    assert "rank 1 of 2" in (workspace.directory / "output/logs/stdout.log").read_text()


def test_rank_that_prints_and_exits_during_an_ssh_outage_loses_nothing(workspace, program):
    server = SshServer(workspace)
    sites = [
        server.describe_site("home", hosts=["127.0.0.2"], workers=1),
        server.describe_site("away", hosts=["127.0.0.5"], workers=1),
    ]
    line_count = 1_000_000  # More than an agent holds.
    script = f"""
        "$0" > /dev/null 2>&1 || exit
        [ "$METACOMM_RANK" = 2 ] || exit 0
        touch has_finalized
        until [ -e is_down ]; do sleep 0.1; done
        touch is_printing
        seq {line_count}"""
    configuration = workspace.write_configuration(assign_ports(sites))
    job = workspace.start_job("sh", "-c", script, program, configuration=configuration)
    wait_until((workspace.directory / "has_finalized").exists)
    server.stop()
    for client in find_processes_named(workspace, "ssh"):
        client.kill()
    (workspace.directory / "is_down").touch()
    wait_until((workspace.directory / "is_printing").exists)
    wait_until(lambda: "cannot reach the agent" in job.read_output())
    server.start()
    job.wait_for_exit(0)
    lines = (job.output_directory / "logs/stdout.log").read_text().splitlines()
    assert len(lines) == line_count
    assert all(int(line) == number for number, line in enumerate(lines, 1))
