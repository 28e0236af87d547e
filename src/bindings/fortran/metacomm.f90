! The ensemble API of metacomm.h. Datatypes are the integer handles of `use mpi`; with mpi_f08, pass %MPI_VAL.
module metacomm
  use, intrinsic :: iso_c_binding
  use mpi, only: MPI_ADDRESS_KIND, MPI_CHARACTER, MPI_Type_commit, MPI_Type_contiguous, MPI_Type_free, &
    MPI_Type_get_extent
  implicit none
  private

  integer, parameter, public :: MC_SUCCESS = 0, MC_ERR_UNIT_FAILED = 1, MC_ERR_INVALID_ARGUMENT = 2, &
    MC_ERR_STOPPED = 3, MC_ERR_CONVERSION = 4, MC_ERR_NOT_FOUND = 5, MC_ERR_CORRUPTION = 6, MC_ERR_SYSTEM = 7
  integer(c_size_t), parameter, public :: MC_VARIABLE_LENGTH = -1
  integer, parameter :: max_text_length = 256, max_rank = 15

  ! Made by mc_describe_field or mc_describe_variable_field.
  type, public :: mc_field
    private
    character(len=max_text_length + 1) :: name, units
    integer(c_size_t) :: offset, count, dimension_count = 0, dimensions(max_rank) = 0
    integer :: datatype
  end type

  type, bind(C), public :: mc_array
    type(c_ptr) :: data
    integer(c_size_t) :: length
  end type

  ! The callbacks are c_funloc of bind(C) functions with the arguments of their C counterparts.
  type, bind(C), public :: mc_ensemble
    integer(c_int64_t) :: unit_count = 0
    integer(c_int) :: input_type = 0, result_type = 0
    type(c_funptr) :: make_input = c_null_funptr, compute_result = c_null_funptr, handle_result = c_null_funptr
    type(c_ptr) :: context = c_null_ptr
    integer(c_int) :: shared_input_type = 0
    type(c_funptr) :: make_shared_input = c_null_funptr, plan_next_round = c_null_funptr
  end type

  type, bind(C), public :: mc_unit_counts
    integer(c_int64_t) :: unit_count, saved_count, failed_count
  end type

  type, bind(C) :: c_field
    type(c_ptr) :: name
    integer(c_size_t) :: offset
    integer(c_int) :: datatype
    integer(c_size_t) :: count
  end type

  public :: mc_describe_field, mc_describe_variable_field, mc_create_record_type, mc_run_ensemble, mc_allocate, &
    mc_get_shared_input, mc_set_failure_message, mc_get_last_error, mc_open_results, mc_get_unit_counts, &
    mc_read_result, mc_read_field, mc_close_results, mc_set_field_precision, mc_set_field_store
  public :: mc_save_checkpoint, mc_load_checkpoint, mc_is_checkpoint_due, mc_add_units
  public :: mc_set_cores, mc_set_memory, mc_set_gpus, mc_set_nodes, mc_set_priority

  interface
    integer(c_int) function mc_set_cores(core_count) bind(C)
      import
      integer(c_int), value :: core_count
    end function
    integer(c_int) function mc_set_memory(byte_count) bind(C)
      import
      integer(c_int64_t), value :: byte_count
    end function
    integer(c_int) function mc_set_gpus(gpu_count) bind(C)
      import
      integer(c_int), value :: gpu_count
    end function
    integer(c_int) function mc_set_nodes(node_count) bind(C)
      import
      integer(c_int), value :: node_count
    end function
    integer(c_int) function mc_set_priority(priority) bind(C)
      import
      integer(c_int), value :: priority
    end function
  end interface

  interface mc_add_units
    integer(c_int) function add_units(count) bind(C, name="mc_add_units")
      import
      integer(c_int64_t), value :: count
    end function
    module procedure add_default_integer_units
  end interface

  interface mc_set_field_precision
    module procedure set_double_precision, set_single_precision
  end interface

  interface
    integer(c_int) function mc_run_ensemble(ensemble) bind(C)
      import
      type(mc_ensemble), intent(in) :: ensemble
    end function
    type(c_ptr) function mc_allocate(byte_count) bind(C)
      import
      integer(c_size_t), value :: byte_count
    end function
    type(c_ptr) function mc_get_shared_input() bind(C)
      import
    end function
    integer(c_int) function mc_get_unit_counts(results, counts) bind(C)
      import
      type(c_ptr), value :: results
      type(mc_unit_counts), intent(out) :: counts
    end function
    subroutine mc_close_results(results) bind(C)
      import
      type(c_ptr), value :: results
    end subroutine

    integer(c_int) function create_record_type(record_size, fields, field_count, record_type) &
        bind(C, name="mc_create_record_type")
      import
      integer(c_size_t), value :: record_size, field_count
      type(c_field), intent(in) :: fields(*)
      integer(c_int), intent(out) :: record_type
    end function
    integer(c_int) function set_field_shape(record_type, name, dimensions, dimension_count) &
        bind(C, name="mc_set_field_shape")
      import
      integer(c_int), value :: record_type
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), intent(in) :: dimensions(*)
      integer(c_size_t), value :: dimension_count
    end function
    integer(c_int) function set_field_units(record_type, name, units) bind(C, name="mc_set_field_units")
      import
      integer(c_int), value :: record_type
      character(kind=c_char), intent(in) :: name(*), units(*)
    end function
    integer(c_int) function set_field_store(record_type, name, store) bind(C, name="mc_set_field_store")
      import
      integer(c_int), value :: record_type
      character(kind=c_char), intent(in) :: name(*), store(*)
    end function
    integer(c_int) function set_field_precision(record_type, name, step) bind(C, name="mc_set_field_precision")
      import
      integer(c_int), value :: record_type
      character(kind=c_char), intent(in) :: name(*)
      real(c_double), value :: step
    end function
    integer(c_int) function save_checkpoint(state, datatype) bind(C, name="mc_save_checkpoint")
      import
      type(c_ptr), value :: state
      integer(c_int), value :: datatype
    end function
    integer(c_int) function load_checkpoint(state, datatype) bind(C, name="mc_load_checkpoint")
      import
      type(c_ptr), value :: state
      integer(c_int), value :: datatype
    end function
    integer(c_int) function is_checkpoint_due() bind(C, name="mc_is_checkpoint_due")
      import
    end function
    integer(c_int) function set_failure_message(message) bind(C, name="mc_set_failure_message")
      import
      character(kind=c_char), intent(in) :: message(*)
    end function
    type(c_ptr) function get_last_error() bind(C, name="mc_get_last_error")
      import
    end function
    integer(c_size_t) function get_string_length(text) bind(C, name="strlen")
      import
      type(c_ptr), value :: text
    end function
    integer(c_int) function open_results(output_directory, results) bind(C, name="mc_open_results")
      import
      character(kind=c_char), intent(in) :: output_directory(*)
      type(c_ptr), intent(out) :: results
    end function
    integer(c_int) function read_field(results, unit_id, path, datatype, count, destination) &
        bind(C, name="mc_read_field")
      import
      type(c_ptr), value :: results, destination
      integer(c_int64_t), value :: unit_id
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: datatype
      integer(c_size_t), value :: count
    end function
  end interface

