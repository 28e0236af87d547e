"""Message order and death notices between real MPI ranks, on every transport, while components fail."""

import contextlib
import os
import signal
import time

import psutil
import pytest
from harness import wait_until

TRANSPORTS = ["tcp", "shm", "ofi"]
LINK = {"bandwidth": "200Mbit/s", "delay": "5ms"}


@pytest.fixture
def traffic(compile_program):
    return compile_program("programs/message_traffic.c")


@pytest.fixture
def death_notices(compile_program):
    return compile_program("programs/death_notices.c")


def write_mixed_configuration(workspace, emulate=None, **settings):
    """One site for each transport, named after it, with ranks 0-2, 3-4 and 5-6."""
    sites = [{"name": name, "transport": name, "workers": 2} for name in TRANSPORTS]
    pairs = [["tcp", "shm"], ["tcp", "ofi"], ["shm", "ofi"]] if emulate else []
    links = [{"sites": pair, "emulate": emulate} for pair in pairs]
    return workspace.write_configuration(sites, links, **settings)


def count_lines(path):
    return path.read_text().count("\n") if path.exists() else 0


def wait_for_rounds(job, round_count):
    """Waits until message_traffic has completed round_count further rounds."""
    path = job.workspace.directory / "rounds"
    expected_count = count_lines(path) + round_count
    wait_until(lambda: count_lines(path) >= expected_count or job.process.poll() is not None)
    assert job.process.poll() is None, job.read_output()


def stop_traffic(job):
    wait_for_rounds(job, 3)
    job.workspace.write_file("stop", "")
    job.wait_for_exit()


def wait_for_notices(workspace, survivors, expected_deaths):
    """Waits until every survivor of death_notices has reported exactly expected_deaths."""
    for rank in survivors:
        path = workspace.directory / f"notices-{rank}"
        wait_until(lambda path=path: path.exists() and count_lines(path) >= len(expected_deaths))
        assert [int(line.split()[0]) for line in path.read_text().splitlines()] == expected_deaths


@contextlib.contextmanager
def pause_gateways(job, site):
    with job.pause_process("gateway", 0, site=site), job.pause_process("gateway", 1, site=site):
        yield


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_ranks_of_a_site_talk_without_their_gateways(workspace, traffic, transport):
    configuration = workspace.write_configuration([{"name": "site", "transport": transport, "workers": 3}])
    job = workspace.start_job(traffic, 3_000_000, configuration=configuration)
    wait_for_rounds(job, 20)
    with pause_gateways(job, "site"):
        wait_for_rounds(job, 20)
    stop_traffic(job)


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_killed_and_a_frozen_peer_are_reported(workspace, death_notices, transport):
    sites = [{"name": "site", "transport": transport, "workers": 3}]
    configuration = workspace.write_configuration(sites, reissue_timeout="2s")
    job = workspace.start_job(death_notices, 2, configuration=configuration)
    wait_for_notices(workspace, range(4), [])
    job.kill_process("worker", rank=1)
    wait_for_notices(workspace, [0, 2, 3], [1])
    with job.pause_process("worker", rank=2):
        wait_for_notices(workspace, [0, 3], [1, 2])
    job.process.wait(60)
    assert "aborted" not in job.read_output()
    assert "the job has declared it dead" in job.read_output()


def test_order_survives_gateway_and_link_faults_with_a_transport_per_site(workspace, traffic):
    configuration = write_mixed_configuration(workspace, LINK, reissue_timeout="4s")
    job = workspace.start_job(traffic, 200_000, configuration=configuration)
    for site in TRANSPORTS:
        wait_for_rounds(job, 3)
        job.kill_process("gateway", site=site)
    wait_for_rounds(job, 3)
    # A gateway that resumes sends stale packets.
    with job.pause_process("gateway", site="shm"):
        wait_for_rounds(job, 5)
    for gateway in job.find_processes("gateway"):
        os.kill(gateway["pid"], signal.SIGKILL)
    wait_for_rounds(job, 3)
    workspace.run_metacomm("testbed", "cut", job.output_directory, "ofi")
    time.sleep(1)
    workspace.run_metacomm("testbed", "heal", job.output_directory, "ofi")
    stop_traffic(job)


def test_order_survives_a_thousand_connection_resets(workspace, traffic, compile_program):
    library = compile_program("programs/socket_resets.c", "-shared", "-fPIC", compiler="cc")
    reset_log = workspace.write_file("resets", "")
    environment = {"LD_PRELOAD": str(library), "RESET_PERIOD": "60", "RESET_LOG": str(reset_log)}
    configuration = write_mixed_configuration(workspace)
    job = workspace.start_job(traffic, 200_000, configuration=configuration, environment=environment)
    while reset_log.stat().st_size < 1000:
        wait_for_rounds(job, 1)
    stop_traffic(job)


def test_a_rank_that_never_receives_blocks_nobody_and_fills_no_memory(workspace, traffic):
    job = workspace.start_job(traffic, 10_000, 4, 1024, configuration=write_mixed_configuration(workspace))
    wait_for_rounds(job, 300)
    # 384 MiB are queued for rank 4.
    for entry in job.find_processes("gateway") + job.find_processes("worker", rank=4):
        assert psutil.Process(entry["pid"]).memory_info().rss < 96 << 20, entry
    stop_traffic(job)


def test_every_site_learns_of_deaths_also_while_all_gateways_are_down(workspace, death_notices):
    configuration = write_mixed_configuration(workspace, LINK, reissue_timeout="2s")
    job = workspace.start_job(death_notices, 3, configuration=configuration)
    wait_for_notices(workspace, range(7), [])
    job.kill_process("worker", rank=5)
    wait_for_notices(workspace, [0, 1, 2, 3, 4, 6], [5])

    def replace_gateways(fault):
        gateways = job.find_processes("gateway")
        for gateway in gateways:
            os.kill(gateway["pid"], signal.SIGSTOP)
        fault()
        for gateway in gateways:
            os.kill(gateway["pid"], signal.SIGKILL)

    replace_gateways(lambda: job.kill_process("worker", rank=1))
    wait_for_notices(workspace, [0, 2, 3, 4, 6], [5, 1])
    wait_until(lambda: len(job.find_processes("gateway")) == 6)
    replace_gateways(lambda: job.signal_process("worker", signal.SIGSTOP, rank=3))
    wait_for_notices(workspace, [0, 2, 4, 6], [5, 1, 3])


def test_paused_gateways_declare_nobody_dead(workspace, traffic):
    configuration = write_mixed_configuration(workspace, reissue_timeout="2s")
    job = workspace.start_job(traffic, 10_000, configuration=configuration)
    wait_for_rounds(job, 3)
    with pause_gateways(job, "tcp"), job.pause_process("gateway", site="shm"):
        time.sleep(4)
    time.sleep(2)
    stop_traffic(job)
