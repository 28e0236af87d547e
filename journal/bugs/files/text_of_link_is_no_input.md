# Text of link is no input

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/files/text_of_link_is_no_input.sh`.

## Symptom

`readlink scenario` gives 10 in one launch and 20 in the next, and the results mix both.

## Cause

`readlink` makes its path a tested one, whose only input is the existence of the link's target. A file that is read through the link is an input too.

## Fix

Open. The text cannot be an input as a file's contents are: `realpath` reads every link of a path, and sites have other targets for `/scratch` or `/home`.
Only links without a target could count, which needs a further kind of entry in the log.

To avoid it: keep the setting in a file.

## Cost

None.
