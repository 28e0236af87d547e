! Usage: file_model MODE PATH ID. Prints 2 * ID + 1. Each OPEN has Fortran's default ACTION, which is O_RDWR.
!   rewrite: opens, rewrites and closes the file PATH 5,000 times
!   inputs:  reads the first line of the 2,000 files in the directory PATH
!   window:  reads 1 kB of the file PATH
program file_model
  implicit none
  character(len=512) :: mode, path, text
  character(len=1000) :: window
  integer :: id, index, value
  call get_command_argument(1, mode)
  call get_command_argument(2, path)
  call get_command_argument(3, text)
  read (text, *) id
  select case (mode)
  case ('rewrite')
    do index = 1, 5000
      open (10, file=path)
      write (10, *) index, id
      close (10)
    end do
  case ('inputs')
    do index = 0, 1999
      write (text, '(a,a,i0)') trim(path), '/', index
      open (10, file=text, status='old')
      read (10, *) value
      close (10)
      if (value /= index) stop 1
    end do
  case ('window')
    open (10, file=path, status='old', access='stream', form='unformatted')
    read (10) window
  end select
  print '(i0)', 2 * id + 1
end program
