# Fortran section field saves other cells

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/api/fortran_section_field_saves_other_cells.sh`.

## Symptom

A Fortran result has a grid with a halo, depth(0:4, 0:3), and describes its interior, sample%depth(1:3, 1:2), as the
field. There is no fault.

Expected: the field has the interior cells, 11 12 13 21 22 23, or the description is refused.

Observed: status 0, and the field has 11 12 13 -9 -9 21, with the interior's shape: two halo cells, and a shifted second
row.

## Cause

mc_describe_field (bindings/fortran/metacomm.f90) takes c_loc(member) and size(member), and does not test
is_contiguous(member). A row such as depth(1, :) has the same effect.

## Fix

`mc_describe_field` stops with an error for a section that is not contiguous, as it does for a wrong size.
gfortran before 9 has no `is_contiguous`, so the check is absent there.

## Cost

None.
