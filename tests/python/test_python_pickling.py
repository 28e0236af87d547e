"""Values without a typed form: functions in results and checkpoints, sets, and exceptions."""

import pytest
from checkpoint_support import wait_for_checkpoint
from harness import Job
from python_scripts import write_script

MODULE = """
SETTINGS, offset = {"rain": 0}, 0

def get_rain():
    return SETTINGS["rain"]

def make_curve(value):
    global offset
    offset = value
    return lambda: offset
"""


def test_returned_function_keeps_the_variables_that_its_unit_has_set(workspace, run_script):
    workspace.write_file("basin.py", MODULE)
    run_script("""
        import basin

        scale, PARAMETERS = 0, {}

        def get_scale():
            return scale

        def assign_variable(value):
            global scale
            scale = value
            return lambda: get_scale()

        def change_item(value):
            PARAMETERS.update(snow=value, generator=numpy.random.default_rng(value))
            return lambda: PARAMETERS["snow"]

        with metacomm.Pool(workers=1) as pool:
            for function in (assign_variable, change_item, basin.make_curve):
                curves = pool.map(function, [1, 2, 3])
                assert [curve() for curve in curves] == [1, 2, 3], function
                if function is not change_item:  # A call must not depend on a global generator.
                    assert pool.map(lambda curve: curve(), curves) == [1, 2, 3], function
        assert (scale, PARAMETERS, basin.offset) == (0, {}, 0)
    """)


