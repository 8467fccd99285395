! pset_mpi.h for programs that use mpi_f08, in the habits of the pset module.
module pset_mpi_f08
  use mpi_f08, only: MPI_Comm, MPI_COMM_NULL
  use pset_glue
  implicit none
  private
  public :: pset_mpi, pset_mpi_init, pset_mpi_open, pset_mpi_rebuild, pset_mpi_close
  public :: pset_mpi_kept, pset_mpi_error_message

  type :: pset_mpi
    type(c_ptr) :: handle = c_null_ptr
  end type

  interface
    integer(c_int) function c_mpi_init() bind(c, name='pset_mpi_init')
      import
    end function
    integer(c_int) function c_mpi_open(process, whole, names, count, mpi) &
      bind(c, name='pset_mpi_open')
      import
      type(c_ptr), value :: process
      character(kind=c_char), intent(in) :: whole(*)
      type(c_ptr), intent(in) :: names(*)
      integer(c_size_t), value :: count
      type(c_ptr), intent(out) :: mpi
    end function
    integer(c_int) function c_mpi_rebuild(mpi, value, timeout_ms, comms, count, result) &
      bind(c, name='pset_mpi_rebuild_fortran')
      import
      type(c_ptr), value :: mpi
      integer(c_int64_t), value :: value, timeout_ms
      integer(c_int), intent(inout) :: comms(*)
      integer(c_size_t), value :: count
      type(c_result), intent(out) :: result
    end function
    integer(c_int64_t) function c_mpi_kept(mpi) bind(c, name='pset_mpi_kept')
      import
      type(c_ptr), value :: mpi
    end function
    subroutine c_mpi_close(mpi) bind(c, name='pset_mpi_close')
      import
      type(c_ptr), value :: mpi
    end subroutine
    pure type(c_ptr) function c_mpi_error_message() bind(c, name='pset_mpi_error_message')
      import
    end function
  end interface

contains

  subroutine pset_mpi_init(ierr)
    integer, intent(out), optional :: ierr
    call report(c_mpi_init(), ierr, c_mpi_error_message)
  end subroutine

  subroutine pset_mpi_open(mpi, process, whole, names, ierr)
    type(pset_mpi), intent(out) :: mpi
    type(pset_process), intent(in) :: process
    character(*), intent(in) :: whole, names(:)
    integer, intent(out), optional :: ierr
    character(len(names) + 1), target :: storage(size(names))
    call report(c_mpi_open(process%handle, to_c(whole), to_c_array(names, storage), &
                           size(names, kind=c_size_t), mpi%handle), ierr, c_mpi_error_message)
  end subroutine

  subroutine pset_mpi_rebuild(mpi, comms, set, value, least, view, meeting, job_status, &
                              timeout_ms, ierr)
    type(pset_mpi), intent(in) :: mpi
    type(MPI_Comm), intent(out) :: comms(:)
    type(pset_set), intent(out), optional :: set
    integer(int64), intent(in), optional :: value
    integer(int64), intent(out), optional :: least, meeting
    type(pset_view), intent(out), optional :: view
    integer, intent(in), optional :: timeout_ms
    integer, intent(out), optional :: job_status, ierr
    integer(c_int) :: status, handles(size(comms))
    type(c_result) :: result
    handles = MPI_COMM_NULL%MPI_VAL
    status = c_mpi_rebuild(mpi%handle, or_else(value, PSET_NO_VALUE), c_timeout(timeout_ms), &
                           handles, size(comms, kind=c_size_t), result)
    comms%MPI_VAL = handles
    call report(status, ierr, c_mpi_error_message)
    call deliver(status, result, ierr, view=view, set=set, least=least, meeting=meeting, &
                 job_status=job_status)
  end subroutine

  integer(int64) function pset_mpi_kept(mpi)
    type(pset_mpi), intent(in) :: mpi
    pset_mpi_kept = c_mpi_kept(mpi%handle)
  end function

  subroutine pset_mpi_close(mpi)
    type(pset_mpi), intent(inout) :: mpi
    call c_mpi_close(mpi%handle)
    mpi%handle = c_null_ptr
  end subroutine

  function pset_mpi_error_message() result(message)
    character(c_length(c_mpi_error_message())) :: message
    message = from_c(c_mpi_error_message())
  end function
end module
