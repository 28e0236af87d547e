"""Exported and summarized maps, as GDAL and xarray read them, against the members' own files in GDAL."""

import shutil

import netCDF4
import numpy
import pytest
import xarray
from osgeo import gdal, osr
from table_support import run_table

gdal.UseExceptions()
gdal.SetConfigOption("GDAL_PAM_ENABLED", "NO")

DEPTH = numpy.float32([[1.5, 2.5, 3.5, -9999], [4.5, 0, 6.5, 7.5], [8.5, 9.5, 10.5, 11.5]])
NORTH_UP = (500000, 30, 0, 400090, 0, -30)
ROTATED = (500000, 24, 18, 400090, 18, -24)
DEGREES = (-97.5, 0.25, 0, 36, 0, -0.25)
ALBERS_IN_FEET = "+proj=aea +lat_0=23 +lon_0=-96 +lat_1=29.5 +lat_2=45.5 +x_0=100 +datum=NAD83 +units=ft"


def make_system(text):
    system = osr.SpatialReference()
    system.SetFromUserInput(text)
    return system


def make_compound_wkt(horizontal, vertical):
    system = osr.SpatialReference()
    system.SetCompoundCS("compound", make_system(horizontal), make_system(vertical))
    return system.ExportToWkt()


def write_grid(path, system="EPSG:32614", transform=NORTH_UP, values=DEPTH, driver=None, options=()):
    grid = gdal.GetDriverByName("MEM").Create("", *values.shape[::-1], 1, gdal.GDT_Float32)
    grid.SetGeoTransform(transform)
    if system:
        grid.SetSpatialRef(make_system(system))
    grid.GetRasterBand(1).SetNoDataValue(-9999)
    grid.WriteRaster(0, 0, *values.shape[::-1], values.astype("f4").tobytes())
    path.parent.mkdir(exist_ok=True)
    gdal.Translate(str(path), grid, format=driver, creationOptions=list(options))
    return path


def read_band(dataset, band_number=1):
    band = dataset.GetRasterBand(band_number)
    values = numpy.frombuffer(band.ReadRaster(buf_type=gdal.GDT_Float64)).reshape(band.YSize, band.XSize)
    return numpy.where(values == band.GetNoDataValue(), numpy.nan, values)


def read_named_bands(path):
    dataset = gdal.Open(str(path))
    numbers = range(1, dataset.RasterCount + 1)
    return {dataset.GetRasterBand(number).GetDescription(): read_band(dataset, number) for number in numbers}


def locate_corners(dataset):
    """Returns three corners, in WGS 84 if the dataset has a reference system."""
    pixels = [(0, 0), (dataset.RasterXSize, 0), (0, dataset.RasterYSize)]
    corners = [gdal.ApplyGeoTransform(dataset.GetGeoTransform(), *pixel) for pixel in pixels]
    system, target = dataset.GetSpatialRef(), make_system("OGC:CRS84")
    if system is None or system.IsLocal():
        return corners
    system.SetAxisMappingStrategy(osr.OAMS_TRADITIONAL_GIS_ORDER)
    return [point[:2] for point in osr.CoordinateTransformation(system, target).TransformPoints(corners)]


def get_vertical_code(dataset):
    system = dataset.GetSpatialRef()
    return system.GetAuthorityCode("VERT_CS") if system and system.IsCompound() else None


def run_grid_fields(workspace, sources, settings=None):
    """Runs two members that write the files of `sources`, by field name, with those beside them."""
    options = [
        f"--output-array={name}={path.name}{(settings or {}).get(name, '')}" for name, path in sources.items()
    ]
    return run_table(
        workspace, "x\n0\n1\n", "sh", "-c", f"cp {workspace.directory}/grids/* .", options=options
    )


