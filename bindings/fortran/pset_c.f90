! pset.h as Fortran sees it. Each name has c_ in place of pset_.
module pset_c
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: c_result
    type(c_ptr) :: view = c_null_ptr, set = c_null_ptr
    integer(c_int64_t) :: value = 0, meeting = 0, skipped = 0
  end type

  type, bind(c) :: c_options
    type(c_ptr) :: directory = c_null_ptr
    integer(c_int64_t) :: launch = -1, rank = -1
    type(c_ptr) :: contact = c_null_ptr
    integer(c_int) :: role = 0, manual_heartbeat = 0
  end type

  type, bind(c) :: c_member_info
    integer(c_int32_t) :: node = 0, launch = 0, rank = 0
    character(kind=c_char) :: contact(65) = c_null_char
  end type

  ! Shapes that several functions share. The last argument of a call that can wait is `out`: the
  ! address of a c_result, or of a request for the _start form.
  abstract interface
    subroutine handle_action(handle) bind(c)
      import
      type(c_ptr), value :: handle
    end subroutine
    pure integer(c_int32_t) function handle_int32(handle) bind(c)
      import
      type(c_ptr), value :: handle
    end function
    pure integer(c_int64_t) function handle_int64(handle) bind(c)
      import
      type(c_ptr), value :: handle
    end function
    type(c_ptr) function new_pointer() bind(c)
      import
    end function
    integer(c_int) function bare_call(process, timeout_ms) bind(c)
      import
      type(c_ptr), value :: process
      integer(c_int64_t), value :: timeout_ms
    end function
    integer(c_int) function plain_call(process, timeout_ms, out) bind(c)
      import
      type(c_ptr), value :: process, out
      integer(c_int64_t), value :: timeout_ms
    end function
    integer(c_int) function version_call(process, name, version, timeout_ms, out) bind(c)
      import
      type(c_ptr), value :: process, out
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: version, timeout_ms
    end function
    integer(c_int) function name_call(process, name) bind(c)
      import
      type(c_ptr), value :: process
      character(kind=c_char), intent(in) :: name(*)
    end function
    integer(c_int) function meet_call(process, set, value, timeout_ms, out) bind(c)
      import
      type(c_ptr), value :: process, set, out
      integer(c_int64_t), value :: value, timeout_ms
    end function
    integer(c_int) function rebuild_call(process, name, value, newer_than, timeout_ms, out) bind(c)
      import
      type(c_ptr), value :: process, out
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: value, newer_than, timeout_ms
    end function
    integer(c_int) function prefix_call(process, prefix, timeout_ms, out) bind(c)
      import
      type(c_ptr), value :: process, out
      character(kind=c_char), intent(in) :: prefix(*)
      integer(c_int64_t), value :: timeout_ms
    end function
    integer(c_int) function commit_call(process, name, version, value, timeout_ms, out) bind(c)
      import
      type(c_ptr), value :: process, out
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: version, value, timeout_ms
    end function
    integer(c_int) function publish_call(process, change, timeout_ms, out) bind(c)
      import
      type(c_ptr), value :: process, change, out
      integer(c_int64_t), value :: timeout_ms
    end function
    integer(c_int) function handle_pair(first, second) bind(c)
      import
      type(c_ptr), value :: first, second
    end function
    integer(c_int) function members_edit(change, name, version, members, count) bind(c)
      import
      type(c_ptr), value :: change
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: version
      integer(c_int32_t), intent(in) :: members(*)
      integer(c_size_t), value :: count
    end function
  end interface

  procedure(bare_call), bind(c, name='pset_leave') :: c_leave
  procedure(bare_call), bind(c, name='pset_rejoin') :: c_rejoin
  procedure(handle_action), bind(c, name='pset_detach') :: c_detach
  procedure(handle_int32), bind(c, name='pset_id') :: c_id
  procedure(handle_int64), bind(c, name='pset_job') :: c_job
  procedure(handle_action), bind(c, name='pset_heartbeat') :: c_heartbeat
  procedure(plain_call), bind(c, name='pset_latest') :: c_latest
  procedure(version_call), bind(c, name='pset_lookup') :: c_lookup
  procedure(version_call), bind(c, name='pset_history') :: c_history
  procedure(plain_call), bind(c, name='pset_wait') :: c_wait
  procedure(handle_pair), bind(c, name='pset_check') :: c_check
  procedure(meet_call), bind(c, name='pset_meet') :: c_meet
  procedure(rebuild_call), bind(c, name='pset_rebuild') :: c_rebuild
  procedure(prefix_call), bind(c, name='pset_rebuild_any') :: c_rebuild_any
  procedure(name_call), bind(c, name='pset_follow') :: c_follow
  procedure(name_call), bind(c, name='pset_offer') :: c_offer
  procedure(commit_call), bind(c, name='pset_commit') :: c_commit
  procedure(new_pointer), bind(c, name='pset_change_new') :: c_change_new
  procedure(handle_action), bind(c, name='pset_change_free') :: c_change_free
  procedure(members_edit), bind(c, name='pset_change_add') :: c_change_add
  procedure(members_edit), bind(c, name='pset_change_remove') :: c_change_remove
  procedure(publish_call), bind(c, name='pset_publish') :: c_publish
  procedure(plain_call), bind(c, name='pset_leave_start') :: c_leave_start
  procedure(plain_call), bind(c, name='pset_rejoin_start') :: c_rejoin_start
  procedure(plain_call), bind(c, name='pset_latest_start') :: c_latest_start
  procedure(version_call), bind(c, name='pset_lookup_start') :: c_lookup_start
  procedure(version_call), bind(c, name='pset_history_start') :: c_history_start
  procedure(plain_call), bind(c, name='pset_wait_start') :: c_wait_start
  procedure(meet_call), bind(c, name='pset_meet_start') :: c_meet_start
  procedure(rebuild_call), bind(c, name='pset_rebuild_start') :: c_rebuild_start
  procedure(prefix_call), bind(c, name='pset_rebuild_any_start') :: c_rebuild_any_start
  procedure(commit_call), bind(c, name='pset_commit_start') :: c_commit_start
  procedure(publish_call), bind(c, name='pset_publish_start') :: c_publish_start
  procedure(handle_pair), bind(c, name='pset_test') :: c_test
  procedure(handle_pair), bind(c, name='pset_finish') :: c_finish
  procedure(handle_action), bind(c, name='pset_cancel') :: c_cancel
  procedure(handle_int32), bind(c, name='pset_descriptor') :: c_descriptor
  procedure(handle_action), bind(c, name='pset_acknowledge') :: c_acknowledge
  procedure(handle_action), bind(c, name='pset_view_free') :: c_view_free
  procedure(handle_int64), bind(c, name='pset_view_epoch') :: c_view_epoch
  procedure(handle_action), bind(c, name='pset_set_free') :: c_set_free
  procedure(handle_int64), bind(c, name='pset_set_version') :: c_set_version
  procedure(handle_int64), bind(c, name='pset_set_epoch') :: c_set_epoch
  procedure(handle_int32), bind(c, name='pset_set_size') :: c_set_size
  procedure(handle_int32), bind(c, name='pset_set_vacancies') :: c_set_vacancies
  procedure(handle_int32), bind(c, name='pset_set_is_history') :: c_set_is_history
  procedure(handle_int64), bind(c, name='pset_set_stamp') :: c_set_stamp
  procedure(handle_int64), bind(c, name='pset_set_meetings') :: c_set_meetings
  procedure(handle_int64), bind(c, name='pset_set_committed') :: c_set_committed

  interface
    pure type(c_ptr) function c_error_message() bind(c, name='pset_error_message')
      import
    end function
    pure type(c_ptr) function c_status_name(status) bind(c, name='pset_status_name')
      import
      integer(c_int), value :: status
    end function
    subroutine c_use_family(family) bind(c, name='pset_use_family')
      import
      character(kind=c_char), intent(in) :: family(*)
    end subroutine
    integer(c_int) function c_attach(options, timeout_ms, process) bind(c, name='pset_attach')
      import
      type(c_options), intent(in) :: options
      integer(c_int64_t), value :: timeout_ms
      type(c_ptr), intent(inout) :: process
    end function
    integer(c_int) function c_attach_start(options, timeout_ms, process, request) &
        bind(c, name='pset_attach_start')
      import
      type(c_options), intent(in) :: options
      integer(c_int64_t), value :: timeout_ms
      type(c_ptr), intent(inout) :: process, request
    end function
    integer(c_int) function c_keep(number) bind(c, name='pset_keep')
      import
      integer(c_int64_t), value :: number
    end function
    integer(c_int) function c_keep_wait(number, level, timeout_ms, reached) &
        bind(c, name='pset_keep_wait')
      import
      integer(c_int64_t), value :: number, timeout_ms
      integer(c_int), value :: level
      integer(c_int64_t), intent(out) :: reached
    end function
    integer(c_int) function c_keep_reject(number, reason) bind(c, name='pset_keep_reject')
      import
      integer(c_int64_t), value :: number
      character(kind=c_char), intent(in) :: reason(*)
    end function
    integer(c_int) function c_world(result) bind(c, name='pset_world')
      import
      type(c_result), intent(out) :: result
    end function
    subroutine c_give_back(process, met) bind(c, name='pset_give_back')
      import
      type(c_ptr), value :: process
      type(c_result), intent(in) :: met
    end subroutine
    integer(c_int) function c_world_save(met, descriptor) bind(c, name='pset_world_save')
      import
      type(c_result), intent(in) :: met
      integer(c_int), value :: descriptor
    end function
    integer(c_int) function c_progress() bind(c, name='pset_progress')
      import
    end function
    integer(c_int) function c_end(process, status, reason, timeout_ms) bind(c, name='pset_end')
      import
      type(c_ptr), value :: process
      integer(c_int), value :: status
      character(kind=c_char), intent(in) :: reason(*)
      integer(c_int64_t), value :: timeout_ms
    end function
    integer(c_int) function c_end_start(process, status, reason, timeout_ms, request) &
        bind(c, name='pset_end_start')
      import
      type(c_ptr), value :: process
      integer(c_int), value :: status
      character(kind=c_char), intent(in) :: reason(*)
      integer(c_int64_t), value :: timeout_ms
      type(c_ptr), intent(inout) :: request
    end function
    integer(c_int) function c_describe(process, member, info) bind(c, name='pset_describe')
      import
      type(c_ptr), value :: process
      integer(c_int32_t), value :: member
      type(c_member_info), intent(inout) :: info
    end function

    integer(c_int) function c_change_create(change, name, members, count, repair) &
        bind(c, name='pset_change_create')
      import
      type(c_ptr), value :: change
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int32_t), intent(in) :: members(*)
      integer(c_size_t), value :: count
      integer(c_int), value :: repair
    end function
    integer(c_int) function c_change_combine(change, name, how, parents, versions, count) &
        bind(c, name='pset_change_combine')
      import
      type(c_ptr), value :: change
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: how
      type(c_ptr), intent(in) :: parents(*)
      integer(c_int64_t), intent(in) :: versions(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function c_change_delete(change, name, version) &
        bind(c, name='pset_change_delete')
      import
      type(c_ptr), value :: change
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: version
    end function
    integer(c_int) function c_change_replace(change, name, version, rank, member) &
        bind(c, name='pset_change_replace')
      import
      type(c_ptr), value :: change
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: version
      integer(c_int32_t), value :: rank, member
    end function

    pure integer(c_size_t) function c_view_count(view) bind(c, name='pset_view_count')
      import
      type(c_ptr), value :: view
    end function
    pure type(c_ptr) function c_view_name(view, index) bind(c, name='pset_view_name')
      import
      type(c_ptr), value :: view
      integer(c_size_t), value :: index
    end function
    pure integer(c_int64_t) function c_view_version(view, name) bind(c, name='pset_view_version')
      import
      type(c_ptr), value :: view
      character(kind=c_char), intent(in) :: name(*)
    end function
    integer(c_int) function c_view_set(view, name, set) bind(c, name='pset_view_set')
      import
      type(c_ptr), value :: view
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(inout) :: set
    end function
    integer(c_size_t) function c_view_sets_of(view, member, indexes, capacity) &
        bind(c, name='pset_view_sets_of')
      import
      type(c_ptr), value :: view
      integer(c_int32_t), value :: member
      integer(c_size_t), intent(out) :: indexes(*)
      integer(c_size_t), value :: capacity
    end function

    pure type(c_ptr) function c_set_name(set) bind(c, name='pset_set_name')
      import
      type(c_ptr), value :: set
    end function
    pure integer(c_int64_t) function c_set_rank(set, member) bind(c, name='pset_set_rank')
      import
      type(c_ptr), value :: set
      integer(c_int32_t), value :: member
    end function
    pure integer(c_int32_t) function c_set_member(set, rank) bind(c, name='pset_set_member')
      import
      type(c_ptr), value :: set
      integer(c_int32_t), value :: rank
    end function
    integer(c_size_t) function c_set_members(set, members, capacity) &
        bind(c, name='pset_set_members')
      import
      type(c_ptr), value :: set
      integer(c_int32_t), intent(out) :: members(*)
      integer(c_size_t), value :: capacity
    end function
    pure integer(c_int64_t) function c_set_translate(from, rank, to) &
        bind(c, name='pset_set_translate')
      import
      type(c_ptr), value :: from, to
      integer(c_int32_t), value :: rank
    end function
    integer(c_size_t) function c_set_diff(from, to, ranks, capacity) bind(c, name='pset_set_diff')
      import
      type(c_ptr), value :: from, to
      integer(c_int32_t), intent(out) :: ranks(*)
      integer(c_size_t), value :: capacity
    end function

    pure integer(c_size_t) function c_strlen(text) bind(c, name='strlen')
      import
      type(c_ptr), value :: text
    end function
  end interface
end module
