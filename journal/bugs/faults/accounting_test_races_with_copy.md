# Accounting test races with copy

Class: other. Found by: work on the code (CI).
Test: `test_results_and_status_account_for_the_workers_time`.

## Symptom

K86. The test failed once under load.

## Cause

The idle worker copies the member that is killed after 1 s, if that is a little late. With 1.5 s, the copy is saved as
the first attempt.

## Fix

The other worker stays busy until the kill. The assertions are unchanged.

## Cost

None.
