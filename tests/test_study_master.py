"""The master of a study: order, provisional results, full stores, lost data and the site check."""

import contextlib
import fcntl
import textwrap

import netCDF4
import pytest
from harness import DEFAULT_TIMEOUT, wait_until
from study_file_support import list_cells, run_study, start_study, write_study

FILE_SIZE = 100_000
# The file of `make` differs in each execution. `read` prints its first line, and waits for the lock on `gate`
# from the row GATE_ROW on.
CHAIN = """
    table = "rows.csv"
    [[stage]]
    name = "make"
    command = ["sh", "-c", "VALUE | tee data; head -c 100000 /dev/zero >> data"]
    output_column = ["value=-,shape=scalar"]
    output_file = ["data=data,store=STORE"]
    [[stage]]
    name = "gate"
    command = ["sh", "-c", "[ {x} -lt GATE_ROW ] || flock --shared GATE_PATH true; echo 0 # {make.value}"]
    output_column = ["value=-,shape=scalar"]
    [[stage]]
    name = "read"
    where = ["gate.value=0"]
    command = ["head", "-n", "1", "{make.data}"]
    output_column = ["value=-,shape=scalar"]
    """
RANDOM_VALUE = "od -An -N3 -tu4 /dev/urandom"
LINKS = [{"sites": ["home", "away"], "emulate": {"delay": "1ms"}}]


@pytest.fixture
def gate(workspace):
    with workspace.write_file("gate", "").open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file


def write_chain(workspace, gate, row_count, gate_row=0, store="temporary", value=RANDOM_VALUE):
    text = CHAIN.replace("GATE_ROW", str(gate_row)).replace("GATE_PATH", gate.name)
    table = "x\n" + "".join(f"{row}\n" for row in range(row_count))
    write_study(workspace, text.replace("STORE", store).replace("VALUE", value), table)


def list_blobs(workspace):
    paths = workspace.directory.glob(f"**/*-????????????????/[0-9]*/*-{'?' * 32}-*")
    return sorted(path for path in paths if path.suffix != ".copy")


def find_saved_blob(workspace, value):
    """A discarded second execution of a row may have left a blob too, with another random value."""
    for path in list_blobs(workspace):
        with contextlib.suppress(FileNotFoundError):
            if b"%d\n" % float(value) in path.read_bytes():
                return path
    raise AssertionError(f"no blob has the value {value}")


def count_rows(status, stage_name, *states):
    stage = next((stage for stage in status["stages"] if stage["name"] == stage_name), None)
    return sum(stage[f"{state}_count"] for state in states) if stage else None


def finish_chain(job, gate, row_count):
    fcntl.flock(gate, fcntl.LOCK_UN)
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    assert list_cells(job, "make", "status") == list_cells(job, "read", "status") == ["saved"] * row_count
    assert list_cells(job, "read", "value") == list_cells(job, "make", "value")


def test_result_is_provisional_until_its_reader_is_saved(workspace, gate):
    write_chain(workspace, gate, 3, gate_row=2)
    job = start_study(workspace)
    status = job.wait_for_status(
        lambda status: count_rows(status, "make", "saved") == 2 and count_rows(status, "gate", "running") == 1
    )
    assert [stage["waits_for"] for stage in status["stages"]] == ["", "", "stage gate"]
    assert (count_rows(status, "make", "provisional"), count_rows(status, "read", "waiting")) == (1, 1)
    assert list_cells(job, "make", "status") == ["saved", "saved", "provisional"]
    assert "stage read waits for stage gate" in workspace.run_metacomm("status", "output").stdout
    status = job.wait_for_status(lambda status: status["running_units"])
    assert [(unit["stage"], unit["unit_id"]) for unit in status["running_units"]] == [("gate", 2)]
    # The first result is kept for the site check.
    wait_until(lambda: len(list_blobs(workspace)) <= 2)
    finish_chain(job, gate, 3)
    assert list_blobs(workspace) == []


@pytest.mark.parametrize("damage", ["remove", "overwrite"])
def test_reader_of_damaged_data_gets_that_of_a_repetition(workspace, gate, damage):
    write_chain(workspace, gate, 2)
    job = start_study(
        workspace, configuration=workspace.write_configuration([{"name": "here", "workers": 4}])
    )
    job.wait_for_status(lambda status: count_rows(status, "make", "provisional") == 2)
    earlier_values = list_cells(job, "make", "value")
    path = find_saved_blob(workspace, earlier_values[0])
    if damage == "remove":
        path.unlink()
    else:
        path.chmod(0o644)
        path.write_bytes(b"x" * path.stat().st_size)
    finish_chain(job, gate, 2)
    assert len(set(earlier_values) & set(list_cells(job, "make", "value"))) == 1