def check_maps(workspace, expected_paths):
    """Compares each field in each kind of output with its file in `expected_paths`."""
    workspace.run_metacomm("export", "output", "--output", "export.nc")
    workspace.run_metacomm(
        "summarize", "output", "--field", ",".join(expected_paths), "--output", "summary.nc"
    )
    directory = workspace.directory
    for name, path in expected_paths.items():
        workspace.run_metacomm("export", "output", "--fields", name, "--output", "export.tif")
        workspace.run_metacomm("summarize", "output", "--field", name, "--output", "summary.tif")
        expected = gdal.Open(str(path))
        for output, band_number in [
            (f"NETCDF:{directory}/export.nc:{name}", 2),
            (f"NETCDF:{directory}/summary.nc:{name}_maximum", 1),
            (f"{directory}/export.tif", 2),
            (f"{directory}/summary.tif", 6),
        ]:
            actual, label = gdal.Open(output), f"{name} in {output}"
            numpy.testing.assert_array_equal(read_band(actual, band_number), read_band(expected), label)
            numpy.testing.assert_allclose(
                locate_corners(actual), locate_corners(expected), 1e-12, 1e-8, err_msg=label
            )
            assert get_vertical_code(actual) == get_vertical_code(expected), label


def test_maps_of_each_format_keep_their_location(workspace):
    grids = workspace.directory / "grids"
    sources = {
        "geotiff": write_grid(grids / "a.tif"),
        "rotated": write_grid(grids / "b.tif", transform=ROTATED),
        "rotated_without_system": write_grid(grids / "c.tif", None, ROTATED),
        "one_row": write_grid(grids / "d.tif", values=DEPTH[:1]),
        "geographic": write_grid(grids / "e.tif", "EPSG:6318", DEGREES),
        "world_file": write_grid(
            grids / "f.tif", None, options=["PROFILE=BASELINE", "TFW=YES"], values=abs(DEPTH)
        ),
        "ascii": write_grid(grids / "g.asc", "EPSG:2277"),
        "ascii_column": write_grid(grids / "h.asc", None, values=DEPTH[:, :1]),
        "binary": write_grid(grids / "i.bil", ALBERS_IN_FEET, driver="EHdr"),
        "netcdf": write_grid(grids / "j.nc"),
        "netcdf_geographic": write_grid(grids / "k.nc", "EPSG:4326", DEGREES),
        "float_grid": grids / "l.flt",
    }
    DEPTH.astype(">f4").tofile(grids / "l.flt")
    header = "ncols 4\nnrows 3\nxllcorner 1000.\nyllcorner 2000.\ncellsize 5.\n"
    (grids / "l.hdr").write_text(header + "NODATA_value -9999.0\nbyteorder MSBFIRST\n")
    job = run_grid_fields(workspace, sources)
    check_maps(workspace, sources)
    dataset = job.export_dataset()
    assert dataset.rotated.attrs["transform"].tolist() == [24, 18, 500000, 18, -24, 400090]
    depth = dataset.geotiff
    assert (depth.crs, depth.sel(x=500045, y=400075).values.tolist()) == ("EPSG:32614", [2.5, 2.5])


def test_custom_and_compound_systems_of_geotiff_are_kept(workspace):
    origin = "+lat_0=40 +lon_0=-96 +x_0=1000 +y_0=2000 +datum=WGS84"
    methods = [
        "tmerc +k=0.9999",
        "lcc +lat_1=33 +lat_2=45",
        "lcc +lat_1=40 +k_0=0.999",
        "laea",
        "aeqd",
        "cass",
    ]
    methods += ["eqdc +lat_1=33 +lat_2=45", "stere +k=0.99", "sterea +k=0.99", "poly", "gnom", "ortho"]
    systems = [f"+proj={method} {origin}" for method in methods] + [
        ALBERS_IN_FEET,
        "+proj=merc +lat_ts=30 +lon_0=10 +datum=NAD27",
        "+proj=merc +k=0.99 +lon_0=10 +R=6370000",
        "+proj=stere +lat_0=90 +lat_ts=60 +lon_0=-105 +R=6371200",
        "+proj=omerc +lat_0=4 +lonc=115 +alpha=53 +gamma=52 +k=0.99984 +ellps=GRS80",
        "+proj=omerc +no_uoff +lat_0=4 +lonc=115 +alpha=53 +gamma=52 +k=0.99984 +ellps=GRS80",
        "+proj=cea +lat_ts=30 +lon_0=10 +datum=WGS84",
        "+proj=sinu +lon_0=10 +R=6371007.181",
        "+proj=utm +zone=14 +south +ellps=intl +towgs84=-87,-98,-121 +units=us-ft",
        "+proj=tmerc +lon_0=3 +ellps=clrk80 +pm=paris +to_meter=0.5",
        "+proj=labrd +lat_0=-18.9 +lon_0=44.1 +azi=18.9 +k=0.9995 +x_0=400000 +y_0=800000 +ellps=intl",
        "+proj=nzmg +lat_0=-41 +lon_0=173 +x_0=510000 +y_0=423150 +ellps=intl",
        "+proj=tmerc +axis=wsu +lon_0=25 +ellps=GRS80",
        *(
            f"+proj={name} +lon_0=10 +x_0=1000 +R=6371000"
            for name in ("eqc +lat_ts=30", "mill", "robin", "vandg")
        ),
        "ESRI:54009",
        "EPSG:26914+5703",
        "EPSG:2277+6360",
        make_compound_wkt(ALBERS_IN_FEET, "EPSG:6360"),
    ]
    grids = workspace.directory / "grids"
    sources = {f"v{index}": write_grid(grids / f"{index}.tif", text) for index, text in enumerate(systems)}
    sources["sphere"] = write_grid(grids / "sphere.tif", "+proj=longlat +R=6370000 +pm=paris", DEGREES)
    run_grid_fields(workspace, sources)
    check_maps(workspace, sources)
    assert get_vertical_code(gdal.Open(str(sources[f"v{len(systems) - 1}"]))) == "6360"


