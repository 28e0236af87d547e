"""A mistake in a study file is refused with its line, before anything starts."""

import pytest
from study_file_support import list_cells, run_study, write_study

TABLE = "x,year,basin,rate\n1,2001,east,0.5\n2,2001,west,0.25\n3,2002,east,-1\n"
FIRST_STAGE = """\
table = "rows.csv"
[[stage]]
name = "a"
command = ["echo", "{x}"]
output_column = ["peak=-,shape=scalar", "series=-,shape=3"]
output_file = ["log=log.txt"]
"""
STAGE = '[[stage]]\nname = "b"\n'
ECHO = STAGE + 'command = ["echo"]\n'
SUMMARY = '[[summary]]\nname = "s"\nfield = "a.peak"\n'
LAST_STAGE = '\n[[stage]]\nname = "c"\ncommand = ["echo"]\n'

# The line that ends with "#" has the mistake.
MISTAKES = [
    (ECHO + "outputs = [] #", "stage.outputs: unknown key"),
    (ECHO + "append = true #", "stage.append: unknown key"),
    (ECHO + 'shared_input = "rows.csv" #', "expected an array of strings"),
    (ECHO + 'shared_input = ["absent"] #', "stage.shared_input: absent: No such file"),
    (ECHO + 'delimiter = "colon" #', "expected one of comma"),
    (ECHO + 'timeout = "soon" #', "stage.timeout"),
    (ECHO + 'checkpoint_signal = "USR1" #', "it needs the key checkpoint"),
    (ECHO + 'output_column = ["y=-,size=3"] #', "stage.output_column: y=-,size=3"),
    (ECHO + 'output_file = ["{a.peak}.txt"] #', "cannot have the field {a.peak}"),
    (ECHO + 'output_abi = ["mars=ppc32"] #', "a site of the configuration"),
    (ECHO + 'program = { mars = ["echo"] } #', "stage.program.mars: unknown key"),
    (ECHO + 'table = "absent.csv" #', "absent.csv: No such file"),
    (ECHO + 'template = ["model.tpl"] #', "the stage a has no field 'volume'"),
    (ECHO + 'input = ["{a.peak}:peak.txt"] #', "with a file or an array"),
    ('[[stage]] #\nname = "b"', "stage.command: expected the program"),
    ('[[stage]]\nname = "A" #\ncommand = ["echo"]', "'A' is taken"),
    ('[[stage]]\nname = "result" #\ncommand = ["echo"]', "reserved"),
    ('[[stage]]\nname = "b.c" #\ncommand = ["echo"]', "must start with a letter"),
    (STAGE + 'command = ["./absent"] #', "cannot execute ./absent"),
    (STAGE + 'command = ["echo", "{y}"] #', "the table has no column 'y'"),
    (STAGE + 'command = ["echo", "{d.peak}"] #', "'d.peak'"),
    (STAGE + 'command = ["echo", "{d.peak?}"] #', "there is no stage 'd'; the stages are a, b"),
    (STAGE + 'command = ["echo", "{a.flow}"] #', "no field 'flow'; its fields are log, peak, series, stdout"),
    (STAGE + 'command = ["echo", "{b.stdout}"] #', "the stage b is this stage"),
    (STAGE + 'command = ["echo", "{c.stdout}"] #' + LAST_STAGE, "the stage c comes later"),
    (STAGE + 'command = ["echo", "{a.peak}"] #\ntable = "basins.csv"', 'needs join = { a = "COLUMN" }'),
    (STAGE + 'command = ["echo", "x={a.peak}"] #\ngroup_by = "year"', "has a value for each row"),
    (STAGE + 'command = ["echo", "{x}.csv"] #\ngroup_by = "year"', "{x} has a value for each row"),
    (ECHO + 'table = "basins.csv"\njoin = { a = "basin" } #', "the stage a has 2 rows with that cell"),
    (ECHO + 'table = "basins.csv"\njoin = { a = "x" } #', "the stage a has 0 rows with that cell"),
    (ECHO + 'table = "basins.csv"\njoin = { a = "area" } #', "the stage a has no column 'area'"),
    (ECHO + 'join = { c = "x" } #' + LAST_STAGE, "the stage c comes later"),
    (ECHO + 'group_by = "decade" #', "no column 'decade'"),
    (ECHO + 'where = ["a.peak"] #', "is not a comparison"),
    (ECHO + 'where = ["a.peak>high"] #', "'high' is not a number"),
    (ECHO + 'where = ["a.log>1"] #', "a.log is a file"),
    (ECHO + 'where = ["a.series>1"] #', "is not one number"),
    (ECHO + 'where = ["basin=1"] #', "the column has no numbers"),
    (ECHO + 'table = "levees.csv"\nwhere = ["height>1"] #', "'n/a' in row 1 of the column height"),
    (ECHO + 'highest = { count = 0, by = ["x"] } #', "stage.highest.count: expected an integer from 1"),
    (ECHO + 'highest = { count = 1, by = ["basin"] } #', "'east' in row 0"),
    (ECHO + "highest = { count = 1 } #", "stage.highest.by"),
    (ECHO + 'highest = { count = 1, by = ["x"] }\nlowest = { count = 1, by = ["x"] } #', "not both"),
    (SUMMARY + "median = true #", "summary.median: unknown key"),
    (SUMMARY + "largest = 2 #", "summary.largest: expected a list"),
    (SUMMARY + 'weight = "rate" #', "row 2 has the weight '-1'"),
    (SUMMARY + 'maximum_by = "year"\nweight = "x" #', "row 0 of the same group"),
    (SUMMARY + 'where = ["d.peak>1"] #', "there is no stage 'd'"),
    ('[[summary]]\nname = "s"\nfield = "a.log" #', "it is a file"),
    ('[[summary]]\nname = "../s" #\nfield = "a.peak"', "must start with a letter"),
    ("[[stage #", "study.toml"),
]


