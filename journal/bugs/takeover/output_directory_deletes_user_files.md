# Output directory deletes user files

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/output_directory_deletes_user_files.sh`.

## Symptom

A table run uses the project directory as its output directory: `--output .`. The user keeps the members' common files
in ./shared-inputs, passes that with --shared-input, and has a model setting in ./control.json.

Expected: the user's files are unchanged, whether the run succeeds or the directory is refused.

Observed: status 0 and no message. Every file in ./shared-inputs and ./control.json are deleted.

## Cause

OutputDirectoryLock in launcher/ownership/output_directory.cc accepts any existing directory. StoreInputFiles in
table/member/staging/stored_inputs.cc removes each entry of OUTPUT/shared-inputs that is not one of its copies, and
ImportControlFile in launcher/takeover/command_queue.cc removes any OUTPUT/control.json.

## Fix

A directory that is not yet an output directory is refused if it has a file or directory that a run would replace. A
control.json is imported and removed only if it has the keys of an earlier release.

## Cost

A project directory with its own `log`, `run`, `job` or `shared-inputs` cannot be the output directory.
