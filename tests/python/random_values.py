"""Seeded values of every supported type, and a strict comparison."""

import collections
import datetime
import decimal
import enum
import fractions
import pathlib
import random
import zoneinfo

import numpy
import pandas
import xarray

DTYPES = ["?", "i1", "u2", "i4", "i8", "u8", "f4", "f8", "c8", "c16", "M8[s]", "M8[ns]", "m8[ns]", "U4"]
CENTRAL_EUROPEAN_WINTER_TIME = datetime.timezone(datetime.timedelta(hours=1), "CET")


def make_array(generator, shape, dtypes=DTYPES):
    numbers = numpy.random.default_rng(generator.randrange(2**32)).integers(0, 100, shape)
    array = numpy.asarray(numbers).astype(generator.choice(dtypes))
    if array.dtype.kind == "f" and array.size:
        array.flat[0] = generator.choice([numpy.nan, -0.0, numpy.inf, 0.1])
    return numpy.asfortranarray(array) if array.ndim > 1 and generator.random() < 0.3 else array


def make_scalar(generator):
    time = datetime.datetime(2020, 1, 1) + datetime.timedelta(seconds=generator.uniform(0, 4e7))
    zone = generator.choice([None, datetime.UTC, zoneinfo.ZoneInfo("America/Chicago")])
    return generator.choice(
        [
            *(None, True, 0, -(2**63), 1.0, -0.0, float("nan"), 1j, "3.10", "", "\u00e9\0", b"\xff\0"),
            *(generator.randrange(2**63), generator.random(), pathlib.Path("a/b"), time.date()),
            *(time.replace(tzinfo=zone), time - datetime.datetime.min, pandas.Timestamp(time), pandas.NaT),
            *(pandas.Timestamp(time, tz="UTC").tz_convert("Europe/Oslo"), pandas.Timedelta(5), pandas.NA),
            *(make_array(generator, ())[()] for _ in range(6)),
        ]
    )


def make_index(generator, length):
    labels = generator.sample(range(100), length)
    return generator.choice(
        [
            pandas.RangeIndex(length),
            pandas.Index(labels, dtype="i8", name="gauge"),
            pandas.Index([f"3.{label}" for label in labels], dtype=object),
            pandas.date_range("2020-03-07", periods=length, tz=generator.choice([None, "America/Chicago"])),
            pandas.MultiIndex.from_arrays([labels, list(map(str, labels))], names=["reach", None]),
        ]
    )


def make_column(generator, length):
    items = [generator.choice([1, 2, None]) for _ in range(length)]
    return generator.choice(
        [
            make_array(generator, length, ["?", "i4", "i8", "f4", "f8", "M8[ns]"]),
            pandas.array(items, generator.choice(["Int64", "Float32"])),
            pandas.Categorical(items, [2, 1, 7], ordered=True),
            numpy.array([item and str(item) for item in items], object),
        ]
    )


def make_value(generator, depth):
    length = generator.randrange(4)
    shape = tuple(generator.randrange(4) for _ in range(generator.randrange(3)))
    kind = generator.randrange(12 if depth else 8)
    if kind == 0:
        return make_array(generator, shape)
    if kind == 1:
        array = make_array(generator, shape, ["?", "i2", "f4", "f8"])
        return numpy.ma.array(array, mask=make_array(generator, shape, ["i8"]) % 2)
    if kind == 2:
        return pandas.Series(make_column(generator, length), make_index(generator, length), name="flow")
    if kind == 3:
        columns = [make_column(generator, length) for _ in range(generator.randrange(3))]
        frame = pandas.DataFrame(dict(enumerate(columns)), range(length))
        frame.index, frame.columns = make_index(generator, length), make_index(generator, len(columns))
        return frame
    if kind == 4:
        values, labels = (
            make_array(generator, (2, length), ["i4", "f8"]),
            make_array(generator, 2, ["f8", "U2"]),
        )
        array = xarray.DataArray(values, {"y": labels, "height": 2.0}, ("y", "x"), attrs={"units": "m"})
        return array.T if generator.random() < 0.5 else array
    if kind == 5:
        numbers = generator.sample([0, 7, 0.5, True, numpy.float64(2), numpy.float32(3), numpy.bool_(1)], 2)
        rows = [[generator.choice(numbers) for _ in range(length)] for _ in range(2)]
        return generator.choice([rows, rows[0]])
    if kind < 8:
        return make_scalar(generator)
    items = [make_value(generator, depth - 1) for _ in range(length)]
    if kind < 10:
        return items if kind == 8 else tuple(items)
    keys = generator.sample(["b", "a", "z", generator.choice(["", 7, (1, 2), "c"])], length)
    return generator.choice([dict, dict, collections.OrderedDict])(zip(keys, items, strict=True))


