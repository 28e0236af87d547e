"""Gateways and agents are replaced, and every host learns of the end of the run."""

import contextlib
import signal
import socket
import tomllib

import pytest
from cluster_services import SlurmCluster
from harness import wait_until
from launcher_support import find_processes_named, finish_job
from notify_support import get_notify_command, wait_for_event
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts, send_signals, stop_processes
from test_takeover import find_survivor, start_held_job, wait_for_end


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 200, 20, 4]


@pytest.mark.parametrize("launcher", ["ssh", "manual"])
def test_spares_replace_both_gateway_hosts(workspace, program, launcher):
    hosts, hold_path = start_held_job(workspace, launcher, program)
    for host in HOSTS[:2]:
        hosts.kill_host(host)
    hold_path.unlink()
    wait_for_end(hosts, ORIGIN)


@pytest.mark.parametrize("launcher", ["ssh", "slurm"])
def test_spares_replace_the_configured_gateway_hosts(workspace, program, launcher):
    site = {"gateway_hosts": HOSTS[:2]}
    if launcher == "slurm":
        SlurmCluster(workspace)
        site |= {"slurm": {"nodes": 2, "options": ["--time=10"]}}
    hosts, hold_path = start_held_job(workspace, launcher, program, site=site, replica_hosts=HOSTS[2:])
    for host in HOSTS[:2]:
        hosts.kill_host(host)
    hold_path.unlink()
    hosts.get_job(ORIGIN).wait_for_exit()
    hosts.get_job(ORIGIN).verify_results()


def test_site_without_gateways_is_stalled_and_notifies(workspace, program):
    options = {"site": {"gateway_hosts": HOSTS[:1]}, "notify": get_notify_command(workspace)}
    hosts, hold_path = start_held_job(workspace, "ssh", program, **options)
    first_port = tomllib.loads(hosts.configuration.read_text())["site"][0]["first_port"]
    with contextlib.ExitStack() as stack:
        # The spares cannot start while their ports are in use.
        for index, host in enumerate(HOSTS[1:], 2):
            stack.enter_context(socket.create_server((host, first_port + index)))
        hosts.kill_host(HOSTS[0])
        assert "no gateway of site x86 answers" in wait_for_event(workspace, "stalled")["message"]
    hosts.thaw_host(HOSTS[0])
    hold_path.unlink()
    wait_for_end(hosts, ORIGIN)


def test_spare_of_a_site_with_public_addresses_serves_another_site(workspace, program):
    site = {"gateway_hosts": HOSTS[:1], "public_addresses": ["127.0.0.9"], "link_listen_address": "127.0.0.9"}
    other_sites = [{"name": "away", "workers": 2, "dial_only": True}]
    hosts, hold_path = start_held_job(
        workspace, "ssh", program, site=site | {"workers": 0}, other_sites=other_sites
    )
    hosts.kill_host(HOSTS[0])
    finish_job(hosts.get_job(ORIGIN), hold_path)


def test_last_holder_notifies_that_no_master_can_be_elected(workspace, program):
    options = {"replica_hosts": HOSTS[2:], "site": {"gateways": 4}, "notify": get_notify_command(workspace)}
    hosts, _ = start_held_job(workspace, "manual", program, **options)
    hosts.freeze_hosts(ORIGIN, HOSTS[2])
    # As if the hosts were lost before the master's first status was mirrored.
    for path in hosts.find_paths(HOSTS[3], "master_status.json"):
        path.unlink()
    wait_for_event(workspace, "stalled")
    assert hosts.get_status(HOSTS[3])["state"] == "stalled"


