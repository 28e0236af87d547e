! Conformance: the mpi module, and the Fortran datatypes.
program bindings_module
  use mpi
  implicit none
  integer :: rank, rank_count, next, previous, ierror, key, comm, copy, index, count
  integer :: requests(3), indices(3), statuses(MPI_STATUS_SIZE, 3), group, even_group, ranges(3, 1)
  integer, volatile :: received(2)
  integer(MPI_ADDRESS_KIND) :: attribute
  integer(8) :: wide
  complex(8) :: phase
  logical :: flag
  character(len=MPI_MAX_ERROR_STRING) :: text
  character(len=5) :: label

  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, ierror)
  next = modulo(rank + 1, rank_count)
  previous = modulo(rank - 1, rank_count)

  requests = MPI_REQUEST_NULL
  call MPI_Irecv(received(1), 1, MPI_INTEGER, previous, 1, MPI_COMM_WORLD, requests(2), ierror)
  call MPI_Irecv(received(2), 1, MPI_INTEGER, previous, 2, MPI_COMM_WORLD, requests(3), ierror)
  call MPI_Send(rank, 1, MPI_INTEGER, next, 2, MPI_COMM_WORLD, ierror)
  call MPI_Waitsome(3, requests, count, indices, statuses, ierror)
  call check(count == 1 .and. indices(1) == 3 .and. statuses(MPI_TAG, 1) == 2, "Waitsome")
  call MPI_Barrier(MPI_COMM_WORLD, ierror)
  call MPI_Send(rank, 1, MPI_INTEGER, next, 1, MPI_COMM_WORLD, ierror)
  call MPI_Waitany(3, requests, index, MPI_STATUS_IGNORE, ierror)
  call check(index == 2 .and. all(received == previous), "Waitany")
  call MPI_Testany(3, requests, index, flag, MPI_STATUS_IGNORE, ierror)
  call check(flag .and. index < 1, "Testany")

  label = merge("flood", "     ", rank == 1)
  call MPI_Bcast(label, 5, MPI_CHARACTER, 1, MPI_COMM_WORLD, ierror)
  call MPI_Allreduce(rank == 2, flag, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD, ierror)
  call MPI_Allreduce(2_8**40, wide, 1, MPI_INTEGER8, MPI_SUM, MPI_COMM_WORLD, ierror)
  call MPI_Allreduce((1d0, -2d0), phase, 1, MPI_DOUBLE_COMPLEX, MPI_SUM, MPI_COMM_WORLD, ierror)
  call check(label == "flood" .and. flag .and. wide == rank_count * 2_8**40, "reductions")
  call check(nint(aimag(phase)) == -2 * rank_count, "complex reduction")

  ranges(:, 1) = [0, rank_count - 1, 2]
  call MPI_Comm_group(MPI_COMM_WORLD, group, ierror)
  call MPI_Group_range_incl(group, 1, ranges, even_group, ierror)
  call MPI_Group_size(even_group, count, ierror)
  call check(count == (rank_count + 1) / 2, "Group_range_incl")

  call MPI_Comm_dup(MPI_COMM_WORLD, comm, ierror)
  call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, key, 0_MPI_ADDRESS_KIND, ierror)
  call MPI_Comm_set_attr(comm, key, 77_MPI_ADDRESS_KIND, ierror)
  call MPI_Comm_dup(comm, copy, ierror)
  call MPI_Comm_get_attr(copy, key, attribute, flag, ierror)
  call check(flag .and. attribute == 77, "attributes")
  call MPI_Comm_free(copy, ierror)
  call MPI_Comm_free(comm, ierror)
  call MPI_Error_string(MPI_ERR_TAG, text, count, ierror)
  call check(count > 0 .and. count == len_trim(text), "Error_string")

  call MPI_Finalize(ierror)
  if (rank == 0) print "(a, i0, a)", "passed with ", rank_count, " ranks"

contains

  subroutine check(condition, description)
    logical, intent(in) :: condition
    character(len=*), intent(in) :: description
    if (condition .and. ierror == MPI_SUCCESS) return
    print *, "check failed: ", description
    call MPI_Abort(MPI_COMM_WORLD, 9, ierror)
  end subroutine
end program
