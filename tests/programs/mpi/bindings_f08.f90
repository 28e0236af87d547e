! Conformance: the mpi_f08 module.
module callbacks
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  integer :: handled_class = MPI_SUCCESS
contains
  subroutine add_absolute(left_address, right_address, count, datatype)
    type(c_ptr), value :: left_address, right_address
    integer :: count
    type(MPI_Datatype) :: datatype
    integer, pointer :: left(:), right(:)
    call c_f_pointer(left_address, left, [count])
    call c_f_pointer(right_address, right, [count])
    if (datatype == MPI_INTEGER) right = abs(left) + abs(right)
  end subroutine

  subroutine record_error(comm, error_code)
    type(MPI_Comm) :: comm
    integer :: error_code
    if (comm /= MPI_COMM_NULL) call MPI_Error_class(error_code, handled_class)
  end subroutine

  subroutine check(condition, description)
    logical, intent(in) :: condition
    character(len=*), intent(in) :: description
    if (condition) return
    print *, "check failed: ", description
    call MPI_Abort(MPI_COMM_WORLD, 9)
  end subroutine
end module

program bindings_f08
  use callbacks
  implicit none
  type gauge
    sequence
    integer :: id
    double precision :: level
  end type
  type(MPI_Comm) :: comm
  type(MPI_Datatype) :: gauge_type
  type(MPI_Op) :: op
  type(MPI_Errhandler) :: handler
  type(MPI_Request) :: requests(3)
  type(MPI_Status) :: status
  type(gauge), volatile :: reading
  integer :: rank, rank_count, next, previous, total, index, count, indices(3), ierror
  integer, asynchronous :: received
  integer(MPI_ADDRESS_KIND) :: addresses(2), largest_tag
  real :: grid(2, 3), peak(2)
  logical :: flag
  character(len=MPI_MAX_OBJECT_NAME) :: name

  call MPI_Init()
  call MPI_Comm_dup(MPI_COMM_WORLD, comm)
  call MPI_Comm_rank(comm, rank)
  call MPI_Comm_size(comm, rank_count)
  next = modulo(rank + 1, rank_count)
  previous = modulo(rank - 1, rank_count)

  requests = MPI_REQUEST_NULL
  call MPI_Irecv(received, 1, MPI_INTEGER, previous, 4, comm, requests(3))
  call MPI_Send(rank, 1, MPI_INTEGER, next, 4, comm)
  call MPI_Waitany(3, requests, index, status)
  call check(status%MPI_SOURCE == previous .and. received == previous, "Waitany status")
  call check(all(requests == MPI_REQUEST_NULL), "Waitany request")
  call MPI_Waitsome(3, requests, count, indices, MPI_STATUSES_IGNORE)
  call check(count == MPI_UNDEFINED, "Waitsome")

  grid = rank
  call MPI_Sendrecv_replace(grid, 6, MPI_REAL, next, 0, previous, 0, comm, MPI_STATUS_IGNORE)
  call check(all(nint(grid) == previous), "Sendrecv_replace")
  peak = [real(modulo(rank, 2)), real(rank)]
  call MPI_Allreduce(MPI_IN_PLACE, peak, 1, MPI_2REAL, MPI_MAXLOC, comm)
  call check(all(nint(peak) == 1), "MAXLOC")
  call MPI_Op_create(add_absolute, .true., op)
  call MPI_Allreduce(-rank, total, 1, MPI_INTEGER, op, comm)
  call check(total == rank_count * (rank_count - 1) / 2, "user operation")

  reading = gauge(rank, rank + 0.5d0)
  call MPI_Get_address(reading%id, addresses(1))
  call MPI_Get_address(reading%level, addresses(2))
  call check(MPI_Aint_diff(addresses(2), addresses(1)) >= 4, "Aint_diff")
  call MPI_Type_create_struct(2, [1, 1], addresses, [MPI_INTEGER, MPI_DOUBLE_PRECISION], gauge_type)
  call MPI_Type_commit(gauge_type)
  call MPI_Bcast(MPI_BOTTOM, 1, gauge_type, 1, comm)
  call check(reading%id == 1 .and. nint(2 * reading%level) == 3, "MPI_BOTTOM")

  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, largest_tag, flag)
  call check(flag .and. largest_tag > 2000000 .and. largest_tag <= huge(0), "MPI_TAG_UB")
  call MPI_Comm_set_name(comm, "basin  ")
  call MPI_Comm_get_name(comm, name, count)
  call check(name == "basin" .and. count == 5, "names")
  call MPI_Comm_create_errhandler(record_error, handler)
  call MPI_Comm_set_errhandler(comm, handler)
  call MPI_Send(rank, 1, MPI_INTEGER, rank_count, 0, comm, ierror)
  call check(ierror /= MPI_SUCCESS .and. handled_class == MPI_ERR_RANK, "error handler")

  call MPI_Comm_free(comm)
  call MPI_Finalize()
  if (rank == 0) print "(a, i0, a)", "passed with ", rank_count, " ranks"
end program
