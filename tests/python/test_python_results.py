"""metacomm.open and metacomm summarize, on runs of each interface."""

from harness import SOURCE_DIRECTORY, Job
from python_scripts import write_script

GRID_RUN = """
    def simulate(index):
        if index == 3:
            raise ValueError("no convergence")
        random = numpy.random.default_rng(index)
        depth = random.normal(size=(4, 5)).clip(0).round(1).astype("f4")
        depth[0, 0] = numpy.nan if index % 2 else depth[0, 0]
        return {"depth": depth, "events": random.random(index % 4), "steps": index, "wave": 1j * index}

    result_type = {"depth": ("f4", (4, 5)), "events": (float, None), "steps": int, "wave": complex}
    try:
        metacomm.map(
            simulate, {"index": range(200)}, output="output", workers=2, result_type=result_type,
            units={"depth": "m"},
        )
    except metacomm.UnitsFailedError as error:
        results = error.results
    rows = [simulate(index) for index in range(200) if index != 3]
    depth = numpy.insert(numpy.array([row["depth"] for row in rows]), 3, numpy.nan, axis=0)
"""
COMPARE_WITH_EXPORT = """
    import subprocess, xarray

    subprocess.run(["metacomm", "export", "output", "--output", "export.nc"], check=True)
    exported, opened = xarray.load_dataset("export.nc"), xarray.open_dataset("output", engine="metacomm")
    xarray.testing.assert_equal(opened, exported)
    assert all(opened[name].attrs.keys() == exported[name].attrs.keys() for name in exported.variables)
"""


def test_fields_are_indexed_like_arrays(run_script):
    run_script(
        GRID_RUN
        + """
    import pickle, pytest

    metacomm.results.BLOCK_SIZE = 1000
    field, mask = results["depth"], numpy.arange(200) % 3 == 0
    index = numpy.s_
    for key in [
        0, -1, index[7, 1], index[:], index[::-7], index[5:5], index[...], index[..., 2], index[:, 1, ::2],
        [9, 3, 9, -2], [[1, 2], [4, 5]], mask, index[mask, 1], index[[1, 2], [0, 3], [4, 4]],
        index[2:9, [1, 0]], index[:, None, 1], index[..., 1, 2, 3], index[:, 0, [1, 2]],
        index[0, None, :, [1, 2]],
    ]:
        numpy.testing.assert_equal(field[key], depth[key])
        assert numpy.shape(field[key]) == numpy.shape(depth[key]), key
    numpy.testing.assert_equal(numpy.asarray(field), depth)
    numpy.testing.assert_equal(list(field), list(depth))
    assert results["steps"][2:5].tolist() == [2, None, 4] and results["wave"][5] == 5j
    assert [None if row is None else len(row) for row in results["events"][:6]] == [0, 1, 2, None, 0, 1]
    for key in [3, 200, [200], 0.5, True]:
        with pytest.raises(metacomm.UnitsFailedError if key == 3 else IndexError):
            field[key]
    with pytest.raises(TypeError, match="before comparing"):
        results["steps"] == 1
    frame = results.to_pandas()
    assert list(frame) == ["status", "index", "steps", "wave", "error"]
    assert frame.loc[3, "error"] == "ValueError: no convergence" and frame["steps"].sum() == 19897
    lazy = pickle.loads(pickle.dumps(results.to_xarray()))["depth"]
    numpy.testing.assert_equal(lazy[[8, 2, 8], 1, [4, 0]].values, depth[[8, 2, 8], 1][:, [4, 0]])
    """
        + COMPARE_WITH_EXPORT
    )


