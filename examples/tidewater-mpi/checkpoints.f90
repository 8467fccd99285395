! One file for each rank and step, in a folder that all ranks share. It has the field, and then
! that field's digest. Files appear whole, since an evicted process may wake and write one while
! another reads it.
module checkpoints
  use, intrinsic :: iso_c_binding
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
    type(c_ptr) function c_fopen(path, mode) bind(c, name='fopen')
      import
      character(kind=c_char), intent(in) :: path(*), mode(*)
    end function
    integer(c_size_t) function c_fwrite(bytes, size, count, file) bind(c, name='fwrite')
      import
      character(kind=c_char), intent(in) :: bytes(*)
      integer(c_size_t), value :: size, count
      type(c_ptr), value :: file
    end function
    integer(c_int) function c_fsync(descriptor) bind(c, name='fsync')
      import
      integer(c_int), value :: descriptor
    end function
    integer(c_int) function c_fflush(file) bind(c, name='fflush')
      import
      type(c_ptr), value :: file
    end function
    integer(c_int) function c_fileno(file) bind(c, name='fileno')
      import
      type(c_ptr), value :: file
    end function
    integer(c_int) function c_fclose(file) bind(c, name='fclose')
      import
      type(c_ptr), value :: file
    end function
  end interface

contains

  subroutine save_checkpoint(self, folder, step, writer)
    type(part), intent(in) :: self
    character(*), intent(in) :: folder
    integer(int64), intent(in) :: step
    integer, intent(in) :: writer
    character(size(self%field)*storage_size(self%field)/8) :: bytes
    bytes = transfer(self%field, bytes)
    call write_whole(trim(path(self, folder, step)), trim(draft(folder, writer)), &
                     bytes//digest_of(bytes))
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
    call write_whole(folder//'/complete', trim(draft(folder, writer)), trim(digits)//new_line('a'))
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

  ! Writes through C, since gfortran reports no error when a buffered write meets a full disk. The
  ! file is on the disk before it has its name, and its name is before anything refers to it.
  subroutine write_whole(path, draft, bytes)
    character(*), intent(in) :: path, draft, bytes
    type(c_ptr) :: file
    integer(c_int) :: ignored
    file = c_fopen(draft//c_null_char, 'w'//c_null_char)
    call require(c_associated(file))
    call require(c_fwrite(bytes, len(bytes, c_size_t), 1_c_size_t, file) == 1)
    call require(c_fflush(file) == 0)
    call require(c_fsync(c_fileno(file)) == 0)
    call require(c_fclose(file) == 0)
    call require(c_rename(draft//c_null_char, path//c_null_char) == 0)
    file = c_fopen(path(:index(path, '/', back=.true.))//c_null_char, 'r'//c_null_char)
    call require(c_associated(file))
    ignored = c_fsync(c_fileno(file))  ! some file systems can't sync a folder
    call require(c_fclose(file) == 0)
  contains
    subroutine require(done)
      logical, intent(in) :: done
      if (.not. done) call give_up('cannot write '//path//'; is the disk full?')
    end subroutine
  end subroutine

  ! The bytes as one number in base 256, modulo a prime.
  character(8) function digest_of(bytes)
    character(*), intent(in) :: bytes
    integer(int64) :: rest
    integer :: i
    rest = 1
    do i = 1, len(bytes)
      rest = mod(256*rest + ichar(bytes(i:i)), 9007199254740881_int64)
    end do
    digest_of = transfer(rest, digest_of)
  end function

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
