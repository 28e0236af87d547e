# Check reads tail of discarded stdout

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/check_reads_tail_of_discarded_stdout.sh`.

## Symptom

Promise: an attempt fails if --check fails, and the check reads the member's standard output.

Expected: with --discard-stdout, the check still reads the whole standard output, or the options are refused.

Observed: it reads only the last 64 to 128 KiB. A member that prints "ERROR" and then 590 kB of progress passes `! grep
-q ERROR`, and is saved with exit status 0. A check for an early line fails every valid member.

## Cause

OutputCollector::NeedsStandardOutput in src/table/output/output_collector.cc ignores check_command, so OutputCapture
keeps only a tail, which MemberRunner::RunCheckCommand passes on. Confirmed by the control.

## Fix

With a check, the whole standard output is captured, in the overflow file.

## Cost

With a check, a discarded standard output needs disk space, and has the limit of 2 GiB.
