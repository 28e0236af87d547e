"""What is decoded equals what was encoded, in type, labels and mask, or the call is refused."""

from pathlib import Path

RANDOM_VALUES = (Path(__file__).parent / "random_values.py").read_text()


def test_random_values_keep_their_type_labels_and_mask(workspace, run_script):
    workspace.write_file("random_values.py", RANDOM_VALUES)
    run_script("""
        import json
        from metacomm._values import infer_schema, make_decoder, make_encoder, parse_schema
        from random_values import assert_identical, make_random_value, make_unusual_values

        def encode_and_decode(value):
            schema = parse_schema(json.loads(json.dumps(infer_schema(value))))
            packed = make_encoder(schema)(value)
            decoded, offset = make_decoder(schema)(packed, 0)
            assert offset == len(packed)
            return decoded

        for seed in range(3000):
            value = make_random_value(seed)
            assert_identical(encode_and_decode(value), value, seed)
        for index, value in enumerate(make_unusual_values()):
            try:
                decoded = encode_and_decode(value)
            except (TypeError, OverflowError):
                continue
            assert_identical(decoded, value, index)
    """)


def test_list_of_several_number_types_is_packed_as_the_array_that_stored_calls_have(run_script):
    run_script("""
        from metacomm import _values

        for value in [1.0, 2.0, numpy.float64(3)], [1, numpy.float32(2), 3.5]:
            assert _values.infer_schema(value)[1] == ("list", ("array", "double", (3,)))
    """)


def test_array_without_masked_elements_is_packed_as_the_array_that_stored_calls_have(run_script):
    run_script("""
        from metacomm import _values

        rows = [numpy.ma.array([1.0, 2.0], mask=[0, index == 2], fill_value=index) for index in range(3)]
        assert _values.infer_schema(rows[0])[1] == ("array", "double", (2,))
        describe = lambda row: f"{type(row).__name__} {row.tolist()} {row.fill_value}"
        with metacomm.Pool(workers=1) as pool:
            for items in rows[:1], rows[:2], rows:
                assert pool.map(describe, items) == list(map(describe, items))
    """)


def test_random_values_cross_unlike_sites_as_inputs_and_results(workspace, run_script):
    workspace.write_file("random_values.py", RANDOM_VALUES)
    configuration = workspace.write_three_site_configuration(1)
    run_script(f"""
        from random_values import assert_identical, make_random_value

        values = [make_random_value(seed) for seed in range(60)]
        with metacomm.Pool(config="{configuration}", shared={{"values": values}}) as pool:
            for seed, value in enumerate(values):
                items = [(seed, value)] * 3
                for item, shared in pool.map(lambda item, values: (item[1], values[item[0]]), items):
                    assert_identical(item, value, seed)
                    assert_identical(shared, value, seed)
    """)


def test_columns_give_the_values_of_a_serial_loop(run_script):
    run_script("""
        import datetime, pathlib, pandas

        table = {
            "is_frozen": numpy.array([True, False]),
            "count": numpy.array([1, 2]),
            "weight": pandas.Series([0.5, 1.5]),
            "day": [datetime.date(2020, 1, 15), datetime.date(2020, 2, 29)],
            "start": pandas.Series(pandas.to_datetime(["2020-01-15 06:00", "2020-07-15 06:00"])),
            "month": numpy.array(["2020-01", "2020-02"], "M8[M]"),
            "path": [pathlib.Path("a/b.nc"), pathlib.Path("/c")],
            "reach": ["3.1", "3.10"],
            "bounds": [[0, 0.5], [1, 1.5]],
        }
        results = metacomm.map(lambda **row: repr(row), table, output="output", workers=1)
        expected = [repr(dict(zip(table, row))) for row in zip(*table.values())]
        assert results["value"][:].tolist() == expected
        assert results.table["day"].tolist() == table["day"]
        assert results.table["month"].dtype == "M8[M]"
        assert results.to_pandas()["start"].tolist() == table["start"].tolist()
        assert results.to_xarray()["reach"].values.tolist() == ["3.1", "3.10"]
    """)


def test_results_keep_the_index_of_their_table(workspace, run_script):
    run_script("""
        import pandas

        table = pandas.DataFrame({"rain": [1.0, 2.0, 3.0, 4.0], "reach": ["3.1", "3.10", "a", "b"]})
        table = table.iloc[[3, 2, 0, 1]].copy()
        metacomm.map(lambda rain, reach: {"peak": 10 * rain}, table, output="output", workers=2)
        frame = metacomm.open("output").to_pandas()
        table["peak"] = frame["peak"]
        assert table["peak"].tolist() == [40, 30, 10, 20]
        assert frame["unit_id"].tolist() == [0, 1, 2, 3]
    """)
    exported = workspace.run_metacomm("export", "output", "--where", "reach=3.10").stdout
    assert exported.splitlines()[1:] == ["3,saved,2.0,3.10,20,"]


