"""A site that has lost the master's site supervises itself, and still ends with the job."""

import contextlib
import signal
import time

import psutil
import pytest
from cluster_services import SshServer
from harness import DEFAULT_TIMEOUT, format_toml_value, wait_until
from launcher_support import assign_ports, finish_job, hold_unit, wait_for_workers
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts, count_starts
from site_campaign import SITES, Campaign

AWAY_HOSTS = [f"127.0.0.{number}" for number in range(6, 10)]
# Only the host of the output directory has access to the other site.
OUTER_SSH = f"""#!/bin/sh
test "$END_TO_END_TEST_HOST" = {ORIGIN} || {{ echo "ssh: Connection timed out" >&2; exit 255; }}
exec "$(dirname "$0")/ssh" "$@"
"""
LINKS = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]


@pytest.fixture
def probe(compile_program):
    return compile_program("programs/scheduling_probe.c")


def find_workers(workspace, host):
    """Returns the process ids of the host's workers, without asking the supervisor."""
    pids = set()
    for process in workspace.find_live_processes():
        with contextlib.suppress(psutil.Error):
            variables = process.environ()
            is_worker = variables.get("METACOMM_HOST") == host and process.name() != "metacomm-tracer"
            if is_worker and "METACOMM_AGENT_SOCKET" in variables:
                pids.add(process.pid)
    return pids


def wait_for_new_worker(workspace, host, old_pids):
    return wait_until(lambda: find_workers(workspace, host) - old_pids, description=f"a new worker on {host}")


def wait_for_no_process(workspace):
    wait_until(lambda: not workspace.find_live_processes(), 2 * DEFAULT_TIMEOUT, "the exit of all processes")


def start_cut_site(workspace, probe, batch=None, **settings):
    """Returns a job whose site `away` is cut off, and whose units there wait for `hold-away`."""
    away = {"name": "away", "emulate_hosts": {"count": 2}} | ({"emulate_batch": batch} if batch else {})
    sites = [{"name": "home", "workers": 0}, away]
    configuration = workspace.write_configuration(sites, LINKS, reissue_timeout="4s", **settings)
    hold_unit(workspace, "away")
    job = workspace.start_job(probe, 200, 1, 4, configuration=configuration)
    job.wait_for_status(
        lambda status: status["running_count"] == 2 and status["sites"][1]["queued_count"] > 0
    )
    workspace.run_metacomm("testbed", "cut", "output", "away")
    return job


def finish_cut_site(workspace, job):
    workspace.run_metacomm("testbed", "heal", "output", "away")
    finish_job(job, workspace.directory / "hold-away")
    wait_for_no_process(workspace)


def reboot_emulated_host(workspace, index):
    fault = {"at": "0s", "action": "kill", "role": "host", "site": "away", "index": index, "duration": "1s"}
    path = workspace.write_file("faults.toml", f"fault = [{format_toml_value(fault)}]")
    workspace.run_metacomm("testbed", "faults", "output", path)


def start_two_sites(workspace, probe, **settings):
    away = {
        "name": "away",
        "launcher": "ssh",
        "hosts": AWAY_HOSTS,
        "ssh_command": [workspace.write_file("hosts/outer_ssh", OUTER_SSH, 0o755)],
        "site_ssh_command": [workspace.directory / "hosts/ssh"],
    }
    hold_path = hold_unit(workspace)
    hosts = SimulatedHosts(workspace, "ssh", [probe, 400, 5, 4], other_sites=[away], **settings)
    wait_for_workers(hosts.start(), len(HOSTS) + len(AWAY_HOSTS))
    hosts.wait_for_takeover_availability(ORIGIN)
    return hosts, hold_path


def reboot_host(hosts, host):
    hosts.kill_host(host)
    hosts.thaw_host(host)
    wait_for_new_worker(hosts.workspace, host, set())


def test_host_rejoins_a_site_that_is_cut_off(workspace, probe):
    job = start_cut_site(workspace, probe)
    old_pids = wait_for_new_worker(workspace, "away-1", set())
    reboot_emulated_host(workspace, 1)
    wait_for_new_worker(workspace, "away-1", old_pids)
    finish_cut_site(workspace, job)


