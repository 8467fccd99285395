! Heat on a ring, with checkpoints only in memory. It writes no restart file to any disk.
!
!   mpif90 -O2 in_memory.f90 -o in-memory $(pkg-config --cflags --libs pset-fortran)
!   pset run --mpi --keep 1M --nodes 4 --spare-nodes 1 --layout coupled/layout.toml ./in-memory 50
!
! At SIGTERM, as from a scheduler's time limit, it seals its present step and exits with 75. With
! --flush, the next job then goes on from that very step.
module time_limit
  use, intrinsic :: iso_c_binding, only: c_funloc, c_funptr, c_int
  implicit none
  private
  public :: catch_sigterm, is_time_up

  logical, volatile :: is_time_up = .false.

contains

  subroutine catch_sigterm()
    interface
      type(c_funptr) function signal(number, handler) bind(c)
        import
        integer(c_int), value :: number
        type(c_funptr), value :: handler
      end function
    end interface
    type(c_funptr) :: before
    before = signal(15, c_funloc(note_signal))
  end subroutine

  subroutine note_signal(number) bind(c)
    integer(c_int), value :: number
    is_time_up = number /= 0
  end subroutine
end module

program in_memory
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: int64, output_unit, real64
  use mpi
  use pset, only: pset_keep
  use time_limit
  implicit none

  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

  integer, parameter :: cells = 10000
  real(real64) :: heat(0:cells)  ! cell 0 is the last of the rank before
  integer(int64) :: start, step, checksum(1)
  integer :: rank, ranks, step_ms, cell, unit, ierr
  character(4096) :: folder, argument
  logical :: kept, stops

  call catch_sigterm()
  call MPI_Init(ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierr)
  call get_command_argument(1, argument)
  read (argument, *, iostat=ierr) step_ms
  if (ierr /= 0) error stop 'give the milliseconds that a step takes'

  call get_environment_variable('PSET_KEEP', folder)
  inquire (file=trim(folder)//'/last/heat', exist=kept)
  if (kept) then
    open (newunit=unit, file=trim(folder)//'/last/heat', access='stream', action='read')
    read (unit) start, heat
    close (unit)
  else
    start = 0
    heat = [(mod(cell*(rank + 1), 37), cell=0, cells)]
  end if
  call say('starting from step', start)

  do step = start + 1, 80
    call usleep(1000*step_ms)  ! stands for the work of a real model
    call MPI_Sendrecv(heat(cells), 1, MPI_DOUBLE_PRECISION, mod(rank + 1, ranks), 0, &
                      heat(0), 1, MPI_DOUBLE_PRECISION, modulo(rank - 1, ranks), 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierr)
    heat(1:) = 0.7_real64*heat(1:) + 0.3_real64*heat(:cells - 1)
    ! The signal reaches the ranks at different times, and all must seal the same step.
    stops = is_time_up
    call MPI_Allreduce(MPI_IN_PLACE, stops, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD, ierr)
    if (mod(step, 10_int64) /= 0 .and. .not. stops) cycle
    open (newunit=unit, file=trim(folder)//'/next/heat', access='stream')
    write (unit) step, heat
    close (unit)
    call pset_keep(step)
    call say('sealed step', step)
    if (.not. stops) cycle
    call MPI_Finalize(ierr)
    stop 75
  end do

  checksum = ishftc(iparity(transfer(heat(1:), checksum)), mod(rank, 64))
  call MPI_Allreduce(MPI_IN_PLACE, checksum, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD, ierr)
  call say('checksum', ibclr(checksum(1), 63))
  call MPI_Finalize(ierr)

contains

  subroutine say(words, number)
    character(*), intent(in) :: words
    integer(int64), intent(in) :: number
    if (rank == 0) print '(3a,i0)', 'in-memory: ', words, ' ', number
    flush (output_unit)
  end subroutine
end program
