! Each set makes its communicator. With -DF08 it uses mpi_f08, and otherwise the older binding.
program sessions
#ifdef F08
  use mpi_f08
  implicit none
  type(MPI_Session) :: session
  type(MPI_Group) :: group
  type(MPI_Comm) :: comm
#else
  implicit none
  include 'mpif.h'
  integer :: session, group, comm
#endif
  character(17) :: name, names(3) = ['pset://ocean     ', 'pset://atmosphere', 'pset://coupled   ']
  integer :: ierr, i, rank, total

  call MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, session, ierr)
  do i = 1, size(names)
    name = names(i)
    call MPI_Group_from_session_pset(session, trim(name), group, ierr)
    call MPI_Group_rank(group, rank, ierr)
    if (rank /= MPI_UNDEFINED) then
      call MPI_Comm_create_from_group(group, trim(name), MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &
                                      comm, ierr)
      call MPI_Allreduce(1, total, 1, MPI_INTEGER, MPI_SUM, comm, ierr)
      if (rank == 0) print '(2a,i0)', trim(name), ' has ', total
      call MPI_Comm_free(comm, ierr)
    end if
    call MPI_Group_free(group, ierr)
  end do
  call MPI_Session_finalize(session, ierr)
end program
