"""The files beside a grid, and the declarations that change it, against the readings of GDAL."""

import shutil

import numpy
import pytest
from osgeo import gdal
from table_support import run_table
from test_maps import DEPTH, NORTH_UP, check_maps, read_band, run_grid_fields, write_grid

BASELINE = ["PROFILE=BASELINE", "TFW=YES"]


def run_member(workspace, option, expected_status=0):
    """Returns the messages of the failures."""
    shutil.rmtree(workspace.directory / "output", ignore_errors=True)
    command = ["sh", "-c", f"cp {workspace.directory}/grids/* . # {{x}}"]
    run_table(workspace, "x\n0\n", *command, options=[option], expected_status=expected_status)
    return workspace.run_metacomm("failures", "output", expected_status=None).stdout


def export_map(workspace):
    workspace.run_metacomm("export", "output", "--fields", "depth", "--output", "map.tif")
    return gdal.Open(str(workspace.directory / "map.tif"))


def test_world_file_has_any_of_its_extensions(workspace):
    sources = {name: workspace.directory / "grids" / f"{name}.tif" for name in ("wld", "tifw")}
    for name, path in sources.items():
        write_grid(path, None, options=BASELINE).with_suffix(".tfw").rename(path.with_suffix(f".{name}"))
    run_grid_fields(workspace, sources)
    check_maps(workspace, sources)


def test_auxiliary_file_overrides_the_position_of_a_tiff_file(workspace):
    path = write_grid(workspace.directory / "grids" / "f.tif")
    transform = "<GeoTransform>7e5, 10, 0, 4e6, 0, -10</GeoTransform>"
    path.with_suffix(".tif.aux.xml").write_text(f"<PAMDataset>{transform}</PAMDataset>")
    run_member(workspace, "--output-array=depth=f.tif")
    assert export_map(workspace).GetGeoTransform() == (7e5, 10, 0, 4e6, 0, -10)


def test_ground_control_points_need_a_declaration(workspace):
    source = write_grid(workspace.directory / "grids" / "source.tif")
    points = [gdal.GCP(5e5 + 30 * x, 4e5 - 30 * y, 0, x, y) for x, y in ((0, 0), (4, 0), (0, 3))]
    gdal.Translate(str(source.with_name("f.tif")), str(source), GCPs=points)
    assert "coordinates=no" in run_member(workspace, "--output-array=depth=f.tif", 1)
    run_member(workspace, "--output-array=depth=f.tif,coordinates=no")


def test_external_mask_gets_the_declared_marker(workspace, monkeypatch):
    source = write_grid(workspace.directory / "grids" / "source.tif")
    monkeypatch.setenv("GDAL_TIFF_INTERNAL_MASK", "NO")
    gdal.Translate(str(source.with_name("f.tif")), str(source), options="-a_nodata none -mask mask,1")
    assert "declare missing=" in run_member(workspace, "--output-array=depth=f.tif", 1)
    run_member(workspace, "--output-array=depth=f.tif,missing=-1")
    expected = numpy.where(DEPTH == -9999, numpy.nan, DEPTH)
    numpy.testing.assert_array_equal(read_band(export_map(workspace)), expected)


def test_marker_that_is_advised_for_an_auxiliary_file_is_scaled(workspace):
    path = write_grid(workspace.directory / "grids" / "f.tif", None, options=BASELINE)
    band = '<PAMRasterBand band="1"><NoDataValue>-9999</NoDataValue><Scale>0.1</Scale></PAMRasterBand>'
    path.with_suffix(".tif.aux.xml").write_text(f"<PAMDataset>{band}</PAMDataset>")
    setting = run_member(workspace, "--output-array=depth=f.tif", 1).partition("declare ")[2].split()[0]
    run_member(workspace, f"--output-array=depth=f.tif,{setting}")
    expected = numpy.where(DEPTH == -9999, numpy.nan, 0.1 * DEPTH.astype("f8"))
    numpy.testing.assert_array_equal(read_band(export_map(workspace)), expected)


@pytest.mark.parametrize("option", ["--output-array", "--output-column"])
def test_proj_string_needs_a_declaration(workspace, option):
    path = write_grid(workspace.directory / "grids" / "f.asc", None, driver="AAIGrid")
    path.with_suffix(".prj").write_text("+proj=utm +zone=14 +datum=NAD83")
    assert "declare crs=" in run_member(workspace, f"{option}=depth=f.asc", 1)
    run_member(workspace, f"{option}=depth=f.asc,crs=EPSG:26914,shape=3x4")
    assert export_map(workspace).GetSpatialRef().GetAuthorityCode(None) == "26914"


@pytest.mark.parametrize("shape", ["1x3x4", "Nx3x4"])
def test_shape_with_a_further_length_of_one_keeps_the_position(workspace, shape):
    write_grid(workspace.directory / "grids" / "f.tif")
    run_member(workspace, f"--output-array=depth=f.tif,shape={shape}")
    assert export_map(workspace).GetGeoTransform() == NORTH_UP
