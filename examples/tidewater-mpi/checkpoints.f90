! One file for each rank and step, in a folder that all ranks share.
module checkpoints
  use, intrinsic :: iso_c_binding, only: c_char, c_int, c_null_char
  use, intrinsic :: iso_fortran_env, only: int64
  use model
  implicit none
  private
  public :: save_checkpoint, load_checkpoint, mark_complete, last_complete

  interface
    integer(c_int) function c_rename(old, new) bind(c, name='rename')
      import
      character(kind=c_char), intent(in) :: old(*), new(*)
    end function
  end interface

contains

  subroutine save_checkpoint(self, folder, step, writer)
    type(part), intent(in) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer, intent(in) :: writer
    integer :: unit
    open (newunit=unit, file=draft(folder, writer), access='stream', status='replace')
    write (unit) self%field
    close (unit)
    call put_in_place(draft(folder, writer), path(self, folder, step))
  end subroutine

  subroutine load_checkpoint(self, folder, step)
    type(part), intent(inout) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer :: unit, bytes
    inquire (file=path(self, folder, step), size=bytes)
    if (bytes /= size(self%field)*storage_size(self%field)/8) then
      call give_up(trim(path(self, folder, step))//' is missing, or is for another number of ranks')
    end if
    open (newunit=unit, file=path(self, folder, step), access='stream', status='old', action='read')
    read (unit) self%field
    close (unit)
  end subroutine

  ! Notes that every rank has saved `step`, for those who have no survivor to tell them.
  subroutine mark_complete(folder, step, writer)
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer, intent(in) :: writer
    integer :: unit
    open (newunit=unit, file=draft(folder, writer), status='replace')
    write (unit, '(i0)') step
    close (unit)
    call put_in_place(draft(folder, writer), folder//'/complete')
  end subroutine

  ! The step that this job or an earlier one marked last; 0 if there is none.
  integer(int64) function last_complete(folder) result(step)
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

  ! Files appear whole, since an evicted process may wake and write one while another reads it.
  subroutine put_in_place(old, new)
    character(*), intent(in) :: old, new
    if (c_rename(trim(old)//c_null_char, trim(new)//c_null_char) /= 0) then
      error stop 'tidewater: cannot rename a checkpoint'
    end if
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
