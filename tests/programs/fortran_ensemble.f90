! Exercises the metacomm module. The master reads the results back from the directory that is its argument.
module model
  use, intrinsic :: iso_c_binding
  use metacomm
  implicit none
  type, bind(C) :: outcome
    character(kind=c_char) :: label(4)
    real(c_double) :: depth(3, 2)
    type(mc_array) :: peaks
  end type
  integer :: handled_count = 0
contains
  integer(c_int) function make_input(unit_id, input, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int), intent(out) :: input
    type(c_ptr), value :: context
    input = int(unit_id)
    make_input = merge(1, 0, c_associated(context))
  end function

  integer(c_int) function compute_result(unit_id, input, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int), intent(in) :: input
    type(outcome), intent(inout) :: output
    type(c_ptr), value :: context
    real(c_float), pointer :: peaks(:)
    compute_result = merge(1, 0, c_associated(context))
    if (unit_id == 3) compute_result = mc_set_failure_message("the solver diverged")
    output%label = ["w", "e", "i", "r"]
    output%depth(3, 1) = input + 0.0004_c_double
    output%peaks = mc_array(mc_allocate(4_c_size_t * input), input)
    call c_f_pointer(output%peaks%data, peaks, [input])
    peaks = 0.5
  end function

  integer(c_int) function handle_result(unit_id, status, output, context) bind(C)
    integer(c_int64_t), value :: unit_id
    integer(c_int), value :: status
    type(outcome), intent(in), optional :: output
    type(c_ptr), value :: context
    if (present(output) .neqv. status == MC_SUCCESS) error stop "check failed: status"
    if (present(output)) handled_count = handled_count + merge(1, 0, output%peaks%length == unit_id)
    handle_result = merge(1, 0, c_associated(context))
  end function
end module

program fortran_ensemble
  use mpi
  use model
  implicit none
  type(outcome) :: sample
  type(mc_ensemble) :: ensemble
  type(mc_unit_counts) :: counts
  type(c_ptr) :: results
  real(c_double) :: column(3)
  character(len=1000) :: directory

  if (mc_create_record_type(sample, [ &
      mc_describe_field("label", sample, sample%label, MPI_CHARACTER), &
      mc_describe_field("depth", sample, sample%depth, MPI_DOUBLE_PRECISION, units="m"), &
      mc_describe_variable_field("peaks", sample, sample%peaks, MPI_REAL)], ensemble%result_type) /= 0) then
    error stop mc_get_last_error()
  end if
  if (mc_set_field_precision(ensemble%result_type, "depth", 0.001) /= 0) error stop mc_get_last_error()
  ensemble%unit_count = 10
  ensemble%input_type = MPI_INTEGER
  ensemble%make_input = c_funloc(make_input)
  ensemble%compute_result = c_funloc(compute_result)
  ensemble%handle_result = c_funloc(handle_result)
  if (mc_run_ensemble(ensemble) /= MC_ERR_UNIT_FAILED .or. handled_count /= 9) error stop "check failed: run"

  call get_command_argument(1, directory)
  if (mc_open_results(directory, results) /= 0) error stop mc_get_last_error()
  if (mc_get_unit_counts(results, counts) /= 0) error stop mc_get_last_error()
  if (mc_read_result(results, 8_c_int64_t, ensemble%result_type, sample) /= 0) error stop mc_get_last_error()
  if (mc_read_field(results, 7_c_int64_t, "depth[0]", MPI_REAL8, 3_c_size_t, column) /= 0) error stop mc_get_last_error()
  if (counts%saved_count /= 9 .or. sample%label(4) /= "r" .or. column(3) /= 7) error stop "check failed: values"
  if (mc_read_result(results, 3_c_int64_t, ensemble%result_type, sample) == MC_ERR_UNIT_FAILED) then
    if (index(mc_get_last_error(), "the solver diverged") > 0) print "(a)", "passed"
  end if
  call mc_close_results(results)
end program
