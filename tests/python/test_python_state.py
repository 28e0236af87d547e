"""A function sees on a worker what it would in a serial loop, or is refused."""

import json
import textwrap
import time

import pytest
from python_scripts import RUN, write_script

SETTINGS = """
import argparse
parser = argparse.ArgumentParser()
parser.add_argument("--scale", type=int, required=True)
SCALE = parser.parse_args().scale
OFFSET = 0

class Reach:
    length = 1

def compute(x):
    return x * SCALE * Reach.length + OFFSET
"""


def test_module_variables_and_arguments_reach_the_workers(workspace, run_script):
    workspace.write_file("settings.py", SETTINGS)
    script = "import settings\nsettings.OFFSET, settings.Reach.length = 5, 100\noutput = 'output'\n"
    script += "def simulate(x):\n    return settings.compute(x)" + RUN
    assert run_script(script, "--scale", 3).stdout == "[305, 605]\n"
    assert run_script(script, "--scale", 3).stdout == "[305, 605]\n"
    assert "variable settings.SCALE" in run_script(script, "--scale", 4, expected_status=1).stderr


def test_reloaded_module_is_used(workspace, run_script):
    workspace.write_file("helper.py", "def simulate(x):\n    return 2 * x\n")
    script = "import helper, importlib\nsimulate, output = helper.simulate, 'first'" + RUN
    script += "open('helper.py', 'w').write('def simulate(x):\\n    return 1000 * x\\n')\n"
    script += "simulate, output = importlib.reload(helper).simulate, 'second'" + RUN
    assert run_script(script).stdout == "[2, 4]\n[1000, 2000]\n"


@pytest.mark.parametrize(
    ("definition", "expression", "expected_message"),
    [
        ("generator = numpy.random.default_rng(1)", "generator.random()", "global generator: the function"),
        ("import random\ndraws = {'a': random.Random(1).random}", "draws['a']()", "a random generator"),
        (
            "seeds = numpy.random.SeedSequence(1)",
            "seeds.spawn(1)[0].entropy",
            "calls spawn on a SeedSequence",
        ),
        ("import itertools\ncounter = itertools.count()", "next(counter)", "global counter: the function"),
        ("rain = iter([1, 2])", "next(rain)", "an iterator of the type list_iterator"),
        ("import importlib", "importlib.import_module('helper').VALUE", "add `import helper`"),
    ],
)
def test_state_that_cannot_travel_is_refused(workspace, run_script, definition, expression, expected_message):
    workspace.write_file("helper.py", "VALUE = 1\n")
    script = f"{definition}\noutput = 'output'\ndef simulate(x):\n    return {expression}" + RUN
    assert expected_message in run_script(script, expected_status=1).stderr


def test_seed_sequence_of_each_row_and_counter_of_a_module_are_accepted(workspace, run_script):
    workspace.write_file("helper.py", "import itertools\nnode_ids = itertools.count()\n")
    run_script("""
        import helper

        seeds = numpy.random.SeedSequence(1).spawn(2)

        def simulate(item):
            next(helper.node_ids)
            return numpy.random.default_rng(seeds[item].spawn(2)[1]).random()

        with metacomm.Pool(workers=1) as pool:
            assert pool.map(simulate, [0, 1]) == [simulate(0), simulate(1)]
    """)


def test_function_that_was_edited_after_its_import_is_refused(workspace, run_script):
    workspace.write_file("helper.py", "def simulate(x):\n    return 2 * x\ndef plot():\n    pass\n")
    script = "import helper\nsimulate, output = helper.simulate, 'first'\n"
    script += "open('helper.py', 'w').write('# Moved.\\ndef simulate(x):\\n    return 2 * x\\n')" + RUN
    script += (
        "open('helper.py', 'w').write('def simulate(x):\\n    return 100 * x\\n')\noutput = 'second'" + RUN
    )
    completed = run_script(script, expected_status=1)
    assert completed.stdout == "[2, 4]\n" and "helper.py was edited after" in completed.stderr