def make_random_value(seed):
    return make_value(random.Random(seed), 2)


def make_unusual_values():
    """These may be refused."""
    return [
        *(2**64, [2**63], [2**63, -1], [2**53 + 1, 0.5], [decimal.Decimal(1)], [fractions.Fraction(1, 3)]),
        *({1}, bytearray(1), range(2), collections.defaultdict(int, a=1), collections.Counter("a")),
        *(
            collections.namedtuple("Point", "x")(1),
            enum.IntEnum("Soil", "CLAY").CLAY,
            [enum.IntEnum("A", "B").B],
        ),
        *(
            numpy.matrix([[1]]),
            numpy.float16(1),
            numpy.longdouble(1),
            numpy.zeros(1, "i4,f4"),
            numpy.ma.masked,
        ),
        *(numpy.bytes_(b"a"), numpy.array([b"a"]), [numpy.timedelta64(1, "s")], numpy.datetime64("NaT")),
        datetime.datetime(2020, 11, 1, 1, 30, fold=1, tzinfo=zoneinfo.ZoneInfo("America/Chicago")),
        pandas.Series([1], pandas.period_range("2020-01", periods=1, freq="M")),
        pandas.Series([1], pandas.interval_range(0, 1)),
        pandas.Series(["a", None], dtype="string"),
        pandas.Series([0, 1], dtype="Sparse[int]"),
        pandas.DataFrame([[1, 2.5]], columns=["a", "a"]),
        xarray.DataArray([[1]], dims=("y", "x")).stack(cell=("y", "x")),
        xarray.Dataset({"a": 1}),
        pandas.Series([1.0], pandas.date_range("2020", periods=1, tz="Europe/Oslo", name="time")).to_xarray(),
        pandas.Series([1.0], pandas.CategoricalIndex(["clay"], name="soil")).to_xarray(),
        pandas.Series([1], pandas.date_range("2020-07", periods=1, tz=CENTRAL_EUROPEAN_WINTER_TIME)),
        pandas.Series([1, 2], pandas.date_range("2020-01-15", periods=2, freq=pandas.DateOffset(months=1))),
    ]


def assert_identical(actual, expected, seed):
    message = f"seed {seed}: expected {expected!r}, got {actual!r}"
    assert type(actual) is type(expected), message
    if isinstance(expected, dict):
        assert_identical(list(actual.items()), list(expected.items()), seed)
    elif isinstance(expected, (list, tuple)):
        assert len(actual) == len(expected), message
        for pair in zip(actual, expected, strict=True):
            assert_identical(*pair, seed)
    elif isinstance(expected, pandas.Series):
        pandas.testing.assert_series_equal(actual, expected, check_exact=True, obj=message)
    elif isinstance(expected, pandas.DataFrame):
        pandas.testing.assert_frame_equal(actual, expected, check_exact=True, obj=message)
    elif isinstance(expected, xarray.DataArray):
        assert actual.identical(expected) and actual.dtype == expected.dtype, message
        for name, index in expected.indexes.items():
            assert actual.indexes[name].dtype == index.dtype, message
    elif isinstance(expected, numpy.ndarray):
        assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape), message
        assert numpy.asarray(actual).tobytes() == numpy.asarray(expected).tobytes(), message
        assert (numpy.ma.getmaskarray(actual) == numpy.ma.getmaskarray(expected)).all(), message
    else:
        assert repr(actual) == repr(expected), message
