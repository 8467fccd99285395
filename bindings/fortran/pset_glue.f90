! Between Fortran's habits and C's: strings, optional arguments and ierr.
module pset_glue
  use, intrinsic :: iso_fortran_env, only: error_unit, int64
  use pset_c
  use pset_types
  implicit none

contains

  pure function to_c(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1) :: to_c
    to_c = trim(text)//c_null_char
  end function

  ! The pointers lead into `storage`: a target like `texts`, with strings one letter longer.
  function to_c_array(texts, storage) result(pointers)
    character(*), intent(in) :: texts(:)
    character(*), intent(out), target :: storage(:)
    type(c_ptr) :: pointers(size(texts))
    integer :: i
    do i = 1, size(texts)
      storage(i) = to_c(texts(i))
      pointers(i) = c_loc(storage(i))
    end do
  end function

  pure integer function c_length(pointer)
    type(c_ptr), intent(in) :: pointer
    c_length = 0
    if (c_associated(pointer)) c_length = int(c_strlen(pointer))
  end function

  ! No function of this library has a result of deferred length: gfortran keeps that length in a
  ! static variable of the caller, which all threads share.
  function from_c(pointer) result(text)
    type(c_ptr), intent(in) :: pointer
    character(c_length(pointer)) :: text
    character(kind=c_char), pointer :: letters(:)
    if (len(text) == 0) return
    call c_f_pointer(pointer, letters, [len(text)])
    text = transfer(letters, text)
  end function

  pure integer(int64) function or_else(given, default)
    integer(int64), intent(in), optional :: given
    integer(int64), intent(in) :: default
    or_else = default
    if (present(given)) or_else = given
  end function

  pure integer(int64) function c_timeout(timeout_ms)
    integer, intent(in), optional :: timeout_ms
    c_timeout = PSET_FOREVER
    if (present(timeout_ms)) c_timeout = timeout_ms
  end function

  ! As with stat= and iostat=, a failure that the caller has not asked to see stops the program.
  ! `explain` gives the message of a failure in another library than libpset.
  subroutine report(status, ierr, explain)
    integer(c_int), intent(in) :: status
    integer, intent(out), optional :: ierr
    procedure(c_error_message), optional :: explain
    character(:), allocatable :: message
    if (present(ierr)) then
      ierr = status
    else if (status /= PSET_OK) then
      message = from_c(c_error_message())
      if (present(explain)) message = from_c(explain())
      write (error_unit, '(4a)') 'pset: ', from_c(c_status_name(status)), ': ', message
      error stop 1
    end if
  end subroutine

  ! Hands over the parts of a result that the caller asked for, and frees the others.
  subroutine deliver(status, result, ierr, view, set, least, meeting, skipped, job_status)
    integer(c_int), intent(in) :: status
    type(c_result), intent(in) :: result
    integer, intent(out), optional :: ierr, job_status
    type(pset_view), intent(out), optional :: view
    type(pset_set), intent(out), optional :: set
    integer(int64), intent(out), optional :: least, meeting, skipped
    call report(status, ierr)
    if (present(view)) then
      view%handle = result%view
    else if (c_associated(result%view)) then
      call c_view_free(result%view)
    end if
    if (present(set)) then
      set%handle = result%set
    else if (c_associated(result%set)) then
      call c_set_free(result%set)
    end if
    if (present(least)) least = merge(result%value, PSET_NO_VALUE, status == PSET_OK)
    if (present(meeting)) meeting = result%meeting
    if (present(skipped)) skipped = result%skipped
    if (present(job_status)) job_status = int(merge(result%value, 0_int64, status == PSET_ENDED))
  end subroutine

  ! pset_attach, or pset_attach_start if there is a request.
  subroutine attach(process, request, directory, launch, rank, contact, role, manual_heartbeat, &
                    timeout_ms, ierr)
    type(pset_process), intent(out) :: process
    type(pset_request), intent(out), optional :: request
    character(*), intent(in), optional :: directory, contact
    integer, intent(in), optional :: launch, rank, role, timeout_ms
    logical, intent(in), optional :: manual_heartbeat
    integer, intent(out), optional :: ierr
    character(:), allocatable, target :: c_directory, c_contact
    type(c_options) :: options
    if (present(directory)) then
      c_directory = to_c(directory)
      options%directory = c_loc(c_directory)
    end if
    if (present(contact)) then
      c_contact = to_c(contact)
      options%contact = c_loc(c_contact)
    end if
    if (present(launch)) options%launch = launch
    if (present(rank)) options%rank = rank
    if (present(role)) options%role = role
    if (present(manual_heartbeat)) options%manual_heartbeat = merge(1, 0, manual_heartbeat)
    if (present(request)) then
      call report(c_attach_start(options, c_timeout(timeout_ms), process%handle, request%handle), &
                  ierr)
    else
      call report(c_attach(options, c_timeout(timeout_ms), process%handle), ierr)
    end if
  end subroutine
end module
