"""A Python run outlives the host of its script."""

import signal

import pytest
from harness import wait_until
from python_scripts import write_script
from simulated_hosts import HOST_VARIABLE, HOSTS, ORIGIN, SimulatedHosts

SCRIPT = """
    import signal

    def double(x):
        while x % 1000 == 100 and os.path.exists("{hold_path}"):
            time.sleep(0.05)
        return 2 * x

    if __name__ == "__main__":
        options = dict(output=sys.argv[1], config="{configuration}", progress=False)
        items = list(range(int(sys.argv[3]), int(sys.argv[3]) + 40))
        if sys.argv[2] == "map":
            values = list(metacomm.map(double, dict(x=items), **options)["value"])
        else:
            with metacomm.Pool(**options) as pool:
                assert pool.map(double, range(10)) == list(range(0, 20, 2))
                values = pool.map(double, items)
                if sys.argv[2] == "idle_pool":
                    signal.pause()
                assert pool.map(double, [1, 2]) == [2, 4]
        print("correct" if values == [2 * x for x in items] else "incorrect", "values")
"""


class HeldScript:
    """A script whose call of `interface` waits for the removal of hold_path."""

    def __init__(self, workspace, python, interface):
        self.workspace = workspace
        self.hosts = SimulatedHosts(workspace, "ssh", [])
        self.hold_path = workspace.write_file("hold", "")
        text = SCRIPT.format(hold_path=self.hold_path, configuration=self.hosts.configuration)
        self.command = [
            python,
            write_script(workspace, text),
            self.hosts.get_output_directory(ORIGIN),
            interface,
        ]
        self.unit_count = 40 if interface == "map" else 50

    def start(self, first_item=100):
        self.hosts.get_disk(ORIGIN).mkdir(exist_ok=True)
        self.hosts.thaw_host(ORIGIN)
        return self.workspace.start_command(*self.command, first_item, environment={HOST_VARIABLE: ORIGIN})

    def wait_for_held_unit(self):
        self.hosts.wait_for_takeover_availability(ORIGIN)
        self.hosts.wait_for_status(HOSTS[-1], lambda status: status["saved_count"] == self.unit_count - 1)

    def lose_origin(self):
        self.hosts.kill_host(ORIGIN, loses_disk=True)
        self.hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])


def test_map_ends_on_another_host(workspace, python):
    script = HeldScript(workspace, python, "map")
    script.start()
    script.hosts.wait_for_takeover_availability(ORIGIN)
    script.lose_origin()
    script.hold_path.unlink()
    script.hosts.wait_for_status(HOSTS[-1], lambda status: status["exit_status"] == 0)
    rows = script.hosts.get_job(HOSTS[-1]).export_rows()
    assert [(int(row["x"]), int(row["value"])) for row in rows] == [(x, 2 * x) for x in range(100, 140)]


@pytest.mark.parametrize("interface", ["map", "pool"])
def test_script_resumes_on_an_empty_disk_only_with_its_original_inputs(workspace, python, interface):
    script = HeldScript(workspace, python, interface)
    script.start()
    script.wait_for_held_unit()
    script.lose_origin()

    process = script.start(first_item=1100)
    if interface == "pool":
        # Leaving the pool waits for the master's call.
        wait_until((script.hosts.get_output_directory(ORIGIN) / "calls/closed").exists)
        script.hold_path.unlink()
    assert process.wait(60) == 1
    assert "had another input at index 0" in process.log_path.read_text()

    process = script.start()
    script.hold_path.unlink(missing_ok=True)
    assert process.wait(60) == 0, process.log_path.read_text()
    assert process.log_path.read_text() == "correct values\n"


def lose_call_with_origin(workspace, python):
    """As if the origin had been lost before it had sent the call of the held unit."""
    script = HeldScript(workspace, python, "pool")
    script.start()
    script.wait_for_held_unit()
    name = f"{10:016x}.call"
    wait_until(lambda: len(list(workspace.directory.rglob(f"holders/*/calls/{name}"))) == len(HOSTS))
    script.hosts.freeze_host(ORIGIN)
    for path in list(workspace.directory.rglob(name)):
        path.unlink()
    script.lose_origin()
    script.hold_path.unlink()
    return script


def test_script_repeats_a_call_that_only_the_log_has(workspace, python):
    process = lose_call_with_origin(workspace, python).start()
    assert process.wait(60) == 0, process.log_path.read_text()
    assert process.log_path.read_text() == "correct values\n"


def test_other_inputs_for_a_call_that_only_the_log_has_are_refused(workspace, python):
    process = lose_call_with_origin(workspace, python).start(first_item=2200)
    assert process.wait(180) == 1
    assert "had another input at index 0" in process.log_path.read_text()


@pytest.mark.parametrize("frozen_part", ["host", "master"])
def test_pool_goes_on_after_a_freeze(workspace, python, frozen_part):
    script = HeldScript(workspace, python, "pool")
    process = script.start()
    script.wait_for_held_unit()
    if frozen_part == "host":
        script.hosts.freeze_host(ORIGIN)
    else:
        script.hosts.get_job(ORIGIN).signal_process("master", signal.SIGSTOP)
    script.hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    if frozen_part == "host":
        script.hosts.thaw_host(ORIGIN)
    script.hold_path.unlink()
    assert process.wait(60) == 0, process.log_path.read_text()
    assert process.log_path.read_text() == "correct values\n"


def test_status_says_that_the_holders_cannot_store_a_call(workspace, python):
    hosts = SimulatedHosts(workspace, "ssh", [])
    script = f"""
        with metacomm.Pool(output=sys.argv[1], config="{hosts.configuration}") as pool:
            pool.map(abs, [1])
            while not os.path.exists("blocked"):
                time.sleep(0.05)
            pool.map(abs, [2])
            time.sleep(600)
    """
    hosts.get_disk(ORIGIN).mkdir()
    command = [python, write_script(workspace, script), hosts.get_output_directory(ORIGIN)]
    workspace.start_command(*command, environment={HOST_VARIABLE: ORIGIN})
    hosts.wait_for_takeover_availability(ORIGIN)
    wait_until(lambda: len(list(workspace.directory.rglob("holders/*/calls"))) == len(HOSTS))
    paths = [directory / f"{1:016x}.call" for directory in workspace.directory.rglob("holders/*/calls")]
    for path in paths:
        path.mkdir()
    workspace.write_file("blocked", "")
    status = hosts.wait_for_status(
        ORIGIN, lambda status: "could not be stored" in status["takeover"]["reason"]
    )
    assert not status["takeover"]["is_available"]
    for path in paths:
        path.rmdir()
    hosts.wait_for_takeover_availability(ORIGIN)


@pytest.mark.parametrize("fault", ["host", "script", "master"])
def test_idle_pool_is_complete_only_if_its_script_is_alive(workspace, python, fault):
    workspace.environment["METACOMM_POOL_IDLE_SECONDS"] = "2"
    script = HeldScript(workspace, python, "idle_pool")
    process = script.start()
    script.wait_for_held_unit()
    if fault == "host":
        script.lose_origin()
    elif fault == "script":
        process.kill()
    else:
        script.hosts.get_job(ORIGIN).signal_process("master", signal.SIGSTOP)
        script.hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    script.hold_path.unlink()
    status = script.hosts.wait_for_status(HOSTS[-1], lambda status: status["exit_status"] is not None)
    expected = ("complete", 0) if fault == "master" else ("interrupted", 3)
    assert (status["state"], status["exit_status"], status["saved_count"]) == (*expected, script.unit_count)
    assert ("has not closed its Pool" in status["message"]) == (fault != "master")