def test_slices_of_large_grids_are_read_from_their_blocks(run_script):
    run_script("""
        import pathlib

        def simulate(index):
            random = numpy.random.default_rng(index)
            depth = random.normal(size=(700, 900)).cumsum(1).clip(0).astype("f4")
            return {"events": random.random(index * 5000), "depth": depth, "peak": float(depth.max())}

        def measure_read_size(read):
            def get_read_size():
                return int(pathlib.Path("/proc/self/io").read_text().split()[1])

            previous_size = get_read_size()
            return read(), get_read_size() - previous_size

        result_type = {"events": (float, None), "depth": ("f4", (700, 900)), "peak": float}
        results = metacomm.map(
            simulate, {"index": range(6)}, output="output", workers=2, result_type=result_type
        )
        depth = numpy.array([simulate(index)["depth"] for index in range(6)])
        log_size = sum(path.stat().st_size for path in pathlib.Path("output/log").glob("*.log"))
        assert log_size < depth.nbytes / 2
        lazy, index = results.to_xarray()["depth"], numpy.s_
        for key in [
            index[:, 300, 400], index[:, -1], index[2, 5:9, ::-100], index[::-1, 280:300, 7:800],
            index[:, [1, 699, 1], [899, 0, 899]], index[..., 17], index[[4, 1], 3, 5], index[:, ::2, ::3],
            index[:, numpy.int64(291), 244:250], index[1:, depth[0] > 90], index[:, None, 650, None, 3],
            index[[4, 1], True, 3],
        ]:
            values = results["depth"][key]
            assert values.shape == depth[key].shape and numpy.array_equal(values, depth[key]), key
        assert numpy.array_equal(lazy[1:, [9, 3], 100:110].values, depth[1:, [9, 3], 100:110])
        for key in [index[::-4, 3], index[2, ::-7, 800:100:-9], index[:, 3:9:-2]]:
            assert numpy.array_equal(lazy[key].values, depth[key]), key
        for read, expected in [
            (lambda: results["depth"][:, 300, 400], depth[:, 300, 400]),
            (lambda: lazy[:, 300, 400].values, depth[:, 300, 400]),
            (lambda: results["peak"][:], depth.max(axis=(1, 2))),
        ]:
            values, read_size = measure_read_size(read)
            assert numpy.array_equal(values, expected) and read_size < 6 * 30_000, read_size
    """)


def test_grid_of_rioxarray_keeps_its_reference_system(run_script):
    run_script("""
        import xarray

        def simulate(x):
            system = xarray.DataArray(0, attrs={"crs_wkt": 'LOCAL_CS["flume"]'})
            axes = {"y": [1.5, 0.5], "x": [0.5, 1.5], "spatial_ref": system}
            return xarray.DataArray(numpy.full((2, 2), x), axes, ("y", "x"))

        dataset = metacomm.map(simulate, {"x": [1.0]}, output="output", workers=1).to_xarray()
        assert dataset[dataset.value.grid_mapping].crs_wkt == 'LOCAL_CS["flume"]'
    """)