def test_cut_site_renews_its_allocations_also_after_its_submit_agent_has_died(workspace, probe):
    job = start_cut_site(workspace, probe, {"time_limit": "6s", "announces_limit": False})
    pids = wait_for_new_worker(workspace, "away-0", set())
    pids |= wait_for_new_worker(workspace, "away-0", pids)
    [agent] = [agent for agent in job.get_status()["agents"] if agent["host"] == "away-login0"]
    psutil.Process(agent["pid"]).kill()
    for _ in range(2):
        pids |= wait_for_new_worker(workspace, "away-0", pids)
    finish_cut_site(workspace, job)


def test_cut_site_requests_no_allocation_after_site_autonomy(workspace, probe):
    job = start_cut_site(workspace, probe, {"time_limit": "6s", "announces_limit": False}, site_autonomy="8s")
    worker_time = time.monotonic()

    def has_stayed_without_workers():
        nonlocal worker_time
        if any(find_workers(workspace, f"away-{index}") for index in range(2)):
            worker_time = time.monotonic()
        return time.monotonic() > worker_time + 6

    wait_until(has_stayed_without_workers)
    finish_cut_site(workspace, job)


def test_site_outlives_the_masters_site_and_the_host_of_its_own_supervisor(workspace, probe):
    hosts, hold_path = start_two_sites(workspace, probe)
    for host in [ORIGIN, *HOSTS]:
        hosts.freeze_host(host)
    reboot_host(hosts, AWAY_HOSTS[-1])
    hosts.kill_host(AWAY_HOSTS[0], loses_disk=True)
    reboot_host(hosts, AWAY_HOSTS[-1])
    # The first supervisor returns with an empty disk, and takes its work back.
    hosts.thaw_host(AWAY_HOSTS[0])
    wait_for_new_worker(workspace, AWAY_HOSTS[0], set())
    for host in AWAY_HOSTS[1:]:
        hosts.kill_host(host)
    reboot_host(hosts, AWAY_HOSTS[-1])
    for host in [*AWAY_HOSTS, *HOSTS, ORIGIN]:
        hosts.thaw_host(host)
    finish_job(hosts.get_job(ORIGIN), hold_path)
    wait_for_no_process(workspace)


def test_site_restarts_an_agent_with_real_ssh(workspace, probe):
    outer_server, inner_server = SshServer(workspace), SshServer(workspace, name="inner")
    away = outer_server.describe_site("away", hosts=["127.0.0.[2-4]"], site_ssh_command=inner_server.command)
    sites = assign_ports([{"name": "home", "workers": 0, "address": "127.0.0.1"}, away])
    hold_path = hold_unit(workspace)
    job = workspace.start_job(
        probe, 60, 1, 4, configuration=workspace.write_configuration(sites, reissue_timeout="4s")
    )
    wait_for_workers(job, 3)
    status = job.wait_for_status(lambda status: len(status["agents"]) == 4)
    assert inner_server.count_log_lines("Accepted") == 0
    old_pids = wait_for_new_worker(workspace, "127.0.0.4", set())
    supervisor = psutil.Process(status["supervisor"]["pid"])
    supervisor.suspend()
    psutil.Process(next(agent["pid"] for agent in status["agents"] if agent["host"] == "127.0.0.4")).kill()
    new_pids = wait_for_new_worker(workspace, "127.0.0.4", old_pids)
    assert inner_server.count_log_lines("Accepted") > 0
    supervisor.resume()
    wait_until(lambda: {entry["pid"] for entry in job.find_processes("worker", host="127.0.0.4")} & new_pids)
    finish_job(job, hold_path)
    wait_for_no_process(workspace)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_job_ends_at_a_site_to_which_the_new_master_has_no_access(workspace, probe, is_cancelled):
    hosts, hold_path = start_two_sites(workspace, probe)
    hosts.kill_host(ORIGIN, loses_disk=True)
    master_host = hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    reboot_host(hosts, AWAY_HOSTS[-1])
    if is_cancelled:
        workspace.run_metacomm("cancel", hosts.get_output_directory(master_host))
    else:
        hold_path.unlink()
    hosts.wait_for_exit(master_host, [3 if is_cancelled else 0])
    wait_for_no_process(workspace)


