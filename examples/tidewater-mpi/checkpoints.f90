! One file for each rank and step, in a folder that all ranks share. It has the field, and then
! that field's digest. Files appear whole, since an evicted process may wake and write one while
! another reads it.
include '../whole_files.f90'

module checkpoints
  use, intrinsic :: iso_fortran_env, only: int64
  use model
  use whole_files
  implicit none
  private
  public :: save_checkpoint, load_checkpoint, mark_complete, last_complete

contains

  subroutine save_checkpoint(self, folder, step, writer)
    type(part), intent(in) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer, intent(in) :: writer
    character(size(self%field)*storage_size(self%field)/8) :: bytes
    bytes = transfer(self%field, bytes)
    call store(trim(path(self, folder, step)), trim(draft(folder, writer)), bytes//digest_of(bytes))
  end subroutine

  ! Files of pset 0.3 and before have no digest.
  subroutine load_checkpoint(self, folder, step)
    type(part), intent(inout) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    character(size(self%field)*storage_size(self%field)/8) :: bytes
    character(8) :: noted
    integer :: unit, length
    inquire (file=path(self, folder, step), size=length)
    if (all(length /= len(bytes) + [0, len(noted)])) then
      call give_up(trim(path(self, folder, step))//' is missing, or is for another number of ranks')
    end if
    open (newunit=unit, file=path(self, folder, step), access='stream', status='old', action='read')
    read (unit) self%field
    if (length > len(bytes)) then
      read (unit) noted
      bytes = transfer(self%field, bytes)
      if (noted /= digest_of(bytes)) call give_up(trim(path(self, folder, step))//' is damaged')
    end if
    close (unit)
  end subroutine

  ! Notes that every rank has saved `step`, for those who have no survivor to tell them.
  subroutine mark_complete(folder, step, writer)
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer, intent(in) :: writer
    character(20) :: digits
    write (digits, '(i0)') step
    call store(folder//'/complete-'//trim(digits), trim(draft(folder, writer)), new_line('a'))
    call store(folder//'/complete', trim(draft(folder, writer)), trim(digits)//new_line('a'))
  end subroutine

  ! The highest step that this job or an earlier one has marked; 0 if there is none. An evicted
  ! process may have set `complete` back, so the later checkpoints' own marks are looked for too.
  integer(int64) function last_complete(folder, interval) result(step)
    character(*), intent(in) :: folder
    integer, intent(in) :: interval
    character(20) :: digits
    integer(int64) :: later
    logical :: found
    step = last_written(folder)
    later = step
    do
      later = later + interval
      write (digits, '(i0)') later
      inquire (file=folder//'/'//trim(comm_names(OCEAN))//'-0-'//trim(digits), exist=found)
      if (.not. found) return
      inquire (file=folder//'/complete-'//trim(digits), exist=found)
      if (found) step = later
    end do
  end function

  integer(int64) function last_written(folder) result(step)
    character(*), intent(in) :: folder
    integer :: unit, status
    logical :: marked
    step = 0
    inquire (file=folder//'/complete', exist=marked)
    if (.not. marked) return
    open (newunit=unit, file=folder//'/complete', status='old', action='read')
    read (unit, *, iostat=status) step
    close (unit)
    if (status /= 0 .or. step < 0) call give_up('cannot read a step from '//folder//'/complete')
  end function

  subroutine store(path, draft, bytes)
    character(*), intent(in) :: path, draft, bytes
    if (write_whole(path, draft, bytes)) return
    call give_up('cannot write '//path//'; is the disk full?')
  end subroutine

  function draft(folder, writer)
    character(*), intent(in) :: folder
    integer, intent(in) :: writer
    character(len(folder) + 80) :: draft
    write (draft, '(2a,i0)') folder, '/draft-', writer
  end function

  function path(self, folder, step)
    type(part), intent(in) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    character(len(folder) + 80) :: path
    write (path, '(4a,i0,a,i0)') folder, '/', trim(comm_names(self%component)), '-', self%rank, &
      '-', step
  end function
end module