contains

  ! Describes `member`, a scalar or array component of the variable `record`, whose elements have `datatype`.
  function mc_describe_field(name, record, member, datatype, units) result(field)
    character(len=*), intent(in) :: name
    type(*), dimension(..), target, intent(in) :: record, member
    integer, intent(in) :: datatype
    character(len=*), intent(in), optional :: units
    type(mc_field) :: field
    integer(MPI_ADDRESS_KIND) :: lower_bound, extent
    integer :: ierror, dimension

#if !defined(__GFORTRAN__) || __GNUC__ >= 9
    if (.not. is_contiguous(member)) error stop "mc_describe_field: field " // trim(name) // " is not contiguous"
#endif
    field = locate_field(name, record, member, datatype, units)
    call MPI_Type_get_extent(datatype, lower_bound, extent, ierror)
    field%count = size(member, kind=c_size_t)
    if (datatype == MPI_CHARACTER) then
      field%count = sizeof(member)
    else if (field%count * extent /= sizeof(member)) then
      error stop "mc_describe_field: the size of field " // trim(name) // " does not match its datatype"
    else if (rank(member) > 1) then
      field%dimension_count = rank(member)
      field%dimensions(:rank(member)) = [(size(member, dimension, c_size_t), dimension = rank(member), 1, -1)]
    end if
  end function

  ! The same for a variable-length array of elements of `datatype`.
  function mc_describe_variable_field(name, record, member, datatype, units) result(field)
    character(len=*), intent(in) :: name
    type(*), dimension(..), target, intent(in) :: record
    type(mc_array), target, intent(in) :: member
    integer, intent(in) :: datatype
    character(len=*), intent(in), optional :: units
    type(mc_field) :: field

    field = locate_field(name, record, member, datatype, units)
    field%count = MC_VARIABLE_LENGTH
  end function

  function locate_field(name, record, member, datatype, units) result(field)
    character(len=*), intent(in) :: name
    type(*), dimension(..), target, intent(in) :: record, member
    integer, intent(in) :: datatype
    character(len=*), intent(in), optional :: units
    type(mc_field) :: field

    field%name = terminate_text(name)
    field%units = c_null_char
    if (present(units)) field%units = terminate_text(units)
    field%offset = transfer(c_loc(member), 0_c_size_t) - transfer(c_loc(record), 0_c_size_t)
    field%datatype = datatype
  end function

  function terminate_text(text) result(c_text)
    character(len=*), intent(in) :: text
    character(len=max_text_length + 1) :: c_text

    if (len_trim(text) > max_text_length) error stop "mc_describe_field: more than 256 characters in " // text
    c_text = trim(text) // c_null_char
  end function

  ! `record` is the variable that the fields were described with.
  integer function mc_create_record_type(record, fields, record_type) result(status)
    type(*), dimension(..), intent(in) :: record
    type(mc_field), target, intent(in) :: fields(:)
    integer, intent(out) :: record_type
    type(c_field) :: c_fields(size(fields))
    integer :: index

    do index = 1, size(fields)
      c_fields(index) = c_field(c_loc(fields(index)%name), fields(index)%offset, fields(index)%datatype, &
                                fields(index)%count)
    end do
    status = create_record_type(sizeof(record), c_fields, size(fields, kind=c_size_t), record_type)
    do index = 1, size(fields)
      associate (field => fields(index))
        if (status == MC_SUCCESS) status = set_field_units(record_type, field%name, field%units)
        if (status == MC_SUCCESS .and. field%dimension_count > 0) then
          status = set_field_shape(record_type, field%name, field%dimensions, field%dimension_count)
        end if
      end associate
    end do
  end function

  integer function mc_set_field_store(record_type, name, store)
    integer, intent(in) :: record_type
    character(len=*), intent(in) :: name, store

    mc_set_field_store = set_field_store(record_type, trim(name) // c_null_char, trim(store) // c_null_char)
  end function

  integer function set_double_precision(record_type, name, step)
    integer, intent(in) :: record_type
    character(len=*), intent(in) :: name
    real(c_double), intent(in) :: step

    set_double_precision = set_field_precision(record_type, trim(name) // c_null_char, step)
  end function

  ! The literal 0.001 means the same step as in C, not the nearest single-precision number.
  integer function set_single_precision(record_type, name, step)
    integer, intent(in) :: record_type
    character(len=*), intent(in) :: name
    real(c_float), intent(in) :: step
    character(len=16) :: text
    real(c_double) :: decimal_step

    write (text, "(es16.5)") step
    read (text, *) decimal_step
    if (transfer(real(decimal_step, c_float), 0_c_int32_t) /= transfer(step, 0_c_int32_t)) decimal_step = step
    set_single_precision = set_double_precision(record_type, name, decimal_step)
  end function

  integer function add_default_integer_units(count)
    integer(c_int32_t), intent(in) :: count

    add_default_integer_units = add_units(int(count, c_int64_t))
  end function

  integer function mc_set_failure_message(message)
    character(len=*), intent(in) :: message

    mc_set_failure_message = set_failure_message(trim(message) // c_null_char)
  end function

  function mc_get_last_error() result(message)
    character(len=:), allocatable :: message
    character(kind=c_char), pointer :: characters(:)

    call c_f_pointer(get_last_error(), characters, [get_string_length(get_last_error())])
    message = transfer(characters, repeat(" ", size(characters)))
  end function

  integer function mc_open_results(output_directory, results)
    character(len=*), intent(in) :: output_directory
    type(c_ptr), intent(out) :: results

    mc_open_results = open_results(trim(output_directory) // c_null_char, results)
  end function

  ! Returns a new type for all of `state` if that is an array or a text of elements of `datatype`, else `datatype`.
  integer function create_state_type(state, datatype) result(state_type)
    type(*), dimension(..), contiguous, intent(in) :: state
    integer, intent(in) :: datatype
    integer(MPI_ADDRESS_KIND) :: lower_bound, extent
    integer :: ierror

    state_type = datatype
    call MPI_Type_get_extent(datatype, lower_bound, extent, ierror)
    if (extent <= 0 .or. sizeof(state) <= extent) return
    if (mod(sizeof(state), extent) /= 0 .or. (rank(state) == 0 .and. datatype /= MPI_CHARACTER)) return
    call MPI_Type_contiguous(int(sizeof(state) / extent), datatype, state_type, ierror)
    call MPI_Type_commit(state_type, ierror)
  end function

  integer function mc_save_checkpoint(state, datatype)
    type(*), dimension(..), contiguous, target, intent(in) :: state
    integer, intent(in) :: datatype
    integer :: state_type, ierror

    state_type = create_state_type(state, datatype)
    mc_save_checkpoint = save_checkpoint(c_loc(state), state_type)
    if (state_type /= datatype) call MPI_Type_free(state_type, ierror)
  end function

  integer function mc_load_checkpoint(state, datatype)
    type(*), dimension(..), contiguous, target, intent(inout) :: state
    integer, intent(in) :: datatype
    integer :: state_type, ierror

    state_type = create_state_type(state, datatype)
    mc_load_checkpoint = load_checkpoint(c_loc(state), state_type)
    if (state_type /= datatype) call MPI_Type_free(state_type, ierror)
  end function

  logical function mc_is_checkpoint_due()
    mc_is_checkpoint_due = is_checkpoint_due() /= 0
  end function

  integer function mc_read_result(results, unit_id, result_type, destination)
    type(c_ptr), intent(in) :: results
    integer(c_int64_t), intent(in) :: unit_id
    integer, intent(in) :: result_type
    type(*), dimension(..), contiguous, target, intent(inout) :: destination

    mc_read_result = mc_read_field(results, unit_id, "", result_type, 1_c_size_t, destination)
  end function

  ! Indices in `field_path` count from 0, slowest dimension first, as in C.
  integer function mc_read_field(results, unit_id, field_path, datatype, count, destination)
    type(c_ptr), intent(in) :: results
    integer(c_int64_t), intent(in) :: unit_id
    character(len=*), intent(in) :: field_path
    integer, intent(in) :: datatype
    integer(c_size_t), intent(in) :: count
    type(*), dimension(..), contiguous, target, intent(inout) :: destination

    mc_read_field = read_field(results, unit_id, trim(field_path) // c_null_char, datatype, count, &
                               c_loc(destination))
  end function
end module
