"""`metacomm preflight --study`."""

import re

from study_file_support import write_study

STUDY = """
    table = "rows.csv"
    [[stage]]
    name = "spinup"
    table = "basins.csv"
    command = ["sh", "-c", "head -c 100000 /dev/zero > state; test {basin} = west"]
    output_file = ["state=state,store=site"]
    [[stage]]
    name = "runoff"
    where = ["x>=10"]
    join = { spinup = "basin" }
    command = ["sh", "-c", "cp {spinup.state} flow; echo {unit_id}"]
    output_column = ["peak=-,shape=scalar"]
    output_file = ["flow=flow,store=temporary"]
    [[stage]]
    name = "flood"
    where = ["runoff.peak>1000"]
    highest = { count = 2, by = ["runoff.peak"], group_by = "year" }
    command = ["cat", "{runoff.flow}"]
    """
TABLE = "x,year,basin\n" + "".join(f"{x},{x % 5},{'east' if x < 10 else 'west'}\n" for x in range(110))


def test_one_row_passes_all_stages_at_each_site(workspace):
    write_study(workspace, STUDY, TABLE)
    workspace.write_file("basins.csv", "basin\neast\nwest\n")
    sites = [{"name": "home", "workers": 2}, {"name": "far", "workers": 2, "store_size": "1MiB"}]
    configuration = workspace.write_configuration(sites)
    report = workspace.run_metacomm("preflight", "--study", "study.toml", "--config", configuration).stdout
    assert re.findall(r"site (\w+): ok", report) == ["home", "far"]
    assert (
        re.findall(r"stage (\w+): unit (\d+) took", report)
        == [("spinup", "1"), ("runoff", "10"), ("flood", "10")] * 2
    )
    assert re.findall(r"stage \w+: (.*) members", report) == ["2", "100", "at most 10"]
    assert re.search(r"disk: 1\.0\d* MB for the log", report)
    temporary_sizes = re.findall(r"stay, and ([\d.]+) ([kM])B are temporary", report)
    # 100 fields of 25 blocks, and a rounded figure for each site.
    total_mb = sum(float(size) / (1000 if prefix == "k" else 1) for size, prefix in temporary_sizes)
    assert 10.04 < total_mb < 10.54
    assert "link from far" in report
    assert "link from home" not in report
    assert not (workspace.directory / "output").exists()


def test_failure_names_its_stage(workspace):
    write_study(workspace, STUDY.replace('"cat"', '"false"'), TABLE)
    workspace.write_file("basins.csv", "basin\neast\nwest\n")
    report = workspace.run_metacomm(
        "preflight", "--study", "study.toml", "--workers", 1, expected_status=1
    ).stdout
    assert "problem: unit 10 of the stage flood failed" in report
    assert "for the measured stages" in report
