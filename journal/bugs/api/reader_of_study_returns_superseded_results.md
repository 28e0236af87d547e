# Reader of study returns superseded results

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/api/reader_of_study_returns_superseded_results.sh`.

## Symptom

A C program reads a study's directory with mc_open_results and mc_read_field. After the model is corrected and the study is
repeated with --accept-changes, unit 0 still gives the superseded peak 10 with MC_SUCCESS, where `export --stage` gives 100.
The unit counts include superseded results, and the ids mix the stages. `export` and metacomm.open refuse a study without a
stage.

## Cause

mc_results (src/bindings/result_api.cc) reads the log's internal units, and never tests AreStudyAttributes.

## Fix

mc_open_results refuses a study, as `export` and metacomm.open do without a stage.

## Cost

None.
