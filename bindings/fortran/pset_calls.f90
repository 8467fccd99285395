! Coming and going, reading, meeting and publishing: the calls that wait for their outcome.
module pset_calls
  use pset_glue
  implicit none
  private
  public :: pset_status_name, pset_error_message
  public :: pset_use_family, pset_attach, pset_leave, pset_rejoin, pset_detach, pset_end
  public :: pset_id, pset_job, pset_heartbeat, pset_describe
  public :: pset_latest, pset_lookup, pset_history, pset_wait, pset_check, pset_follow
  public :: pset_meet, pset_rebuild, pset_rebuild_any, pset_offer, pset_commit
  public :: pset_keep, pset_keep_wait, pset_keep_reject
  public :: pset_world, pset_world_save, pset_progress, pset_publish

contains

  function pset_status_name(status) result(name)
    integer, intent(in) :: status
    character(c_length(c_status_name(status))) :: name
    name = from_c(c_status_name(status))
  end function

  function pset_error_message() result(message)
    character(c_length(c_error_message())) :: message
    message = from_c(c_error_message())
  end function

  subroutine pset_use_family(family)
    character(*), intent(in) :: family
    call c_use_family(to_c(family))
  end subroutine

  subroutine pset_attach(process, directory, launch, rank, contact, role, manual_heartbeat, &
                         timeout_ms, ierr)
    type(pset_process), intent(out) :: process
    character(*), intent(in), optional :: directory, contact
    integer, intent(in), optional :: launch, rank, role, timeout_ms
    logical, intent(in), optional :: manual_heartbeat
    integer, intent(out), optional :: ierr
    call attach(process, directory=directory, launch=launch, rank=rank, contact=contact, &
                role=role, manual_heartbeat=manual_heartbeat, timeout_ms=timeout_ms, ierr=ierr)
  end subroutine

  subroutine pset_leave(process, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_leave(process%handle, c_timeout(timeout_ms)), ierr)
  end subroutine

  subroutine pset_rejoin(process, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_rejoin(process%handle, c_timeout(timeout_ms)), ierr)
  end subroutine

  subroutine pset_detach(process)
    type(pset_process), intent(inout) :: process
    if (c_associated(process%handle)) call c_detach(process%handle)
    process%handle = c_null_ptr
  end subroutine

  subroutine pset_end(process, status, reason, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    integer, intent(in) :: status
    character(*), intent(in) :: reason
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    call report(c_end(process%handle, status, to_c(reason), c_timeout(timeout_ms)), ierr)
  end subroutine

  integer function pset_id(process)
    type(pset_process), intent(in) :: process
    pset_id = c_id(process%handle)
  end function

  integer(int64) function pset_job(process)
    type(pset_process), intent(in) :: process
    pset_job = c_job(process%handle)
  end function

  subroutine pset_heartbeat(process)
    type(pset_process), intent(in) :: process
    call c_heartbeat(process%handle)
  end subroutine

  subroutine pset_describe(process, member, node, launch, rank, contact, ierr)
    type(pset_process), intent(in) :: process
    integer, intent(in) :: member
    integer, intent(out), optional :: node, launch, rank, ierr
    character(:), allocatable, intent(out), optional :: contact
    type(c_member_info), target :: info
    call report(c_describe(process%handle, member, info), ierr)
    if (present(node)) node = info%node
    if (present(launch)) launch = info%launch
    if (present(rank)) rank = info%rank
    if (present(contact)) contact = from_c(c_loc(info%contact))
  end subroutine

  subroutine pset_latest(process, view, job_status, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_view), intent(out) :: view
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_latest(process%handle, c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, view=view, job_status=job_status)
  end subroutine

  subroutine pset_lookup(process, name, version, set, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    type(pset_set), intent(out) :: set
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_lookup(process%handle, to_c(name), version, c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, set=set)
  end subroutine

  subroutine pset_history(process, name, version, set, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    type(pset_set), intent(out) :: set
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_history(process%handle, to_c(name), version, c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, set=set)
  end subroutine

  subroutine pset_wait(process, view, skipped, job_status, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_view), intent(out) :: view
    integer(int64), intent(out), optional :: skipped
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_wait(process%handle, c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, view=view, skipped=skipped, job_status=job_status)
  end subroutine

  ! One of the PSET_STATE_ constants.
  integer function pset_check(process, set)
    type(pset_process), intent(in) :: process
    type(pset_set), intent(in) :: set
    pset_check = c_check(process%handle, set%handle)
  end function

  ! `value` is this process's, and `least` the least of all that were given.
  subroutine pset_meet(process, set, view, value, least, meeting, job_status, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_set), intent(in) :: set
    type(pset_view), intent(out), optional :: view
    integer(int64), intent(in), optional :: value
    integer(int64), intent(out), optional :: least, meeting
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_meet(process%handle, set%handle, or_else(value, PSET_NO_VALUE), &
                    c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, view, least=least, meeting=meeting, job_status=job_status)
  end subroutine

  subroutine pset_rebuild(process, name, set, view, value, least, meeting, newer_than, job_status, &
                          timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    type(pset_set), intent(out), optional :: set
    type(pset_view), intent(out), optional :: view
    integer(int64), intent(in), optional :: value, newer_than
    integer(int64), intent(out), optional :: least, meeting
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_rebuild(process%handle, to_c(name), or_else(value, PSET_NO_VALUE), &
                       or_else(newer_than, 0_int64), c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, view, set, least, meeting, job_status=job_status)
  end subroutine

  subroutine pset_rebuild_any(process, prefix, set, view, least, meeting, job_status, timeout_ms, &
                              ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: prefix
    type(pset_set), intent(out), optional :: set
    type(pset_view), intent(out), optional :: view
    integer(int64), intent(out), optional :: least, meeting
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_rebuild_any(process%handle, to_c(prefix), c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, view, set, least, meeting, job_status=job_status)
  end subroutine

  subroutine pset_follow(process, name, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer, intent(out), optional :: ierr
    call report(c_follow(process%handle, to_c(name)), ierr)
  end subroutine

  subroutine pset_offer(process, name, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer, intent(out), optional :: ierr
    call report(c_offer(process%handle, to_c(name)), ierr)
  end subroutine

  subroutine pset_commit(process, name, version, value, job_status, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version, value
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: job_status, ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_commit(process%handle, to_c(name), version, value, c_timeout(timeout_ms), &
                      c_loc(result))
    call deliver(status, result, ierr, job_status=job_status)
  end subroutine

  subroutine pset_keep(number, ierr)
    integer(int64), intent(in) :: number
    integer, intent(out), optional :: ierr
    integer(c_int) :: status
    status = c_keep(number)
    ! A skipped checkpoint is no reason to stop the program.
    if (present(ierr) .or. status /= PSET_TIMED_OUT) call report(status, ierr)
  end subroutine

  subroutine pset_keep_wait(number, level, reached, timeout_ms, ierr)
    integer(int64), intent(in) :: number
    integer, intent(in) :: level
    integer(int64), intent(out), optional :: reached
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    integer(int64) :: found
    call report(c_keep_wait(number, level, c_timeout(timeout_ms), found), ierr)
    if (present(reached)) reached = found
  end subroutine

  subroutine pset_keep_reject(number, reason, ierr)
    integer(int64), intent(in) :: number
    character(*), intent(in) :: reason
    integer, intent(out), optional :: ierr
    call report(c_keep_reject(number, to_c(reason)), ierr)
  end subroutine

  subroutine pset_world(set, view, least, meeting, ierr)
    type(pset_set), intent(out), optional :: set
    type(pset_view), intent(out), optional :: view
    integer(int64), intent(out), optional :: least, meeting
    integer, intent(out), optional :: ierr
    type(c_result) :: result
    integer(c_int) :: status
    status = c_world(result)
    call deliver(status, result, ierr, view, set, least, meeting)
  end subroutine

  subroutine pset_world_save(set, view, least, meeting, descriptor, ierr)
    type(pset_set), intent(in) :: set
    type(pset_view), intent(in) :: view
    integer(int64), intent(in) :: least, meeting
    integer, intent(in) :: descriptor
    integer, intent(out), optional :: ierr
    call report(c_world_save(c_result(view%handle, set%handle, least, meeting), descriptor), ierr)
  end subroutine

  subroutine pset_progress(ierr)
    integer, intent(out), optional :: ierr
    call report(c_progress(), ierr)
  end subroutine

  subroutine pset_publish(process, change, view, timeout_ms, ierr)
    type(pset_process), intent(in) :: process
    type(pset_change), intent(in) :: change
    type(pset_view), intent(out), optional :: view
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: ierr
    type(c_result), target :: result
    integer(c_int) :: status
    status = c_publish(process%handle, change%handle, c_timeout(timeout_ms), c_loc(result))
    call deliver(status, result, ierr, view)
  end subroutine
end module
