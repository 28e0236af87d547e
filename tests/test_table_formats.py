"""Outputs of table runs in real formats, written by netCDF4, NumPy, GDAL and gfortran."""

import struct
import zlib

import netCDF4
import numpy
import pytest
import xarray
from table_support import run_copies


def list_errors(job):
    return [row["error"] for row in job.export_rows()]


def truncate_copy(path, removed_size):
    copy = path.with_name("truncated_" + path.name)
    copy.write_bytes(path.read_bytes()[:-removed_size])
    return copy


def write_netcdf(path, file_format, time_count=4, start="2020-10-01", scale=1):
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        for name, length in {"time": None, "basin": 2, "name_size": 8}.items():
            file.createDimension(name, length)
        time = file.createVariable("time", "f8", ["time"])
        time.setncatts({"units": f"hours since {start}", "calendar": "gregorian"})
        time[:] = 24 * numpy.arange(time_count)
        names = file.createVariable("basin_name", "S1", ["basin", "name_size"])
        names[:] = netCDF4.stringtochar(numpy.array(["Salmon", "Leaf"], "S8"))
        values = numpy.ma.masked_equal(numpy.arange(time_count * 2).reshape(-1, 2), 3)
        count = file.createVariable("count", "i4", ["time", "basin"], fill_value=-1)
        count[:] = values
        stage = file.createVariable("stage", "i2", ["time", "basin"], fill_value=-99)
        stage.setncatts({"scale_factor": 0.25, "add_offset": 100.0})
        stage[:] = values + 100.25
        flow = file.createVariable("flow", "f4", ["time", "basin"], fill_value=-9999, zlib=True)
        flow.setncatts({"units": "m3 s-1", "long_name": "Outflow", "coordinates": "basin_name"})
        flow[:] = values * scale / 3
    return path


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA", "NETCDF4"])
def test_netcdf_variables_equal_their_files(workspace, file_format):
    paths = [write_netcdf(workspace.directory / f"{scale}.nc", file_format, scale=scale) for scale in (1, 7)]
    options = [f"--output-array=result,variable={name}" for name in ("flow", "stage", "count")]
    job = run_copies(workspace, [*paths, truncate_copy(paths[0], 4)], *options, expected_status=1)
    assert "incomplete" in list_errors(job)[2]
    dataset = job.export_dataset()
    for unit, path in enumerate(paths):
        expected = xarray.load_dataset(path)
        for name in ("flow", "stage", "count"):
            assert dataset[name].dims == ("realization", "time", "basin")
            numpy.testing.assert_array_equal(dataset[name][unit], expected[name])
        numpy.testing.assert_array_equal(dataset.time, expected.time)
    assert (dataset.flow.dtype, dataset.flow.units, dataset.flow.long_name) == (
        "float32",
        "m3 s-1",
        "Outflow",
    )
    assert list(dataset.flow.basin_name.values) == ["Salmon", "Leaf"]
    assert dataset.flow[2].isnull().all()
    assert len(job.export_rows("--where", "flow[1][1]<0")) == 0
    assert "identical" in workspace.run_metacomm("rerun", "output", 1).stderr


def test_values_outside_the_valid_range_are_missing(workspace):
    variables = {
        "low": ("f4", {"valid_min": numpy.float32(0)}),
        "high": ("i2", {"valid_max": numpy.int16(50), "missing_value": numpy.int16(1)}),
        "packed": ("i2", {"valid_range": numpy.int16([0, 50]), "scale_factor": 10.0}),
    }
    with netCDF4.Dataset(path := workspace.directory / "model.nc", "w") as file:
        file.createDimension("time", 6)
        for name, (dtype, attributes) in variables.items():
            file.createVariable(name, dtype, ["time"])[:] = [1, -999, -5, 0, 50, 99]
            file[name].setncatts(attributes)
    options = [f"--output-array=result,variable={name}" for name in variables]
    dataset = run_copies(workspace, [path], *options).export_dataset()
    with netCDF4.Dataset(path) as file:
        for name in variables:
            numpy.testing.assert_array_equal(dataset[name][0], file[name][:].astype("f8").filled(numpy.nan))