def test_real_numbers_of_several_types_are_widened(workspace, run_script):
    run_script("""
        def simulate(rain):
            return {"runoff": max(0, rain - 2.5), "depth": max(0, numpy.float32(rain - 2.5))}

        for name, result_type in (("output", None), ("declared", {"runoff": float, "depth": "f4"})):
            rain = [1.0, 3.0, 4.0] if result_type is None else [3.0, 4.0]
            results = metacomm.map(simulate, {"rain": rain}, output=name, workers=2, result_type=result_type)
            expected = [max(0, value - 2.5) for value in rain]
            assert results["runoff"][:].tolist() == results["depth"][:].tolist() == expected
            assert results.summarize("runoff")["maximum"] == 1.5
            assert results.to_xarray()["runoff"].values.tolist() == expected
        results = metacomm.map(lambda x: max(0, x), {"x": [-1.0]}, output="one", result_type=float)
        assert repr(results["value"][:].tolist()) == "[0.0]"
    """)


def test_fields_keep_masks_times_and_coordinates(workspace, run_script):
    run_script("""
        import datetime, pandas, pytest, xarray

        days = pandas.date_range("2020-01-01", periods=3, name="time")

        def simulate(index):
            return {
                "stage": numpy.ma.array([1.0, numpy.nan, 3.0], mask=[index, 0, 1]),
                "count": pandas.Series([1, None, index], dtype="Int64"),
                "peak_day": datetime.date(2020, 1, 1 + index),
                "peak_time": days[index] if index else pandas.NaT,
                "basin": {"flow": pandas.Series([1.0, 2.0, index], days)},
                "gauges": pandas.Series([1.0, 2.0], [101 + index, 102 + index]),
                "depth": xarray.DataArray(
                    [[1.0, 2.0], [3.0, 4.0]], {"y": [5.0, 6.0], "x": ["left", "right"]}, attrs={"units": "m"}
                ),
            }

        results = metacomm.map(simulate, {"index": [0, 1]}, output="output", workers=2)
        assert results["stage"][:].mask.tolist() == [[False, False, True], [True, False, True]]
        assert results["count"][:].tolist() == [[1, None, 0], [1, None, 1]]
        assert results["peak_day"][:].tolist() == [datetime.date(2020, 1, 1), datetime.date(2020, 1, 2)]
        assert results["peak_time"][:].tolist() == [None, days[1]]
        assert results["basin.flow"].coordinates["time"][1].tolist() == days.tolist()
        assert results["gauges"].coordinates["index"][:].tolist() == [[101, 102], [102, 103]]
        assert (results["depth"].dimensions, results["depth"].units) == (("y", "x"), "m")
        with pytest.raises(metacomm.RefusedError, match="missing in some members"):
            results.summarize("stage")
        assert results.summarize("stage", missing_as="omit")["count"].tolist() == [1, 0, 0]
        with pytest.raises(metacomm.RefusedError, match="differ in the coordinate"):
            results.summarize("gauges")
        dataset = results.to_xarray()
        assert dataset["basin_flow"].sel(time="2020-01-03").values.tolist() == [0, 1]
        assert dataset["depth"].sel(y=6.0, x="left").values.tolist() == [3, 3]
        assert dataset["peak_day"].values[1] == days[1]

        def make_grid(index):
            depth = xarray.DataArray([[1.0, 2.0], [3.0, 4.0]], dims=("y", "x"))
            return depth.T if index else depth

        with pytest.raises(metacomm.UnitsFailedError, match="by x/y, but .* by y/x"):
            metacomm.map(make_grid, {"index": [0, 1]}, output="transposed", workers=1)

        def make_series(length):
            return pandas.Series(1.0, days[:length])

        table = {"length": [3, 2]}
        results = metacomm.map(make_series, table, output="ragged", workers=1, result_type=("f8", None))
        assert [len(times) for times in results["value"].coordinates["time"]] == [3, 2]
    """)