FUNCTION_STATE = """
import dataclasses, functools, types

MISSING, settings = object(), types.SimpleNamespace(rain=1)

class Reach:
    def __init__(self, length=1):
        self.length = length

@functools.cache
def get_factor(*, factor=1):
    return factor

def simulate(item, bound=settings, limit=MISSING, step=dataclasses.MISSING):
    assert step is dataclasses.MISSING
    return bound.rain, simulate.scale, get_factor(), Reach().length, limit is MISSING

simulate.scale = 1
"""


def test_defaults_and_attributes_of_functions_reach_the_workers(workspace, run_script):
    workspace.write_file("helper.py", FUNCTION_STATE)
    run_script("""
        import helper

        helper.settings.rain, helper.simulate.scale, SLOPE = 2, 3, 6
        helper.get_factor.__wrapped__.__kwdefaults__["factor"] = 4
        helper.Reach.__init__.__defaults__ = (5,)
        with metacomm.Pool(workers=1) as pool:
            assert pool.map(helper.simulate, [0]) == [(2, 3, 4, 5, True)]
            assert pool.map(lambda item: globals().get("SLOPE", 1), [0]) == [6]
    """)


def test_call_does_not_see_the_module_state_of_an_earlier_call(workspace, run_script):
    helper = """
import functools

@functools.cache
def read_rain():
    return int(open("rain").read())

def route(item):
    return item * globals().get("SCALE", 1) * read_rain()
"""
    workspace.write_file("helper.py", helper)
    workspace.write_file("rain", "1")
    run_script("""
        import helper

        simulate, route = lambda item: helper.route(item), helper.route
        with metacomm.Pool(workers=1) as pool:
            for change in [
                "", "open('rain', 'w').write('5')", "helper.route = abs", "helper.route = route",
                "helper.SCALE = 3", "del helper.SCALE",
            ]:
                exec(change)
                helper.read_rain.cache_clear()
                assert pool.map(simulate, [-1]) == [simulate(-1)], change
    """)


def test_arrays_keep_their_views_and_order(run_script):
    run_script("""
        grid = numpy.zeros(6).reshape(2, 3)
        outlet = grid[::-1, 1]
        terrain = numpy.asfortranarray(numpy.arange(6.0).reshape(2, 3))

        def simulate(item, terrain):
            grid[:] = item
            return outlet.copy(), terrain.ravel("K")

        with metacomm.Pool(workers=1, shared={"terrain": terrain}) as pool:
            numpy.testing.assert_equal(pool.map(simulate, [terrain]), [simulate(terrain, terrain)])
    """)


@pytest.mark.parametrize("command_prefix", [[], ["env", "-u", "PYTHONHASHSEED"]])
def test_workers_agree_on_the_order_of_a_set(workspace, run_script, command_prefix):
    workspace.environment.pop("PYTHONHASHSEED", None)
    workspace.write_file(
        "job.toml", f"[[site]]\nname = 'local'\nworkers = 2\ncommand_prefix = {command_prefix}\n"
    )
    run_script("""
        def simulate(index):
            open(f"started-{index}", "a").close()
            while not os.path.exists(f"started-{1 - index}"):
                time.sleep(0.01)
            return " ".join({f"gauge{number}" for number in range(100)})

        orders = metacomm.map(simulate, {"index": [0, 1]}, output="output", config="job.toml")["value"]
        assert orders[0] == orders[1]
    """)


def test_script_under_metacomm_run_has_its_workers_order_of_a_set(workspace, python):
    workspace.environment.pop("PYTHONHASHSEED", None)
    script = """
        def simulate(index):
            return " ".join({f"gauge{number}" for number in range(100)})

        assert list(metacomm.map(simulate, {"index": [0, 1]})["value"][:]) == [simulate(0)] * 2
    """
    command = ["run", "--workers", 2, "--output", "output", "--", python, write_script(workspace, script)]
    workspace.run_command(python, "-m", "metacomm", *command)


