#!/bin/bash
# A Fortran result has a grid with a halo, depth(0:4, 0:3), and describes its interior, sample%depth(1:3, 1:2), as the
# field. There is no fault.
# Expected: the field has the interior cells, 11 12 13 21 22 23, or the description is refused.
# CONTROL=1 has no halo in the first dimension, so that the section is contiguous.
source "$(dirname "$0")/../../lib/common.sh"

cat > model.f90 <<FORTRAN
module flood
  use, intrinsic :: iso_c_binding
  implicit none
  integer, parameter :: halo_width = $((!${CONTROL:-0}))
  type :: flood_result
    real :: depth(1 - halo_width:3 + halo_width, 0:3)
  end type
contains
  integer(c_int) function compute_result(unit_id, input, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    type(c_ptr), value :: input, output, context
    type(flood_result), pointer :: grid
    call c_f_pointer(output, grid)
    grid%depth = -9
    grid%depth(1:3, 1:2) = reshape([11, 12, 13, 21, 22, 23], [3, 2])
    compute_result = 0
  end function
end module

program model
  use flood
  use metacomm
  use mpi
  type(flood_result), target :: sample
  type(mc_ensemble) :: ensemble
  if (mc_create_record_type(sample, [mc_describe_field("depth", sample, sample%depth(1:3, 1:2), MPI_REAL)], &
                            ensemble%result_type) /= MC_SUCCESS) error stop "mc_describe_field: refused"
  ensemble%unit_count = 1
  ensemble%compute_result = c_funloc(compute_result)
  if (mc_run_ensemble(ensemble) /= MC_SUCCESS) error stop 3
end program
FORTRAN
mpifort.metacomm -O2 model.f90 -o model || report_setup_error "model.f90 does not compile"
run_job $hang_timeout --workers 1 -- ./model
((exit_status != 0 && !${CONTROL:-0})) && grep -q mc_describe_field stderr && report_pass "the description is refused"
((exit_status == 0)) || report_setup_error "exit status $exit_status"
values=$(metacomm export out 2> /dev/null | tail -1 | cut -d, -f3-8)
[ "$values" = 11,12,13,21,22,23 ] && report_pass "the field has $values"
report_failure "the field has $values instead of 11,12,13,21,22,23"