def test_grid_mapping_parameters_of_netcdf_are_kept(workspace):
    origin = "+lat_0=40 +lon_0=-96 +x_0=1000 +y_0=2000"
    systems = [
        f"+proj=lcc +lat_1=30 +lat_2=60 {origin} +R=6370000",
        f"+proj=aea +lat_1=29.5 +lat_2=45.5 {origin} +ellps=GRS80",
        f"+proj=tmerc +k=0.9999 {origin} +ellps=GRS80",
        f"+proj=laea {origin} +ellps=GRS80",
        "+proj=stere +lat_0=90 +lat_ts=60 +lon_0=-105 +R=6371200",
        "+proj=merc +lat_ts=30 +lon_0=10 +ellps=GRS80",
        "+proj=cea +lat_ts=30 +lon_0=10 +ellps=GRS80",
        *(f"+proj={name} {origin} +ellps=GRS80" for name in ("aeqd", "ortho", "stere +k=0.99")),
    ]
    grids = workspace.directory / "grids"
    sources = {f"v{index}": write_grid(grids / f"{index}.nc", text) for index, text in enumerate(systems)}
    for path in sources.values():
        with netCDF4.Dataset(path, "a") as file:
            for name in ("crs_wkt", "spatial_ref", "GeoTransform"):
                file[file["Band1"].grid_mapping].delncattr(name)
    run_grid_fields(workspace, sources)
    check_maps(workspace, sources)


def test_rotated_grid_with_coordinates_of_each_cell_keeps_its_location(workspace):
    """SFINCS writes such files."""
    expected_path = write_grid(workspace.directory / "grids/expected.tif", transform=ROTATED)
    rows, columns = numpy.indices(DEPTH.shape) + 0.5
    dataset = xarray.Dataset({"hmax": (("n", "m"), DEPTH), "crs": ((), 0, {"epsg_code": "EPSG:32614"})})
    for name, (corner, column_step, row_step) in {"x": ROTATED[:3], "y": ROTATED[3:]}.items():
        dataset.coords[name] = (
            ("n", "m"),
            corner + columns * column_step + rows * row_step,
            {"grid_mapping": "crs"},
        )
    dataset.to_netcdf(path := expected_path.with_name("map.nc"), encoding={"hmax": {"_FillValue": -9999}})
    run_grid_fields(workspace, {"depth": path}, {"depth": ",variable=hmax"})
    check_maps(workspace, {"depth": expected_path})


def test_rotated_pole_keeps_its_location(workspace):
    mapping = {"grid_mapping_name": "rotated_latitude_longitude", "earth_radius": 6371229.0}
    mapping |= {"grid_north_pole_latitude": 39.25, "grid_north_pole_longitude": -162.0}
    axes = {
        "rlat": ("rlat", [2.0, 1.0, 0.0], {"standard_name": "grid_latitude", "axis": "Y"}),
        "rlon": ("rlon", [-3.0, -2.0, -1.0, 0.0], {"standard_name": "grid_longitude", "axis": "X"}),
    }
    variables = {"rain": (("rlat", "rlon"), abs(DEPTH), {"grid_mapping": "pole"}), "pole": ((), 0, mapping)}
    (workspace.directory / "grids").mkdir()
    xarray.Dataset(variables, axes).to_netcdf(path := workspace.directory / "grids/rain.nc")
    run_grid_fields(workspace, {"rain": path})
    check_maps(workspace, {"rain": path})


