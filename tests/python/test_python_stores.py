"""Fields of metacomm.map that stay at their site."""

from launcher_support import reserve_ports
from simulated_hosts import HOSTS, MOCK_SSH


def test_map_fetches_only_the_stored_values_that_are_read(workspace, run_script):
    away = {"name": "away", "launcher": "ssh", "hosts": HOSTS[:1], "workers": 2}
    away |= {
        "first_port": reserve_ports(),
        "ssh_command": [workspace.write_file("hosts/ssh", MOCK_SSH, 0o755)],
        "directory": workspace.directory / "site_files",
    }
    workspace.write_configuration([{"name": "home", "workers": 0}, away])
    script = """
        from pathlib import Path

        def simulate(rain):
            depth = numpy.full((300, 400), rain + 0.5)
            return {"peak": 2.0 * rain, "depth": depth, "flow": numpy.arange(3) + rain}

        def count_fetched():
            return len(list(Path("output/stores").glob("fetched-*/*/*")))

        store = {"depth": "site", "flow": "site"}
        results = metacomm.map(simulate, {"rain": range(6)}, output="output", config="job.toml", store=store)
        print(sorted(results), results["depth"].shape, results["peak"][5], count_fetched())
        print(results["depth"][4, 2, 2], count_fetched())
        print(results["flow"][:][5].tolist(), results.summarize("depth")["maximum"][0, 0], count_fetched())
    """
    assert run_script(script).stdout.splitlines() == [
        "['depth', 'flow', 'peak'] (6, 300, 400) 10.0 0",
        "4.5 1",
        "[5, 6, 7] 5.5 12",
    ]
    assert sum(path.stat().st_size for path in (workspace.directory / "output/log").iterdir()) < 500_000
    assert run_script(script).stdout.endswith("[5, 6, 7] 5.5 12\n")


def test_dataset_warns_of_the_stored_fields_that_it_lacks(run_script):
    script = """
        def simulate(rain):
            return {"peak": 2.0 * rain, "depth": numpy.full(5, rain + 0.5)}

        results = metacomm.map(simulate, {"rain": range(2)}, output="output", store={"depth": "site"})
        print(results.to_xarray()["peak"].values.tolist())
    """
    completed = run_script(script)
    assert completed.stdout == "[0.0, 2.0]\n" and "lacks the stored fields depth" in completed.stderr


def test_pool_returns_values_that_fetch_the_stored_fields(workspace, run_script):
    script = """
        def simulate(rain):
            return {"peak": 2.0 * rain, "depth": numpy.full((300, 400), rain + 0.5)}

        with metacomm.Pool(output="output", workers=2, store={"depth": "site"}) as pool:
            results = pool.map(simulate, range(6))
            print(results[5]["peak"], results[4]["depth"].fetch()[2, 2])
            submitted = pool.submit(simulate, 9).result()
        print(numpy.asarray(submitted["depth"]).mean(), submitted["depth"])
    """
    for _ in range(2):
        assert run_script(script).stdout == "10.0 4.5\n9.5 <StoredValue 'depth' of unit 6>\n"
    assert sum(path.stat().st_size for path in (workspace.directory / "output/log").iterdir()) < 500_000


def test_pool_stores_a_bare_array(run_script):
    script = """
        with metacomm.Pool(output="output", workers=1, store={"value": "site"}) as pool:
            print([value.fetch().tolist() for value in pool.map(numpy.ones, [2, 3])])
    """
    assert run_script(script).stdout == "[[1.0, 1.0], [1.0, 1.0, 1.0]]\n"


def test_invalid_store_is_refused(run_script):
    for call, message in [
        ("metacomm.Pool(store={'depth': 'site'})", "a Pool with store needs output"),
        ("metacomm.map(abs, {'x': [1]}, output='output', store={'depth': 'there'})", "expected 'master'"),
    ]:
        assert message in run_script(call, expected_status=1).stderr


def test_pool_with_another_store_is_refused_until_it_recomputes(run_script):
    script = """
        with metacomm.Pool(output="output", workers=1, OPTIONS) as pool:
            print(numpy.asarray(pool.submit(numpy.ones, 3).result()).sum())
    """
    run_script(script.replace("OPTIONS", "store={}"))
    options = "store={'value': 'site'}, "
    completed = run_script(script.replace("OPTIONS", options + "accept_changes=True"), expected_status=1)
    assert "has saved results with store={}" in completed.stderr
    for option in ["recompute=True", ""]:
        assert run_script(script.replace("OPTIONS", options + option)).stdout == "3.0\n"
