"""A new master compares the files of a study's members with those of the same stage."""

import fcntl

from study_file_support import list_cells, run_study, start_study, write_study


def test_resume_may_begin_with_a_stage_that_the_site_has_not_run(workspace):
    """The members have side effects, so no saved row can show that another program is no replacement."""
    gate = workspace.write_file("gate", "").open()
    fcntl.flock(gate, fcntl.LOCK_EX)
    workspace.write_file("first", f"#!/bin/sh\ntouch {workspace.directory}/row$1\necho $1\n", 0o755)
    workspace.write_file("second", f"#!/bin/sh\nflock --shared {gate.name} true\necho $#\n", 0o755)
    text = """
        table = "rows.csv"
        [[stage]]
        name = "first"
        command = ["./first", "{x}"]
        shared_input = ["first"]
        output_column = ["value=-,shape=scalar"]
        [[stage]]
        name = "second"
        group_by = "basin"
        command = ["./second", "{first.value}"]
        shared_input = ["second"]
        output_column = ["value=-,shape=scalar"]
        """
    write_study(workspace, text, "x,basin\n1,east\n2,east\n3,east\n")
    job = start_study(workspace)
    job.wait_for_saved_count(3)
    workspace.run_metacomm("cancel", "output")
    job.wait_for_exit(3)
    gate.close()
    job = run_study(workspace)
    assert "was not checked" not in job.read_output()
    assert list_cells(job, "second", "value") == ["3"]
