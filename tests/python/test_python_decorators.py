"""The settings of a module's decorators reach the workers. Their caches, flags and counters do not."""

import pytest

CLOSURE = """
import dataclasses, functools, os, time
import numpy

@dataclasses.dataclass
class Limits:
    maximum: int = 1000
    process_id: int = 0

    def prepare_process(self):
        self.process_id = self.process_id or os.getpid()

    __enter__ = prepare_process

    def __exit__(self, *error):
        self.end_time = time.time()

LIMITS = Limits()

def limit_result(function, limits=LIMITS):
    {}

    @functools.wraps(function)
    def wrapper(rain):
        {}
        return min(function(rain), int(maximum))

    def set_maximum(value):
        {}

    wrapper.set_maximum = set_maximum
    return wrapper
"""
CLASS = """
import functools, os

class limit_result:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.function, self.maximum, self.process_id = function, 1000, 0

    def __call__(self, rain):
        self.process_id = self.process_id or os.getpid()
        assert self.process_id == os.getpid()
        return min(self.function(rain), self.maximum)

    def set_maximum(self, value):
        self.maximum = value
"""
DECORATORS = {
    "list": CLOSURE.format("state = [1000]", "maximum = state[0]", "state[0] = value"),
    "array": CLOSURE.format("state = numpy.array([1000])", "maximum = state.max()", "state.fill(value)"),
    "tuple": CLOSURE.format("state = 0, 1000", "maximum = state[1]", "nonlocal state; state = 0, value"),
    "default": CLOSURE.format(
        "state = None", "nonlocal state; maximum = state = state or 1000", "nonlocal state; state = value"
    ),
    "dict_with_flag": CLOSURE.format(
        "state = {'maximum': 1000, 'id': 0}; start = {'time': time.time()}",
        "state['id'] = state['id'] or os.getpid(); assert start and state['id'] == os.getpid(); "
        "maximum = state['maximum']",
        "state.update(maximum=value)",
    ),
    "instance_with_flag": CLOSURE.format(
        "state = Limits()",
        "state.prepare_process(); assert state.process_id == os.getpid(); maximum = state.maximum",
        "state.maximum = value",
    ),
    "timer": CLOSURE.format(
        "state = Limits(process_id=1)", "with state: maximum = state.maximum", "state.maximum = value"
    ),
    "module_variable": CLOSURE.format("pass", "maximum = limits.maximum", "LIMITS.maximum = value"),
    "attribute": CLOSURE.format(
        "function.maximum = 1000", "maximum = wrapper.maximum", "wrapper.maximum = value"
    ),
    "class": CLASS,
}
SCRIPT = """
    import basin
    basin.simulate.set_maximum(int(sys.argv[1]))
    basin.simulate(1)
    results = metacomm.map(lambda rain: basin.simulate(rain), {"rain": [1, 3]}, output="output", workers=1)
    print(results["value"][:].tolist())
"""


@pytest.mark.parametrize("kind", DECORATORS)
def test_setting_of_a_decorator_reaches_the_workers(workspace, run_script, kind):
    workspace.write_file(
        "basin.py", DECORATORS[kind] + "\n@limit_result\ndef simulate(rain):\n    return 10 * rain\n"
    )
    assert [run_script(SCRIPT, 25).stdout for _ in range(2)] == ["[10, 25]\n"] * 2
    assert "variable basin.simulate" in run_script(SCRIPT, 26, expected_status=1).stderr