@pytest.mark.parametrize(("text", "expected_message"), MISTAKES, ids=range(len(MISTAKES)))
def test_mistake_is_refused_with_its_line(workspace, text, expected_message):
    text = FIRST_STAGE + text + "\n"
    write_study(workspace, text, TABLE)
    workspace.write_file("basins.csv", "basin,x,area\neast,9,120\n")
    workspace.write_file("levees.csv", "name,height\na,2\nb,n/a\nc,3\n")
    workspace.write_file("model.tpl", "{a.volume}\n")
    completed = workspace.run_metacomm(
        "run", "--study", "study.toml", "--output", "output", expected_status=2
    )
    line_number = text[: text.index(" #\n")].count("\n") + 1
    assert f"study.toml:{line_number}: " in completed.stderr
    assert expected_message in completed.stderr
    assert not (workspace.directory / "output").exists()


@pytest.mark.parametrize("options", [["--table", "rows.csv"], ["--check", "true"], ["--", "echo"]])
def test_study_takes_no_program_and_no_table_option(workspace, options):
    write_study(workspace, FIRST_STAGE, TABLE)
    workspace.run_metacomm("run", "--study", "study.toml", "--output", "output", *options, expected_status=2)
    assert not (workspace.directory / "output").exists()


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_file_from_windows_with_paths_relative_to_it(workspace, encoding):
    text = """table = "rows.csv"
    [[stage]]
    name = "a"
    command = ["./model", "{x}"]
    template = ["model.ini.tpl"]
    shared_input = ["forcing.txt"]
    input = ["rain/{unit_id}.txt:rain.txt"]
    """
    workspace.write_file("basin/study.toml", text.replace("\n", "\r\n").encode(encoding))
    workspace.write_file("basin/rows.csv", "Events\r\n\r\nx;y\r\n1,5;7\r\n")
    workspace.write_file("basin/model", '#!/bin/sh\necho "$1" $(cat model.ini forcing.txt rain.txt)\n', 0o755)
    for name, contents in {
        "model.ini.tpl": "{y}\n",
        "forcing.txt": "forcing\n",
        "rain/0.txt": "rain\n",
    }.items():
        workspace.write_file(f"basin/{name}", contents)
    job = run_study(workspace, study="basin/study.toml")
    assert list_cells(job, "a", "stdout") == ["1.5 7 forcing rain\n"]