@pytest.mark.parametrize("launcher", ["ssh", "manual"])
def test_standby_continues_after_both_voters_have_rebooted(workspace, program, launcher):
    hosts, hold_path = start_held_job(
        workspace, launcher, program, replica_hosts=HOSTS[2:], site={"gateways": 4}
    )
    hosts.freeze_host(ORIGIN)
    hosts.wait_for_status(HOSTS[-1], lambda status: status["master_host"] in HOSTS)
    hosts.thaw_host(ORIGIN)
    hosts.wait_for_following_origin(ORIGIN)
    for change_host in (hosts.freeze_host, hosts.kill_host, hosts.thaw_host):
        for host in HOSTS[2:]:
            change_host(host)
    if launcher == "manual":
        for host in HOSTS[2:]:
            hosts.start_command(host)
    hold_path.unlink()
    hosts.get_job(ORIGIN).wait_for_exit()


def test_shutdown_of_the_second_masters_host_does_not_stop_the_job(workspace, program):
    hosts, hold_path = start_held_job(workspace, "ssh", program)
    hosts.kill_host(ORIGIN, loses_disk=True)
    master_host = hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    workspace.write_file(f"hosts/down-{master_host}", "")
    send_signals(hosts.find_processes(master_host), signal.SIGTERM)
    wait_until(lambda: not hosts.find_processes(master_host), description="the shutdown")
    hold_path.unlink()
    wait_for_end(hosts, find_survivor(master_host))


def test_former_master_that_has_missed_the_end_learns_it_from_the_other_holders(workspace, program):
    hosts, hold_path = start_held_job(workspace, "ssh", program)
    hosts.freeze_host(ORIGIN)
    master_host = hosts.wait_for_takeover_availability(find_survivor(), [ORIGIN])
    hosts.thaw_host(ORIGIN)
    hosts.wait_for_following_origin(ORIGIN)
    hosts.freeze_host(master_host)
    hold_path.unlink()
    hosts.get_job(ORIGIN).wait_for_exit()
    wait_until(lambda: not any(hosts.find_processes(host) for host in set(HOSTS) - {master_host}))
    hosts.thaw_host(master_host)
    wait_for_end(hosts, ORIGIN)


def test_host_whose_worker_misses_the_end_exits(workspace, program):
    # The worker of the last host never reaches the program.
    script = f'test "$METACOMM_HOST" != {HOSTS[-1]} || exec sleep 1000; exec "$@"'
    hosts = SimulatedHosts(workspace, "manual", ["sh", "-c", script, "sh", *program], log_replicas=0)
    hold_path = workspace.write_file("hold-0", "")
    hosts.start().wait_for_saved_count(199)
    wait_until(lambda: find_processes_named(workspace, "sleep"))
    hold_path.unlink()
    hosts.get_job(HOSTS[-1]).wait_for_exit()
    wait_for_end(hosts, ORIGIN)


def test_status_after_cancel_has_the_count_of_the_log(workspace, compile_program):
    job = workspace.start_job(
        compile_program("programs/scheduling_probe.c"), 10**7, 0, 4, options=["--workers", 2]
    )
    job.wait_for_saved_count(1)
    workspace.run_metacomm("cancel", job.output_directory)
    job.wait_for_exit(3)
    assert job.get_status()["saved_count"] == sum(row["status"] == "saved" for row in job.export_rows())


@pytest.mark.parametrize("is_table_timeout", [False, True])
def test_suspension_does_not_count_toward_a_timeout(workspace, is_table_timeout):
    settings = {} if is_table_timeout else {"unit_timeout": "15s"}
    configuration = workspace.write_configuration([{"name": "a", "workers": 1}], max_attempts=1, **settings)
    workspace.write_file("members.csv", "x\n1\n")
    script = (
        f"cd {workspace.directory}; echo >> started; until test -e resumed; do sleep 0.1; done; sleep 0.5"
    )
    options = ["--table", "members.csv", *(["--timeout", "15s"] if is_table_timeout else [])]
    job = workspace.start_job("sh", "-c", script, configuration=configuration, options=options)
    wait_until((workspace.directory / "started").exists)
    # The time that this takes counts toward the timeout.
    processes = stop_processes(workspace.find_live_processes)
    workspace.run_command("sleep", 20)
    workspace.write_file("resumed", "")
    send_signals(processes, signal.SIGCONT)
    job.wait_for_exit()
