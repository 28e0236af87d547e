"""Sites with emulate_hosts and emulate_batch, and the faults of whole hosts and sites."""

import collections
import fcntl
import json
import shutil
import signal

import psutil
import pytest
from harness import DEFAULT_TIMEOUT, SOURCE_DIRECTORY, format_toml_value, wait_until

ROW_COUNT = 120
HOSTS = {"count": 2, "cores": 2, "memory": "8GiB", "gpus": 2}
BATCH = {"hosts_per_allocation": 2, "queue_wait": "0.2s"}
# A member from row 40 on waits for the lock on `gate`, so that each fault strikes a running job.
MEMBER = """#!/bin/sh
if [ "$1" -ge 40 ]; then flock --shared "$GATE" true; fi
sleep 0.05
printf '%s %s' "$(($1 * 7))" "$CUDA_VISIBLE_DEVICES"
"""


class Rehearsal:
    def __init__(self, workspace):
        self.workspace = workspace
        self.gate = workspace.write_file("gate", "").open()

    def start_job(self, batch=None, faults=None):
        fcntl.flock(self.gate, fcntl.LOCK_EX)
        site = {"emulate_hosts": HOSTS} | ({"emulate_batch": batch} if batch else {})
        links = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]
        sites = [{"name": name} | site for name in ("home", "away")]
        configuration = self.workspace.write_configuration(sites, links, reissue_timeout="6s")
        self.workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(ROW_COUNT)))
        self.workspace.write_file("member.sh", MEMBER.replace("$GATE", self.gate.name), 0o755)
        options = ["--table", "rows.csv", *(["--faults", self.write_faults(faults)] if faults else [])]
        self.job = self.workspace.start_job(
            "./member.sh", "{row}", configuration=configuration, options=options
        )
        self.job.wait_for_status(
            lambda status: (
                status["takeover"]["is_available"]
                and [site["worker_count"] for site in status["sites"]] == [4, 4]
            )
        )
        return self.job

    def write_faults(self, faults):
        tables = [{"at": "0s", "action": "kill"} | fault for fault in faults]
        lines = (
            [f"{key} = {format_toml_value(value)}\n" for key, value in table.items()] for table in tables
        )
        return self.workspace.write_file(
            "faults.toml", "".join("[[fault]]\n" + "".join(keys) for keys in lines)
        )

    def kill_hosts(self, **fault):
        """Returns their names, after their return if the fault has a duration."""
        self.workspace.run_metacomm("testbed", "faults", "output", self.write_faults([fault]))
        return self.read_events()[-1]["hosts"]

    def read_events(self):
        return [json.loads(line) for line in (self.job.output_directory / "testbed/events.jsonl").open()]

    def open_gate(self):
        fcntl.flock(self.gate, fcntl.LOCK_UN)

    def finish_job(self):
        """Checks the results in the output directory itself."""
        self.open_gate()
        self.job.wait_for_exit(timeout=2 * DEFAULT_TIMEOUT)
        wait_until(lambda: not self.workspace.find_live_processes(), description="the exit of all processes")
        shutil.rmtree(self.job.output_directory / "testbed")
        self.job.verify_results()
        outputs = [row["stdout"].split() for row in self.job.export_rows()]
        assert [(int(value), gpus) for value, gpus in outputs] == [
            (7 * row, "0,1") for row in range(ROW_COUNT)
        ]


@pytest.fixture
def rehearsal(workspace):
    return Rehearsal(workspace)


def count_workers(status, site_name):
    return next(site["worker_count"] for site in status["sites"] if site["name"] == site_name)


@pytest.mark.parametrize("batch", [None, BATCH])
def test_host_is_silent_and_rejoins(rehearsal, batch):
    job = rehearsal.start_job(batch)

    def count_roles(status):
        return collections.Counter(process["role"] for process in status["processes"])

    # The supervisor may list a process after the master has counted it.
    status = job.wait_for_status(
        lambda status: count_roles(status)["worker"] >= 8 and count_roles(status)["replica"] >= 2
    )
    hosts = collections.Counter((process["role"], process["host"]) for process in status["processes"])
    assert all(hosts["worker", f"{site}-{index}"] == 2 for site in ("home", "away") for index in range(2))
    assert {host for role, host in hosts if role == "replica"} == {"home-login1", "home-login2"}
    old_pids = {worker["pid"] for worker in job.find_processes("worker", host="away-1")}

    faults = rehearsal.write_faults([{"role": "host", "site": "away", "index": 1, "duration": "1h"}])
    injector = rehearsal.workspace.start_command("metacomm", "testbed", "faults", "output", faults)
    job.wait_for_status(lambda status: count_workers(status, "away") == 2)
    assert {psutil.Process(pid).status() for pid in old_pids} <= {"stopped", "tracing-stop"}
    injector.terminate()
    job.wait_for_status(lambda status: count_workers(status, "away") == 4)
    rehearsal.finish_job()


def test_allocations_expire_and_are_renewed(rehearsal):
    job = rehearsal.start_job(BATCH | {"time_limit": "6s", "announces_limit": False})
    incarnations = set()

    def has_run_three_allocations():
        incarnations.update(entry["incarnation"] for entry in job.find_processes("worker", rank=5))
        return len(incarnations) >= 3

    wait_until(has_run_three_allocations)
    rehearsal.finish_job()


