! The module against the daemon in $PSET_DIR, whose job has no sets at first. It ends that job.
! With an argument it makes a failing call without ierr.
program fortran_test
  use, intrinsic :: iso_fortran_env, only: error_unit, int64
  use pset
  implicit none

  type(pset_process) :: a, b, c
  type(pset_change) :: change
  type(pset_request) :: request
  type(pset_view) :: view
  type(pset_set) :: first, second
  integer :: ierr, checks = 0

  if (command_argument_count() > 0) call pset_attach(a, rank=0, contact=repeat('x', 65))

  call test_attaching()
  call test_creating()
  call test_meeting()
  call test_editing()
  call test_old_versions()
  call test_failures()
  call test_started_reads()
  call test_leaving_and_ending()
  print '(i0,a)', checks, ' checks held'

contains

  subroutine expect(held, what)
    logical, intent(in) :: held
    character(*), intent(in) :: what
    checks = checks + 1
    if (held) return
    write (error_unit, '(a)') 'failed: '//what//'; last error: '//pset_error_message()
    error stop 1
  end subroutine

  logical function same(found, wanted)
    integer, intent(in) :: found(:), wanted(:)
    same = size(found) == size(wanted)
    if (same) same = all(found == wanted)
  end function

  subroutine publish()
    call pset_view_free(view)
    call pset_publish(a, change, view)
    call pset_change_free(change)
    call pset_change_new(change)
  end subroutine

  subroutine test_attaching()
    character(4096) :: directory
    call get_environment_variable('PSET_DIR', directory)
    call pset_attach(a, rank=0)
    call pset_attach(b, directory=directory, launch=2, rank=5, contact='host:99   ')
    call pset_attach_start(c, request, rank=1, role=PSET_ROLE_SPARE, timeout_ms=60000)
    call pset_finish(request)
    call pset_heartbeat(a)
    call expect(pset_id(a) /= pset_id(b) .and. pset_id(c) > 0, 'each has its own id')
    call expect(pset_job(a) == pset_job(b), 'all are in one job')
  end subroutine

  subroutine test_creating()
    character(20) :: padded = 'ocean'
    character(:), allocatable :: contact
    integer :: node, launch, rank
    call pset_change_new(change)
    call pset_change_create(change, padded, [pset_id(b), pset_id(a)])
    call pset_change_create(change, 'ice', [pset_id(a)], repair=PSET_REPAIR_SHRINK)
    call publish()
    call expect(pset_view_count(view) == 2, 'two sets')
    call expect(pset_view_name(view, 1) == 'ice', 'sets count from 1')
    call expect(len(pset_view_name(view, 0)) == 0, 'no set 0')
    call expect(pset_view_version(view, padded) == 1, 'trailing blanks are ignored')
    call expect(all(pset_view_sets_of(view, pset_id(a)) == ['ice  ', 'ocean']), 'sets of a')

    call pset_view_set(view, 'ocean', first)
    call expect(pset_set_name(first) == 'ocean' .and. len(pset_set_name(first)) == 5, 'name')
    call expect(pset_set_epoch(first) == pset_view_epoch(view), 'epoch')
    call expect(pset_set_size(first) == 2 .and. pset_set_vacancies(first) == 0, 'size')
    call expect(same(pset_set_members(first), [pset_id(b), pset_id(a)]), 'order is kept')
    call expect(same(pset_set_member(first, [1, 2]), [pset_id(a), PSET_VACANT]), 'member')
    call expect(same(pset_set_rank(first, [pset_id(a), pset_id(c)]), [1, -1]), 'rank')
    call pset_describe(a, pset_id(b), node, launch, rank, contact)
    call expect(same([node, launch, rank], [0, 2, 5]), 'label')
    call expect(contact == 'host:99' .and. len(contact) == 7, 'contact')
  end subroutine

  subroutine test_meeting()
    type(pset_set) :: mine, theirs
    integer(int64) :: least, meeting
    logical :: done
    call pset_rebuild_start(b, 'ocean', request, value=2_int64**40)
    call pset_test(request, done, ierr=ierr)
    call expect(.not. done .and. ierr == PSET_OK, 'b waits for a')
    call pset_rebuild(a, 'ocean', mine, least=least, meeting=meeting)
    call expect(least == 2_int64**40 .and. meeting == 1, 'a passes no value')
    call pset_finish(request, set=theirs)
    call expect(pset_set_stamp(mine) == pset_set_stamp(theirs), 'one stamp')

    call pset_meet_start(b, theirs, request, value=4_int64)
    call pset_meet(a, mine, value=-3_int64, least=least, meeting=meeting)
    call expect(least == -3 .and. meeting == 2, 'the least value')
    call pset_finish(request, least=least)
    call expect(least == -3, 'the same at b')

    call pset_commit(a, 'ocean', 1_int64, 6_int64)
    call pset_commit_start(b, 'ocean', 1_int64, 2_int64**41, request)
    call pset_finish(request)
    call pset_meet_start(b, theirs, request)
    call pset_set_free(mine)
    call pset_rebuild(a, 'ocean', mine, least=least)
    call pset_finish(request)
    call expect(least == 2_int64**41 .and. pset_set_meetings(mine) == 3, 'the committed value')
    call expect(pset_set_committed(mine) == least, 'the same, apart from the meeting')
    call pset_keep(2_int64**41, ierr)
    call expect(ierr == PSET_NOT_FOUND, 'no --keep')
    call pset_world(ierr=ierr)
    call expect(ierr == PSET_NOT_FOUND, 'no launcher')
    call pset_progress(ierr)
    call expect(ierr == PSET_OK, 'progress without a launcher')
    call pset_set_free(mine)
    call pset_set_free(theirs)
  end subroutine

  subroutine test_editing()
    type(pset_set) :: rest
    call expect(pset_check(a, first) == PSET_STATE_UNCHANGED, 'unchanged')
    call pset_change_replace(change, 'ocean', 1_int64, 0, PSET_ANY_SPARE)
    call publish()
    call expect(pset_check(a, first) == PSET_STATE_CHANGED, 'changed')
    call pset_lookup(a, 'ocean', 2_int64, second)
    call expect(pset_set_member(second, 0) == pset_id(c), 'the spare has the rank')
    call expect(same(pset_set_diff(first, second), [0]), 'diff')
    call expect(same(pset_set_translate(first, [0, 1], second), [-1, 1]), 'translate')

    call pset_change_combine(change, 'rest', PSET_DIFFERENCE, ['ocean', 'ice  '], [2_int64, 1_int64])
    call publish()
    call pset_view_set(view, 'rest', rest)
    call expect(same(pset_set_members(rest), [pset_id(c)]), 'difference')
    call pset_set_free(rest)

    call pset_change_add(change, 'ice', 1_int64, [pset_id(c)])
    call pset_change_delete(change, 'rest', 1_int64)
    call publish()
    call pset_change_remove(change, 'ice', 2_int64, [pset_id(a)])
    call pset_publish_start(a, change, request)
    call pset_view_free(view)
    call pset_finish(request, view)
    call pset_change_free(change)
    call expect(pset_view_version(view, 'ice') == 3, 'added, then removed')
    call expect(pset_view_version(view, 'rest') == 0, 'deleted')
  end subroutine

  subroutine test_old_versions()
    type(pset_set) :: old
    call pset_lookup(a, 'ocean', 1_int64, old, ierr=ierr)
    call expect(ierr == PSET_SUPERSEDED, 'no going back')
    call pset_history(a, 'ocean', 1_int64, old)
    call expect(pset_set_is_history(old) .and. pset_set_version(old) == 1, 'history')
    call pset_set_free(old)
    call pset_set_free(old)
  end subroutine

  subroutine test_failures()
    type(pset_set) :: none
    call pset_view_set(view, 'absent', none, ierr)
    call expect(ierr == PSET_NOT_FOUND, 'not found')
    call expect(index(pset_error_message(), 'absent') > 0, 'the message names the set')
    call pset_lookup(a, 'ocean'//repeat('x', 200), 1_int64, none, ierr=ierr)
    call expect(ierr == PSET_BAD_ARGUMENT, 'a name that is too long')
    call pset_meet(a, second, timeout_ms=10, ierr=ierr)
    call expect(ierr == PSET_TIMED_OUT, 'c never comes')
    call expect(pset_status_name(PSET_NO_QUORUM) == 'no quorum', 'status name')
  end subroutine

  subroutine test_started_reads()
    type(pset_view) :: latest
    type(pset_set) :: set
    call pset_latest(c, latest)
    call expect(pset_view_version(latest, 'ice') == 3, 'latest')
    call pset_view_free(latest)
    call pset_latest_start(c, request)
    call pset_finish(request, latest)
    call expect(pset_view_count(latest) == 2, 'started latest')
    call pset_view_free(latest)
    call pset_lookup_start(c, 'ice', 3_int64, request)
    call pset_finish(request, set=set)
    call expect(pset_set_version(set) == 3, 'started lookup')
    call pset_set_free(set)
    call pset_history_start(c, 'ice', 2_int64, request)
    call pset_finish(request, set=set)
    call expect(pset_set_size(set) == 2, 'started history')
    call pset_set_free(set)
    call pset_wait_start(c, request)
    call pset_cancel(request)
    call expect(pset_descriptor(c) >= 0, 'descriptor')
    call pset_acknowledge(c)
  end subroutine

  subroutine test_leaving_and_ending()
    integer :: old_id, job_status
    call pset_rebuild_any(b, 'none', timeout_ms=0, ierr=ierr)
    call expect(ierr == PSET_TIMED_OUT, 'no set has that prefix')
    call pset_rebuild_any_start(b, 'none', request)
    call pset_cancel(request)
    call pset_follow(b, 'land')
    call pset_follow(b, 'no name', ierr)
    call expect(ierr == PSET_BAD_ARGUMENT, 'only a name can be followed')
    call pset_offer(b, 'land')
    call pset_offer(b, 'sea', ierr)
    call expect(ierr == PSET_BAD_ARGUMENT, 'one offer at most')
    old_id = pset_id(b)
    call pset_rejoin(b)
    call expect(pset_id(b) /= old_id, 'a new id')
    call pset_leave(b)
    call pset_rejoin_start(b, request)
    call pset_finish(request)
    call pset_leave_start(b, request)
    call pset_finish(request)

    call pset_end_start(a, 42, 'tested', request)
    call pset_finish(request)
    do
      call pset_view_free(view)
      call pset_wait(c, view, job_status=job_status, ierr=ierr)
      if (ierr /= PSET_OK) exit
    end do
    call expect(ierr == PSET_ENDED .and. job_status == 42, 'the status of the job')
    call pset_set_free(first)
    call pset_set_free(second)
    call pset_detach(a)
    call pset_detach(b)
    call pset_detach(c)
  end subroutine
end program