def test_checkpoint_whose_functions_use_changed_variables_is_refused(workspace, run_script):
    workspace.write_file("basin.py", MODULE)
    workspace.write_file("job.toml", 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n')
    script = """
        import basin

        GRID, day, SLOPE = numpy.zeros(2), 0, [1]

        def get_inflow():
            return basin.get_rain() + GRID[0] + day + basin.offset + SLOPE[0]

        def simulate(rate):
            global day
            SLOPE[0] = rate
            metacomm.load_checkpoint()
            GRID[:] = day = basin.SETTINGS["rain"] = basin.offset = rate
            while True:
                time.sleep(0.01)
                metacomm.save_checkpoint(lambda: get_inflow())

        metacomm.map(simulate, {"rate": [2]}, output="output", config="job.toml")
    """
    assert (
        "reads GRID, basin.SETTINGS, basin.offset, day, which" in run_script(script, expected_status=1).stderr
    )


def test_checkpoint_whose_functions_find_other_variables_is_not_continued(workspace, python):
    workspace.write_file("job.toml", 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n')
    script = """
        process_ids = []

        def simulate(rate):
            process_ids[:] = [os.getpid()]
            get_process_id = metacomm.load_checkpoint()
            while not os.path.isdir("has_died"):
                time.sleep(0.01)
                metacomm.save_checkpoint(lambda: process_ids[0])
                if os.path.isdir("may_die"):
                    os.mkdir("has_died")
                    os.kill(os.getpid(), 9)
            return get_process_id is None

        assert metacomm.map(simulate, {"rate": [2]}, output="output", config="job.toml")["value"][0]
    """
    process = workspace.start_command(python, write_script(workspace, script))
    wait_for_checkpoint(workspace)
    (workspace.directory / "may_die").mkdir()
    Job(workspace, workspace.directory / "output", process).wait_for_exit()
    assert "the unit starts again" in (workspace.directory / "output/logs/lab.log").read_text()


RESULT_MODULE = """
import functools, pandas

rate, RATES, SERIES = 1, {"rain": 1}, pandas.Series(range(3), pandas.date_range("2020", periods=3))

@functools.cache
def get_rain():
    return RATES["rain"]

class Curve:
    offset = 0

    def __init__(self):
        self.rate = rate

    @functools.cached_property
    def rain(self):
        return get_rain() + SERIES["2020-01-01"] + self.offset
"""


@pytest.mark.parametrize(
    ("statement", "result", "expected_name"),
    [
        ("basin.RATES['rain'] = 3", "basin.Curve()", "basin.RATES"),
        ("basin.RATES['rain'] = 3", "[Reach()]", "basin.RATES"),
        ("basin.RATES['rain'] = 3", "lambda: basin.RATES", "basin.RATES"),
        ("basin.Curve.offset = 3", "Reach()", "Curve.offset"),
        ("Reach.width = 3", "Reach()", "Reach.width"),
        ("length = 3", "Reach()", "length"),
        ("basin.rate = 3; Reach().rain", "Reach()", None),
    ],
)
def test_result_whose_code_reads_a_changed_variable_is_refused(
    workspace, run_script, statement, result, expected_name
):
    workspace.write_file("basin.py", RESULT_MODULE)
    script = f"""
        import basin

        length = 1

        class Reach(basin.Curve):
            width = 1

            def get_length(self):
                return super().__sizeof__() * length * self.width

        def simulate(item):
            global length
            {statement}
            return {result}

        metacomm.Pool(workers=1, per_process=sys.argv[1:]).submit(simulate, 0).result()
    """
    if expected_name:
        assert (
            f"reads {expected_name}, which a unit has changed" in run_script(script, expected_status=1).stderr
        )
    run_script(script, *filter(None, [expected_name]))


def test_checkpoint_whose_functions_find_the_same_variables_is_continued(workspace, run_script):
    workspace.write_file("job.toml", 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n')
    run_script("""
        GRID = numpy.zeros(2)

        def simulate(rate):
            GRID[:] = rate
            if state := metacomm.load_checkpoint():
                state["grid"] += 1
                return state["get_inflow"]()
            for _ in range(18):
                time.sleep(0.15)
                metacomm.save_checkpoint({"grid": GRID, "get_inflow": lambda: GRID[0]})
            os.kill(os.getpid(), 9)

        assert metacomm.map(simulate, {"rate": [2]}, output="output", config="job.toml")["value"][0] == 3
    """)


def test_state_that_a_decorator_changes_stays_in_its_process(workspace, run_script):
    workspace.write_file(
        "basin.py",
        """
import decimal, functools, time

def initialize_once(function):
    is_initialized, start_time = False, time.time()

    def initialize():
        nonlocal is_initialized
        is_initialized, decimal.getcontext().prec = True, 1

    @functools.wraps(function)
    def call(x):
        if not is_initialized:
            initialize()
        return function(x) * decimal.getcontext().prec * (start_time > 0)

    return call

@initialize_once
def simulate(x):
    return x
""",
    )
    script = """
        import basin

        basin.simulate(1)
        options = dict(output="output", workers=1, per_process=sys.argv[1:])
        print(metacomm.map(basin.simulate, {"x": [0, 2]}, **options)["value"][:])
    """
    names = ["basin.simulate.is_initialized", "basin.simulate.start_time"]
    assert f"RefusedError: {', '.join(names)} differ" in run_script(script, expected_status=1).stderr
    assert [run_script(script, *names).stdout for _ in range(2)] == ["[0 2]\n"] * 2


@pytest.mark.parametrize("set_type", ["set", "frozenset"])
def test_set_in_a_cycle_keeps_its_items(run_script, set_type):
    run_script(f"""
        class Gauge(str):
            pass

        gauges = [Gauge("north"), Gauge("south")]
        gauges[0].network = network = {set_type}(gauges)
        with metacomm.Pool(workers=1) as pool:
            assert pool.submit(lambda items: sorted(map(str, items)), network).result() == gauges
    """)


def test_exception_with_its_own_constructor_keeps_its_slots(run_script):
    run_script("""
        import errno

        class GaugeError(OSError):
            def __init__(self, path):
                super().__init__(errno.ENOENT, "no such gauge", path)
                self.site = "north"

        def read_gauge(path):
            raise GaugeError(path)

        with metacomm.Pool(workers=1) as pool:
            error = pool.submit(read_gauge, "a.csv").exception()
        assert type(error) is GaugeError and str(error) == str(GaugeError("a.csv"))
        assert (error.errno, error.filename, error.site) == (errno.ENOENT, "a.csv", "north")
    """)


def test_returned_function_leaves_the_flag_and_handle_of_its_helper_on_the_worker(workspace, run_script):
    source = """
import ctypes
process_id, library = None, ctypes.CDLL("libc.so.6")

def get_process_id():
    global process_id
    return (process_id := process_id or library.getpid())

def make_function(item):
    get_process_id()
    return lambda: get_process_id()
"""
    workspace.write_file("basin.py", source)
    script = """
        import basin

        pool = metacomm.Pool(workers=1, per_process=sys.argv[1:])
        assert pool.map(basin.make_function, [1])[0]() == os.getpid()
    """
    assert 'per_process=["basin.process_id"]' in run_script(script, expected_status=1).stderr
    run_script(script, "basin.process_id")


def test_generic_function_and_attribute_of_a_cached_one_reach_the_workers(run_script):
    run_script("""
        import functools

        @functools.cache
        def scale_flow(flow):
            return flow * scale_flow.factor

        @functools.singledispatch
        def simulate(flows):
            return sum(map(simulate, flows))

        with metacomm.Pool(workers=1) as pool:
            for factor, offset in (2, 0), (3, 0), (3, 1):
                scale_flow.factor = factor
                simulate.register(int, lambda flow, offset=offset: scale_flow(flow) + offset)
                assert pool.submit(simulate, [1, 2]).result() == 3 * factor + 2 * offset
    """)


def test_class_of_the_script_may_have_a_cached_property(run_script):
    run_script("""
        import functools, metacomm

        class Basin:
            @functools.cached_property
            def area(self):
                return AREA

            def simulate(self, rain):
                return rain * self.area

        with metacomm.Pool(workers=1) as pool:
            for AREA in (7, 8):
                assert pool.map(Basin().simulate, [0, 1]) == [0, AREA]
    """)


def test_checkpoint_digest_changes_with_writes_but_not_with_reads(workspace, run_script):
    source = "import functools\nclass Basin:\n    area = functools.cached_property(lambda self: 5)\n"
    workspace.write_file("basin.py", source)
    run_script("""
        import functools, pandas, xarray
        from metacomm._function.lazy_attributes import compute_state_digest
        from basin import Basin
        from scipy.interpolate import LinearNDInterpolator

        def make_series():
            return pandas.Series(range(3), pandas.date_range("2020", periods=3, name="time"))

        for value, read, write in [
            (Basin(), "value.area", "value.depth = 9"),
            (LinearNDInterpolator(numpy.eye(3, 2), [1.0, 2, 3]), "value(0.1, 0.1)", "value.values[0] = 9"),
            (make_series(), "value[value.index[1]], value['2020-01']", "value.iloc[0] = 9"),
            (make_series().to_frame("rain"), "value.rain, value.loc['2020-01-02']", "value['snow'] = 9"),
            (make_series().to_xarray(), "value.sel(time='2020-01-02'), value.attrs", "value[0] = 9"),
        ]:
            digest = compute_state_digest(value)
            exec(read)
            assert compute_state_digest(value) == digest, read
            exec(write)
            assert compute_state_digest(value) != digest, write
    """)
