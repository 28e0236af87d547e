"""Seeded random files give the values that their reference readers give: pandas, netCDF4 and GDAL."""

import csv
import random

import netCDF4
import numpy
import pandas
import pytest
from table_support import list_column, run_copies

for_each_seed = pytest.mark.parametrize("seed", range(8))
FILE_COUNT = 12
ROW_COUNT = 6
GRID_SHAPE = (18, 21)


def write_random_table(path, generator):
    """Returns the column Q as pandas reads it from the file."""
    columns = {
        "Q": [generator.uniform(-1, 1) * 10 ** generator.randint(-6, 9) for _ in range(ROW_COUNT)],
        "day": range(ROW_COUNT),
        "date": pandas.date_range("2020-10-01", periods=ROW_COUNT),
        "gauge": generator.choices(["Leaf, upper", 'the "Narrows"', "Žitava", "A;B"], k=ROW_COUNT),
    }
    names = ["Q", *generator.sample(["day", "date", "gauge"], generator.randint(1, 3))]
    generator.shuffle(names)
    separator, decimal_mark = generator.choice([",.", ";.", ";,", "\t.", "\t,", "|."])
    encoding = generator.choice(["utf-8", "utf-8-sig", "utf-16"])
    dialect = {"sep": separator, "decimal": decimal_mark, "encoding": encoding}
    pandas.DataFrame(columns)[names].to_csv(
        path,
        index=generator.random() < 0.3,
        float_format=generator.choice([None, "%.6f", "%.8E"]),
        quoting=generator.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]),
        lineterminator=generator.choice(["\n", "\r\n"]),
        **dialect,
    )
    return pandas.read_csv(path, float_precision="round_trip", **dialect)["Q"].tolist()


def write_random_netcdf(path, generator):
    file_format = generator.choice(["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF4"])
    types = ["f4", "f8", "i1", "i2", "i4"] + (["u1", "u2", "u4"] if file_format == "NETCDF4" else [])
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        dimensions = [file.createDimension(*dimension) for dimension in zip("yx", GRID_SHAPE, strict=True)]
        fill_value = generator.choice([None, 98, 99])
        variable = file.createVariable("Q", generator.choice(types), dimensions, fill_value=fill_value)
        variable[:] = make_random_grid(generator)
        if generator.random() < 0.5:
            variable.setncatts({"scale_factor": generator.choice([0.5, 0.25]), "add_offset": 3.0})
        if generator.random() < 0.5:
            variable.valid_range = numpy.array([5, 90], variable.dtype)
    with netCDF4.Dataset(path) as file:
        return file["Q"][:].astype("f8").filled(numpy.nan)


def make_random_grid(generator):
    return numpy.random.default_rng(generator.getrandbits(32)).integers(100, size=GRID_SHAPE)


def check_outputs(workspace, seed, write_file, option):
    generator = random.Random(seed)
    paths = [workspace.directory / f"file_{index}" for index in range(FILE_COUNT)]
    expected = [write_file(path, generator) for path in paths]
    numpy.testing.assert_array_equal(run_copies(workspace, paths, option).export_dataset().Q, expected)


@for_each_seed
def test_members_get_the_cells_that_pandas_reads(workspace, seed):
    expected = write_random_table(workspace.directory / "members.csv", random.Random(seed))
    job = workspace.run_job("echo", "{Q}", options=["--table", "members.csv", "--workers", 2])
    assert list(map(float, list_column(job, "stdout"))) == expected


@for_each_seed
def test_text_outputs_equal_those_of_pandas(workspace, seed):
    check_outputs(workspace, seed, write_random_table, "--output-column=Q=result,column=Q")


@for_each_seed
def test_netcdf_outputs_equal_those_of_netcdf4(workspace, seed):
    check_outputs(workspace, seed, write_random_netcdf, "--output-array=Q=result")


@pytest.mark.parametrize("seed", range(3))
def test_rasters_equal_those_of_gdal(workspace, seed):
    def translate_raster(options, source, target):
        workspace.run_command("gdal_translate", "-q", *options.split(), source, target)

    def write_random_raster(path, generator):
        header = "nrows {}\nncols {}\nxllcorner 0\nyllcorner 0\ncellsize 30".format(*GRID_SHAPE)
        numpy.savetxt(path.with_suffix(".asc"), make_random_grid(generator), "%d", header=header, comments="")
        choices = [
            [f"-ot {name}" for name in ("Byte", "Int16", "UInt16", "Int32", "Float32", "Float64")],
            [f"-co COMPRESS={name}" for name in ("NONE", "LZW", "DEFLATE -co PREDICTOR=2", "PACKBITS")],
            ["", "-co TILED=YES -co BLOCKXSIZE=16 -co BLOCKYSIZE=16", "-co BLOCKYSIZE=5"],
            ["", "-co BIGTIFF=YES"],
            ["", "-co ENDIANNESS=BIG"],
            ["", "-a_scale 0.25 -a_offset 3"],
        ]
        options = " ".join(map(generator.choice, choices))
        options = "-of AAIGrid" if generator.random() < 0.2 else f"-of GTiff {options}"
        translate_raster(f"{options} -a_nodata {generator.choice([0, 99])}", path.with_suffix(".asc"), path)
        translate_raster("-of ENVI -ot Float64 -unscale", path, "values.bin")
        translate_raster("-of ENVI -b mask", path, "mask.bin")
        values = numpy.fromfile(workspace.directory / "values.bin")
        mask = numpy.fromfile(workspace.directory / "mask.bin", "u1")
        return numpy.where(mask, values, numpy.nan).reshape(GRID_SHAPE)

    check_outputs(workspace, seed, write_random_raster, "--output-array=Q=result")