@pytest.mark.parametrize("value", ["echo {x}", RANDOM_VALUE])
def test_lost_site_data_is_restored_only_by_an_equal_result(workspace, gate, value):
    write_chain(workspace, gate, 1, store="site", value=value)
    job = start_study(workspace)
    job.wait_for_status(lambda status: count_rows(status, "make", "saved") == 1)
    saved_values = list_cells(job, "make", "value")
    find_saved_blob(workspace, saved_values[0]).unlink()
    if value == RANDOM_VALUE:
        fcntl.flock(gate, fcntl.LOCK_UN)
        job.wait_for_exit(1)
        assert "`metacomm retry DIR --stage make --units 0`" in job.read_output()
        assert list_cells(job, "make", "value") == saved_values
        workspace.run_metacomm("retry", "output", "--stage", "make", "--units", "0")
        job = start_study(workspace)
    finish_chain(job, gate, 1)


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_data_of_a_site_that_is_cut_off_is_computed_again(workspace, gate, is_abandoned):
    start_gate = workspace.write_file("start", "").open()
    fcntl.flock(start_gate, fcntl.LOCK_EX)
    write_chain(workspace, gate, 6, value=f"flock --shared {start_gate.name} true; {RANDOM_VALUE}")
    sites = [{"name": "home", "workers": 4}, {"name": "away", "workers": 4}]
    timeout = "1h" if is_abandoned else "3s"
    configuration = workspace.write_configuration(
        sites, LINKS, reissue_timeout=timeout, result_tolerance=float("inf")
    )
    job = start_study(workspace, configuration=configuration)
    job.wait_for_status(lambda status: count_rows(status, "make", "running") == 6)
    start_gate.close()
    status = job.wait_for_status(lambda status: count_rows(status, "make", "provisional") == 6)
    assert status["sites"][1]["saved_count"] > 0
    workspace.run_metacomm("testbed", "cut", "output", "away")
    if is_abandoned:
        workspace.run_metacomm("drain", "output", "--site", "away", "--abandon")
    finish_chain(job, gate, 6)


def test_store_holds_a_fraction_of_the_data_of_scattered_groups(workspace):
    text = """
        table = "rows.csv"
        [[stage]]
        name = "make"
        command = ["sh", "-c", "head -c 100000 /dev/zero > data"]
        output_file = ["data=data,store=temporary"]
        [[stage]]
        name = "year"
        group_by = "year"
        command = ["sh", "-c", 'cat "$@" | wc -c', "-", "{make.data}"]
        output_column = ["size=-,shape=scalar,type=int32"]
        """
    write_study(workspace, text, "year\n" + "".join(f"{row % 8}\n" for row in range(48)))

    def configure_store(file_count):
        site = {"name": "here", "workers": 2, "store_size": f"{int((file_count + 0.5) * FILE_SIZE)}B"}
        return workspace.write_configuration([site])

    job = run_study(workspace, configuration=configure_store(4), expected_status=1)
    assert "make.data" in job.read_output() and "store_size" in job.read_output()
    job = run_study(workspace, configuration=configure_store(10))
    assert list_cells(job, "year", "size") == [str(6 * FILE_SIZE)] * 8


def test_study_that_nearly_full_stores_slow_down_names_the_remedy(workspace, gate):
    """Row 18 is the first that exceeds three quarters of the store and half of the rest."""
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "make"
        command = ["sh", "-c", "[ {{x}} -lt 18 ] || flock -s {gate.name} true; head -c 100000 /dev/zero > a"]
        output_file = ["data=a,store=temporary"]
        [[stage]]
        name = "year"
        group_by = "year"
        command = ["cat", "{{make.data}}"]
        """
    write_study(workspace, text, "x,year\n" + "".join(f"{row},2000\n" for row in range(1, 31)))
    site = {"name": "here", "workers": 2, "store_size": f"{int(20.5 * FILE_SIZE)}B"}
    job = start_study(workspace, configuration=workspace.write_configuration([site]))
    wait_until(lambda: "because the stores lack room; raise store_size" in job.read_output())
    fcntl.flock(gate, fcntl.LOCK_UN)
    job.wait_for_exit(1)
    assert "resume the run with a larger store_size" in job.read_output()


def test_study_whose_store_holds_few_members_names_the_remedy(workspace, gate):
    write_chain(workspace, gate, 12)
    text = (workspace.directory / "study.toml").read_text()
    workspace.write_file(
        "study.toml", text.replace('"od ', f'"[ {{x}} = 0 ] || flock -s {gate.name} true; od ')
    )
    site = {"name": "here", "workers": 6, "store_size": f"{int(2.5 * FILE_SIZE)}B"}
    job = start_study(workspace, configuration=workspace.write_configuration([site]))
    wait_until(lambda: "stage make runs few rows at a time" in job.read_output())


def test_resources_and_priorities_come_from_upstream_fields(workspace):
    workspace.environment["ORDER"] = str(workspace.directory / "order")
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["echo", "{x}"]
        output_column = ["y=-,shape=scalar"]
        [[stage]]
        name = "b"
        highest = { count = 4, by = ["a.y"] }
        priority = "{a.y}"
        cores = "{a.y}"
        command = ["sh", "-c", 'echo $METACOMM_CORES; echo {x} >> "$ORDER"']
        output_column = ["cores=-,shape=scalar"]
        """
    write_study(workspace, text, "x\n2\n0\n4\n3\n")
    site = {"name": "here", "emulate_hosts": {"count": 1, "cores": 4}}
    job = run_study(workspace, configuration=workspace.write_configuration([site]), expected_status=1)
    assert list_cells(job, "b", "cores") == ["2", "", "4", "3"]
    assert "cores" in workspace.run_metacomm("failures", "output", "--stage", "b").stdout
    assert (workspace.directory / "order").read_text().split() == ["4", "3", "2"]


