! Restart files: one for each component and step, and `latest`, which names the last complete step.
! Each is written under a name of the writer's own and then renamed, so none is ever seen half made.
! A field is followed by its digest.
include '../whole_files.f90'

module restarts
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: error_unit, real64
  use mpi
  use grid, only: nx, ny
  use whole_files
  implicit none
  private
  public :: write_field, read_field, write_latest, read_latest

  integer, parameter :: field_bytes = nx*ny*storage_size(1.0_real64)/8

  interface
    integer(c_int) function c_getpid() bind(c, name='getpid')
      import
    end function
  end interface

contains

  subroutine write_field(prefix, step, field)
    character(*), intent(in) :: prefix
    integer, intent(in) :: step
    real(real64), intent(in) :: field(nx, ny)
    character(field_bytes) :: bytes
    bytes = transfer(field, bytes)
    call store(numbered(prefix, step), bytes//digest_of(bytes))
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
    call store(folder//'/latest', trim(digits)//new_line('a'))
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

  subroutine store(path, bytes)
    character(*), intent(in) :: path, bytes
    if (write_whole(path, draft_of(path), bytes)) return
    call fail('cannot write '//path//'; is the disk full?')
  end subroutine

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
