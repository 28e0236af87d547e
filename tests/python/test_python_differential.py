"""Seeded sequences of state changes and calls: a Pool returns what a direct call does, also when repeated."""

import pytest

MODULE = """
import argparse, decimal, enum, functools, operator

SCALE, ALIASED, FORMATTED, LOOKED_UP, __private = 1, 1, 1, 1, 1
SETTINGS = {"rain": 1}

class Soil(enum.Enum):
    CLAY = 1

Soil.CLAY.conductivity = 1

class Channel:
    __roughness = width = 1

    @classmethod
    def set_roughness(cls, roughness):
        cls.__roughness = roughness

    @property
    def depth(self):
        return 1

    def __call__(self):
        return 1

    def describe(self):
        return self.__roughness, self.width, self.depth, self(), SCALE

def make_class():
    class Gauge:
        offset = 1
    return Gauge

def make_accessors(value):
    def set_value(new_value):
        nonlocal value
        value = new_value
    return lambda: value, set_value

def wrap_plainly(function):
    return lambda: function()

def multiply(factor):
    def decorate(function):
        @functools.wraps(function)
        def call():
            return factor * function()
        def set_factor(new_factor):
            nonlocal factor
            factor = new_factor
        call.set_factor = set_factor
        return call
    return decorate

class Limited:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.options, self.call_count = {"limit": 1, "is_ready": False}, 0

    def __call__(self):
        if not self.options["is_ready"]:
            decimal.getcontext().prec, self.options["is_ready"] = 5, True
        self.call_count += 1
        return min(self.__wrapped__(), self.options["limit"]), decimal.getcontext().prec

@Limited
def get_limit():
    return 3

Gauge = make_class()
get_stage, set_stage = make_accessors(1)

@wrap_plainly
def get_scale():
    return SCALE

@multiply(1)
def get_product():
    return 1

def get_slope(slope=1):
    return slope

def get_length():
    return 1

def read_indirectly():
    from basin import ALIASED as alias
    import basin
    return alias, "{0.FORMATTED}".format(basin), operator.attrgetter("LOOKED_UP")(basin), __private

def parse_arguments():
    parser = argparse.ArgumentParser()
    parser.add_argument("--scale", default="1")
    return parser.parse_known_args()[0].scale
"""

