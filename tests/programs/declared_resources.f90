! As declared_resources.c, with the Fortran interface.
module members
  use, intrinsic :: iso_c_binding
  use metacomm
  use omp_lib
  implicit none
contains
  integer(c_int) function make_input(unit_id, input, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int), intent(out) :: input
    type(c_ptr), value :: context
    input = 0
    make_input = mc_set_cores(1 + mod(int(unit_id), 4))
    if (make_input == MC_SUCCESS) make_input = mc_set_memory(256 * 2_c_int64_t**20)
    if (make_input == MC_SUCCESS) make_input = mc_set_priority(int(unit_id))
  end function

  integer(c_int) function compute_result(unit_id, input, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int), intent(in) :: input
    integer(c_int), intent(out) :: output
    type(c_ptr), value :: context
    output = omp_get_max_threads()
    compute_result = MC_SUCCESS
  end function
end module

program declared_resources
  use mpi
  use members
  implicit none

  if (mc_run_ensemble(mc_ensemble(unit_count=20, input_type=MPI_INTEGER, result_type=MPI_INTEGER, &
                                  make_input=c_funloc(make_input), &
                                  compute_result=c_funloc(compute_result))) /= MC_SUCCESS) stop 1
end program
