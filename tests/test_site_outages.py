"""replica_sites on hosts that are reached with ssh, where the loss of the first site ends `metacomm run`."""

import fcntl
import re
import signal

import pytest
from harness import Job, wait_until
from simulated_hosts import HOSTS, ORIGIN, SimulatedHosts
from site_campaign import LONG_TIMEOUT, MEMBER, read_results

HOME, LEGACY, ARM = HOSTS[:3]
ROW_COUNT = 30
ATTEMPT_COUNT = 8


class SshSites(SimulatedHosts):
    """A table run whose units finish only while `gate` is not locked."""

    def __init__(self, workspace):
        self.gate = workspace.write_file("gate", "").open()
        fcntl.flock(self.gate, fcntl.LOCK_EX)
        keys = {"launcher": "ssh", "workers": 2, "ssh_command": [workspace.directory / "hosts/ssh"]}
        super().__init__(
            workspace,
            "ssh",
            [workspace.write_file("member.sh", MEMBER.replace("$GATE", self.gate.name), 0o755), "{row}"],
            ["--table", "rows.csv", "--input", "input{row}.txt", "--append"],
            {"name": "home", "hosts": [HOME], "workers": 2},
            [{"name": "legacy", "hosts": [LEGACY]} | keys, {"name": "arm", "hosts": [ARM]} | keys],
            replica_sites=["legacy", "arm"],
            site_takeover_timeout="3s",
            reissue_timeout="6s",
        )
        self.row_count = 0
        self.append_rows()

    def append_rows(self):
        for row in range(self.row_count, self.row_count + ROW_COUNT):
            self.workspace.write_file(f"input{row}.txt", f"input{row}")
        self.row_count += ROW_COUNT
        self.workspace.write_file("rows.csv", "row\n" + "".join(f"{row}\n" for row in range(self.row_count)))

    def restore_host(self, host):
        (self.workspace.directory / f"hosts/down-{host}").unlink()

    def observe_host(self, host):
        return Job(self.workspace, next(self.find_paths(host, "holders/*")), None)

    def wait_for_host_status(self, host, predicate):
        view = self.observe_host(host)
        return wait_until(
            lambda: (status := view.get_status()) and predicate(status) and status, LONG_TIMEOUT
        )

    def move_master(self, loses_disk=False):
        """Kills the first site, and returns the master's next host."""
        for host in (HOME, ORIGIN):
            self.kill_host(host, loses_disk)
        return self.wait_for_host_status(
            ARM, lambda status: status["master_host"] in (LEGACY, ARM) and status["state"] == "running"
        )["master_host"]

    def finish_job(self, job):
        self.gate.close()
        job.wait_for_exit(timeout=LONG_TIMEOUT)
        wait_until(lambda: not self.workspace.find_live_processes(), description="the exit of all processes")
        results = read_results(job)
        assert [result.split()[:2] for result in results.values()] == [
            [str(7 * row), f"input{row}"] for row in range(self.row_count)
        ]
        return results


@pytest.fixture
def sites(workspace):
    sites = SshSites(workspace)
    sites.start()
    sites.wait_for_takeover_availability(ORIGIN)
    return sites


def test_rows_are_appended_after_a_move(sites):
    host = sites.move_master(loses_disk=True)
    sites.append_rows()
    appending_job = sites.start_command(host, sites.observe_host(host).output_directory)
    appending_job.wait_for_status(lambda status: status["unit_count"] == sites.row_count)
    sites.gate.close()
    appending_job.wait_for_exit()
    sites.restore_host(HOME)
    sites.finish_job(sites.start_command(ORIGIN))