SCRIPT = """
    import collections, enum, functools, importlib.util, random, types
    import basin

    RAIN, PARAMETERS, GRID = 1, {"snow": 1}, numpy.ones(3)
    VIEW = types.MappingProxyType(PARAMETERS)

    class Base:
        has_snow = 1

    class Derived(Base):
        def __init__(self):
            self.totals = collections.defaultdict(lambda: RAIN)

        def describe(self):
            return self.has_snow, RAIN, PARAMETERS["snow"]

    class MainChannel(basin.Channel):
        pass

    class Cover(enum.Enum):
        GRASS = 1

    def load_settings(value):
        module = importlib.util.module_from_spec(importlib.util.spec_from_loader("settings", None))
        exec(f"VALUE = {value}", vars(module))
        return module

    def make_local_class():
        class Local:
            level = 1

            def describe(self):
                return self.level, RAIN
        return Local

    Cover.GRASS.height, settings, LOCAL_CLASSES = 1, load_settings(1), [make_local_class()]
    get_length = basin.get_length

    def read_script_state(item):
        return item, Derived().describe(), VIEW["snow"], GRID.tolist(), settings.VALUE, Cover.GRASS.height

    def read_module_state(item):
        return (
            MainChannel().describe(), basin.SETTINGS["rain"], basin.get_scale(), basin.get_product(),
            basin.get_slope(), basin.get_length(), basin.Gauge.offset, basin.get_stage(),
            basin.Soil.CLAY.conductivity, basin.read_indirectly(), basin.get_limit(),
        )

    def read_process_state(item):
        # No digest has the last variable, whose name is computed.
        variables = os.environ.get("SCENARIO"), os.path.expandvars("$BASIN"), os.environ.get("egats"[::-1])
        return variables, basin.parse_arguments()

    def set_and_read_state(item):
        scale, stage = basin.SCALE, basin.get_stage()
        basin.SCALE = item
        basin.set_stage(item)
        result = basin.get_scale(), basin.get_stage(), MainChannel().describe()
        basin.SCALE = scale
        basin.set_stage(stage)
        return result

    def make_instances(item):
        return Derived(), LOCAL_CLASSES[0](), lambda: RAIN

    def describe_argument(item):
        return item() if callable(item) else item.describe()

    def set_variable(name, value):
        os.environ.pop(name, None) if value == 3 else os.environ.update({name: str(value)})

    def patch_length(value):
        basin.get_length = get_length if value == 1 else functools.wraps(get_length)(lambda: value)

    CHANGES = [
        "RAIN = value", "PARAMETERS['snow'] = value", "GRID[1] = value", "Base.has_snow = value",
        "Derived.has_snow = value", "'has_snow' in vars(Derived) and delattr(Derived, 'has_snow')",
        "settings = load_settings(value)", "Cover.GRASS.height = value", "LOCAL_CLASSES[0].level = value",
        "basin.SCALE = value", "basin.SETTINGS['rain'] = value", "basin.Channel.set_roughness(value)",
        "basin.Channel.width = value", "MainChannel.width = value", "basin.Gauge.offset = value",
        "basin.Channel.depth = property(lambda self, value=value: value)",
        "basin.Channel.__call__ = lambda self, value=value: value", "patch_length(value)",
        "basin.get_slope.__defaults__ = (value,)", "basin.set_stage(value)",
        "basin.get_product.set_factor(value)", "basin.get_limit.options['limit'] = value",
        "basin.ALIASED = value", "basin.FORMATTED = value", "basin.LOOKED_UP = value",
        "basin.__private = value", "basin.Soil.CLAY.conductivity = value",
        "set_variable('SCENARIO', value)", "set_variable('BASIN', value)", "set_variable('stage', value)",
        "sys.argv[1:] = ['--scale', str(value)]",
    ]
    FUNCTIONS = [read_script_state, read_module_state, read_process_state, set_and_read_state]

    generator, pending_calls = random.Random(int(os.environ["SEED"])), []
    # A script that only calls map is also refused if a call does not match its saved one.
    uses_only_map = int(os.environ["SEED"]) % 2
    options = dict(send=["basin.get_product.factor", "basin.get_limit.options.limit"])
    options.update(per_process=["basin.get_limit.options.is_ready", "basin.get_limit.call_count"])
    with metacomm.Pool(output="output", workers=2, progress=False, **options) as pool:
        for step in range(150):
            value = generator.randrange(1, 4)
            for change in generator.sample(CHANGES, generator.randrange(4)):
                exec(change)
            function, item = generator.choice(FUNCTIONS), generator.randrange(2)
            kind = generator.randrange(6)
            if kind == 0:
                derived, local, get_rain = pool.map(make_instances, [item])[0]
                RAIN += 1
                assert (type(derived), type(local)) == (Derived, LOCAL_CLASSES[0]), step
                rains = derived.totals[0], derived.describe()[1], local.describe()[1], get_rain()
                assert rains == (RAIN,) * 4, step
                continue
            if kind == 1:
                function = describe_argument
                item = generator.choice([Derived(), LOCAL_CLASSES[0](), lambda: RAIN, MainChannel()])
            expected = function(item)
            if uses_only_map or generator.randrange(2):
                assert pool.map(function, [item]) == [expected], (step, function, expected)
            else:
                pending_calls.append((step, pool.submit(function, item), expected))
    for step, future, expected in pending_calls:
        assert future.result() == expected, (step, future.result(), expected)
    print(metacomm.open("output").unit_count)
"""


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.exclusive
def test_pool_returns_what_a_direct_call_does(workspace, run_script, seed):
    workspace.write_file("basin.py", MODULE)
    environment = {"SEED": str(seed), "SCENARIO": "1"}
    outputs = [run_script(SCRIPT, environment=environment).stdout for _ in range(2)]
    assert outputs == ["150\n"] * 2


