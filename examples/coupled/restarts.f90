! Restart files: one for each component and step, and `latest`, which names the last complete step.
! Each is written under a name of the writer's own and then renamed, so none is ever seen half made.
! A field is followed by its digest.
module restarts
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, real64
  use mpi
  use grid, only: nx, ny
  implicit none
  private
  public :: write_field, read_field, write_latest, read_latest

  integer, parameter :: field_bytes = nx*ny*storage_size(1.0_real64)/8

  interface
    integer(c_int) function c_rename(old, new) bind(c, name='rename')
      import
      character(kind=c_char), intent(in) :: old(*), new(*)
    end function
    integer(c_int) function c_getpid() bind(c, name='getpid')
      import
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

  subroutine write_field(prefix, step, field)
    character(*), intent(in) :: prefix
    integer, intent(in) :: step
    real(real64), intent(in) :: field(nx, ny)
    character(field_bytes) :: bytes
    bytes = transfer(field, bytes)
    call write_whole(numbered(prefix, step), draft_of(numbered(prefix, step)), &
                     bytes//digest_of(bytes))
  end subroutine

  ! Files of pset 0.3 and before have no digest.
  function read_field(prefix, step) result(field)
    character(*), intent(in) :: prefix
    integer, intent(in) :: step
    real(real64) :: field(nx, ny)
    character(field_bytes) :: bytes
    character(8) :: noted
    integer :: unit, length
    open (newunit=unit, file=numbered(prefix, step), access='stream', status='old', action='read')
    inquire (unit, size=length)
    read (unit) field
    if (length > field_bytes) then
      read (unit) noted
      bytes = transfer(field, bytes)
      if (noted /= digest_of(bytes)) call fail(numbered(prefix, step)//' is damaged')
    end if
    close (unit)
  end function

  subroutine write_latest(folder, step)
    character(*), intent(in) :: folder
    integer, intent(in) :: step
    character(12) :: digits
    write (digits, '(i0)') step
    call write_whole(folder//'/latest', draft_of(folder//'/latest'), trim(digits)//new_line('a'))
  end subroutine

  ! 0 if there is none.
  integer function read_latest(folder) result(step)
    character(*), intent(in) :: folder
    integer :: unit
    logical :: found
    step = 0
    inquire (file=folder//'/latest', exist=found)
    if (.not. found) return
    open (newunit=unit, file=folder//'/latest', status='old', action='read')
    read (unit, *) step
    close (unit)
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
      if (.not. done) call fail('cannot write '//path//'; is the disk full?')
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

  subroutine fail(why)
    character(*), intent(in) :: why
    write (error_unit, '(2a)') 'coupled: ', why
    error stop 1
  end subroutine

  function draft_of(path) result(draft)
    character(*), intent(in) :: path
    character(:), allocatable :: draft
    character(MPI_MAX_PROCESSOR_NAME) :: host
    integer :: length, ierr
    call MPI_Get_processor_name(host, length, ierr)
    draft = numbered(path//'.'//host(:length), c_getpid())
  end function

  function numbered(prefix, number) result(path)
    character(*), intent(in) :: prefix
    integer, intent(in) :: number
    character(:), allocatable :: path
    character(12) :: digits
    write (digits, '(i0)') number
    path = prefix//'.'//trim(digits)
  end function
end module
