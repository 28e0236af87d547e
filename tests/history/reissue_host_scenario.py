"""Loses whole hosts, one at a time, under a master-worker program with [mpi_reissue]."""

import random

from harness import wait_until
from simulated_hosts import HOSTS, SimulatedHosts

from history.record import History, record_event
from history.scenarios import GENERATION_END_TAG, REISSUE_TABLE, REISSUE_TIMEOUT

FAULTS = ["freeze", "reboot", "empty_disk"]


def run_reissue_host_scenario(workspace, client, seed, declares_stop_tag=True):
    """Each fault hits a host with two workers, and perhaps a gateway. The job must go on without it."""
    generator = random.Random(seed)
    directory = workspace.directory / "history"
    directory.mkdir()
    hosts = SimulatedHosts(
        workspace,
        "ssh",
        [client, seed],
        site={"workers": 2 * len(HOSTS), "transport": generator.choice(["tcp", "shm"])},
        reissue_timeout=f"{REISSUE_TIMEOUT}s",
        mpi_reissue=REISSUE_TABLE | ({"stop_tags": [GENERATION_END_TAG]} if declares_stop_tag else {}),
    )

    def get_generation():
        return max((answer.generation for answer in History(directory).select("answer")), default=-1)

    def wait_for_whole_generation():
        """Every rank takes part in it."""
        generation = get_generation()
        wait_until(lambda: get_generation() >= generation + 2, description="a whole generation")

    record_event(directory, "scenario", reissue_timeout=REISSUE_TIMEOUT)
    job = hosts.start()
    wait_for_whole_generation()
    # One gateway's host is spared, since a killed host may not be back before the next fault.
    candidates = [generator.choice(HOSTS[:2]), *HOSTS[2:]]
    for fault, host in zip(generator.sample(FAULTS, 3), generator.sample(candidates, 3), strict=True):
        if fault == "freeze":
            hosts.freeze_host(host)
        else:
            hosts.kill_host(host, loses_disk=fault == "empty_disk")
        record_event(directory, "fault", action=fault, role="host", host=host)
        wait_for_whole_generation()
        # Its old or new processes then compete with those that have taken over its ranks.
        hosts.thaw_host(host)
        wait_for_whole_generation()
    workspace.write_file("stop", "")
    record_event(directory, "exit", exit_status=job.process.wait(180), output=job.read_output()[-2000:])
    return History(directory)
