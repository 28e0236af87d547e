# Shared data frame leaks between rows

Class: wrong answer. Found by: an independent tester.
Test: `test_change_of_a_shared_input_reaches_no_other_row` in `tests/python/test_python_fields.py`.

## Symptom

A function changes a DataFrame, dict or list of `shared`. The later rows of that worker get the changed one.

## Cause

A worker decoded `shared` once, and only plain arrays were read-only.

## Fix

make_copier (python/metacomm/_shared_inputs.py) gives each unit its own containers. Arrays stay shared and read-only.

## Cost

Each unit copies those containers. Before pandas 3, that includes the values of a DataFrame.
