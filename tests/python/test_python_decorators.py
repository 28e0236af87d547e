"""A decorator's state equals that of a fresh import, or is declared: `send` or `per_process`."""

import pytest

MODULE = """
import dataclasses, functools, os, tempfile, time

@dataclasses.dataclass
class Bounds:
    maximum: int = 100

def scale_result(factor):
    def decorate(function):
        unset, bounds, offsets, rounding = object(), Bounds(), [], round
        options = {"factor": factor, "minimum": unset}

        @functools.wraps(function)
        def call(x):
            x = function(x) * options["factor"] + sum(offset for offset in offsets) + call.bias
            x = x if options["minimum"] is unset else max(x, options["minimum"])
            return rounding(min(x, bounds.maximum) * options.get("share", 1))

        def set_rounding(value):
            nonlocal rounding
            rounding = value

        call.bias, call.bounds, call.settings, call.add_offset = 0, bounds, options, offsets.append
        call.set_rounding = set_rounding
        return call

    return decorate

class Aggregated:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.reduction, self.weights = max, None

    def set_reduction(self, reduction):
        self.reduction = reduction

    def __call__(self, x):
        return self.reduction(self.__wrapped__(x)) * (1 if self.weights is None else self.weights[0])

@Aggregated
def compute_depth(x):
    return [1, x]

@scale_result(2)
def simulate(x):
    return compute_depth(x)

def record_duration(decorator):
    decorator.statistics["seconds"] += time.time()

class Memoized:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.state, self.statistics = {"is_enabled": False, "results": {}}, {"seconds": 0}
        self.process_id, self.call_count = os.getpid(), 0

    def __call__(self):
        record_duration(self)
        self.call_count += time.time()
        results = self.state["results"]
        assert self.state["is_enabled"] and results.setdefault(0, self.process_id) == self.process_id
        return self.process_id

@Memoized
def get_process_id():
    pass
"""


def test_settings_of_decorators_reach_the_workers(workspace, run_script):
    workspace.write_file("basin.py", MODULE)
    run_script("""
        import basin, math
        from basin import simulate as model

        unset = model.settings["minimum"]

        def compare_results():
            assert pool.map(model, [0, 3, 70]) == [model(x) for x in (0, 3, 70)]

        send = [f"basin.simulate.{name}" for name in ("settings", "bias", "rounding", "bounds", "offsets")]
        send += ["basin.compute_depth.reduction", "basin.compute_depth.weights"]
        with metacomm.Pool(workers=1, send=send) as pool:
            compare_results()
            model.settings["factor"], model.bias = 3, 1
            compare_results()
            model.settings.update(minimum=5, share=0.37)
            model.set_rounding(math.floor)
            compare_results()
            del model.settings["share"]
            model.settings["minimum"] = unset
            model.bounds.maximum = 150
            model.add_offset(7)
            compare_results()
            basin.compute_depth.set_reduction(numpy.mean)
            for basin.compute_depth.weights in [2], numpy.array([3]), {0: 4}, None:
                compare_results()
    """)


@pytest.mark.parametrize(
    ("statement", "expected_name"),
    [
        ("simulate.settings['factor'] = 3", "simulate.options"),
        ("del simulate.settings['minimum']", "simulate.options"),
        ("simulate.settings = {}", "simulate.settings"),
        ("simulate.bias = 1", "simulate.bias"),
        ("simulate.set_rounding(int)", "simulate.rounding"),
        ("simulate.bounds.maximum = 150", "simulate.bounds"),
        ("simulate.add_offset(7)", "simulate.offsets"),
        ("compute_depth.set_reduction(lambda depths: 0)", "compute_depth.reduction"),
        ("compute_depth.weights = numpy.array([3])", "compute_depth.weights"),
    ],
)
def test_undeclared_setting_is_refused_by_its_name(workspace, run_script, statement, expected_name):
    workspace.write_file("basin.py", MODULE)
    script = f"""
        from basin import compute_depth, simulate

        with metacomm.Pool(workers=1) as pool:
            print(pool.map(simulate, [3]))
            {statement}
            pool.submit(simulate, 3)
    """
    completed = run_script(script, expected_status=1)
    assert completed.stdout == "[6]\n" and f'send=["basin.{expected_name}"]' in completed.stderr


def test_other_state_of_a_configured_decorator_stays_in_its_process(workspace, run_script):
    workspace.write_file("basin.py", MODULE)
    workspace.write_file("job.toml", 'result_tolerance = inf\n[[site]]\nname = "lab"\nworkers = 1\n')
    script = """
        import basin, types

        report = types.SimpleNamespace()
        report.process_id = basin.get_process_id.call_count = basin.get_process_id.statistics["seconds"] = 0
        basin.get_process_id.state["is_enabled"] = True
        assert basin.get_process_id() == os.getpid()
        options = dict(output="out", config="job.toml")
        if sys.argv[1:]:
            options["send"] = ["basin.get_process_id.state.is_enabled"]
            options["per_process"] = ["basin.get_process_id"]
        results = metacomm.map(lambda x: basin.get_process_id(), {"x": [0]}, **options)
        assert results["value"][0] != os.getpid()
        print(results["value"][0])
    """
    names = [f"basin.get_process_id.{name}" for name in ("call_count", "process_id", "state", "statistics")]
    assert f"RefusedError: {', '.join(names)} differ" in run_script(script, expected_status=1).stderr
    assert run_script(script, "declare").stdout == run_script(script, "declare").stdout


