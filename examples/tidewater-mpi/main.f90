! Tidewater in Fortran and MPI. It ends with the same fields, bit for bit, whichever ranks or
! nodes fail. With --keep it also saves every step in memory.
! docs/mpi-library.md says how to run it.
program tidewater
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, output_unit
  use mpi_f08
  use pset
  use pset_mpi_f08
  use checkpoints
  use model
  implicit none

  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end function
  end interface

  integer, parameter :: checkpoint_interval = 10
  character(4096) :: folder, keep_folder
  integer :: steps, step_ms

  type(pset_process) :: me
  type(pset_mpi) :: mpi
  type(pset_set) :: members
  type(MPI_Comm) :: comms(size(comm_names))
  integer(int64) :: saved, agreed
  integer :: ierr

  call read_arguments()
  call get_environment_variable('PSET_KEEP', keep_folder)
  call pset_mpi_init()
  call pset_attach(me, ierr=ierr)
  if (ierr == PSET_ENDED) stop  ! a spare that came too late
  if (ierr /= PSET_OK) call give_up(pset_error_message())
  call pset_follow(me, 'coupled')
  call pset_mpi_open(mpi, me, 'coupled', comm_names)
  saved = PSET_NO_VALUE  ! a process that has computed nothing has no say
  do
    call pset_mpi_rebuild(mpi, comms, members, value=saved, least=agreed, ierr=ierr)  ! spares wait
    select case (ierr)
    case (PSET_OK)
      saved = agreed
      call run()
      call pset_set_free(members)
    case (PSET_EVICTED)
      call say('evicted')
      exit
    case (PSET_NO_QUORUM, PSET_UNKNOWN)
      cycle
    case (PSET_ENDED)
      call say('the job has ended')
      exit
    case default
      write (error_unit, '(a)') 'tidewater: '//pset_mpi_error_message()
      error stop 1
    end select
  end do
  call pset_mpi_close(mpi)
  call pset_detach(me)

contains

  ! From the last checkpoint to the job's end, or to the first error.
  subroutine run()
    type(part) :: self
    character(80) :: role
    integer(int64) :: first, step, total
    call choose_first_step()
    if (ierr /= MPI_SUCCESS) return
    self = take_part(comms)
    first = pset_mpi_kept(mpi)
    if (first == PSET_NO_VALUE .or. first < saved) first = saved
    if (first > saved) then
      call load_checkpoint(self, trim(keep_folder)//'/last', first)
    else if (saved > 0) then
      call load_checkpoint(self, trim(folder), saved)
    end if
    write (role, '(2a,i0)') trim(comm_names(self%component)), '/', self%rank
    call say(trim(role)//' in coupled@'//text(pset_set_version(members))// &
             ' from step '//text(first))

    do step = first + 1, steps
      ierr = usleep(1000*step_ms)  ! stands for the work of a real model
      call advance(self, ierr)
      if (ierr == MPI_SUCCESS .and. mod(step, int(checkpoint_interval, int64)) == 0) then
        call checkpoint(self, step)
      end if
      if (ierr /= MPI_SUCCESS) return
      if (keep_folder /= '') call keep_in_memory(self, step)
      if (ierr /= PSET_OK) return
      call pset_progress()
    end do

    call digest(self, total, ierr)
    if (ierr /= MPI_SUCCESS) return
    call say(trim(role)//' has the result '//text(total))
    ! The end revokes the communicators, so everyone must be done with them first.
    call pset_meet(me, members, ierr=ierr)
    if (ierr == PSET_OK) call pset_end(me, 0, 'the result is '//text(total), ierr=ierr)
  end subroutine

  ! The folder knows more than the meeting if no member survived, or if this is a later job.
  subroutine choose_first_step()
    integer(int64) :: on_disk
    if (is_speaker()) on_disk = last_complete(trim(folder), checkpoint_interval)
    call MPI_Bcast(on_disk, 1, MPI_INTEGER8, 0, comms(COUPLED), ierr)
    if (ierr /= MPI_SUCCESS) return
    saved = merge(on_disk, max(saved, on_disk), saved == PSET_NO_VALUE)
    if (saved > steps) call give_up(trim(folder)//' is at step '//text(saved)//' already')
  end subroutine

  ! A step may be offered at a meeting only once every rank's file is known to be there.
  subroutine checkpoint(self, step)
    type(part), intent(in) :: self
    integer(int64), intent(in) :: step
    call save_checkpoint(self, trim(folder), step, writer=pset_id(me))
    call MPI_Barrier(comms(COUPLED), ierr)
    if (ierr /= MPI_SUCCESS) return
    saved = step
    if (.not. is_speaker()) return
    call mark_complete(trim(folder), step, writer=pset_id(me))
    call say('saved step '//text(step))
  end subroutine

  subroutine keep_in_memory(self, step)
    type(part), intent(in) :: self
    integer(int64), intent(in) :: step
    call save_checkpoint(self, trim(keep_folder)//'/next', step, writer=pset_id(me))
    call pset_keep(step, ierr)
    if (ierr == PSET_TIMED_OUT) ierr = PSET_OK  ! it is skipped, and the last one stays
    if (ierr /= PSET_OK .and. ierr /= PSET_SUPERSEDED) call give_up(pset_error_message())
  end subroutine

  logical function is_speaker()
    is_speaker = pset_set_rank(members, pset_id(me)) == 0
  end function

  subroutine read_arguments()
    character(20) :: numbers(2)
    call get_command_argument(1, folder)
    call get_command_argument(2, numbers(1))
    call get_command_argument(3, numbers(2))
    read (numbers, *, iostat=ierr) steps, step_ms
    if (ierr == 0 .and. command_argument_count() == 3) then
      if (steps >= 0 .and. step_ms >= 0 .and. step_ms <= 60000) return
    end if
    write (error_unit, '(a)') 'usage: tidewater-mpi CHECKPOINT_FOLDER STEPS STEP_MS (0-60000)'
    stop 2
  end subroutine

  subroutine say(line)
    character(*), intent(in) :: line
    integer :: rank
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    print '(a,i0,2a)', 'rank ', rank, ': ', line
    flush (output_unit)
  end subroutine

  function text(number)
    integer(int64), intent(in) :: number
    character(:), allocatable :: text
    character(20) :: digits
    write (digits, '(i0)') number
    text = trim(digits)
  end function
end program
