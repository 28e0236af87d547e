"""Each launcher applies each key of a site, or refuses it by name."""

import contextlib
import re
import signal
import socket

import psutil
import pytest
from cluster_services import SlurmCluster
from harness import SOURCE_DIRECTORY, wait_until
from launcher_support import finish_job, hold_unit, reserve_ports, wait_for_workers
from simulated_hosts import HOSTS, MOCK_SSH, send_signals, stop_processes

LAUNCHERS = ["local", "ssh", "slurm", "manual"]
REMOTE_KEYS = {"directory", "metacomm_path", "ssh_command", "site_ssh_command", "send_program"}
REFUSED_KEYS = {
    "local": REMOTE_KEYS | {"hosts", "gateway_hosts", "slurm"},
    "ssh": {"slurm"},
    "slurm": {"hosts"},
    "manual": REMOTE_KEYS | {"slurm"},
}
SITE_ADDRESS, LINK_ADDRESS = "127.0.0.8", "127.0.0.9"


@pytest.fixture
def program(compile_program):
    return [compile_program("programs/scheduling_probe.c"), 20, 1, 4]


def describe_site(workspace, launcher, executable):
    """Returns a site in which no key has its default."""

    def write_wrapper(name, variable, target):
        return workspace.write_file(name, f'#!/bin/sh\nexport {variable}="$0"\nexec {target} "$@"\n', 0o755)

    return {
        "name": "away",
        "launcher": launcher,
        "hosts": HOSTS[:1],
        "workers": 1,
        "cores_per_worker": 2,
        "program": [write_wrapper("site_program", "USED_PROGRAM", executable)],
        "send_program": True,
        "metacomm_path": write_wrapper("site_metacomm", "USED_METACOMM", workspace.prefix / "bin/metacomm"),
        "ssh_command": [workspace.write_file("hosts/ssh", MOCK_SSH, 0o755)],
        "site_ssh_command": [workspace.directory / "hosts/ssh"],
        "command_prefix": ["env", "USED_PREFIX=1"],
        "working_directory": workspace.write_file("working/file", "").parent,
        "directory": workspace.directory / "site_files",
        "store_directory": workspace.directory / "site_store",
        "store_size": "7MB",
        "gateways": 1,
        "gateway_hosts": HOSTS[1:2],
        "address": SITE_ADDRESS,
        "first_port": reserve_ports(),
        "dial_only": False,
        "public_addresses": [LINK_ADDRESS],
        "link_listen_address": LINK_ADDRESS,
        "transport": "shm",
        "abi": "ppc32",
        "unobserved": {"inputs": [workspace.write_file("declared_input", "")], "side_effects": True},
        "slurm": {"submit_host": HOSTS[0], "options": ["--time=10"]},
    }


def find_site_process(workspace, name):
    """The status does not list the processes of a manual site."""
    processes = []
    for process in workspace.find_live_processes():
        with contextlib.suppress(psutil.Error):
            is_match = name in " ".join(process.cmdline()[:2]).rpartition("/")[2]
            if is_match and process.environ().get("METACOMM_SITE") == "away":
                processes.append((process.create_time(), process.pid, process))
    return min(processes)[2]