def test_header_file_that_cannot_be_applied_fails_the_member(workspace):
    grids = workspace.directory / "grids"
    grids.mkdir()
    DEPTH.tofile(grids / "a.flt")
    for index, (header, expected_text) in enumerate(
        [
            ("ENVI\nsamples = 4\n", "declare format=raw"),
            ("ncols 4\nnrows 3\n", "has no byteorder"),
            ("ncols 4\nnrows 4\nbyteorder LSBFIRST\n", "describes 1x4x4 values"),
        ]
    ):
        (grids / "a.hdr").write_text(header)
        settings = {"options": ["--output-array=a.flt,type=float"], "output": f"output{index}"}
        job = run_table(workspace, "x\n0\n", "sh", "-c", f"cp {grids}/* .", expected_status=1, **settings)
        assert expected_text in job.export_rows()[0]["error"]


def test_declared_system_replaces_that_of_the_file(workspace):
    expected_path = write_grid(workspace.directory / "grids/expected.tif", "EPSG:26914+5703")
    sources = {"depth": write_grid(expected_path.with_name("depth.asc"), None), "plain": expected_path}
    job = run_grid_fields(workspace, sources, {"depth": ",crs=EPSG:26914+5703", "plain": ",crs=none"})
    check_maps(workspace, {"depth": expected_path})
    assert not {"crs", "grid_mapping"} & job.export_dataset().plain.attrs.keys()


def test_geotiff_output_has_north_at_the_top_or_is_refused(workspace):
    expected = gdal.Open(str(write_grid(workspace.directory / "grids/expected.tif", None, values=abs(DEPTH))))
    grid = xarray.DataArray(abs(DEPTH), {"y": [400075, 400045, 400015], "x": 500015 + 30 * numpy.arange(4)})
    names = ("transposed", "uneven", "series", "time_last")
    sources = {name: workspace.directory / f"grids/{name}.nc" for name in names}
    grid.expand_dims(time=[0, 1], axis=2).to_netcdf(sources["time_last"])
    grid[::-1].T.to_netcdf(sources["transposed"])
    grid.assign_coords(x=[0, 1, 2, 4]).to_netcdf(sources["uneven"])
    grid[0].drop_vars("y").to_netcdf(sources["series"])
    run_grid_fields(workspace, sources)
    workspace.run_metacomm("export", "output", "--fields", "transposed", "--output", "map.TIFF")
    actual = gdal.Open(str(workspace.directory / "map.TIFF"))
    assert actual.GetGeoTransform() == NORTH_UP
    numpy.testing.assert_array_equal(read_band(actual), read_band(expected))
    for arguments, expected_text in [
        ("export --output x.tif", "--fields with one of transposed, uneven"),
        ("export --fields uneven --output x.tif", "needs a regular grid"),
        ("export --fields time_last --output x.tif", "in the last two dimensions"),
        ("summarize --field time_last --output x.tif", "in the last two dimensions"),
        ("export --fields series --output x.tif", "only maps"),
        ("summarize --field series --output x.tif", "only maps"),
        ("summarize --field transposed,uneven --output x.tif", "different grids"),
        ("export --output x.xlsx", "one of .csv, .nc, .tif, or give --format"),
        ("summarize --field series --output x.csv", "one of .nc, .tif, or give --format"),
    ]:
        assert expected_text in workspace.run_metacomm(*arguments.split(), "output", expected_status=2).stderr
    assert not list(workspace.directory.glob("x.*"))


def test_netcdf_summary_has_y_and_x_as_its_last_dimensions(workspace):
    expected = gdal.Open(str(write_grid(workspace.directory / "grids/expected.tif", values=abs(DEPTH))))
    grid = xarray.DataArray(abs(DEPTH), {"y": [400075, 400045, 400015], "x": 500015 + 30 * numpy.arange(4)})
    series = grid * xarray.DataArray([0, 1], {"time": [0, 60]})
    arrays = {
        "transposed": grid.T,
        "time_last": series,
        "reversed": series.T,
        "mixed": series.transpose("x", "time", "y"),
    }
    sources = {name: workspace.directory / f"grids/{name}.nc" for name in arrays}
    for name, array in arrays.items():
        array.to_netcdf(sources[name])
    run_grid_fields(workspace, sources, dict.fromkeys(sources, ",crs=EPSG:32614"))
    workspace.run_metacomm(
        "summarize", "output", "--field", ",".join(arrays), "--largest=1,2", "--output=summary.nc"
    )
    for name in arrays:
        for statistic in ("maximum", "largest"):
            actual = gdal.Open(f"NETCDF:{workspace.directory}/summary.nc:{name}_{statistic}")
            numpy.testing.assert_array_equal(read_band(actual, actual.RasterCount), read_band(expected), name)
            numpy.testing.assert_allclose(
                locate_corners(actual), locate_corners(expected), 1e-12, 1e-8, err_msg=name
            )