def test_fields_keep_lists_of_texts_and_dates_and_the_resolution_of_each_unit(run_script):
    run_script("""
        import datetime, pandas, pytest, xarray

        starts = ["2020-01-01", "2020-01-01 00:00:00.25", "2020-01-01"]

        def simulate(index):
            return {
                "breach": 2.5 if index else None,
                "gauges": ["a" * index, "bc"],
                "days": [datetime.date(2020, 1, 1 + index)],
                "flow": pandas.Series([1.0], pandas.DatetimeIndex([starts[index]], name="time")),
            }

        results = metacomm.map(simulate, {"index": range(3)}, output="output", workers=2)
        numpy.testing.assert_equal(results["breach"][:], [numpy.nan, 2.5, 2.5])
        assert results["gauges"][:].tolist() == [["", "bc"], ["a", "bc"], ["aa", "bc"]]
        assert results["days"][2].tolist() == [datetime.date(2020, 1, 3)]
        times = results["flow"].coordinates["time"]
        assert list(times[::-1, 0]) == [numpy.datetime64(start) for start in starts[::-1]]
        assert not times.units.startswith("seconds")

        arrays = [xarray.DataArray([1.0, 2.0], {"gauge": labels}) for labels in ([7, 8], [8, 7])]
        with pytest.raises(metacomm.UnitsFailedError, match="different labels"):
            metacomm.map(lambda index: arrays, {"index": [0]}, output="stacked", workers=1)
    """)


def test_shared_inputs_keep_renamed_indexes_and_fixed_time_zones(run_script):
    run_script("""
        import datetime, pandas, xarray

        dataset = xarray.Dataset({"flow": ("x", [1.0, 2.0])}, {"x": [7, 8]})
        zones = [datetime.timezone(datetime.timedelta(hours=hours), name)
                 for hours, name in ((-5, "EST"), (1, "CET"), (-6, "CST"), (3, "EST"))]
        shared = {
            "arrays": [dataset.rename_vars(x="gauge").flow, dataset.rename_dims(x="gauge").flow],
            "indexes": [pandas.date_range("2020-01", periods=2, tz=zone) for zone in zones],
        }

        def describe_inputs(item, arrays, indexes):
            times = [(index + pandas.Timedelta(days=item))[0].isoformat() for index in indexes]
            return float(arrays[0].sel(gauge=8)), float(arrays[1].sel(x=7)), times

        with metacomm.Pool(workers=1, shared=shared) as pool:
            assert pool.map(describe_inputs, [0, 180]) == [describe_inputs(day, **shared) for day in (0, 180)]
    """)


def test_missing_time_has_the_type_of_the_other_units(run_script):
    run_script("""
        import datetime, pandas, subprocess, xarray

        hour, day = datetime.timedelta(hours=1), datetime.date(2020, 1, 2)

        def simulate(has_flood):
            return {
                "delay": hour if has_flood else pandas.NaT,
                "day": day if has_flood else numpy.datetime64("NaT"),
                "delays": [pandas.NaT, hour if has_flood else pandas.NaT],
            }

        for flags in [0, 1], [1, 0]:
            results = metacomm.map(simulate, {"has_flood": flags}, output=f"output{flags[0]}", workers=1)
            delays = [hour if flag else None for flag in flags]
            days = [day if flag else None for flag in flags]
            assert (results["delay"][:].tolist(), results["day"][:].tolist()) == (delays, days)
            assert results["delays"][:].tolist() == [[None, delay] for delay in delays]
            path = f"results{flags[0]}.nc"
            subprocess.run(["metacomm", "export", f"output{flags[0]}", "--output", path], check=True)
            exported = xarray.open_dataset(path, decode_timedelta=True)
            assert exported["delay"].values.astype("m8[us]").tolist() == delays
            for dataset in exported, results.to_xarray():
                assert dataset["day"].values.astype("M8[D]").tolist() == days
        results = metacomm.map(simulate, {"has_flood": [0]}, output="dry", workers=1)
        assert results.to_pandas()["delay"].isna().all() and results.to_xarray()["delay"].isnull().all()
    """)


def test_labelled_arrays_hold_texts_and_dates(run_script):
    run_script("""
        import pandas, xarray

        days = pandas.date_range("2020-01-01", periods=2, name="time")

        def simulate(length):
            states = ["dry", "w" * length]
            columns = {"state": states, "category": pandas.Categorical(states), "day": days.date}
            return {
                "gauge": pandas.DataFrame(columns, days),
                "cover": xarray.DataArray([states, ["a", "b"]], dims=("y", "x")).T,
            }

        results = metacomm.map(simulate, {"length": [1, 5]}, output="output", workers=1)
        expected = [["dry", "w"], ["dry", "wwwww"]]
        assert results["gauge.state"][:].tolist() == results["gauge.category"][:].tolist() == expected
        assert results["gauge.state"].coordinates["time"][1].tolist() == days.tolist()
        assert results["gauge.day"][0].tolist() == days.date.tolist()
        dataset = results.to_xarray()
        assert dataset["gauge_state"].sel(time="2020-01-02").values.tolist() == ["w", "wwwww"]
        assert dataset["cover"].isel(y=0).values.tolist() == expected
    """)
