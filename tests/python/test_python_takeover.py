"""A Python run outlives the host of its script."""

import ast
import signal
import time

import pytest
from harness import DEFAULT_TIMEOUT, wait_until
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
                try:
                    values = pool.map(double, items)
                except metacomm.RefusedError:
                    open(os.path.dirname(sys.argv[1]) + "/refused", "w").close()
                    raise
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


LEGACY_PREAMBLE = """
import enum, metacomm._library

if not os.path.exists("is_upgraded"):
    send_request = metacomm._library.Client.send_request
    metacomm._library.Client.send_request = lambda client, name, *parts, **fields: (
        (True, b"") if name == "has_legacy_digests" else send_request(client, name, *parts, **fields)
    )

# The digests of release 0.3.0 lack the attribute.
Soil = enum.Enum("Soil", "CLAY")
Soil.CLAY.factor = 2
"""


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("interface", ["map", "pool"])
def test_run_with_legacy_digests_resumes_on_an_empty_disk(workspace, python, interface, is_stopped):
    workspace.environment["METACOMM_POOL_IDLE_SECONDS"] = "3"
    script = HeldScript(workspace, python, interface)
    text = script.command[1].read_text().replace("return 2 * x", "return Soil.CLAY.factor * x")
    script.command[1].write_text(text.replace("import signal\n", LEGACY_PREAMBLE))
    script.start()
    script.wait_for_held_unit()
    script.lose_origin()
    workspace.write_file("is_upgraded", "")
    if is_stopped:
        script.hold_path.unlink()
        wait_until(lambda: not any(map(script.hosts.find_processes, HOSTS)), timeout=90)

    process = script.start()
    if not is_stopped:
        wait_until((script.hosts.get_output_directory(ORIGIN) / "log/commit").exists)
        script.hold_path.unlink()
    assert process.wait(60) == 0, process.log_path.read_text()
    assert process.log_path.read_text() == "correct values\n"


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
        wait_until((script.hosts.get_output_directory(ORIGIN).parent / "refused").exists)
        script.hold_path.unlink()
    assert process.wait(60) == 1
    assert "had another input at index 0" in process.log_path.read_text()

    process = script.start()
    script.hold_path.unlink(missing_ok=True)
    assert process.wait(60) == 0, process.log_path.read_text()
    assert process.log_path.read_text() == "correct values\n"


def test_script_with_other_inputs_does_not_replace_the_call_of_a_lost_directory(workspace, python):
    script = HeldScript(workspace, python, "map")
    script.start()
    script.wait_for_held_unit()
    (call_path,) = script.hosts.get_output_directory(ORIGIN).glob("calls/*.call")
    original_call = call_path.read_bytes()
    script.lose_origin()
    # No master can then send its call.
    script.hold_path.unlink()
    wait_until(lambda: not script.hosts.find_processes(*HOSTS))

    # The first attempt leaves the run's id, but no log.
    for _ in range(2):
        process = script.start(first_item=1100)
        assert process.wait(DEFAULT_TIMEOUT) == 1
        assert "had another input at index 0" in process.log_path.read_text()
        assert call_path.read_bytes() == original_call
    process = script.start()
    assert process.wait(DEFAULT_TIMEOUT) == 0, process.log_path.read_text()
    assert process.log_path.read_text() == "correct values\n"


@pytest.mark.parametrize("has_live_master", [False, True])
def test_script_that_finds_every_result_in_its_own_log_ends_the_run(workspace, python, has_live_master):
    script = HeldScript(workspace, python, "pool")
    # The last call has then been made, and the script waits inside the pool.
    path = script.command[1]
    last_line = "assert pool.map(double, [1, 2]) == [2, 4]"
    path.write_text(path.read_text().replace(last_line, f"{last_line}; double(100)"))
    script.start(first_item=200)
    script.hosts.wait_for_takeover_availability(ORIGIN)
    script.hosts.wait_for_status(ORIGIN, lambda status: status["saved_count"] == 52)
    if has_live_master:
        script.hosts.kill_host(ORIGIN)
        script.hosts.wait_for_takeover_availability(HOSTS[-1], [ORIGIN])
    else:
        for change_host in (script.hosts.freeze_host, script.hosts.kill_host):
            for host in {ORIGIN, *HOSTS}:
                change_host(host)
        for host in HOSTS:
            script.hosts.thaw_host(host)
    script.hold_path.unlink()
    process = script.start(first_item=200)
    assert process.wait(60) == 0, process.log_path.read_text()
    if has_live_master:
        script.hosts.wait_for_status(HOSTS[-1], lambda status: status["exit_status"] == 0)
        wait_until(lambda: not workspace.find_live_processes(), description="the exit of all processes")
    else:
        assert script.hosts.get_status(ORIGIN)["exit_status"] == 0


def test_submitted_calls_outlive_the_host_of_the_script(workspace, python):
    hosts, hold_path = SimulatedHosts(workspace, "ssh", []), workspace.write_file("hold", "")
    script = f"""
        def stamp(index):
            while index >= 5 and os.path.exists("{hold_path}"):
                time.sleep(0.05)
            return index, time.time_ns()

        with metacomm.Pool(output=sys.argv[1], config="{hosts.configuration}") as pool:
            for index in range(60):
                pool.submit(stamp, index)
            for future in pool.as_completed():
                print(future.result(), flush=True)
    """
    command = [python, write_script(workspace, script), hosts.get_output_directory(ORIGIN)]

    def start_script():
        hosts.get_disk(ORIGIN).mkdir(exist_ok=True)
        hosts.thaw_host(ORIGIN)
        return workspace.start_command(*command, environment={HOST_VARIABLE: ORIGIN})

    lost_process = start_script()
    hosts.wait_for_takeover_availability(ORIGIN)
    hosts.wait_for_status(ORIGIN, lambda status: (status["unit_count"], status["saved_count"]) == (60, 5))
    hosts.kill_host(ORIGIN, loses_disk=True)
    hold_path.unlink()
    hosts.wait_for_status(HOSTS[-1], lambda status: status["saved_count"] == 60)
    end_time = time.time_ns()
    process = start_script()
    assert process.wait(60) == 0, process.log_path.read_text()
    assert process.log_path.read_text().startswith(lost_process.log_path.read_text())
    indices, stamps = zip(*map(ast.literal_eval, process.log_path.read_text().splitlines()), strict=True)
    assert sorted(indices) == [*range(60)] and max(stamps) < end_time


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


CALL_FILE_PATTERN = "hosts/*/.metacomm/*/holders/*/calls/*.call"


def test_status_says_that_the_holders_cannot_store_added_rows(workspace, python):
    hosts = SimulatedHosts(workspace, "ssh", [])
    script = f"""
        table = dict(seconds=[600] * int(sys.argv[2]))
        options = dict(output=sys.argv[1], config="{hosts.configuration}")
        metacomm.map(lambda seconds: time.sleep(seconds), table, **options)
    """
    hosts.get_disk(ORIGIN).mkdir()
    command = [python, write_script(workspace, script), hosts.get_output_directory(ORIGIN)]
    workspace.start_command(*command, 1, environment={HOST_VARIABLE: ORIGIN})
    hosts.wait_for_takeover_availability(ORIGIN)
    wait_until(lambda: len(list(workspace.directory.glob(CALL_FILE_PATTERN))) == len(HOSTS))
    paths = list(workspace.directory.glob(CALL_FILE_PATTERN))
    for path in paths:
        path.unlink()
        path.mkdir()
    workspace.start_command(*command, 2, environment={HOST_VARIABLE: ORIGIN})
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
