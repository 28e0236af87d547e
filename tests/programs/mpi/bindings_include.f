! Conformance: mpif.h in fixed source form, with buffers of two types.
      program bindings_include
      implicit none
      include 'mpif.h'
      integer rank, nranks, worker, total, ierror
      integer status(MPI_STATUS_SIZE)
      double precision level, start

      call MPI_Init(ierror)
      start = MPI_Wtime()
      call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
      call MPI_Comm_size(MPI_COMM_WORLD, nranks, ierror)
      if (rank .eq. 0) then
        do worker = 1, nranks - 1
          call MPI_Recv(level, 1, MPI_DOUBLE_PRECISION, MPI_ANY_SOURCE,
     &                  MPI_ANY_TAG, MPI_COMM_WORLD, status, ierror)
          if (nint(2 * level) .ne. status(MPI_SOURCE)) stop 9
        end do
        total = nranks
      else
        call MPI_Send(rank * 0.5d0, 1, MPI_DOUBLE_PRECISION, 0, rank,
     &                MPI_COMM_WORLD, ierror)
        total = 0
      end if
      call MPI_Bcast(start, 0, MPI_REAL8, 0, MPI_COMM_WORLD, ierror)
      call MPI_Bcast(total, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, ierror)
      if (total .ne. nranks .or. MPI_Wtime() .lt. start) stop 9
      call MPI_Finalize(ierror)
      if (rank .eq. 0) print 10, nranks
   10 format ('passed with ', i0, ' ranks')
      end
