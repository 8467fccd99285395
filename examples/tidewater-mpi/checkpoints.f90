! One file for each rank and step, in a folder that all ranks share.
module checkpoints
  use, intrinsic :: iso_c_binding, only: c_char, c_int, c_null_char
  use, intrinsic :: iso_fortran_env, only: int64
  use model
  implicit none
  private
  public :: save_checkpoint, load_checkpoint

  interface
    integer(c_int) function c_rename(old, new) bind(c, name='rename')
      import
      character(kind=c_char), intent(in) :: old(*), new(*)
    end function
  end interface

contains

  ! The file appears whole, since an evicted process may wake and write it while another reads it.
  subroutine save_checkpoint(self, folder, step, writer)
    type(part), intent(in) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer, intent(in) :: writer
    character(len(folder) + 80) :: draft
    integer :: unit
    write (draft, '(2a,i0)') folder, '/draft-', writer
    open (newunit=unit, file=draft, access='stream', status='replace')
    write (unit) self%field
    close (unit)
    if (c_rename(trim(draft)//c_null_char, trim(path(self, folder, step))//c_null_char) /= 0) then
      error stop 'tidewater: cannot rename a checkpoint'
    end if
  end subroutine

  subroutine load_checkpoint(self, folder, step)
    type(part), intent(inout) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer :: unit
    open (newunit=unit, file=path(self, folder, step), access='stream', status='old', action='read')
    read (unit) self%field
    close (unit)
  end subroutine

  function path(self, folder, step)
    type(part), intent(in) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    character(len(folder) + 80) :: path
    write (path, '(4a,i0,a,i0)') folder, '/', trim(comm_names(self%component)), '-', self%rank, &
      '-', step
  end function
end module
