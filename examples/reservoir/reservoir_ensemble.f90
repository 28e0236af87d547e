! reservoir_ensemble.c, in Fortran.
module reservoir
  use, intrinsic :: iso_c_binding
  implicit none
  integer, parameter :: member_count = 200, hour_count = 48, storm_hour_count = 6

  type, bind(C) :: hydrograph
    real(c_double) :: peak, outflow(hour_count)
  end type

  integer(c_int64_t) :: highest_member = 0
  real(c_double) :: highest_peak = 0

contains

  integer(c_int) function make_input(unit_id, recession_rate, context) bind(C)
    integer(c_int64_t), value :: unit_id
    real(c_double), intent(out) :: recession_rate
    type(c_ptr), value :: context

    recession_rate = (modulo(unit_id * 37, 200_c_int64_t) + 1) / 256d0
    make_input = 0
  end function

  integer(c_int) function compute_result(unit_id, recession_rate, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    real(c_double), intent(in) :: recession_rate
    type(hydrograph), intent(out) :: output
    type(c_ptr), value :: context
    real(c_double) :: storage
    integer :: hour

    storage = 0
    do hour = 1, hour_count
      if (hour <= storm_hour_count) storage = storage + 10
      output%outflow(hour) = recession_rate * storage
      storage = storage - output%outflow(hour)
    end do
    output%peak = maxval(output%outflow)
    compute_result = 0
  end function

  ! `output` is absent unless `status` is MC_SUCCESS.
  integer(c_int) function handle_result(unit_id, status, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int), value :: status
    type(hydrograph), intent(in), optional :: output
    type(c_ptr), value :: context

    handle_result = 0
    if (.not. present(output)) return
    if (output%peak <= highest_peak) return
    highest_member = unit_id
    highest_peak = output%peak
  end function
end module

program reservoir_ensemble
  use metacomm
  use mpi, only: MPI_DOUBLE_PRECISION
  use reservoir
  implicit none
  type(hydrograph) :: sample
  type(mc_ensemble) :: ensemble
  integer :: status

  ensemble%unit_count = member_count
  ensemble%input_type = MPI_DOUBLE_PRECISION
  ensemble%make_input = c_funloc(make_input)
  ensemble%compute_result = c_funloc(compute_result)
  ensemble%handle_result = c_funloc(handle_result)
  status = mc_create_record_type(sample, [ &
    mc_describe_field("peak", sample, sample%peak, MPI_DOUBLE_PRECISION, units="mm h-1"), &
    mc_describe_field("outflow", sample, sample%outflow, MPI_DOUBLE_PRECISION, units="mm h-1")], &
    ensemble%result_type)
  if (status == MC_SUCCESS) status = mc_run_ensemble(ensemble)
  if (status /= MC_SUCCESS) error stop mc_get_last_error()
  print "(a, i0, a, f0.6, a)", "member ", highest_member, " has the highest peak, ", highest_peak, " mm/h"
end program
