! As added_units.cc, with the Fortran interface. It passes counts of both integer kinds.
module optimizer
  use, intrinsic :: iso_c_binding
  use metacomm
  implicit none
  integer(c_int64_t) :: inputs(0:19) = 0
  integer :: unit_count = 1
contains
  integer(c_int) function make_input(unit_id, input, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int64_t), intent(out) :: input
    type(c_ptr), value :: context
    input = inputs(unit_id)
    make_input = MC_SUCCESS
  end function

  integer(c_int) function compute_result(unit_id, input, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int64_t), intent(in) :: input
    integer(c_int64_t), intent(out) :: output
    type(c_ptr), value :: context
    output = input + 1
    compute_result = merge(1, 0, input == 5)
  end function

  integer(c_int) function handle_result(unit_id, status, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int), value :: status
    integer(c_int64_t), intent(in), optional :: output
    type(c_ptr), value :: context
    handle_result = MC_SUCCESS
    if (unit_count == size(inputs)) return
    if (status == MC_SUCCESS) then
      inputs(unit_count) = output
      handle_result = mc_add_units(1)
    else
      inputs(unit_count) = 100
      handle_result = mc_add_units(1_c_int64_t)
    end if
    unit_count = unit_count + 1
  end function
end module

program added_units
  use mpi
  use optimizer
  implicit none

  if (mc_add_units(1) /= MC_ERR_INVALID_ARGUMENT) stop 2
  if (mc_run_ensemble(mc_ensemble(unit_count=1, input_type=MPI_INTEGER8, result_type=MPI_INTEGER8, &
                                  make_input=c_funloc(make_input), compute_result=c_funloc(compute_result), &
                                  handle_result=c_funloc(handle_result))) /= MC_SUCCESS) stop 1
end program