def test_summary_equals_numpy(run_script):
    run_script(
        GRID_RUN
        + """
    import pytest, subprocess, xarray

    options = "--field depth,events,steps --quantiles 5,50,95 --exceedance 0.1,-1 --where index>=2"
    command = ["metacomm", "summarize", "output", "--output", "summary.nc", *options.split()]
    assert "depth[0][0] is missing in some members" in subprocess.run(command, stderr=-1, text=True).stderr
    command += ["--missing-as", "omit"]
    assert "1 failed units are left out" in subprocess.run(command, stderr=-1, text=True, check=True).stderr
    summary, depth = xarray.load_dataset("summary.nc"), depth[2:]
    count = (~numpy.isnan(depth)).sum(0)
    expected = {
        "count": count,
        "mean": numpy.nanmean(depth, 0, "f8"),
        "standard_deviation": numpy.nanstd(depth.astype("f8"), 0),
        "minimum": numpy.nanmin(depth, 0),
        "maximum": numpy.nanmax(depth, 0),
        "quantile": numpy.nanquantile(depth.astype("f8"), [0.05, 0.5, 0.95], 0),
        "exceedance": [(depth > numpy.float32(threshold)).sum(0) / count for threshold in (0.1, -1)],
    }
    in_python = results.summarize(
        "depth", quantiles=[5, 50, 95], exceedance=[0.1, -1], unit_ids=range(2, 200), missing_as="omit"
    )
    weighted = results.summarize("depth", unit_ids=range(4, 200), missing_as=0, weight="index")
    filled = numpy.nan_to_num(depth[2:])
    numpy.testing.assert_allclose(weighted["mean"], numpy.average(filled, 0, range(4, 200)))
    with pytest.raises(ValueError, match="more than once"):
        results.summarize("depth", unit_ids=[2, 2, 3])
    for name, values in expected.items():
        numpy.testing.assert_allclose(summary[f"depth_{name}"], values, 1e-12)
        numpy.testing.assert_equal(in_python[name], summary[f"depth_{name}"].values)
    assert summary["depth_quantile"].dims[0] == "quantile" and summary["depth_mean"].units == "m"
    assert summary["depth_exceedance"].dims[0] == "threshold"
    assert summary["events_count"].values.tolist() == [148, 99, 49] and summary["steps_maximum"] == 199
    for option, message in [("--quantiles 0.05,0.95", "percentages"), ("--field flow", "depth, events")]:
        completed = subprocess.run(command[:5] + ["--field=depth", *option.split()], stderr=-1, text=True)
        assert completed.returncode == 2 and message in completed.stderr
    """
    )


def test_opens_a_c_run_of_unlike_sites(workspace, run_script, typed_ensemble):
    workspace.run_job(typed_ensemble, 300, 1, configuration=workspace.write_three_site_configuration(1))
    run_script(COMPARE_WITH_EXPORT + "\n    assert metacomm.open('output').saved_count == 300")


def test_opens_a_table_run_with_its_files_and_coordinates(workspace, run_script, python):
    member = """
        import xarray

        rain = float(sys.argv[1])
        times = numpy.array(["2020-01-01", "2020-01-02"], "M8[ns]")
        flow = xarray.DataArray([rain, numpy.nan], {"time": times}, attrs={"units": "m3 s-1"})
        flow.to_dataset(name="q").to_netcdf("flow.nc", encoding={"q": {"_FillValue": -9999}})
        open("state.bin", "wb").write(b"\\0\\xff")
        print("rain", rain)
    """
    workspace.write_file("members.csv", "rain,gauge\n1.5,07152000\n2.5,07163000\n")
    options = [
        "--table",
        "members.csv",
        "--output-array",
        "flow=flow.nc,variable=q",
        "--output-file",
        "state.bin",
    ]
    script = write_script(workspace, member, "member.py")
    workspace.run_job(python, script, "{rain}", "{gauge}", options=[*options, "--workers", 2])
    run_script(
        COMPARE_WITH_EXPORT
        + """
    results = metacomm.open("output")
    numpy.testing.assert_equal(results["flow"][1], [2.5, numpy.nan])
    assert results["state_bin"][0] == b"\\0\\xff" and results["stdout"][1] == "rain 2.5\\n"
    assert results.table["gauge"].tolist() == ["07152000", "07163000"]
    subprocess.run("metacomm summarize output --field flow --output summary.nc".split(), check=True)
    mean = xarray.load_dataset("summary.nc")["flow_mean"]
    assert mean.sel(time="2020-01-01") == 2 and mean.isnull().sel(time="2020-01-02")
    """
    )


def test_opens_a_run_whose_first_unit_has_not_ended(workspace, run_script, python):
    model = """
        def simulate(index):
            time.sleep(1000 if index == 0 else 0)
            return index / 2

        metacomm.map(simulate, {"index": range(9)}, output="output", workers=3)
    """
    process = workspace.start_command(python, write_script(workspace, model, "running.py"))
    Job(workspace, workspace.directory / "output", process).wait_for_saved_count(2)
    completed = run_script(
        """
        results = metacomm.open("output")
        saved_units = results.saved_units
        assert results["value"][saved_units].tolist() == (saved_units / 2).tolist()
        assert results.to_xarray()["realization"].values.tolist() == saved_units.tolist()
        results["value"][0]
        """,
        expected_status=1,
    )
    assert "unit 0 has no result yet" in completed.stderr


