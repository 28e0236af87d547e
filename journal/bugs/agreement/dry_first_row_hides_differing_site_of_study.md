# Dry first row hides differing site of study

Class: wrong answer. Found by: a trial (stores and studies).
Test: `tests/cases/bugs/agreement/dry_first_row_hides_differing_site_of_study.sh`.

## Symptom

A study summarizes temporary depths. Its first rows are dry, so all their depths are 0. The second site's build gives
50% more in every wet cell. The site is compared on a dry row, and agrees. The run has status 0 and no warning, and the
summary mixes both builds.

## Cause

The first row that ended was the only reference, whatever its values.

## Fix

An agreement lists the fields that were dry. The context stays pending, and the master searches for a unit that has
values in them. A dry reference of a study gives way to a later row.

## Cost

One more execution. For a field that is always zero, two reads of up to 16 MiB whenever the results have grown by a
quarter.
