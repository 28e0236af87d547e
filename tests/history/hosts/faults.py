"""Faults of whole hosts, as context managers. None loses more than the documentation allows at one time.

Each takes the scenario and a host. A host that was killed is back, with its command, after the block.
"""

import contextlib
import shutil
import signal
import subprocess
import time

from simulated_hosts import send_signals


@contextlib.contextmanager
def freeze(_, host):
    host.freeze()
    yield
    host.thaw()


@contextlib.contextmanager
def reboot(scenario, host):
    scenario.kill_host(host)
    scenario.rebooted_hosts.add(host)
    yield
    scenario.boot_host(host)


@contextlib.contextmanager
def shut_down(scenario, host):
    scenario.commands.pop(host, None)
    host.set_flag("down", True)
    send_signals(host.find_processes(), signal.SIGTERM)
    time.sleep(1)
    with reboot(scenario, host):
        yield


@contextlib.contextmanager
def replace_disk(scenario, host):
    with reboot(scenario, host):
        host.remove_files()
        scenario.emptied_hosts.add(host)
        yield


@contextlib.contextmanager
def roll_back_disk(scenario, host):
    snapshot = host.disk.with_name("snapshot")
    with freeze(scenario, host):
        subprocess.run(["cp", "--archive", host.disk, snapshot], check=True)
    scenario.wait_for_progress()
    with reboot(scenario, host):
        host.remove_files()
        for path in list(snapshot.glob("*/*")):
            path.rename(host.disk / path.relative_to(snapshot))
        shutil.rmtree(snapshot)
        yield


@contextlib.contextmanager
def remove_files(scenario, host):
    """A scratch cleaner does this while the processes run. They may exit, so the host is then rebooted."""
    scenario.commands.pop(host, None)
    with freeze(scenario, host):
        host.remove_files()
    yield
    with reboot(scenario, host):
        pass


@contextlib.contextmanager
def hang_disk(_, host):
    host.set_flag("hung", True)
    yield
    host.set_flag("hung", False)


@contextlib.contextmanager
def cut_paths(paths):
    for source, destination in paths:
        source.set_cut(destination, True)
    yield
    for source, destination in paths:
        source.set_cut(destination, False)


def cut_off(scenario, host):
    others = [other for other in scenario.hosts if other is not host]
    return cut_paths([(host, other) for other in others] + [(other, host) for other in others])


def cut_one_way(scenario, host):
    step = scenario.generator.choice([1, -1])
    return cut_paths([(host, other)[::step] for other in scenario.hosts if other is not host])


def cut_one_pair(scenario, host):
    other = scenario.generator.choice([other for other in scenario.hosts[1:] if other is not host])
    return cut_paths([(host, other), (other, host)])


@contextlib.contextmanager
def reboot_two_hosts(scenario, host):
    """The job may stall while both are down, so they are back before the block."""
    other = scenario.generator.choice([other for other in scenario.hosts[1:] if other is not host])
    other.freeze()
    with reboot(scenario, host), reboot(scenario, other):
        time.sleep(scenario.generator.uniform(0, 3))
    yield


@contextlib.contextmanager
def lose_gateway_hosts(scenario, _):
    first, second = scenario.generator.sample(scenario.hosts[1:3], 2)
    with reboot(scenario, first):
        scenario.wait_for_recovery()
        with reboot(scenario, second):
            yield


@contextlib.contextmanager
def lose_power(scenario, _):
    """Of every host."""
    scenario.restart_all_hosts()
    yield


@contextlib.contextmanager
def cancel_and_resume(scenario, _):
    if scenario.send_command("cancel"):
        scenario.wait_until(lambda: scenario.commands[scenario.origin].poll() is not None, "the cancellation")
    scenario.restart_all_hosts()
    yield


@contextlib.contextmanager
def replace_two_voters(scenario, _):
    """Spares replace them in turn. They return with empty disks after every host has lost power."""
    for _ in range(2):
        if status := scenario.wait_for_recovery():
            holders = status["takeover"]["holders"][1:]
            addresses = [holder["host"] for holder in holders if holder["role"] in ("master", "voter")]
            host = scenario.get_host(scenario.generator.choice(addresses))
            scenario.kill_host(host)
            host.remove_files()
    scenario.wait_for_recovery()
    scenario.restart_all_hosts()
    yield


@contextlib.contextmanager
def move_master(scenario, host):
    with freeze(scenario, host):
        scenario.wait_for_status(lambda status: status["master_host"] != host.address, "a takeover")
        yield


@contextlib.contextmanager
def add_host(scenario, _):
    scenario.restart_all_hosts(scenario.add_host)
    yield


@contextlib.contextmanager
def remove_site(scenario, _):
    scenario.restart_all_hosts(scenario.remove_second_site)
    yield


@contextlib.contextmanager
def steer_copy(scenario, _):
    """The commands are not recorded, so the checks take any effect on the job for a violation."""
    origin, copy = scenario.origin, scenario.output_directory.with_name(f"copy-{scenario.command_count}")
    with freeze(scenario, origin):
        origin.run_command("cp", "--archive", scenario.output_directory, copy)
    for name, *arguments in (["retry", "--units", "0-9", "--yes"], ["limit", "10"], ["pause"], ["cancel"]):
        is_refused = name == "limit" and scenario.workload.round_count > 1
        origin.run_metacomm(name, copy, *arguments, expected_status=2 if is_refused else 0)
    yield


def extend_until_end(fault):
    @contextlib.contextmanager
    def inject_fault(scenario, host):
        with fault(scenario, host):
            yield
            scenario.wait_for_end_without(host)

    inject_fault.__name__ = f"{fault.__name__}_until_end"
    return inject_fault


cut_off_until_end = extend_until_end(cut_off)
reboot_until_end = extend_until_end(reboot)
replace_disk_until_end = extend_until_end(replace_disk)

# These also suit the end of a run, and the host of the output directory.
TRANSIENT_FAULTS = [freeze, reboot, hang_disk, cut_off, cut_one_way, cut_one_pair]
ORIGIN_FAULTS = [*TRANSIENT_FAULTS, replace_disk, roll_back_disk, reboot_two_hosts]
ALL_FAULTS = [*ORIGIN_FAULTS, shut_down, remove_files, lose_gateway_hosts]
# Only an ensemble can be resumed.
STOPS = [lose_power, cancel_and_resume, replace_two_voters]