def run_flood_members(workspace, depths, weights):
    """The first member has a grid of one cell, in another format and type."""
    grids = workspace.directory / "grids"
    paths = [write_grid(grids / "dry.asc", None, values=DEPTH[:1, :1])]
    paths += [write_grid(grids / f"{index}.tif", values=values) for index, values in enumerate(depths)]
    table = "path,rate\n" + "".join(
        f"{path},{rate}\n" for path, rate in zip(paths, [0, *weights], strict=True)
    )
    return run_table(workspace, table, "cp", "{path}", "depth", options=["--output-array=depth,units=m"])


def test_flood_maps_of_selected_members_equal_numpy(workspace):
    random = numpy.random.default_rng(1)
    depths = numpy.where(
        random.random((12, 5, 7)) < 0.6, -9999, random.integers(1, 9, (12, 5, 7)) / 10
    ).astype("f4")
    depths[:, 0, 0] = -9999
    weights = random.integers(1, 20, 12) / 1024
    run_flood_members(workspace, depths, weights)

    def summarize_bands(*options, expected_status=0):
        arguments = ["summarize", "output", "--field=depth", "--where=rate>0", "--exceedance=0.1,0.5"]
        completed = workspace.run_metacomm(
            *arguments, "--output=map.tif", *options, expected_status=expected_status
        )
        return completed.stderr if expected_status else read_named_bands(workspace.directory / "map.tif")

    message = summarize_bands(expected_status=2)
    assert "is missing in some members" in message and "--missing-as 0" in message
    assert "or omit" in summarize_bands("--missing-as=dry", expected_status=2)
    assert "no column 'mass'" in summarize_bands("--missing-as=0", "--weight=mass", expected_status=2)
    assert "at least 0" in summarize_bands("--missing-as=0", "--weight=path", expected_status=2)
    assert "--weight" in summarize_bands("--missing-as=0", "--return-periods=10", expected_status=2)

    filled, is_wet = numpy.maximum(depths, 0), depths > 0
    is_above = filled > numpy.float32(0.1)
    bands = summarize_bands("--missing-as=0", "--quantiles=50")
    assert list(bands) == [
        *(f"depth_{name}" for name in ("count", "sum", "mean", "standard_deviation", "minimum", "maximum")),
        "depth_quantile quantile=0.5",
        *(
            f"depth_{name} threshold={value}"
            for name in ("exceedance", "exceedance_count")
            for value in (0.1, 0.5)
        ),
    ]
    assert (bands["depth_count"] == 12).all()
    numpy.testing.assert_allclose(bands["depth_mean"], filled.mean(0, "f8"), 1e-12)
    numpy.testing.assert_allclose(
        bands["depth_quantile quantile=0.5"], numpy.median(filled.astype("f8"), 0), 1e-12
    )
    numpy.testing.assert_array_equal(bands["depth_exceedance threshold=0.1"], is_above.mean(0))

    bands = summarize_bands("--missing-as=omit")
    numpy.testing.assert_array_equal(bands["depth_count"], is_wet.sum(0))
    numpy.testing.assert_array_equal(
        bands["depth_minimum"], numpy.fmin.reduce(numpy.where(is_wet, depths, numpy.nan))
    )

    bands = summarize_bands("--missing-as=0", "--weight=rate", "--return-periods=20")
    numpy.testing.assert_allclose(bands["depth_mean"], numpy.average(filled, 0, weights), 1e-12)
    numpy.testing.assert_array_equal(
        bands["depth_exceedance_weight threshold=0.1"], numpy.tensordot(weights, is_above, 1)
    )
    rates_above = numpy.tensordot(weights, filled[:, None] > filled, 1)
    levels = numpy.where(rates_above <= 1 / 20, filled, numpy.inf).min(0)
    numpy.testing.assert_array_equal(bands["depth_return_level return_period=20"], levels)

    workspace.run_metacomm("export", "output", "--units=3,5", "--output=members.tif")
    bands = read_named_bands(workspace.directory / "members.tif")
    assert list(bands) == ["depth unit_id=3", "depth unit_id=5"]
    numpy.testing.assert_array_equal(bands["depth unit_id=5"], numpy.where(is_wet, depths, numpy.nan)[4])
    assert (
        "Select members that agree"
        in workspace.run_metacomm("export", "output", "--output=x.tif", expected_status=2).stderr
    )


