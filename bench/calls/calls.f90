! Prints "CALL NANOSECONDS" for each batch of calls. See run.
program calls
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use pset
  implicit none

  type(pset_process) :: me
  type(pset_set) :: ocean, found
  integer(int64) :: start
  integer :: batch, i

  call pset_attach(me)
  call pset_rebuild(me, 'ocean', ocean, value=0_int64)
  do batch = 1, 5
    call system_clock(start)
    do i = 1, 1000000
      if (pset_check(me, ocean) /= PSET_STATE_UNCHANGED) error stop 'ocean has changed'
    end do
    call lap('check', i - 1)
    do i = 1, 100000
      call pset_lookup(me, 'ocean', 1_int64, found)
      call pset_set_free(found)
    end do
    call lap('lookup', i - 1)
    do i = 1, 200
      call pset_set_free(ocean)
      call pset_rebuild(me, 'ocean', ocean, value=0_int64)
    end do
    call lap('rebuild', i - 1)
  end do
  call pset_end(me, 0, 'timed')
  call pset_set_free(ocean)
  call pset_detach(me)

contains

  subroutine lap(name, count)
    character(*), intent(in) :: name
    integer, intent(in) :: count
    integer(int64) :: now, rate
    call system_clock(now, rate)
    print '(a,1x,f0.1)', name, 1e9_real64*(now - start)/rate/count
    call system_clock(start)
  end subroutine
end program