def test_dimension_coordinates_are_monotonic_numbers(workspace):
    labels = {"reach": [7, 9, 8], "gauge": ["b", "c"], "y": [2.0, 1.0]}
    path = workspace.directory / "model.nc"
    xarray.DataArray(numpy.ones((3, 2, 2)), labels, name="flow").to_netcdf(path)
    dataset = run_copies(workspace, [path], "--output-array=result,variable=flow").export_dataset()
    assert dataset.flow.dims == ("realization", "reach_index", "gauge_index", "y")
    assert {name: dataset.flow[name].values.tolist() for name in labels} == labels


def test_members_keep_their_own_time_axes(workspace):
    paths = [
        write_netcdf(workspace.directory / "short.nc", "NETCDF4", 2),
        write_netcdf(workspace.directory / "long.nc", "NETCDF4", 3, start="1999-01-01"),
    ]
    job = run_copies(workspace, paths, "--output-array", "result,variable=flow")
    dataset = job.export_dataset()
    numpy.testing.assert_array_equal(dataset.flow.flow_time, [[0, 24, numpy.nan], [0, 24, 48]])
    assert list(dataset.flow_time_units.values) == ["hours since 2020-10-01", "hours since 1999-01-01"]
    dataset = job.export_dataset("--ragged", "contiguous")
    assert (dataset.flow.shape, dataset.flow.dims[0]) == ((5, 2), "flow_sample")
    assert list(dataset.flow.flow_time.values) == [0, 24, 0, 24, 48]


def test_netcdf_file_is_never_raw_numbers(workspace):
    path = write_netcdf(workspace.directory / "model.nc", "NETCDF3_CLASSIC")
    job = run_copies(workspace, [path], "--output-array", "v=result,type=float", expected_status=1)
    assert "declare variable=NAME with one of: time, basin_name, count" in list_errors(job)[0]


def test_site_without_the_library_refuses_the_member(workspace):
    path = write_netcdf(workspace.directory / "model.nc", "NETCDF4")
    workspace.write_file("members.csv", "x\n1\n")
    options = ["--table", "members.csv", "--output-array", "result,variable=flow"]
    job = workspace.run_job(
        "cp",
        path,
        "result",
        options=options,
        environment={"METACOMM_NETCDF_LIBRARY": "absent.so"},
        expected_status=1,
    )
    assert "refused the unit: cannot read output result: METACOMM_NETCDF_LIBRARY" in list_errors(job)[0]


def test_npy_arrays_of_any_type_and_order(workspace):
    grid = numpy.arange(24).reshape(2, 3, 4) - 5
    arrays = [
        grid / 7,
        numpy.asfortranarray(grid / 3),
        grid.astype(">f4"),
        (grid / 3).astype("f2"),
        grid.astype("i2"),
        grid[:1] > 0,
    ]
    paths = [workspace.directory / f"{index}.npy" for index in range(len(arrays))]
    for path, array in zip(paths, arrays, strict=True):
        numpy.save(path, array)
    dataset = run_copies(workspace, paths, "--output-array", "v=result").export_dataset()
    for unit, array in enumerate(arrays):
        numpy.testing.assert_array_equal(dataset.v[unit, : dataset.v_length.values[unit]], array)


def test_arrays_of_different_shapes_keep_them(workspace):
    paths = [workspace.directory / "wide.npy", workspace.directory / "tall.npy"]
    numpy.save(paths[0], numpy.ones((2, 3)))
    numpy.save(paths[1], numpy.zeros((3, 2)))
    job = run_copies(workspace, paths, "--output-array", "v=result")
    assert list(job.export_dataset().v_shape.values) == ["2x3", "3x2"]
    assert [row["v"] for row in job.export_rows()] == ["1 1 1 1 1 1", "0 0 0 0 0 0"]


