! The one loop that most programs need: rebuild, compute until the set changes, repeat.
!
!   pset run --nodes 3 --layout examples/one_loop.toml --spares 2 -- build/bin/one-loop-fortran
program one_loop
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, output_unit
  use pset
  implicit none

  integer(int64), parameter :: steps = 200
  type(pset_process) :: me
  type(pset_set) :: world
  integer(int64) :: step, agreed
  integer :: ierr

  call pset_attach(me)
  call pset_follow(me, 'world')  ! other sets need not wake it
  step = PSET_NO_VALUE  ! a process that has computed nothing has no say
  do
    call pset_rebuild(me, 'world', world, value=step, least=agreed, ierr=ierr)  ! spares wait here
    select case (ierr)
    case (PSET_OK)
      ! The least of the members' steps is the last one only when all have finished.
      if (agreed == steps) then
        call pset_end(me, 0, 'done', ierr=ierr)
      else
        step = agreed
        if (step == PSET_NO_VALUE) step = step_on_disk()
        call run()
      end if
      call pset_set_free(world)
    case (PSET_EVICTED)
      step = PSET_NO_VALUE
      call pset_rejoin(me, ierr=ierr)
      if (ierr == PSET_EVICTED) error stop 'one-loop: this node has been retired'
    case (PSET_NO_QUORUM, PSET_UNKNOWN)
      cycle
    case (PSET_ENDED)
      exit
    case default
      write (error_unit, '(a)') 'one-loop: '//pset_error_message()
      error stop 1
    end select
  end do
  call pset_detach(me)

contains

  ! Nobody holds a step at a job's start, or when all members died before they had agreed on one. A
  ! real program looks for its newest complete checkpoint here, as Tidewater does.
  integer(int64) function step_on_disk()
    print '(a)', 'nobody holds a step, and this program saves none: starting afresh'
    step_on_disk = 0
  end function

  subroutine run()
    print '(4(a,i0))', 'rank ', pset_set_rank(world, pset_id(me)), ' of ', pset_set_size(world), &
      ' in world@', pset_set_version(world), ', from step ', step
    flush (output_unit)

    ! Make communicators here, and load the checkpoint of this step.
    do while (step < steps .and. pset_check(me, world) == PSET_STATE_UNCHANGED)
      call compute()
      step = step + 1
    end do
  end subroutine

  ! Stands for one time step.
  subroutine compute()
    integer(int64) :: start, now, rate
    call system_clock(start, rate)
    do
      call system_clock(now)
      if (now - start > rate/200) exit
    end do
  end subroutine
end program
