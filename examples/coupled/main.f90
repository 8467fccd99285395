! An ordinary coupled model, which knows nothing of pset and checks no MPI error. It runs under any
! mpiexec, on 3 to 192 ranks, and always goes on from its last restart files.
!
!   mpif90 -O2 grid.f90 restarts.f90 main.f90 -o coupled
!   coupled FOLDER STEPS STEP_MS
program coupled
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, output_unit, real64
  use mpi
  use grid
  use restarts
  implicit none

  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end function
  end interface

  integer, parameter :: OCEAN = 1, ATMOSPHERE = 2, COUPLER = 3, checkpoint_interval = 10
  character(*), parameter :: names(3) = [character(10) :: 'ocean', 'atmosphere', 'coupler']
  real(real64), parameter :: diffusion(3) = [0.02_real64, 0.2_real64, 0.0_real64]
  real(real64), parameter :: uptake(2) = [-0.01_real64, 0.05_real64]  ! of the flux from sea to air

  character(4096) :: folder
  integer :: steps, step_ms, start, step, rank, ranks, component, ierr
  integer :: links(2)  ! inter-communicators between a fluid and the coupler
  type(tile) :: part

  call MPI_Init(ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierr)
  call read_arguments()
  call divide_world()
  call resume()
  do step = start + 1, steps
    ierr = usleep(1000*step_ms)  ! stands for the work of a real model
    call couple()
    call diffuse(part, diffusion(component))
    if (mod(step, checkpoint_interval) == 0) call checkpoint()
  end do
  call report()
  call MPI_Finalize(ierr)

contains

  ! The first half of the ranks is the ocean, the last one the coupler, and the rest the air.
  subroutine divide_world()
    integer :: leaders(3), own, fluid
    leaders = [0, ranks/2, ranks - 1]
    component = count(leaders <= rank)
    call MPI_Comm_split(MPI_COMM_WORLD, component, rank, own, ierr)
    part = make_tile(own)
    do fluid = OCEAN, ATMOSPHERE
      if (component /= fluid .and. component /= COUPLER) cycle
      call MPI_Intercomm_create(own, 0, MPI_COMM_WORLD, &
                                leaders(merge(fluid, COUPLER, component == COUPLER)), fluid, &
                                links(fluid), ierr)
    end do
  end subroutine

  subroutine resume()
    integer :: i, j, first(1)
    if (rank == 0) first = read_latest(trim(folder))
    call MPI_Bcast(first, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, ierr)
    start = first(1)
    if (start > steps) call give_up('the folder has restart files of a later step than STEPS')
    if (start > 0) then
      call take(part, read_field(prefix(), start))
    else
      call take(part, reshape([((real(mod(i*j*component, 37), real64), i=1, nx), j=1, ny)], &
                              [nx, ny]))
    end if
    call say('starting from step', int(start, int64))
  end subroutine

  ! The coupler's own field is all the heat that it has moved.
  subroutine couple()
    real(real64) :: fields(nx, ny, 2), flux(nx, ny)
    integer :: fluid
    if (component == COUPLER) then
      do fluid = OCEAN, ATMOSPHERE
        call MPI_Recv(fields(:, :, fluid), nx*ny, MPI_DOUBLE_PRECISION, 0, 0, links(fluid), &
                      MPI_STATUS_IGNORE, ierr)
      end do
      flux = fields(:, :, OCEAN) - fields(:, :, ATMOSPHERE)
      do fluid = OCEAN, ATMOSPHERE
        call MPI_Bcast(flux, nx*ny, MPI_DOUBLE_PRECISION, MPI_ROOT, links(fluid), ierr)
      end do
      call take(part, whole(part) + flux)
    else
      associate (field => fields(:, :, component), link => links(component))
        field = whole(part)
        if (part%rank == 0) call MPI_Send(field, nx*ny, MPI_DOUBLE_PRECISION, 0, 0, link, ierr)
        call MPI_Bcast(flux, nx*ny, MPI_DOUBLE_PRECISION, 0, link, ierr)
        call take(part, field + uptake(component)*flux)
      end associate
    end if
  end subroutine

  subroutine checkpoint()
    real(real64) :: field(nx, ny)
    field = whole(part)
    if (part%rank == 0) call write_field(prefix(), step, field)
    call MPI_Barrier(MPI_COMM_WORLD, ierr)
    if (rank == 0) call write_latest(trim(folder), step)
    call say('checkpoint at step', int(step, int64))
  end subroutine

  ! A checksum of every bit of all three fields.
  subroutine report()
    integer(int64) :: bits(nx*ny), own(1), total(1)
    integer :: cell
    bits = transfer(whole(part), bits)
    own = 0
    if (part%rank == 0) own = iparity(ishftc(bits, mod([(cell*component, cell=1, nx*ny)], 61)))
    call MPI_Allreduce(own, total, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD, ierr)
    call say('checksum', ibclr(total(1), 63))
  end subroutine

  function prefix()
    character(:), allocatable :: prefix
    prefix = trim(folder)//'/'//trim(names(component))
  end function

  subroutine read_arguments()
    character(20) :: numbers(2)
    call get_command_argument(1, folder)
    call get_command_argument(2, numbers(1))
    call get_command_argument(3, numbers(2))
    read (numbers, *, iostat=ierr) steps, step_ms
    if (ierr /= 0 .or. command_argument_count() /= 3) call give_up('give FOLDER STEPS STEP_MS')
    if (step_ms < 0 .or. step_ms > 60000) call give_up('STEP_MS must be from 0 to 60000')
    if (ranks < 3 .or. ranks > 2*nx) call give_up('it needs 3 to 192 ranks')
  end subroutine

  subroutine give_up(reason)
    character(*), intent(in) :: reason
    write (error_unit, '(a)') 'coupled: '//reason
    call MPI_Abort(MPI_COMM_WORLD, 2, ierr)
  end subroutine

  subroutine say(words, number)
    character(*), intent(in) :: words
    integer(int64), intent(in) :: number
    if (rank /= 0) return
    print '(3a,i0)', 'coupled: ', words, ' ', number
    flush (output_unit)
  end subroutine
end program