def test_each_worker_has_its_own_global_generators(workspace, run_script):
    workspace.write_file("helper.py", "import numpy, random\nnumpy.random.seed(0)\nrandom.seed(0)\n")
    run_script("""
        import helper, scipy.stats
        from numpy.random import normal
        from random import random

        distribution = scipy.stats.norm()

        def simulate(index):
            time.sleep(0.01 if helper else 0)
            return {"numpy": normal(), "random": random(), "scipy": distribution.rvs()}

        results = metacomm.map(simulate, {"index": range(100)}, output="output", workers=3)
        assert [len(set(results[name][:])) for name in results] == [100] * 3
    """)


def test_only_the_module_variables_that_a_function_reaches_matter(workspace, run_script):
    helper = """
import time
START_TIME, FACTORS = time.time(), {"k": 1}

def get_age():
    return time.time() - START_TIME

def simulate(x, factors=FACTORS):
    return x * factors["k"]
"""
    workspace.write_file("helper.py", helper)
    script = "import helper\nhelper.FACTORS['k'] = 7\nsimulate, output = helper.simulate, 'output'" + RUN
    assert [run_script(script).stdout for _ in range(2)] == ["[7, 14]\n"] * 2
    script = (
        "import helper\nhelper.A = 5\nsimulate, output = lambda x: x * getattr(helper, 'A'), 'other'" + RUN
    )
    assert run_script(script).stdout == "[5, 10]\n"


def test_containers_keep_their_kind_and_order(run_script):
    run_script("""
        import pandas, pytest

        def describe(item, weights):
            return {"text": repr((item, weights)), "count": len(item["k"] + weights)}

        items = [{"n": 1, "k": [2.5]}, {"n": 2, "k": [1.0, 3.0]}]
        with metacomm.Pool(workers=1, shared={"weights": [1, 2]}) as pool:
            assert repr(pool.map(describe, items)) == repr([describe(item, [1, 2]) for item in items])
            periods = [pandas.Period("2020-01")]
            assert pool.map(lambda item, weights: item, periods) == periods
    """)


def test_dataclass_of_the_script_keeps_its_fields(run_script):
    run_script("""
        import dataclasses

        @dataclasses.dataclass(frozen=True, slots=True)
        class Soil:
            porosity: float = 0.4

        def describe(item):
            return repr(dataclasses.asdict(dataclasses.replace(soil, porosity=item)))

        soil = Soil()
        with metacomm.Pool(workers=1) as pool:
            assert pool.map(describe, [0.3]) == [describe(0.3)]
    """)


def test_retry_of_a_finished_call_takes_effect(workspace, run_script):
    # The time identifies an execution without a change of any input.
    script = """
        import json

        def simulate(item):
            return item, time.time()

        with metacomm.Pool(output="output", workers=1) as pool:
            first = pool.map(simulate, [1.0, 2.0])
            print(json.dumps(first + pool.map(simulate, [start_time for _, start_time in first])))
    """
    items, old_times = zip(*json.loads(run_script(script).stdout), strict=True)
    assert items == (1, 2, *old_times[:2])
    retry_time = time.time()
    workspace.run_metacomm("retry", "output", "--units", 1, "--yes")
    items, new_times = zip(*json.loads(run_script(script).stdout), strict=True)
    assert items == (1, 2, *new_times[:2])
    assert new_times[0] == old_times[0] and min(new_times[1:]) > retry_time


HANDLES = """
import ctypes, netCDF4, threading

class Reach:
    def __init__(self, length):
        self.length, self.lock = length, threading.Lock()

library, forcing = ctypes.CDLL("libm.so.6"), netCDF4.Dataset("1.nc")
reaches, override = [Reach(1), Reach(2)], None
current = reaches[0]

def simulate(x):
    reach = override or current
    return library.cbrt(8 * x**3) * int(forcing.factor) * reach.length * len(reaches)
"""


