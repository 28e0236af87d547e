! As checkpoint_probe.c without a fault, with the Fortran interface.
module probe
  use, intrinsic :: iso_c_binding
  use metacomm
  use mpi
  implicit none
contains
  integer(c_int) function compute_result(unit_id, input, loaded_step, context) bind(C)
    integer(c_int64_t), value :: unit_id
    type(c_ptr), value :: input, context
    integer(c_int64_t), intent(out) :: loaded_step
    integer(c_int64_t) :: step
    integer :: trace
    logical :: is_held

    step = -1
    compute_result = mc_load_checkpoint(step, MPI_INTEGER8)
    if (compute_result == MC_ERR_NOT_FOUND) compute_result = MC_SUCCESS
    loaded_step = step
    open (newunit=trace, file="trace", position="append")
    write (trace, *) step
    close (trace)
    do while (compute_result == MC_SUCCESS)
      inquire (file="hold", exist=is_held)
      if (.not. is_held) exit
      step = step + 1
      if (mc_is_checkpoint_due()) compute_result = mc_save_checkpoint(step, MPI_INTEGER8)
    end do
  end function
end module

program checkpoint_probe
  use probe
  implicit none

  if (mc_run_ensemble(mc_ensemble(unit_count=1, result_type=MPI_INTEGER8, &
                                  compute_result=c_funloc(compute_result))) /= MC_SUCCESS) stop 1
end program