CACHING_MODULE = """
import functools, os, pathlib

SCALE, values = 1, {}

def memoize(function):
    results = {}

    @functools.wraps(function)
    def call(*arguments):
        if arguments not in results:
            results[arguments] = function(*arguments)
        return results[arguments]

    call.clear = results.clear
    return call

@functools.cache
def read_file(name):
    try:
        return SCALE * pathlib.Path(name).read_text()
    except FileNotFoundError:
        return "missing"

@memoize
def list_files():
    return " ".join(sorted(os.listdir("gauges")))

def has_file(name):
    return values.setdefault(name, os.path.exists(name))

def simulate(name):
    return read_file(name), list_files(), has_file(name + ".flag")

def change_file(name, text):
    path = pathlib.Path(name)
    if text == "0":
        path.unlink(missing_ok=True)
    elif text == "1":
        pathlib.Path("new").write_text(text)
        os.rename("new", path)
    else:
        path.write_text(text)
    return text
"""

CACHING_SCRIPT = """
    import basin, random

    # The Pool does not see these calls.
    clear_functions = basin.read_file.cache_clear, basin.list_files.clear, basin.values.clear
    generator, names = random.Random(int(sys.argv[1])), ["rain", "gauges/north", "gauges/south"]
    os.mkdir("gauges")
    with metacomm.Pool(config="job.toml", per_process=["basin.list_files.results", "basin.values"]) as pool:
        for step in range(30):
            change = generator.choice(names) + generator.choice(["", ".flag"]), str(generator.randrange(4))
            match generator.randrange(5):
                case 0 | 1:
                    basin.change_file(*change)
                case 2:
                    pool.submit(basin.change_file, *change).result()
                case 3:
                    basin.SCALE = generator.randrange(1, 3)
            for clear_cache in clear_functions:
                clear_cache()
            assert pool.map(basin.simulate, names * 2) == list(map(basin.simulate, names * 2)), step
"""


@pytest.mark.parametrize("seed", range(3))
def test_caches_of_files_give_what_cleared_ones_do(workspace, run_script, seed):
    workspace.write_file("basin.py", CACHING_MODULE)
    # Without the script's own check, only the workers' replacement gives the right values.
    workspace.write_file("job.toml", 'result_tolerance = inf\n[[site]]\nname = "lab"\nworkers = 2\n')
    run_script(CACHING_SCRIPT, seed)


RESULT_MODULE = """
SCALE, SETTINGS, DEPTHS = 1, {"rain": 1}, [1]

def get_rain():
    return SETTINGS["rain"]

class Scaled:
    def __call__(self):
        return SCALE

class Rained:
    def __call__(self):
        return get_rain()

class Derived(Rained):
    def __init__(self):
        self.depth = DEPTHS[0]

RESULTS = {
    "method": (Scaled, "SCALE"),
    "helper of a method": (Rained, "SETTINGS"),
    "inherited method": (Derived, "SETTINGS"),
    "lambda": (lambda: lambda: SCALE + DEPTHS[0], None),
    "helper of a lambda": (lambda: lambda: get_rain(), "SETTINGS"),
}

def set_variables(names, value):
    global SCALE
    SCALE = value if "SCALE" in names else 1
    SETTINGS["rain"] = value if "SETTINGS" in names else 1
    DEPTHS[0] = value if "DEPTHS" in names else 1

def make_result(kind, names):
    set_variables(names, 2)
    return RESULTS[kind][0]()
"""

RESULT_SCRIPT = """
    import basin, random

    generator = random.Random(int(sys.argv[1]))
    with metacomm.Pool(config="job.toml") as pool:
        for step in range(15):
            kind = generator.choice(list(basin.RESULTS))
            names = generator.sample(["SCALE", "SETTINGS", "DEPTHS"], generator.randrange(3))
            expected = basin.make_result(kind, names)()
            basin.set_variables((), 1)
            future, read_name = pool.submit(basin.make_result, kind, names), basin.RESULTS[kind][1]
            if read_name in names:
                assert f"reads basin.{read_name}, which" in str(future.exception()), (kind, names)
            else:
                assert future.result()() == expected, (kind, names)
"""


@pytest.mark.parametrize("seed", range(2))
def test_result_behaves_as_after_a_direct_call_or_is_refused(workspace, run_script, seed):
    workspace.write_file("basin.py", RESULT_MODULE)
    workspace.write_file("job.toml", 'max_attempts = 1\n[[site]]\nname = "lab"\nworkers = 2\n')
    run_script(RESULT_SCRIPT, seed)
