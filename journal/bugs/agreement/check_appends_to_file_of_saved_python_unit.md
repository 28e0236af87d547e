# Check appends to file of saved Python unit

Class: damaged file. Found by: work on the code.
Test: `tests/cases/bugs/agreement/check_appends_to_file_of_saved_python_unit.sh`.

The symptom, cause and fix are those of [the table member](check_appends_to_file_of_saved_member.md), whose first fix left out linked and Python programs.

The script's own check repeats a saved unit too, in every `map`, so this needed no resume. Its process now runs under a small tracer
(`RepetitionTracer`). Patching `open` in Python would have missed compiled models and child processes, and skipping the check
would have lost the settings that it finds.