LAZY_MODULE = """
import collections, decimal, functools, numpy, os, threading, time

def clip_result(function):
    unset = object()
    options = {"unset": unset, "lock": threading.Lock(), "is_ready": False, "seconds": 0, "libraries": {}}

    @functools.wraps(function)
    def call(x):
        assert options["unset"] is unset
        if "limit" not in options:
            options["limit"] = 100
        options["seconds"] += time.time()
        if not options["is_ready"]:
            decimal.getcontext().rounding = decimal.ROUND_FLOOR
            options["is_ready"] = True
        libraries = options["libraries"]
        if (name := "decimal") not in libraries:
            libraries[name] = decimal.getcontext().prec = 9
        assert (decimal.getcontext().rounding, decimal.getcontext().prec) == (decimal.ROUND_FLOOR, 9)
        return float(min(numpy.clip(function(x), *options.get("bounds", (0, 100))), options["limit"]))

    call.options = options
    call.configure = lambda **keywords: options.update(keywords)
    return call

class Weighted:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.weights, self.offset, self.factor, self.state = [1], None, 1, None
        self.reset_statistics()

    def reset_statistics(self):
        self.start_time, self.durations = time.time(), collections.defaultdict(float)

    def set_offset(self, offset):
        self.offset = offset

    def __call__(self, x):
        if self.offset is None:
            self.offset = 1
        self.state = self.state or {"process_id": os.getpid()}
        self.start_time = self.durations[x] = time.time()
        return numpy.sum(self.weights) * self.factor * self.__wrapped__(x) + self.offset

@Weighted
def compute_depth(x):
    return x

@clip_result
def simulate(x):
    return compute_depth(x)
"""


@pytest.mark.parametrize(
    "statement",
    [
        "simulate.options['limit'] = 0",
        "simulate.options['limit'] = len('abc')",
        "simulate.options['bounds'] = [0, 3]",
        "simulate.options['bounds'] = numpy.array([0, 3])",
        "simulate.options.update(limit=3, is_ready=False, seconds=0, libraries={})",
        "options = simulate.options; options['limit'] = 3",
        "simulate.options.update({'bounds': [0, 3]})",
        "simulate.options.update(json.loads('{\"bounds\": [0, 3]}'))",
        "simulate.configure(limit=3)",
        "set_item(simulate.options, 'limit', 3)",
        "simulate.options.update(json.loads('{\"limit\": 3}'))",
        "for function in compute_depth, simulate: function.factor = 2",
        "compute_depth.weights = [2, 1]",
        "compute_depth.weights.append(2)",
        "compute_depth.set_offset(0); compute_depth.reset_statistics()",
        "setattr(compute_depth, 'factor', 2); compute_depth.durations = dict(); compute_depth.state = None",
        "for key, item in dict(offset=2).items(): setattr(compute_depth, key, item)",
    ],
)
def test_assigned_value_travels_beside_the_state_of_a_trial_call(workspace, run_script, statement):
    workspace.write_file("basin.py", LAZY_MODULE)
    script = f"""
        import json
        from basin import compute_depth, simulate

        def set_item(settings, key, value):
            settings[key] = value

        {statement}
        expected = [simulate(x) for x in (0, 7)]
        assert expected != [1, 8]
        send = ["simulate.options.limit", "simulate.options.bounds", "simulate.factor"]
        send += ["compute_depth.weights", "compute_depth.offset", "compute_depth.factor"]
        names = dict(send=send, per_process=["simulate.options", "compute_depth"]) if sys.argv[1:] else {{}}
        options = {{key: [f"basin.{{name}}" for name in names[key]] for key in names}}
        results = metacomm.map(simulate, dict(x=[0, 7]), output="out", workers=1, **options)
        assert results["value"][:].tolist() == expected
    """
    assert "basin.simulate.options differ" in run_script(script, expected_status=1).stderr
    assert not (workspace.directory / "out/log").exists()
    for _ in range(2):
        run_script(script, "declare")


def test_unchanged_handles_and_descriptors_need_no_declaration(workspace, run_script):
    source = """
import abc, functools, inspect, logging, threading, weakref

def check_arguments(function):
    logger, signature = logging.getLogger("basin"), inspect.signature(function)
    lock, owners, names = threading.RLock(), weakref.WeakKeyDictionary(), {"rain", "snow", "hail"}

    @functools.wraps(function)
    def call(*arguments):
        with lock:
            logger.debug("%s %s %s", signature.bind(*arguments), owners, names)
        return function(*arguments)

    return call

class Field:
    def __set_name__(self, owner, name):
        self.name = "_" + name

    def __get__(self, instance, owner):
        return getattr(instance, self.name)

class Reach(abc.ABC):
    length, _length = Field(), 2

    @property
    @check_arguments
    def area(self):
        return 3 * self.length

@check_arguments
def simulate(x):
    return x * Reach().area
"""
    workspace.write_file("basin.py", source)
    run_script("""
        from basin import simulate

        assert [simulate(1)] == metacomm.Pool(workers=1).map(simulate, [1])
    """)
