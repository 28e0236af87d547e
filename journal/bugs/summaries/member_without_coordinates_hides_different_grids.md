# Member without coordinates hides different grids

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/member_without_coordinates_hides_different_grids.sh`.

## Symptom

Grids 5 km apart were combined after a member without coordinates.

## Cause

Each grid was compared only with that first one.

## Fix

The kept grid must have each coordinate of those that it stands for, and one with coordinates is preferred.

## Cost

A longer stored array without the coordinates of a shorter one is refused.