def test_every_documented_key_is_covered(workspace):
    text = (SOURCE_DIRECTORY / "docs/configuration.md").read_text().partition("## `[[site]]`")[2]
    keys = re.findall(r"`(\w+)[\w.]*`", " ".join(re.findall(r"^\| (.*?) \|", text, re.MULTILINE)))
    assert set(keys) == set(describe_site(workspace, "local", "model"))


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_each_key_is_applied_or_refused(workspace, program, launcher):
    workspace.environment["HOME"] = str(workspace.directory)
    workspace.environment.pop("OMP_NUM_THREADS", None)
    if launcher == "slurm":
        SlurmCluster(workspace)
    all_settings = describe_site(workspace, launcher, program[0])
    site = {key: value for key, value in all_settings.items() if key not in REFUSED_KEYS[launcher]}
    home = {"name": "home", "workers": 0, "dial_only": True}
    for key in REFUSED_KEYS[launcher]:
        configuration = workspace.write_configuration([home, site | {key: all_settings[key]}])
        output = workspace.run_job(*program, configuration=configuration, expected_status=2).read_output()
        assert re.search(rf"{key}.*needs launcher", output)

    configuration = workspace.write_configuration([home, site])
    hold_path = workspace.write_file("working/hold-19", "")
    workspace.run_metacomm("init", "--config", configuration, "--job", "job")
    for host in HOSTS[:2] if launcher == "manual" else []:
        workspace.start_command(
            "metacomm", "node", "--job", "job", "--host", host, "--output", host, "--", *program
        )
    job = workspace.start_job(*program, options=["--job", "job"])
    job.wait_for_saved_count(1)
    wait_for_workers(job, 1)
    assert "ppc32" in job.wait_for_status(lambda status: status["sites"][1]["abi"])["sites"][1]["abi"]

    worker = find_site_process(workspace, "scheduling_probe")
    variables = worker.environ()
    assert worker.cwd() == str(site["working_directory"])
    assert variables["OMP_NUM_THREADS"] == "2"
    assert variables["USED_PROGRAM"].endswith("/site_program")
    assert ("/.metacomm/installed/" in variables["USED_PROGRAM"]) == ("send_program" in site)
    job_directory = workspace.directory / variables["METACOMM_JOB_DIRECTORY"]
    assert job_directory.is_relative_to(all_settings["directory"]) == ("directory" in site)
    assert re.search(r'"transport": *"shm"', (job_directory / "job.json").read_text())
    assert "declared_input" in (job_directory / "job.json").read_text()
    assert re.search(r'site_store",\s*"store_size": *7000000', (job_directory / "job.json").read_text())

    gateway = find_site_process(workspace, "metacomm gateway")
    assert (gateway.environ()["METACOMM_HOST"] == HOSTS[1]) == ("gateway_hosts" in site)
    addresses = {item.laddr for item in gateway.connections() if item.status == psutil.CONN_LISTEN}
    assert addresses == {(LINK_ADDRESS, site["first_port"]), (SITE_ADDRESS, site["first_port"] + 20)}
    for process in (worker, gateway):
        assert "USED_PREFIX" in process.environ()
        assert ("USED_METACOMM" in process.environ()) == ("metacomm_path" in site)
    finish_job(job, hold_path)


def test_port_in_use_is_named_and_the_same_command_works_later(workspace, program):
    first_port = reserve_ports()
    site = {"name": "home", "workers": 1, "gateways": 1, "first_port": first_port}
    configuration = workspace.write_configuration([site])
    with socket.create_server(("127.0.0.1", first_port)):
        output = workspace.run_job(*program, configuration=configuration, expected_status=2).read_output()
    assert f"127.0.0.1:{first_port}: Address already in use" in output
    assert "give the site another first_port" in output
    workspace.run_job(*program, configuration=configuration).verify_results()


def test_logout_that_kills_every_process_keeps_the_results(workspace, program):
    """systemd's KillUserProcesses sends these signals to all processes of the session."""
    hold_path = hold_unit(workspace, 10)
    job = workspace.start_job(*program, options=["--workers", 1])
    job.wait_for_saved_count(10)
    saved_rows = job.export_rows()[:10]
    processes = stop_processes(workspace.find_live_processes)
    for signal_number in (signal.SIGTERM, signal.SIGHUP, signal.SIGCONT):
        send_signals(processes, signal_number)
    wait_until(lambda: not workspace.find_live_processes(), description="the exit of all processes")
    wait_until(lambda: job.get_status()["state"] == "interrupted", description="the state interrupted")
    job = workspace.start_job(*program, options=["--workers", 1])
    finish_job(job, hold_path)
    assert job.export_rows()[:10] == saved_rows