@pytest.mark.parametrize("factor", [1, 2])
def test_site_check_covers_a_later_stage(workspace, factor):
    workspace.write_file("second", "#!/bin/sh\nsleep 0.1; cat $1\n", 0o755)
    workspace.write_file("other", f"#!/bin/sh\nsleep 0.1; echo $(($(cat $1) * {factor}))\n", 0o755)
    text = """
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "sleep 0.1; echo {x} > data"]
        output_file = ["data=data,store=temporary"]
        [[stage]]
        name = "b"
        command = ["./second", "{a.data}"]
        program = { away = ["./other"] }
        output_column = ["y=-,shape=scalar"]
        """
    write_study(workspace, textwrap.dedent(text), "x\n" + "".join(f"{row}\n" for row in range(1, 61)))
    sites = [{"name": "home", "workers": 1}, {"name": "away", "workers": 2}]
    job = run_study(
        workspace, configuration=workspace.write_configuration(sites, LINKS), expected_status=2 * (factor - 1)
    )
    if factor == 1:
        assert "not checked" not in job.read_output()
        assert list_cells(job, "b", "y") == [str(row) for row in range(1, 61)]
        assert list_blobs(workspace) == []
    else:
        assert "site away" in job.read_output() and "of stage b" in job.read_output()


def test_prioritize_orders_rows_that_have_no_unit_yet(workspace, gate):
    workspace.environment["ORDER"] = str(workspace.directory / "order")
    text = f"""
        table = "rows.csv"
        [[stage]]
        name = "a"
        command = ["sh", "-c", "flock --shared {gate.name} echo {{x}}"]
        output_column = ["y=-,shape=scalar"]
        [[stage]]
        name = "b"
        highest = {{ count = 3, by = ["a.y"] }}
        command = ["sh", "-c", 'echo {{x}} >> "$ORDER"']
        """
    write_study(workspace, text)
    job = start_study(
        workspace, configuration=workspace.write_configuration([{"name": "here", "workers": 1}])
    )
    job.wait_for_status(lambda status: count_rows(status, "a", "running") == 1)
    workspace.run_metacomm("prioritize", "output", "--stage", "b", "--units", "2", "--priority", "5")
    fcntl.flock(gate, fcntl.LOCK_UN)
    job.wait_for_exit()
    assert (workspace.directory / "order").read_text().split() == ["3", "1", "2"]


def test_site_that_is_cut_off_keeps_computing(workspace, gate):
    execution_path = workspace.write_file("executions", "")
    command = f"[ {{x}} -lt 20 ] || flock --shared {gate.name} true; echo 1 >> {execution_path}; echo {{x}}"
    write_chain(workspace, gate, 150, gate_row=1000, value=command)
    sites = [{"name": "home", "workers": 0}, {"name": "away", "workers": 2}]
    job = start_study(workspace, configuration=workspace.write_configuration(sites, LINKS))
    job.wait_for_status(
        lambda status: status["saved_count"] >= 20 and status["sites"][1]["queued_count"] >= 40
    )
    workspace.run_metacomm("testbed", "cut", "output", "away")
    fcntl.flock(gate, fcntl.LOCK_UN)
    wait_until(lambda: len(execution_path.read_text().split()) >= 50)
    workspace.run_metacomm("testbed", "heal", "output", "away")
    finish_chain(job, gate, 150)