def test_example_survives_faults_with_the_results_of_a_serial_loop(workspace, run_script, python):
    example = SOURCE_DIRECTORY / "examples/python_ensemble/flood_map.py"
    links = {"bandwidth": "20Mbit/s", "delay": "20ms"}
    configuration = workspace.write_three_site_configuration(1, links, reissue_timeout="5s")
    command = [python, example, "--config", configuration, "--members", 100, "--output", "output"]
    job = Job(workspace, workspace.directory / "output", workspace.start_command(*command))
    job.wait_for_saved_count(1)
    workspace.run_metacomm("testbed", "cut", "output", "legacy")
    job.kill_process("worker", site="arm")
    job.kill_process("master")
    job.kill_process("worker", site="x86")
    assert job.wait_for_saved_count(30)["saved_count"] < 100
    workspace.run_metacomm("testbed", "heal", "output", "legacy")
    job.wait_for_exit(timeout=300)
    assert (workspace.directory / "output.png").read_bytes().startswith(b"\x89PNG")
    run_script(f"""
        import runpy

        example = runpy.run_path("{example}")
        results, table = metacomm.open("output"), example["sample_members"](100)
        for unit_id in range(100):
            row = {{name: float(column[unit_id]) for name, column in table.items()}}
            expected = example["simulate"](**row, terrain=example["make_terrain"]())
            numpy.testing.assert_equal({{name: results[name][unit_id] for name in results}}, expected)
    """)


# As in a resumed run of release 0.2.0, which stored no annotations.
def test_plain_results_have_the_dimensions_and_units_of_the_others(run_script):
    run_script("""
        import xarray

        def simulate(x):
            depth = numpy.full((2, 3), float(x))
            return depth if x == 0 else xarray.DataArray(depth, dims=("row", "column"), attrs={"units": "m"})

        results = metacomm.map(simulate, {"x": [0, 1, 2]}, output="output", workers=2)
        dataset = results.to_xarray()
        assert [name for name in dataset.data_vars if name.startswith("value")] == ["value"], dataset
        assert (dataset.value.dims, dataset.value.units) == (("realization", "row", "column"), "m")
        assert (results.summarize("value")["mean"] == 1).all()

        # The plain result lacks the coordinate, and discarded results annotate nothing.
        def label_rows(x):
            return simulate(x) if x == 0 else simulate(x).assign_coords(row=[10, 20])

        options = dict(output="output", workers=2, recompute=True)
        dataset = metacomm.map(label_rows, {"x": [0, 1, 2]}, **options).to_xarray()
        assert dataset.value.sum(["row", "column"]).values.tolist() == [0, 6, 12]
        assert metacomm.map(lambda x: numpy.ones((2, 3)), {"x": [0, 1, 2]}, **options)["value"].units == ""
    """)


def test_calibration_example_finds_the_same_optimum_after_a_kill(workspace, python):
    command = [
        python,
        SOURCE_DIRECTORY / "examples/python_ensemble/flood_calibration.py",
        "--output",
        "output",
    ]
    command += ["--trials", 24, "--concurrent", 4]
    command += ["--config", workspace.write_configuration([{"name": "home", "workers": 2}])]
    process = workspace.start_command(*command)
    job = Job(workspace, workspace.directory / "output", process)
    job.wait_for_saved_count(10)
    process.kill()
    optima = {workspace.run_command(*command).stdout for _ in range(2)}
    assert len(optima) == 1 and optima.pop().startswith("rain rate")
    assert job.get_status()["unit_count"] == 24
