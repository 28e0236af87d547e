# Closed terminal truncates standard input

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/api/closed_terminal_truncates_standard_input.sh`.

## Symptom

Rank 0 of an MPI program reads its tasks from standard input as it hands them out: `metacomm run -- ./model <
tasks.txt`, with 100,000 lines. The user closes the terminal, which sends SIGHUP to `run`, and later repeats the command
to reattach.

Expected: rank 0 reads all 100,000 tasks, or the job has a nonzero status.

Observed: rank 0 gets end-of-file after about 64 KiB, possibly within a number. It ends after about 13,000 tasks, and
the repeated command has status 0 without a warning.

## Cause

ForwardStandardInput (launcher/supervisor/console.cc) copies standard input to a FIFO on a thread of the foreground
process. When that process ends, the FIFO has no writer, which rank 0 cannot tell from the end of the file. A reattached
`run` forwards nothing.

## Fix

A process in a session of its own forwards standard input, unless that is a terminal. It ends with the master's agent.

## Cost

None measured.