def test_command_that_joins_the_job_does_not_end_it_while_another_site_is_down(sites):
    sites.kill_host(ARM)
    sites.kill_host(ORIGIN)
    attempts = sites.workspace.write_file("attempts", "")
    ssh = sites.workspace.directory / "hosts/ssh"
    counter = f'case "$*" in *{ARM}*agent*) echo >> {attempts};; esac\n'
    sites.workspace.write_file(
        "hosts/next_ssh", ssh.read_text().replace("\n", "\n" + counter, 1), 0o755
    ).rename(ssh)
    job = sites.start_command(ORIGIN)
    # More than the attempts after which a launch ends.
    wait_until(
        lambda: attempts.stat().st_size > ATTEMPT_COUNT or job.process.poll() is not None, LONG_TIMEOUT
    )
    sites.restore_host(ARM)
    sites.finish_job(job)


def test_replica_sites_that_have_the_only_results_are_not_removed(sites):
    view = sites.observe_host(sites.move_master())
    fcntl.flock(sites.gate, fcntl.LOCK_UN)
    wait_until(lambda: view.get_status()["exit_status"] == 0, LONG_TIMEOUT)
    saved_results = read_results(view)
    text = sites.configuration.read_text()
    first_site = text[: text.index('[[site]]\nname = "legacy"')]
    sites.configuration.write_text(re.sub("(?m)^(replica_sites|site_takeover_timeout).*", "", first_site))
    sites.restore_host(HOME)
    job = sites.start_command(ORIGIN)
    job.wait_for_exit(2)
    assert "the replicas of site arm and site legacy may have saved results" in job.read_output()
    sites.configuration.write_text(text)
    assert sites.finish_job(sites.start_command(ORIGIN)) == saved_results


def test_job_resumes_without_a_site_that_is_down_and_gets_it_back(sites):
    def cancel_job():
        job = sites.get_job(ORIGIN)
        sites.workspace.run_metacomm("cancel", job.output_directory)
        job.wait_for_exit(3)

    sites.kill_host(ARM)
    cancel_job()
    text = sites.configuration.read_text()
    sites.configuration.write_text(text[: text.rindex("[[site]]")].replace(', "arm"', ""))
    sites.gate.close()
    saved_results = sites.finish_job(sites.start_command(ORIGIN))
    sites.configuration.write_text(text)
    sites.restore_host(ARM)
    sites.append_rows()
    assert sites.finish_job(sites.start_command(ORIGIN)).items() >= saved_results.items()


def recover_without_site(sites):
    """A resume waits for the site that is down, and names the remedy."""
    job = sites.start_command(ORIGIN)
    job.wait_for_status(lambda status: "metacomm recover" in status["message"], LONG_TIMEOUT)
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(3, LONG_TIMEOUT)
    sites.workspace.run_metacomm("recover", job.output_directory, timeout=LONG_TIMEOUT)


def test_job_starts_while_one_site_is_down_and_resumes_after_recover(workspace):
    sites = SshSites(workspace)
    workspace.write_file(f"hosts/down-{ARM}", "")
    job = sites.start_command(ORIGIN)
    job.wait_for_status(lambda status: status["running_units"], LONG_TIMEOUT)
    workspace.run_metacomm("cancel", job.output_directory, timeout=LONG_TIMEOUT)
    job.wait_for_exit(3, LONG_TIMEOUT)
    sites.restore_host(ARM)
    sites.start_command(ORIGIN)
    sites.wait_for_takeover_availability(ORIGIN)
    workspace.run_metacomm("cancel", job.output_directory, timeout=LONG_TIMEOUT)
    sites.get_job(ORIGIN).wait_for_exit(3, LONG_TIMEOUT)
    workspace.write_file(f"hosts/down-{LEGACY}", "")
    recover_without_site(sites)
    saved_results = sites.finish_job(sites.start_command(ORIGIN))
    sites.restore_host(LEGACY)
    sites.append_rows()
    assert sites.finish_job(sites.start_command(ORIGIN)).items() >= saved_results.items()


def test_resume_after_a_crash_needs_recover_while_one_site_is_down(sites):
    for host in (ARM, LEGACY, HOME, ORIGIN):
        sites.kill_host(host)
    for host in (HOME, LEGACY):
        sites.restore_host(host)
    recover_without_site(sites)
    sites.finish_job(sites.start_command(ORIGIN))
