# Check appends to file of saved Python unit

Class: damaged file. Found by: developer.
Test: `tests/cases/bugs/agreement/check_appends_to_file_of_saved_python_unit.sh`.

The symptom, cause and fix are those of [the table member](check_appends_to_file_of_saved_member.md), whose first fix left out linked and Python programs.
