"""metacomm.save_checkpoint and load_checkpoint."""

import pytest
from checkpoint_support import wait_for_checkpoint, write_configuration
from harness import Job
from python_scripts import write_script

SCRIPT = """
import dataclasses

@dataclasses.dataclass
class State:
    depths: numpy.ndarray
    step: int = 0

def simulate(x, hold_path):
    state = metacomm.load_checkpoint() or State(numpy.zeros(1000))
    loaded_step = state.step
    while loaded_step == 0 and os.path.exists(hold_path):
        time.sleep(0.01)
        state = State(state.depths + x, state.step + 1)
        metacomm.save_checkpoint(state)
    assert isinstance(state, State) and (state.depths == x * state.step).all()
    return loaded_step

assert simulate(1, "missing") == 0
table = {"x": [2], "hold_path": ["hold"]}
assert metacomm.map(simulate, table, output="output", config=sys.argv[1])["value"][0] > 0
"""


def test_function_continues_from_its_checkpoint(workspace, python):
    workspace.write_file("hold", "")
    script_path = write_script(workspace, SCRIPT)
    process = workspace.start_command(python, script_path, write_configuration(workspace))
    job = Job(workspace, workspace.directory / "output", process)
    wait_for_checkpoint(workspace)
    job.kill_process("worker")
    job.wait_for_exit()


CACHE_SCRIPT = """
import decimal

cache = {{}}

def configure_library():
    decimal.getcontext().prec = 1
    return 1

def read_rain(day):
    {statement}
    return float(numpy.sum(cache[0]))

def simulate(hold_path):
    state = metacomm.load_checkpoint() or {{"day": 0, "total": 0, "get_rain": lambda day: read_rain(day)}}
    {setup}
    first_day = state["day"]
    for state["day"] in range(first_day + 1, 5):
        state["total"] += state["get_rain"](state["day"]) * decimal.getcontext().prec
        while state["day"] == 2 and os.path.isdir(hold_path) and not os.path.isdir("has_saved"):
            time.sleep(0.01)
            metacomm.save_checkpoint(state)
            if os.path.isdir("may_die"):
                os.mkdir("has_saved")
                os.kill(os.getpid(), 9)
    if first_day:
        os.mkdir("has_continued")
    return state["total"]

options = dict(output="output", config=sys.argv[1], per_process=sys.argv[2:])
assert metacomm.map(simulate, {{"hold_path": ["."]}}, **options)["value"][0] == simulate("missing")
"""


CACHE_CHANGES = {
    "cache": ("cache.setdefault(0, numpy.full(2, 5))", ""),
    "setup_in_helper": ("cache[0] = cache.get(0) or configure_library()", ""),
    "setup_in_unit": ("pass", "cache[0] = cache.get(0) or configure_library()"),
    "first_day": ("cache.setdefault(0, numpy.full(2, day))", ""),
    "accumulator": ("cache[0] = cache.get(0, 0) + day", ""),
}


def write_cache_script(workspace, change):
    statement, setup = CACHE_CHANGES[change]
    return write_script(workspace, CACHE_SCRIPT.format(statement=statement, setup=setup))


@pytest.mark.parametrize("change", CACHE_CHANGES)
def test_checkpoint_whose_function_uses_a_changed_dict_is_refused(workspace, python, change):
    command = python, write_cache_script(workspace, change), write_configuration(workspace)
    errors = workspace.run_command(*command, expected_status=1).stderr
    assert "a function in the checkpoint reads cache, which the unit has changed" in errors


@pytest.mark.parametrize("change", ["cache", "setup_in_helper", "setup_in_unit"])
def test_checkpoint_whose_function_uses_a_declared_cache_is_continued(workspace, python, change):
    script_path = write_cache_script(workspace, change)
    process = workspace.start_command(python, script_path, write_configuration(workspace), "cache")
    wait_for_checkpoint(workspace)
    (workspace.directory / "may_die").mkdir()
    Job(workspace, workspace.directory / "output", process).wait_for_exit()
    assert (workspace.directory / "has_continued").exists()
