# Learned memory disables check of resume

Class: wrong answer. Found by: a trial (members).
Test: `tests/cases/bugs/resources/learned_memory_disables_check_of_resume.sh`.

## Symptom

Members need more than their --memory, so each is repeated with more and saved. The model's result depends on its thread
count. The job is cancelled, and resumed with other --cores. The check repeats a saved member with the declared memory
only, kills it 8 times, and gives up with a warning. Results of both thread counts are saved, with status 0.

## Cause

The learned memory is not logged, and a check's kill for lack of memory was an ordinary failure.

## Fix

The worker reports that kill, and the master repeats the execution with twice the memory, up to the host's.

## Cost

One execution for each doubling.
