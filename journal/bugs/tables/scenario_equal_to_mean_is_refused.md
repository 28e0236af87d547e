# Scenario equal to mean is refused

Class: other (K60). Found by: work on the code (formats).
Test: `KeepsScenariosThatAreNamedLikeStatistics` in `src/table/input/parser/table_parser_test.cc`.

## Symptom

A last row that is labelled like a summary, and whose numbers equal a statistic of the others, is refused although it is
a scenario.

## Cause

The table equals one with a spreadsheet's row of averages.

## Fix

Inherent: accepting it would run such averages as a member. The refusal precedes the run, and names `--text-column`,
which keeps the row. Scenarios with numbers of their own are kept.

## Cost

None.
