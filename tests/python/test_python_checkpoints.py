"""metacomm.save_checkpoint and load_checkpoint."""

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
