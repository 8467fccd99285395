! Restart files: one for each component and step, and `latest`, which names the last complete step.
! Each is written under a name of the writer's own and then renamed, so none is ever seen half made.
module restarts
  use, intrinsic :: iso_c_binding, only: c_char, c_int, c_null_char
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi
  use grid, only: nx, ny
  implicit none
  private
  public :: write_field, read_field, write_latest, read_latest

  interface
    integer(c_int) function c_rename(old, new) bind(c, name='rename')
      import
      character(kind=c_char), intent(in) :: old(*), new(*)
    end function
    integer(c_int) function c_getpid() bind(c, name='getpid')
      import
    end function
  end interface

contains

  subroutine write_field(prefix, step, field)
    character(*), intent(in) :: prefix
    integer, intent(in) :: step
    real(real64), intent(in) :: field(nx, ny)
    integer :: unit
    open (newunit=unit, file=draft_of(numbered(prefix, step)), access='stream', status='replace')
    write (unit) field
    call finish(unit, numbered(prefix, step))
  end subroutine

  function read_field(prefix, step) result(field)
    character(*), intent(in) :: prefix
    integer, intent(in) :: step
    real(real64) :: field(nx, ny)
    integer :: unit
    open (newunit=unit, file=numbered(prefix, step), access='stream', status='old', action='read')
    read (unit) field
    close (unit)
  end function

  subroutine write_latest(folder, step)
    character(*), intent(in) :: folder
    integer, intent(in) :: step
    integer :: unit
    open (newunit=unit, file=draft_of(folder//'/latest'), status='replace')
    write (unit, '(i0)') step
    call finish(unit, folder//'/latest')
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

  subroutine finish(unit, path)
    integer, intent(in) :: unit
    character(*), intent(in) :: path
    close (unit)
    if (c_rename(draft_of(path)//c_null_char, path//c_null_char) /= 0) then
      error stop 'coupled: cannot rename a restart file'
    end if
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
