! The Fortran forms of topologies, info objects, inter-communicators and the names of MPI-1, and array sections in
! non-blocking calls.
program bindings_objects
  use mpi
  implicit none
  integer :: rank, rank_count, ierror, ring, graph, half, inter, merged, info, key, next, previous, value, pair_type
  integer :: requests(2), coords(1), dims(1), addresses(2), extent, error_class
  integer, asynchronous :: matrix(3, 4)
  character(len=3), asynchronous :: labels(4)
  logical :: flag, periods(1)
  character(len=12) :: text

  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call PMPI_Comm_size(MPI_COMM_WORLD, rank_count, ierror)

  call MPI_Cart_create(MPI_COMM_WORLD, 1, [rank_count], [.true.], .false., ring, ierror)
  call MPI_Cart_get(ring, 1, dims, periods, coords, ierror)
  call MPI_Cart_shift(ring, 0, 1, previous, next, ierror)
  call check(periods(1) .and. coords(1) == rank .and. next == modulo(rank + 1, rank_count), "Cart_get")
  call MPI_Dist_graph_create_adjacent(ring, 1, [previous], MPI_UNWEIGHTED, 1, [next], MPI_UNWEIGHTED, MPI_INFO_NULL, &
                                      .false., graph, ierror)
  call MPI_Dist_graph_neighbors_count(graph, value, extent, flag, ierror)
  call check(.not. flag, "MPI_UNWEIGHTED")

  matrix = rank
  call MPI_Irecv(matrix(1, :), 4, MPI_INTEGER, previous, 0, ring, requests(1), ierror)
  call MPI_Barrier(ring, ierror)
  call MPI_Issend(matrix(2:3, 4:1:-2), 4, MPI_INTEGER, next, 0, ring, requests(2), ierror)
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, ierror)
  call check(all(matrix(1, :) == previous) .and. all(matrix(2:, :) == rank), "array sections")
  labels = merge("wet", "dry", rank == 1)
  call MPI_Ibcast(labels(1:3:2), 6, MPI_CHARACTER, 1, ring, requests(1), ierror)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, ierror)
  call check(labels(3) == "wet" .and. (rank == 1 .or. labels(2) == "dry"), "sections of strings")
  call MPI_Comm_set_errhandler(ring, MPI_ERRORS_RETURN, ierror)
  call MPI_Iallreduce(MPI_IN_PLACE, matrix(1, :), 4, MPI_INTEGER, MPI_SUM, ring, requests(1), value)
  call MPI_Error_class(value, error_class, ierror)
  call check(error_class == MPI_ERR_BUFFER, "a section in a reduction")
  call MPI_Iallreduce(MPI_IN_PLACE, matrix(2, 1), 2, MPI_INTEGER, MPI_MAX, ring, requests(1), ierror)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, ierror)
  call check(all(matrix(2:, 1) == rank_count - 1), "Iallreduce")

  call MPI_Comm_split(MPI_COMM_WORLD, min(rank, 1), 0, half, ierror)
  call MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - min(rank, 1), 0, inter, ierror)
  call MPI_Intercomm_merge(inter, rank == 0, merged, ierror)
  call MPI_Comm_rank(merged, value, ierror)
  call check(value == previous, "Intercomm_merge")

  call MPI_Info_create(info, ierror)
  call MPI_Info_set(info, " basin ", " cimarron  ", ierror)
  call MPI_Info_get(info, "basin", len(text), text, flag, ierror)
  call check(flag .and. text == "cimarron", "Info_get")
  call MPI_Info_get(info, "gauge", len(text), text, flag, ierror)
  call check(.not. flag .and. text == "cimarron", "Info_get of a missing key")

  call MPI_Keyval_create(MPI_DUP_FN, MPI_NULL_DELETE_FN, key, 0, ierror)
  call MPI_Attr_put(ring, key, -5, ierror)
  call MPI_Comm_dup(ring, merged, ierror)
  call MPI_Attr_get(merged, key, value, flag, ierror)
  call check(flag .and. value == -5, "Attr_get")
  call MPI_Address(matrix(1, 1), addresses(1), ierror)
  call MPI_Address(matrix(1, 2), addresses(2), ierror)
  call MPI_Type_struct(2, [1, 1], addresses - addresses(1), [MPI_INTEGER, MPI_UB], pair_type, ierror)
  call MPI_Type_extent(pair_type, extent, ierror)
  call check(extent == 12, "Type_struct")

  call MPI_Finalize(ierror)
  if (rank == 0) print "(a, i0, a)", "passed with ", rank_count, " ranks"

contains

  subroutine check(condition, name)
    logical, intent(in) :: condition
    character(len=*), intent(in) :: name
    if (condition) return
    print *, "check failed: ", name
    call MPI_Abort(MPI_COMM_WORLD, 9, ierror)
  end subroutine

end program
