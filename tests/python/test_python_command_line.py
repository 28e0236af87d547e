"""Saved results of a function that parses the command line are reused only for the same arguments."""

import pytest

SCRIPT = """
    import argparse

    def parse_scale():
        parser = argparse.ArgumentParser()
        parser.add_argument("scale", type=float)
        return parser.parse_args({arguments}).scale

    def simulate(flow):
        value = flow and flow * parse_scale()
        return {result}

    options = dict(output="output", workers=1, **dict.fromkeys(open("options").read().split(), True))
    {call}
"""
TABLE_CALL = 'print(metacomm.map(simulate, {"flow": [0.0, 1.0]}, **options)["value"][:].tolist())'
POOL_CALL = "print(metacomm.Pool(**options).map(simulate, [0.0, 1.0]))"


@pytest.mark.parametrize(
    ("call", "result"),
    [(TABLE_CALL, "value"), (TABLE_CALL, "dict(value=value)"), (POOL_CALL, "value")],
    ids=["table", "record", "pool"],
)
def test_parsed_argument_is_a_part_of_the_revision(workspace, run_script, call, result):
    script = SCRIPT.format(arguments="", result=result, call=call)
    workspace.write_file("options", "")
    assert [run_script(script, 2).stdout for _ in range(2)] == ["[0.0, 2.0]\n"] * 2
    assert "differs in: sys.argv" in run_script(script, 3, expected_status=1).stderr
    for scale in (3, 2):
        for options in ("recompute", ""):
            workspace.write_file("options", options)
            assert run_script(script, scale).stdout == f"[0.0, {scale}.0]\n"
        assert "differs in: sys.argv" in run_script(script, 5 - scale, expected_status=1).stderr
    workspace.write_file("options", "accept_changes")
    assert run_script(script, 3).stdout == "[0.0, 2.0]\n"


def test_parser_of_other_arguments_allows_a_changed_command_line(workspace, run_script):
    script = SCRIPT.format(arguments="['2']", result="value", call=TABLE_CALL)
    workspace.write_file("options", "")
    assert [run_script(script, label).stdout for label in "ab"] == ["[0.0, 2.0]\n"] * 2


def test_stored_argument_that_only_a_later_row_parses_is_refused(workspace, run_script):
    script = SCRIPT.format(arguments="", result="value", call=TABLE_CALL)
    workspace.write_file("options", "")
    assert run_script(script.replace("[0.0, 1.0]", "[0.0]"), 2).stdout == "[0.0]\n"
    assert "differs in: sys.argv" in run_script(script, 3, expected_status=1).stderr
    workspace.write_file("options", "recompute")
    assert run_script(script, 3).stdout == "[0.0, 3.0]\n"