def test_unlike_small_stores_finish_a_summary(workspace):
    text = """
        table = "rows.csv"
        [[stage]]
        name = "make"
        command = ["sh", "-c", "head -c 100000 /dev/zero > data"]
        output_file = ["data=data,store=temporary"]
        [[stage]]
        name = "map"
        command = ["cp", "{make.data}", "depth"]
        output_array = ["depth=depth,format=raw,type=float,shape=25000,store=temporary"]
        [[summary]]
        name = "count"
        field = "map.depth"
        maximum_by = "year"
        statistics = ["count"]
        """
    write_study(workspace, text, "year\n" + "".join(f"{row % 30}\n" for row in range(150)))
    sizes = {"home": 12, "near": 20, "far": 30}
    sites = [
        {"name": name, "workers": 2, "store_size": f"{count * FILE_SIZE}B"} for name, count in sizes.items()
    ]
    job = run_study(workspace, configuration=workspace.write_configuration(sites))
    with netCDF4.Dataset(job.output_directory / "summaries/count.nc") as dataset:
        assert set(dataset["depth_count"][:].tolist()) == {30}


def configure_unequal_hosts(workspace, **away):
    sites = [
        {"name": "home", "emulate_hosts": {"count": 1, "cores": 1}},
        {"name": "away", "emulate_hosts": {"count": 1, "cores": 2}} | away,
    ]
    return workspace.write_configuration(sites, LINKS)


def test_members_that_fit_only_a_full_site_stop_the_run_without_failing(workspace):
    text = """
        table = "rows.csv"
        [[stage]]
        name = "make"
        cores = 2
        command = ["sh", "-c", "head -c 100000 /dev/zero > data; echo {x}"]
        output_column = ["value=-,shape=scalar,type=int32"]
        output_file = ["data=data,store=site"]
        """
    write_study(workspace, text, "x\n1\n2\n3\n4\n5\n6\n")
    configuration = configure_unequal_hosts(workspace, store_size="350kB")
    job = run_study(workspace, configuration=configuration, expected_status=1)
    assert "larger store_size" in job.read_output()
    assert (job.get_status()["saved_count"], job.get_status()["failed_count"]) == (3, 0)
    job = run_study(workspace, configuration=configure_unequal_hosts(workspace, store_size="1MB"))
    assert list_cells(job, "make", "value") == list("123456")


def test_full_store_stops_the_run_if_the_other_site_is_refused(workspace):
    text = """
        table = "rows.csv"
        [[stage]]
        name = "make"
        command = ["./model", "{x}"]
        shared_input = ["model"]
        program = { away = ["OTHER"] }
        output_column = ["value=-,shape=scalar"]
        output_file = ["data=data,store=site"]
        """
    model = "#!/bin/sh\nhead -c 100000 /dev/zero > data\necho $1"
    workspace.write_file("model", model, 0o755)
    text = text.replace("OTHER", str(workspace.write_file("other", model + "00; sleep 1", 0o755)))

    def configure_sites(away_worker_count):
        home = {"name": "home", "workers": 1, "store_size": "350kB"}
        return workspace.write_configuration([home, {"name": "away", "workers": away_worker_count}])

    write_study(workspace, text, "x\n1\n2\n")
    run_study(workspace, configuration=configure_sites(0))
    # `away` saves results until it is refused, so it must need longer for the table than any check.
    write_study(workspace, text, "x\n" + "".join(f"{row}\n" for row in range(1, 1001)))
    job = run_study(workspace, "--append", configuration=configure_sites(1), expected_status=1)
    assert "does not reproduce" in job.read_output()
    assert "store_size" in job.read_output()


def test_append_accepts_a_site_that_repeats_its_own_row(workspace, gate):
    """Only `away` reads the file of row 0, which is the reference of its check after the append."""
    text = """
        table = "rows.csv"
        [[stage]]
        name = "read"
        cores = "{cores}"
        priority = "{cores}"
        command = ["./model", "{x}"]
        shared_input = ["model"]
        output_column = ["value=-,shape=scalar,type=int32"]
        """
    model = f"""#!/bin/sh
        flock --shared {workspace.directory}/$([ "$1" = 1 ] && echo gate || echo open_gate) true
        cat {workspace.directory}/grids/$1
        """
    workspace.write_file("model", model, 0o755)
    workspace.write_file("open_gate", "")
    configuration = configure_unequal_hosts(workspace)

    def write_rows(core_counts):
        for row in range(len(core_counts)):
            if not (workspace.directory / f"grids/{row + 1}").exists():
                workspace.write_file(f"grids/{row + 1}", f"{row + 1}\n")
        rows = "".join(f"{row + 1},{count}\n" for row, count in enumerate(core_counts))
        write_study(workspace, text, "x,cores\n" + rows)

    write_rows([2, 1, 1])
    job = start_study(workspace, configuration=configuration)
    job.wait_for_saved_count(2)
    fcntl.flock(gate, fcntl.LOCK_UN)
    job.wait_for_exit(timeout=3 * DEFAULT_TIMEOUT)
    write_rows([2, 1, 1, 2, 1, 2])
    job = run_study(workspace, "--append", configuration=configuration)
    assert list_cells(job, "read", "value") == list("123456")