@pytest.mark.parametrize(
    ("change", "expected_text"),
    [
        ("helper.reaches[0].length = 10", "[40.0, 80.0]"),
        ("helper.forcing = netCDF4.Dataset('9.nc')", "variable helper.forcing cannot be pickled"),
        ("helper.override = helper.Reach(5)", "variable helper.override cannot be pickled"),
        ("helper.current = helper.reaches[1]", "variable helper.current cannot be pickled"),
        ("helper.forcing = sqlite3.connect(':memory:')", "neither pickled nor identified"),
    ],
)
def test_module_variable_with_a_handle_is_the_scripts_or_is_refused(
    workspace, run_script, change, expected_text
):
    workspace.write_file("helper.py", HANDLES)
    script = f"""
import ctypes, netCDF4, sqlite3
for scale in (1, 9):
    with netCDF4.Dataset(f"{{scale}}.nc", "w") as dataset:
        dataset.factor = scale
import helper
helper.library.cbrt.restype, helper.library.cbrt.argtypes = ctypes.c_double, [ctypes.c_double]
{change}
simulate, output = helper.simulate, "output"
"""
    completed = run_script(script + RUN, expected_status=None)
    assert expected_text in completed.stdout + completed.stderr


def test_caches_and_child_processes_see_the_state_of_each_call(workspace, run_script):
    workspace.write_file(
        "helper.py", "import functools\nSCALE = 0\n@functools.cache\ndef get_scale():\n    return SCALE\n"
    )
    run_script("""
        import helper, subprocess

        def simulate(item):
            return helper.get_scale(), subprocess.getoutput("env | grep ^RAIN=")

        with metacomm.Pool(workers=1) as pool:
            for helper.SCALE, os.environ["RAIN"] in (1, "dry"), (9, "dry"), (9, "wet"):
                assert pool.map(simulate, [0]) == [(helper.SCALE, "RAIN=" + os.environ["RAIN"])]
    """)


def test_ctypes_library_that_the_script_has_not_used_is_taken_from_it(run_script):
    script = """
        import ctypes

        library = ctypes.CDLL("libc.so.6")

        def simulate(x):
            return library.abs(x)

        if __name__ == "__main__":
            print(metacomm.map(simulate, {"x": [-3]}, output="output", workers=1)["value"][0])
    """
    assert run_script(script).stdout == "3\n"


def test_source_finder_imports_nothing(workspace, python):
    """An import inside find_spec calls it again; with Python 3.13, that made `import numpy` fail."""
    program = (
        "import sys, metacomm._function.modules\n"
        "names = set(sys.modules)\n"
        "metacomm._function.modules.source_finder.find_spec('numpy')\n"
        "print(sorted(set(sys.modules) - names))\n"
    )
    assert workspace.run_command(python, "-c", program).stdout == "[]\n"


def test_items_of_a_list_keep_their_types(workspace, run_script):
    workspace.write_three_site_configuration(1)
    run_script("""
        import enum, pytest

        shared = {
            "series": [numpy.arange(2.0), numpy.ones(2)],
            "outlets": [(3, 4), (5, 6)],
            "bounds": [(0, 1), (0.1, 0.5)],
            "gauges": [{"name": "a", "flow": numpy.ones(size, "f4")} for size in (1, 2)],
            "rates": [[numpy.float32(0.1)]],
            "neighbors": [[1], [2, 3]],
            "names": ["a", "bc"],
        }

        def describe(item, **shared):
            time.sleep(0.02)
            return repr((item, shared, [type(rate) for rate in shared["rates"][0]]))

        items = [[(index, 1)] * (index % 3 + 1) for index in range(60)]
        with metacomm.Pool(config="job.toml", shared=shared) as pool:
            assert pool.map(describe, items) == [describe(item, **shared) for item in items]
            assert pool.map(lambda item, **shared: item, items) == items
            soils = list(enum.Enum("Soil", {"CLAY": "clay"}, type=str))
            assert pool.map(lambda item, **shared: item.name, soils) == ["CLAY"]
    """)


