"""What a later stage gets of a directory, besides the contents of its files."""

import pytest
from study_file_support import list_cells, run_study, write_study

# The order of the times is that of the file `order`, which is no input.
STUDY = """
    table = "rows.csv"
    [[stage]]
    name = "a"
    command = ["sh", "-c", '''mkdir -p d/empty/deep; day=0
      for name in $(cat $ORDER); do echo {x} > d/$name; touch -d 2001-01-0$((day += 1)) d/$name; done''']
    output_file = ["d=d,store=STORE"]
    [[stage]]
    name = "b"
    command = ["sh", "-c", 'cd {a.d} && echo $(ls -t [pqr]) $(find . -type d -empty)']
    """


def prepare_study(workspace, store):
    write_study(workspace, STUDY.replace("STORE", store), "x\n1\n")
    workspace.environment["ORDER"] = str(workspace.write_file("order", "q p r"))
    return workspace.write_configuration([{"name": "here", "workers": 2}], ignored_paths=["order"])


@pytest.mark.parametrize("store", ["master", "site", "temporary"])
def test_directory_keeps_its_empty_subdirectories_and_its_order_of_times(workspace, store):
    job = run_study(workspace, configuration=prepare_study(workspace, store))
    assert list_cells(job, "b", "stdout") == ["r p q ./empty/deep\n"]
    assert not any("time_ranks" in name for name in job.export_rows("--stage", "a")[0])


def test_repetition_with_another_order_of_times_restores_a_temporary_directory(workspace):
    configuration = prepare_study(workspace, "temporary")
    run_study(workspace, configuration=configuration)
    workspace.write_file("order", "p q r")
    workspace.run_metacomm("retry", "output", "--stage", "b", "--units", "0")
    assert list_cells(run_study(workspace, configuration=configuration), "b", "status") == ["saved"]