def test_rasters_from_gdal(workspace):
    depth = (numpy.arange(20 * 35).reshape(20, 35) / 8).astype("f4")
    depth[:16, :16] = -9999
    header = "ncols 35\nnrows 20\nxllcorner 500000\nyllcorner 4000000\ncellsize 30\nNODATA_value -9999"
    numpy.savetxt(workspace.directory / "depth.asc", depth, "%.3f", header=header, comments="")
    variants = {
        "plain.tif": "",
        "tiled.tif": "-co TILED=YES -co BLOCKXSIZE=16 -co BLOCKYSIZE=16 -co SPARSE_OK=YES",
        "deflated.tif": "-co COMPRESS=DEFLATE -co PREDICTOR=3",
        "big.tif": "-co BIGTIFF=YES -co ENDIANNESS=BIG -co COMPRESS=LZW -co BLOCKYSIZE=3",
        "point.tif": "-mo AREA_OR_POINT=Point",
        "cloud.tif": "-of COG",
        "packed.tif": "-ot Int16 -scale 0 1 0 8 -a_scale 0.125",
        "gdal.asc": "-of AAIGrid",
    }
    for name, options in variants.items():
        workspace.run_command(
            "gdal_translate", "-q", "-a_srs", "EPSG:32616", *options.split(), "depth.asc", name
        )
    paths = [workspace.directory / name for name in variants]
    job = run_copies(
        workspace,
        [*paths, truncate_copy(paths[0], 8)],
        "--output-array",
        "depth=result,units=m",
        expected_status=1,
    )
    assert "incomplete" in list_errors(job)[-1]
    dataset = job.export_dataset("--status", "saved")
    assert (dataset.depth.dims, dataset.depth.units) == (("realization", "y", "x"), "m")
    for unit in range(len(paths)):
        numpy.testing.assert_array_equal(dataset.depth[unit], numpy.where(depth < 0, numpy.nan, depth))
    numpy.testing.assert_array_equal(dataset.x, 500015 + 30 * numpy.arange(35))
    numpy.testing.assert_array_equal(dataset.y, 4000585 - 30 * numpy.arange(20))
    assert dataset.depth_crs.values[0] == "EPSG:32616"


