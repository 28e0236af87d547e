# Send program skips script without slash

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/send_program_skips_script_without_slash.sh`.

## Symptom

An ssh site has send_program = true and program = ["./wrapper.sh", "model.sh"]. The site has an old model.sh.

Expected: "the last file in program is sent", so the results are those of the current model.sh; or a refusal.

Observed: send_program with program = [./wrapper.sh, model.sh] sends only the wrapper; status 0 with 10 of 10 results of
the site's old model.sh.

## Cause

deployment.cc MakeSentProgram skips every word without a slash (has_parent_path), also arguments.

## Fix

A later word without a slash is sent if it is a script or an executable.

## Cost

None.
