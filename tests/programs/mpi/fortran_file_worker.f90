! Usage: fortran_file_worker SEED KILLS
! As file_worker.c, with Fortran's kinds of files. KILLS is "points" or "none".
program fortran_file_worker
  use mpi
  implicit none
  integer, parameter :: task_count = 4, operations_per_task = 5
  integer :: rank, rank_count, error, task, index, operation, worker, digest, seed, point_index = 0
  character(len=16) :: kills

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, error)
  call get_command_argument(1, kills)
  read(kills, *) seed
  call get_command_argument(2, kills)
  open(10, file='shared_records', access='direct', recl=4)
  call MPI_Barrier(MPI_COMM_WORLD, error)
  if (rank /= 0) then
    open(11, file=make_path('formatted', rank))
    open(12, file=make_path('unformatted', rank), form='unformatted')
  end if
  do index = 0, task_count - 1
    if (rank == 0) then
      do worker = 1, rank_count - 1
        call MPI_Send(index * (rank_count - 1) + worker, 1, MPI_INTEGER, worker, 1, MPI_COMM_WORLD, error)
      end do
      do worker = 1, rank_count - 1
        call MPI_Recv(digest, 1, MPI_INTEGER, worker, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
        print *, 'digest', index, worker, digest
      end do
      cycle
    end if
    call MPI_Recv(task, 1, MPI_INTEGER, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    digest = 0
    do operation = 1, operations_per_task
      call pass_kill_point()
      seed = mod(seed * 75 + 74 + rank, 65537)
      call run_operation(mod(seed, 7), task * operations_per_task + operation)
    end do
    call pass_kill_point()
    call MPI_Send(digest, 1, MPI_INTEGER, 0, 2, MPI_COMM_WORLD, error)
  end do
  call MPI_Finalize(error)

contains

  function make_path(name, number) result(path)
    character(len=*), intent(in) :: name
    integer, intent(in) :: number
    character(len=64) :: path
    write(path, '(a, ".", i0)') name, number
  end function

  subroutine pass_kill_point()
    point_index = point_index + 1
    if (kills /= 'points') return
    if (symlnk('.', make_path('../deaths/point', 1000 * rank + point_index)) == 0) call kill(getpid(), 9)
  end subroutine

  subroutine run_operation(kind, step)
    integer, intent(in) :: kind, step
    integer :: line, storage
    select case (kind)
    case (0)
      do line = 1, 400
        write(11, *) step, line
      end do
    case (1)
      write(12) step, (dble(line), line = 1, 9000)
    case (2)
      open(13, file=make_path('extended', rank), position='append')
      write(13, *) step
      close(13)
    case (3)
      open(13, file=make_path('new', step), status='new')
      call pass_kill_point()
      write(13, *) step
      close(13)
    case (4)
      write(10, rec=step) step
      flush(10)
    case (5)
      open(13, file=make_path('existing', rank), status='old')
      read(13, *) storage
      rewind(13)
      write(13, *) storage + step
      close(13)
      digest = digest + storage
    case default
      print *, step
    end select
  end subroutine
end program