def test_supervisor_that_has_missed_the_end_starts_nothing(workspace, probe):
    hosts, _ = start_two_sites(workspace, probe)
    hosts.freeze_host(AWAY_HOSTS[0])
    workspace.run_metacomm("cancel", hosts.get_output_directory(ORIGIN))
    hosts.get_job(ORIGIN).wait_for_exit(3)
    records = {
        path: path.stat().st_mtime_ns
        for host in AWAY_HOSTS[1:]
        for path in hosts.find_paths(host, "agent-*.json")
    }
    assert len(records) == len(AWAY_HOSTS) - 1
    hosts.thaw_host(AWAY_HOSTS[0])
    wait_for_no_process(workspace)
    assert {path: path.stat().st_mtime_ns for path in records} == records


def test_shutdown_of_the_masters_host_is_a_host_loss(workspace, probe):
    hosts, hold_path = start_two_sites(workspace, probe)
    wait_until(lambda: count_starts(workspace)[0] > 0)
    workers = {host: find_workers(workspace, host) for host in HOSTS + AWAY_HOSTS}
    workspace.write_file(f"hosts/down-{ORIGIN}", "")
    hosts.signal_host(ORIGIN, signal.SIGTERM)
    for process in hosts.find_processes(ORIGIN):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    job = hosts.get_job(ORIGIN)
    job.wait_for_exit(3)
    assert "this host has stopped after SIGTERM" in job.read_output()
    wait_until(lambda: not hosts.find_processes(ORIGIN))
    hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    assert all(pids <= find_workers(workspace, host) for host, pids in workers.items())
    job = hosts.start_command(ORIGIN)
    hosts.wait_for_following_origin(ORIGIN)
    finish_job(job, hold_path)
    wait_for_no_process(workspace)


def test_sigterm_to_the_launcher_alone_stops_the_job(workspace, probe):
    hosts, _ = start_two_sites(workspace, probe)
    hosts.commands[ORIGIN].terminate()
    hosts.get_job(ORIGIN).wait_for_exit(3)
    wait_for_no_process(workspace)


def test_host_rejoins_a_cut_site_that_has_a_voter(workspace):
    campaign = Campaign(workspace)
    campaign.start_job()
    campaign.inject_fault("cut", action="cut", site="arm")
    # The voter's standby supervisor then connects to the agents of the site's gateways.
    wait_until(lambda: not campaign.observe_site("arm").get_status()["takeover"]["has_serving_master"])
    campaign.inject_fault("host", role="host", site="arm")
    old_pids = find_workers(workspace, "arm-0")
    campaign.end_fault("host")
    wait_for_new_worker(workspace, "arm-0", old_pids)
    campaign.end_fault("cut")
    campaign.finish_table_job()


def test_site_without_a_voter_returns_after_the_master_has_left_a_drained_site(workspace):
    campaign = Campaign(workspace)
    campaign.start_job(sites=(*SITES, "extra"), replica_sites=list(SITES[1:]), site_takeover_timeout="1h")
    workspace.start_command("metacomm", "drain", "output", "--site", "home")
    campaign.wait_for_status(lambda status: status["master_site"] != "home")
    campaign.kill_site("extra")
    campaign.wait_for_status(lambda status: status["sites"][-1]["state"] != "connected")
    campaign.end_fault("extra")
    campaign.wait_for_status(
        lambda status: (status["sites"][-1]["state"], status["sites"][-1]["worker_count"]) == ("connected", 2)
    )
    command = workspace.start_command("metacomm", "drain", "output", "--site", "home", "--wait")
    while command.poll() is None:
        campaign.save_more_results()
    assert command.returncode == 0
    campaign.finish_table_job()
