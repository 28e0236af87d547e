"""The wheel in a conda environment with a later Python than the system's, and without cloudpickle."""

import os
from pathlib import Path

import pytest
from python_scripts import install_wheel

CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
LATEST_PYTHON = CACHE_DIRECTORY / "metacomm/latest-python/bin/python"
SCRIPT = """
import abc, dataclasses, enum, functools, typing
import metacomm, numpy

class Soil(enum.Enum):
    CLAY = 2

class Point(typing.NamedTuple):
    x: float

class Routing(abc.ABC):
    length: float

    @abc.abstractmethod
    def route(self, flow: float) -> float: ...

@dataclasses.dataclass
class Reach(Routing):
    length: float

    def route(self, flow: float) -> float:
        return flow * self.length

@functools.cache
def get_factor() -> float:
    return Soil.CLAY.value * dataclasses.asdict(Reach(Point(1.5).x))["length"]

def simulate(flow: float) -> dict:
    import helper
    return {"flow": numpy.full(2, Reach(helper.LENGTH).route(flow) * get_factor())}

print(metacomm.map(simulate, {"flow": [1.0, 2.0]}, output="output", workers=1)["flow"][:, 1].tolist())
"""


@pytest.mark.skipif(not LATEST_PYTHON.exists(), reason="install_dependencies.sh needs micromamba for it")
def test_script_runs_and_resumes_with_the_latest_python(workspace):
    interpreter = install_wheel(workspace, "--system-site-packages", base_interpreter=LATEST_PYTHON)
    workspace.write_file("helper.py", "LENGTH = 10\n")
    for prefix in ("", "\n\n"):
        script = workspace.write_file("model.py", prefix + SCRIPT)
        assert workspace.run_command(interpreter, script).stdout == "[30.0, 60.0]\n"