@pytest.mark.parametrize("layout", ["BIL", "BIP", "BSQ"])
def test_bands_of_a_grid_with_a_header_file_equal_gdal(workspace, layout):
    grids = workspace.directory / "grids"
    grids.mkdir()
    numpy.arange(-3, 21, dtype="<i2").tofile(grids / "a.bil")
    header = f"BYTEORDER I\nLAYOUT {layout}\nNROWS 3\nNCOLS 4\nNBANDS 2\nNBITS 16\nPIXELTYPE SIGNEDINT\n"
    (grids / "a.hdr").write_text(header + "NODATA -1\nULXMAP 15\nULYMAP 75\nXDIM 30\nYDIM 20\n")
    run_grid_fields(workspace, {"depth": grids / "a.bil"})
    workspace.run_metacomm("export", "output", "--units=0", "--output=map.tif")
    expected, bands = gdal.Open(str(grids / "a.bil")), read_named_bands(workspace.directory / "map.tif")
    assert list(bands) == ["depth[0] unit_id=0", "depth[1] unit_id=0"]
    numpy.testing.assert_array_equal(list(bands.values()), [read_band(expected, number) for number in (1, 2)])
    assert gdal.Open(str(workspace.directory / "map.tif")).GetGeoTransform() == expected.GetGeoTransform()


def test_summary_has_the_coordinates_of_the_longest_member_and_a_time_axis(workspace):
    shorter = write_grid(workspace.directory / "shorter.tif", values=abs(DEPTH[:2]))
    longer = write_grid(workspace.directory / "longer.tif", values=abs(DEPTH))
    options = ["--output-array=depth", "--output-column=flow=-"]
    run_table(
        workspace, f"path\n{shorter}\n{longer}\n", "sh", "-c", "cp $0 depth; seq 3", "{path}", options=options
    )
    time_options = ["--time-series=flow", "--time-start=2020-10-01", "--time-step=1d"]
    workspace.run_metacomm("summarize", "output", "--field=depth,flow", "--output=summary.nc", *time_options)
    assert gdal.Open(f"NETCDF:{workspace.directory}/summary.nc:depth_mean").GetGeoTransform() == NORTH_UP
    assert xarray.load_dataset(workspace.directory / "summary.nc").flow_mean.sel(time="2020-10-03") == 3


@pytest.mark.parametrize(
    ("name", "text", "setting"),
    [
        ("f.tif.aux.xml", "<PAMDataset><NoDataValue>-9999</NoDataValue></PAMDataset>", "missing=-9999"),
        ("f.tif.aux.xml", '<PAMDataset><SRS>LOCAL_CS["a"]</SRS></PAMDataset>', "crs=EPSG:32614"),
        ("f.prj", "Projection    UTM\nZone          14\nDatum         NAD83\n", "crs=EPSG:26914"),
    ],
    ids=["nodata", "system", "arcinfo"],
)
def test_companion_file_that_is_not_read_needs_a_declaration(workspace, name, text, setting):
    grids = workspace.directory / "grids"
    write_grid(grids / "f.tif", None, options=["PROFILE=BASELINE", "TFW=YES"])
    (grids / name).write_text(text)
    command = ["sh", "-c", f"cp {grids}/* . # {{x}}"]
    run_table(workspace, "x\n0\n", *command, options=["--output-array", "depth=f.tif"], expected_status=1)
    assert (
        f"declare {setting.partition('=')[0]}="
        in workspace.run_metacomm("failures", "output", expected_status=None).stdout
    )
    shutil.rmtree(workspace.directory / "output")
    run_table(workspace, "x\n0\n", *command, options=["--output-array", f"depth=f.tif,{setting}"])
