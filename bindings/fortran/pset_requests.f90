! Start and poll: each call of pset_calls without the wait.
module pset_requests
  use pset_glue
  implicit none
  private
  public :: pset_attach_start, pset_leave_start, pset_rejoin_start, pset_end_start
  public :: pset_latest_start, pset_lookup_start, pset_history_start, pset_wait_start
  public :: pset_meet_start, pset_rebuild_start, pset_rebuild_any_start
  public :: pset_commit_start, pset_publish_start
  public :: pset_test, pset_finish, pset_cancel, pset_give_back, pset_descriptor, pset_acknowledge

contains

  subroutine pset_attach_start(process, request, directory, launch, rank, contact, role, &
                               manual_heartbeat, timeout_ms, ierr)
    type(pset_process), intent(out) :: process
    type(pset_request), intent(out) :: request
    character(*), intent(in), optional :: directory, contact
    integer, intent(in), optional :: launch, rank, role, timeout_ms
    logical, intent(in), optional :: manual_heartbeat
    integer, intent(out), optional :: ierr
    call attach(process, request, directory, launch, rank, contact, role, manual_heartbeat, &
                timeout_ms, ierr)
  end subroutine

  subroutine pset_leave_start(process, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_leave_start(process%handle, c_timeout(timeout_ms), c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_rejoin_start(process, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_rejoin_start(process%handle, c_timeout(timeout_ms), c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_end_start(process, status, reason, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    integer, intent(in) :: status
    character(*), intent(in) :: reason
    type(pset_request), intent(out) :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_end_start(process%handle, status, to_c(reason), c_timeout(timeout_ms), &
                            request%handle), ierr)
  end subroutine

  subroutine pset_latest_start(process, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_latest_start(process%handle, c_timeout(timeout_ms), c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_lookup_start(process, name, version, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_lookup_start(process%handle, to_c(name), version, c_timeout(timeout_ms), &
                               c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_history_start(process, name, version, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_history_start(process%handle, to_c(name), version, c_timeout(timeout_ms), &
                                c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_wait_start(process, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_wait_start(process%handle, c_timeout(timeout_ms), c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_meet_start(process, set, request, value, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_set), intent(in) :: set
    type(pset_request), intent(out), target :: request
    integer(int64), intent(in), optional :: value
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_meet_start(process%handle, set%handle, or_else(value, PSET_NO_VALUE), &
                             c_timeout(timeout_ms), c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_rebuild_start(process, name, request, value, newer_than, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    type(pset_request), intent(out), target :: request
    integer(int64), intent(in), optional :: value, newer_than
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_rebuild_start(process%handle, to_c(name), or_else(value, PSET_NO_VALUE), &
                                or_else(newer_than, 0_int64), c_timeout(timeout_ms), &
                                c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_rebuild_any_start(process, prefix, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: prefix
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_rebuild_any_start(process%handle, to_c(prefix), c_timeout(timeout_ms), &
                                    c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_commit_start(process, name, version, value, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version, value
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_commit_start(process%handle, to_c(name), version, value, c_timeout(timeout_ms), &
                               c_loc(request%handle)), ierr)
  end subroutine

  subroutine pset_publish_start(process, change, request, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_change), intent(in) :: change
    type(pset_request), intent(out), target :: request
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_publish_start(process%handle, change%handle, c_timeout(timeout_ms), &
                                c_loc(request%handle)), ierr)
  end subroutine

  ! While `done` is false, ierr is PSET_OK and the request lives on.
  subroutine pset_test(request, done, view, set, least, meeting, skipped, job_status, ierr)
    type(pset_request), intent(inout) :: request
    logical, intent(out) :: done
    type(pset_view), intent(out), optional :: view
    type(pset_set), intent(out), optional :: set
    integer(int64), intent(out), optional :: least, meeting, skipped
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_test(request%handle, c_loc(result))
    done = status /= PSET_PENDING
    if (done) request%handle = c_null_ptr
    call deliver(merge(status, PSET_OK, done), result, ierr, view, set, least, meeting, skipped, &
                 job_status)
  end subroutine

  subroutine pset_finish(request, view, set, least, meeting, skipped, job_status, ierr)
    type(pset_request), intent(inout) :: request
    type(pset_view), intent(out), optional :: view
    type(pset_set), intent(out), optional :: set
    integer(int64), intent(out), optional :: least, meeting, skipped
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_finish(request%handle, c_loc(result))
    request%handle = c_null_ptr
    call deliver(status, result, ierr, view, set, least, meeting, skipped, job_status)
  end subroutine

  subroutine pset_cancel(request)
    type(pset_request), intent(inout) :: request
    if (c_associated(request%handle)) call c_cancel(request%handle)
    request%handle = c_null_ptr
  end subroutine

  subroutine pset_give_back(process, set, view, least, meeting)
    type(pset_process), intent(in) :: process
    type(pset_set), intent(in) :: set
    type(pset_view), intent(in) :: view
    integer(int64), intent(in) :: least, meeting
    call c_give_back(process%handle, c_result(view%handle, set%handle, least, meeting))
  end subroutine

  integer function pset_descriptor(process)
    type(pset_process), intent(in) :: process
    pset_descriptor = c_descriptor(process%handle)
  end function

  subroutine pset_acknowledge(process)
    type(pset_process), intent(in) :: process
    call c_acknowledge(process%handle)
  end subroutine
end module