def test_writer_of_a_lost_host_ends_in_allocations_shorter_than_the_fence_timeout(rehearsal, workspace):
    fcntl.flock(rehearsal.gate, fcntl.LOCK_EX)
    site = {"name": "home", "emulate_hosts": {"cores": 1}, "emulate_batch": {"time_limit": "12s"}}
    depth_path = workspace.directory / "depth"
    script = f"exec > {depth_path}; flock --shared {rehearsal.gate.name} echo {{row}}"
    rehearsal.job = workspace.start_job(
        *["sh", "-c", script],
        configuration=workspace.write_configuration([site]),
        options=["--table", workspace.write_file("rows.csv", "row\n7\n")],
    )
    wait_until(depth_path.exists)
    rehearsal.kill_hosts(role="host", duration="1s")
    rehearsal.open_gate()
    rehearsal.job.wait_for_exit(timeout=2 * DEFAULT_TIMEOUT)
    assert depth_path.read_text() == "7\n"


@pytest.mark.parametrize("batch", [None, BATCH])
def test_job_ends_in_the_output_directory_although_the_masters_host_never_returns(rehearsal, batch):
    job = rehearsal.start_job(batch)
    master_host = job.get_status()["master_host"]
    assert rehearsal.kill_hosts(role="master_host") == [master_host]
    job.wait_for_status(lambda status: status["master_host"].startswith("home-login"))
    rehearsal.finish_job()


def test_master_moves_twice_and_a_disk_is_erased(rehearsal):
    job = rehearsal.start_job()
    rehearsal.kill_hosts(role="master_host", duration="8s")
    status = job.wait_for_status(
        lambda status: status["takeover"]["is_available"] and status["state"] == "running"
    )
    assert rehearsal.kill_hosts(role="master_host", duration="8s", erase=True) == [status["master_host"]]
    rehearsal.finish_job()


@pytest.mark.parametrize(("site", "erases"), [("away", False), ("away", True), ("home", False)])
@pytest.mark.parametrize("batch", [None, BATCH])
def test_site_returns(rehearsal, site, erases, batch):
    rehearsal.start_job(batch)
    hosts = rehearsal.kill_hosts(role="site", site=site, duration="5s", erase=erases)
    assert {f"{site}-0", f"{site}-1", f"{site}-login0", f"{site}-login2"} <= set(hosts)
    rehearsal.finish_job()


def test_cut_also_cuts_the_control_connections(rehearsal, workspace):
    job = rehearsal.start_job()
    command = ["emulated-shell", job.output_directory, "away-0", "exit 7"]
    workspace.run_metacomm(*command, expected_status=7)
    workspace.run_metacomm("testbed", "cut", "output", "away")
    assert "No route to host" in workspace.run_metacomm(*command, expected_status=255).stderr
    workspace.run_metacomm("testbed", "heal", "output", "away")
    workspace.run_metacomm(*command, expected_status=7)
    rehearsal.finish_job()


def test_interrupt_without_the_masters_host_stops_a_job_that_then_resumes(rehearsal, workspace):
    job = rehearsal.start_job()
    rehearsal.kill_hosts(role="master_host")
    job.wait_for_status(lambda status: status["master_host"].startswith("home-login"))
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(3)
    rehearsal.start_job()
    rehearsal.finish_job()


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"emulate_batch": BATCH, "workers": 1}, "emulate_batch: needs emulate_hosts"),
        ({"emulate_hosts": HOSTS, "workers": 1}, "workers: emulate_hosts determines this key"),
        ({"emulate_hosts": HOSTS, "emulate_batch": {"hosts_per_allocation": 3}}, "hosts_per_allocation"),
        ({"emulate_hosts": HOSTS, "launcher": "ssh", "hosts": ["a"]}, 'needs launcher = "local"'),
    ],
)
def test_invalid_emulation_is_refused(workspace, keys, message):
    configuration = workspace.write_configuration([{"name": "home"} | keys])
    assert message in workspace.run_job("true", configuration=configuration, expected_status=2).read_output()


def test_main_job_survives_expiring_allocations_and_lost_hosts(workspace, build_directory):
    example = SOURCE_DIRECTORY / "examples/flood_ensemble"
    program = [build_directory / "bin/flood_ensemble", "--members", "10000"]
    job = workspace.start_job(
        *program,
        *["--unit-seconds", "3"],
        configuration=example / "host_sites.toml",
        options=["--faults", example / "host_faults.toml"],
    )
    job.wait_for_exit(timeout=4 * DEFAULT_TIMEOUT)
    events = [json.loads(line) for line in (job.output_directory / "testbed/events.jsonl").open()]
    assert [event["role"] for event in events if event["action"] == "kill"] == ["host", "master_host"]
    logs = job.output_directory.glob("testbed/sites/legacy/*/logs/legacy@legacy-login0.log")
    assert "[allocation 0] exited" in next(logs).read_text()
    shutil.rmtree(job.output_directory / "testbed")
    job.verify_results()
    workspace.run_command(*program, "--verify", job.output_directory)
