"""What the attributes of a result mean for its fields, and which run a result belongs to."""


def test_units_do_not_relabel_a_data_array(run_script):
    run_script("""
        import xarray

        def simulate(index):
            return {"depth": xarray.DataArray([10.0], dims="x", attrs={"units": "ft"})}

        try:
            metacomm.map(simulate, {"index": [0]}, output="output", workers=1, units={"depth": "m"})
            sys.exit("feet were saved as metres")
        except metacomm.UnitsFailedError as error:
            assert "remove the field from units" in error.failures[0], error.failures
        assert metacomm.map(simulate, {"index": [0]}, output="other", workers=1)["depth"].units == "ft"
    """)


def test_undecoded_data_array_equals_its_decoding_by_xarray(run_script):
    run_script("""
        import xarray

        def simulate(index):
            packing = {"scale_factor": 0.5, "add_offset": 10.0, "_FillValue": numpy.int16(-9)}
            return {
                "depth": xarray.DataArray(numpy.array([index, -9], ">i2"), dims="x", attrs=packing),
                "count": xarray.DataArray([index, -1], dims="x", attrs={"missing_value": -1}),
            }

        results = metacomm.map(simulate, {"index": [3]}, output="output", workers=1)
        expected = xarray.decode_cf(xarray.Dataset(simulate(3)))
        numpy.testing.assert_array_equal(results["depth"][0], expected["depth"])
        assert results["count"][0].tolist() == [3, None]
    """)


def test_masked_integer_stays_masked_in_a_field_of_floats(run_script):
    run_script("""
        def simulate(index):
            count = numpy.ma.array(index, mask=index == 0)
            return {"declared": count, "rounded": count}

        results = metacomm.map(
            simulate, {"index": [0, 7]}, output="output", workers=1,
            result_type={"declared": float, "rounded": int}, precision={"rounded": 0.5},
        )
        assert [results[name][:].tolist() for name in results] == [[None, 7.0]] * 2
    """)


def test_peaks_at_different_times_are_summarized(run_script):
    run_script("""
        import xarray

        def simulate(index):
            return {"peak": xarray.DataArray([2.0, 4.0], {"hour": [6, 12]}, "hour")[index]}

        results = metacomm.map(simulate, {"index": [0, 1]}, output="output", workers=1)
        assert results.summarize("peak")["mean"] == 3
    """)


def test_change_of_a_shared_input_reaches_no_other_row(run_script):
    run_script("""
        import pandas, xarray

        def simulate(index, frame, settings, grid, masked):
            total = frame["rain"].sum() + len(settings["steps"]) + len(grid.attrs) + masked.count()
            frame.loc[0, "rain"] += 100
            frame["rain"] *= 2
            settings["steps"].append(index)
            grid.attrs[str(index)] = index
            masked.mask[0] = True
            assert not grid.values.flags.writeable and not masked.flags.writeable
            return float(total)

        shared = {
            "frame": pandas.DataFrame({"rain": [1.0, 2.0]}), "settings": {"steps": [1]},
            "grid": xarray.DataArray([1.0]), "masked": numpy.ma.array([1.0, 2.0], mask=[False, True]),
        }
        results = metacomm.map(simulate, {"index": range(4)}, output="output", workers=1, shared=shared)
        assert results["value"][:].tolist() == [5] * 4, results["value"][:]
    """)


def test_results_read_nothing_of_a_later_run_at_their_path(run_script):
    run_script("""
        import pickle

        def simulate(rain):
            return 10 * rain

        first = metacomm.map(simulate, {"rain": [1.0]}, output="output", workers=1)
        pickled = pickle.dumps(first)
        os.rename("output", "first")
        metacomm.map(simulate, {"rain": [5.0]}, output="output", workers=1)
        for read in (lambda: first["value"][0], lambda: first.table["rain"], lambda: pickle.loads(pickled)):
            try:
                sys.exit(f"the first results have given {read()}")
            except metacomm.Error:
                pass
        assert metacomm.open("first")["value"][0] == 10
    """)


def test_packed_data_array_may_be_unsigned_or_have_its_scale_as_text(run_script):
    run_script("""
        import xarray

        def simulate(index):
            packing = {"scale_factor": "0.5", "_Unsigned": "true"}
            return xarray.DataArray(numpy.int8([-56]), dims="x", attrs=packing)

        assert metacomm.map(simulate, {"index": [0]}, output="output", workers=1)["value"][0] == [100]
    """)