def test_attributes_of_a_module_variable_that_cannot_be_pickled_reach_the_workers(workspace, run_script):
    helper = """
import threading

class Model:
    def __init__(self):
        self.roughness, self.options = 1, {"lock": threading.Lock(), "offset": 0, "model": self}

model = Model()

def simulate(x):
    with model.options["lock"]:
        return x * model.roughness + model.options["offset"]
"""
    workspace.write_file("helper.py", helper)
    script = "import helper\nhelper.model.roughness, helper.model.options['offset'] = int(sys.argv[1]), 100\n"
    script += "simulate, output = helper.simulate, 'output'" + RUN
    assert run_script(script, 3).stdout == "[103, 106]\n"
    assert "variable helper.model.roughness" in run_script(script, 4, expected_status=1).stderr


def test_environment_and_directory_of_each_call_reach_the_workers(workspace, run_script):
    script = """
        def simulate(item):
            return os.environ.get("SCENARIO", "none") + open("name").read()

        os.makedirs("basin", exist_ok=True)
        with metacomm.Pool(output="output", workers=1) as pool:
            for directory, scenario in ((".", ""), ("basin", sys.argv[1]), ("..", "")):
                os.chdir(directory)
                open("name", "w").write(directory)
                os.environ["SCENARIO"] = scenario
                if not scenario:
                    del os.environ["SCENARIO"]
                print(*pool.map(simulate, [0]))
    """
    assert run_script(script, "wet").stdout == "none.\nwetbasin\nnone..\n"
    assert "environment variable SCENARIO" in run_script(script, "dry", expected_status=1).stderr


def test_recompute_notices_a_dependency_that_is_only_added(run_script):
    script = """
        os.chdir(sys.argv[1])

        def simulate(x):
            return os.path.basename(os.getcwd()) == "output"

        print(pool.map(simulate, [1]))
    """
    script = 'pool = metacomm.Pool(output="output", workers=1, recompute=True)' + textwrap.dedent(script)
    assert run_script(script, ".").stdout == "[False]\n"
    assert run_script(script, "output").stdout == "[True]\n"


def test_default_of_a_named_tuple_is_the_modules_object(workspace, run_script):
    source = "import typing\nSOIL = [1]\nclass Cell(typing.NamedTuple):\n    soil: list = SOIL\n"
    workspace.write_file("basin.py", source + "def simulate(x):\n    return Cell().soil is SOIL\n")
    assert run_script("from basin import simulate\noutput = 'output'" + RUN).stdout == "[True, True]\n"


def test_default_of_a_property_survives_the_assignment_of_its_alias(workspace, run_script):
    source = """
DEFAULTS = settings = {"limit": 100}

class Reach:
    @property
    def limit(self, defaults=DEFAULTS):
        return defaults["limit"]

def simulate(x):
    return settings["limit"] + Reach().limit
"""
    workspace.write_file("basin.py", source)
    script = "import basin\nbasin.settings = {'limit': 5}\nsimulate, output = basin.simulate, 'output'" + RUN
    assert run_script(script).stdout == "[105, 105]\n"


def test_import_on_a_worker_leaves_the_calls_directory(workspace, run_script):
    workspace.write_file(
        "basin.py", "import os\nos.chdir('/')\ndef simulate(x):\n    return os.getcwd() == '/'\n"
    )
    script = (
        "directory, output = os.getcwd(), 'output'\nfrom basin import simulate\nos.chdir(directory)" + RUN
    )
    assert run_script(script).stdout == "[False, False]\n"


def test_default_generator_of_a_named_tuple_is_refused_only_if_used(workspace, run_script):
    source = "import random, typing\nclass Cell(typing.NamedTuple):\n    rng: object = random.Random(1)\n"
    source += "def simulate(x):\n    return (Cell(random.Random(x)) if x else Cell()).rng.random()\n"
    workspace.write_file("basin.py", source)
    run_script("""
        from basin import simulate
        with metacomm.Pool(output="output", workers=1) as pool:
            assert pool.submit(simulate, 2).result() == simulate(2)
            assert "basin.Cell is a random generator" in str(pool.submit(simulate, 0).exception())
    """)