@pytest.mark.parametrize("strip_length", [16, 32])
def test_deflated_geotiff_whose_last_strip_is_padded(workspace, strip_length):
    rows = numpy.repeat(numpy.arange(1, 33, dtype="<f4") // 8 + 0.5, 33).reshape(32, 33)
    strips = [zlib.compress(strip.tobytes()) for strip in numpy.split(rows, 32 // strip_length)]
    offsets = [8, 8 + len(strips[0])][: len(strips)]
    # The width, length, bits, compression, color, strip offsets, strip length, strip sizes and sample format.
    tags = {256: [33], 257: [20], 258: [32], 259: [8], 262: [1], 273: offsets, 278: [strip_length]}
    tags |= {279: list(map(len, strips)), 339: [3]}
    entries = [struct.pack("<HHIHH", tag, 3, len(values), *[*values, 0][:2]) for tag, values in tags.items()]
    data = b"".join(strips).ljust(1000)
    header = b"II*\0" + struct.pack("<I", 8 + len(data))
    path = workspace.write_file("padded.tif", header + data + b"\x09\0" + b"".join(entries) + bytes(4))
    run_copies(workspace, [path], "--output-array", "depth=result")
    workspace.run_metacomm("export", "output", "--output", "export.nc")
    with netCDF4.Dataset(workspace.directory / "export.nc") as file:
        assert file["depth"][0].tolist() == rows[:20].tolist()


def test_geotiff_that_ends_within_its_tags(workspace):
    """An editor appends its tags to the file, so a truncated file still has all its pixels."""
    tags = [(256, 3, 1, 1), (257, 3, 1, 1), (258, 3, 1, 8), (262, 3, 1, 1), (273, 4, 1, 8), (279, 4, 1, 1)]
    tags.append((42113, 2, 6, 12 + 2 + 12 * 7 + 4))
    directory = struct.pack("<H", len(tags)) + b"".join(struct.pack("<HHII", *tag) for tag in tags) + bytes(4)
    path = workspace.write_file("depth.tif", b"II*\0" + struct.pack("<II", 12, 7) + directory + b"255.0\0")
    job = run_copies(
        workspace, [path, truncate_copy(path, 3)], "--output-array", "v=result", expected_status=1
    )
    assert list_errors(job) == ["", "output result is an incomplete TIFF file: it ends within its tags"]


@pytest.mark.parametrize("interleaving", ["PIXEL", "BAND"])
def test_geotiff_bands(workspace, interleaving):
    bands = numpy.arange(2 * 3 * 5, dtype="<i2").reshape(2, 3, 5)
    workspace.write_file("bands.bsq", bands.tobytes())
    workspace.write_file(
        "bands.hdr", "ENVI\nsamples = 5\nlines = 3\nbands = 2\ndata type = 2\nbyte order = 0\n"
    )
    workspace.run_command(
        "gdal_translate", "-q", "-co", f"INTERLEAVE={interleaving}", "bands.bsq", "bands.tif"
    )
    dataset = run_copies(
        workspace, [workspace.directory / "bands.tif"], "--output-array", "v=result"
    ).export_dataset()
    assert dataset.v.dtype == "int16"
    numpy.testing.assert_array_equal(dataset.v[0], bands)


@pytest.mark.parametrize("flag", ["-fconvert=native", "-fconvert=big-endian", "-frecord-marker=8"])
def test_records_from_gfortran(workspace, flag):
    source = """program model
      open (1, file='result', form='unformatted')
      do k = 1, 3
        write (1) k, 'FLOW'
        write (1) (k + i / 4.0, i = 1, 2)
      end do
    end program
    """
    workspace.write_file("model.f90", source)
    workspace.run_command("gfortran", flag, "model.f90", "-o", "model")
    workspace.write_file("members.csv", "x\n1\n")
    options = ["--table", "members.csv", "--output-array", "flow=result,type=float,records=2::2"]
    dataset = workspace.run_job("./model", options=options).export_dataset()
    assert dataset.flow.values.tolist() == [[[1.25, 1.5], [2.25, 2.5], [3.25, 3.5]]]


def test_modflow_heads(workspace):
    heads = numpy.arange(2 * 3 * 4 * 5).reshape(2, 3, 4, 5) / 7
    heads[0, 0, 0, 0] = 1e30
    records = [
        struct.pack("<2i2d16s3i", step + 1, 1, step + 0.5, step + 10.5, b"HEAD".ljust(16), 5, 4, layer + 1)
        + heads[step, layer].tobytes()
        for step in range(2)
        for layer in range(3)
    ]
    paths = [workspace.directory / "whole.hds", workspace.directory / "partial.hds"]
    paths[0].write_bytes(b"".join(records))
    paths[1].write_bytes(b"".join(records[:-1]))
    job = run_copies(workspace, paths, "--output-array", "head=result,missing=1e30", expected_status=1)
    assert "same 3 MODFLOW layers" in list_errors(job)[1]
    head = job.export_dataset()["head"]
    assert (head.dims[1:], list(head.time), list(head.layer)) == (
        ("time", "layer", "row", "column"),
        [10.5, 11.5],
        [1, 2, 3],
    )
    numpy.testing.assert_array_equal(head[0], numpy.where(heads == 1e30, numpy.nan, heads))


@pytest.mark.parametrize("is_in_script", [False, True])
def test_raw_array_has_the_byte_order_of_its_executable(workspace, is_in_script):
    workspace.write_file(
        "model.c",
        "#include <stdio.h>\n"
        'int main(void) { return fwrite((long[]){1, -2}, sizeof(long), 2, fopen("result", "w")) != 2; }\n',
    )
    workspace.run_command("powerpc-linux-gnu-gcc", "-static", "model.c", "-o", "model")
    workspace.write_file("members.csv", "x\n1\n")
    command = ["qemu-ppc", str(workspace.directory / "model")]
    options = ["--table", "members.csv", "--output-array", "v=result,type=long"]
    if is_in_script:
        job = workspace.run_job("sh", "-c", " ".join(command), options=options, expected_status=1)
        assert "--output-abi" in list_errors(job)[0]
    else:
        assert workspace.run_job(*command, options=options).export_rows()[0]["v"] == "1 -2"


def test_directories_globs_and_placeholders(workspace):
    workspace.write_file("members.csv", "name\nwet\ndry\n")
    script = "mkdir -p maps/daily; echo 5 > q_{unit_id}\n"
    script += "for file in maps/peak maps/daily/1 a.log b.log other {name}.txt; do echo $file > $file; done"
    options = ["--table", "members.csv", "--discard-stdout", "--output-column", "q=q_{unit_id}"]
    options += ["--output-file", "maps/", "--output-file", "logs=*.log", "--output-file", "report={name}.txt"]
    job = workspace.run_job("sh", "-c", script, options=options)
    workspace.run_metacomm("extract", "output", "--output", "files")
    directory = workspace.directory / "files/1"
    files = {
        str(path.relative_to(directory)): path.read_text() for path in directory.rglob("*") if path.is_file()
    }
    assert files == {name: name + "\n" for name in ["maps/peak", "maps/daily/1", "a.log", "b.log", "dry.txt"]}
    assert job.export_rows()[0]["logs.paths"] == "a.log\nb.log\n"
    assert job.export_dataset().q.values.tolist() == [[5], [5]]


def test_precision_rounds_in_the_worker_and_is_recorded(workspace):
    workspace.write_file("depth.txt", "0.3 0.375 -9999.1 nan\n")
    job = run_copies(
        workspace,
        [workspace.directory / "depth.txt"],
        "--output-column",
        "depth=result,precision=0.25,missing=-9999.1",
    )
    row = job.export_rows()[0]
    assert (row["depth"], row["depth.precision"]) == ("0.25 0.5 -9999.1 nan", "0.25")
    depth = job.export_dataset().depth
    assert (depth.precision, depth.encoding["_FillValue"]) == (0.25, -9999.1)


def test_wide_table_has_a_parameter_dimension(workspace):
    names = [f"pname:hk_i:{index}" for index in range(300)]
    values = numpy.random.default_rng(1).lognormal(size=(3, len(names)))
    rows = [["real_name", *names]] + [
        [f"r{unit}", *map(repr, row.tolist())] for unit, row in enumerate(values)
    ]
    workspace.write_file("members.csv", "".join(",".join(row) + "\n" for row in rows))
    workspace.write_file("input.tpl", "ptf ~\n" + "".join(f"~{name}~\n" for name in names))
    options = [
        "--table",
        "members.csv",
        "--template",
        "input.tpl",
        "--round-to-field",
        "--output-column",
        "seen=input",
    ]
    dataset = workspace.run_job("true", options=options).export_dataset()
    assert (list(dataset.parameter.values), list(dataset.real_name.values)) == (names, ["r0", "r1", "r2"])
    numpy.testing.assert_array_equal(dataset.parameter_value, dataset.seen)
    numpy.testing.assert_allclose(dataset.parameter_value, values, rtol=1e-10)


@pytest.mark.parametrize("options", [[], ["--ragged", "padded"]])
def test_one_long_result_does_not_inflate_the_export(workspace, options):
    lengths = [100_000 if unit == 7 else 3 for unit in range(100)]
    workspace.write_file("members.csv", "length\n" + "".join(f"{length}\n" for length in lengths))
    job = workspace.run_job(
        "seq",
        "{length}",
        options=["--table", "members.csv", "--discard-stdout", "--output-column", "v=-,shape=N"],
    )
    dataset = job.export_dataset(*options)
    values = dataset.v.values.ravel()
    assert list(values[~numpy.isnan(values)]) == [value + 1 for length in lengths for value in range(length)]
    assert list(dataset.v_length.values) == lengths
    assert dataset.v.dims == (("realization", "v_index") if options else ("v_sample",))
    assert (workspace.directory / "export.nc").stat().st_size < 8 * sum(lengths) * (16 if options else 1.5)


def test_brackets_in_a_cell_are_no_wildcard(workspace):
    workspace.write_file("members.csv", "name,file\na[1],q_a1.txt\nb[1],q_b[1].txt\n")
    options = ["--table", "members.csv", "--output-column", "q=q_{name}.txt"]
    job = workspace.run_job("sh", "-c", 'echo 7 > "$0"', "{file}", options=options, expected_status=1)
    assert list_errors(job) == ["output q_a[1].txt is missing", ""]
