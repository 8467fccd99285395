! For test_mpi_endings.py, with `use mpi_f08` if F08 is set. Each call that completes requests gets
! one that has succeeded and one that has failed, and must tell of both.
program handles
#ifdef F08
  use mpi_f08
#define HANDLE(kind) type(kind)
#define STATUSES type(MPI_Status) :: statuses(2)
#define STATUS(i) statuses(i)
#define FIELD(name, i) statuses(i)%name
#else
  use mpi
#define HANDLE(kind) integer
#define STATUSES integer :: statuses(MPI_STATUS_SIZE, 2)
#define STATUS(i) statuses(:, i)
#define FIELD(name, i) statuses(name, i)
#endif
  use pset
  use pset_mpi_f08, only: pset_mpi_init
  implicit none
  character(8), parameter :: calls(*) = [character(8) :: 'wait', 'test', 'waitany', 'testany', &
                                         'waitall', 'testall', 'waitsome', 'testsome']
  type(pset_process) :: me
  integer :: turn

  call pset_mpi_init()
  call pset_attach(me)
  do turn = 1, size(calls)
    call play(calls(turn))
  end do
  print '(a)', 'done'
  flush (6)
  call pset_leave(me)

contains

  subroutine play(how)
    character(*), intent(in) :: how
    HANDLE(MPI_Comm) :: comm
    HANDLE(MPI_Request) :: requests(2)
    STATUSES
    integer, asynchronous :: got(2)
    integer :: errors(2), which(2), count, i, e
    logical :: done

    call MPI_Comm_dup(MPI_COMM_SELF, comm, e)
    do i = 1, 2  ! the second message is too long
      call MPI_Irecv(got(i), 1, MPI_INTEGER, 0, i, comm, requests(i), e)
      call MPI_Ssend([7, 7], i, MPI_INTEGER, 0, i, comm, e)
      FIELD(MPI_TAG, i) = 0
    end do
    which = [1, 2]
    count = 2
    done = how(1:4) == 'wait' .or. how == 'testsome'
    do i = 1, 2
      if (how == 'wait') call MPI_Wait(requests(i), STATUS(i), errors(i))
      if (how == 'test') call MPI_Test(requests(i), done, STATUS(i), errors(i))
      if (how == 'waitany') call MPI_Waitany(2, requests, which(i), STATUS(i), errors(i))
      if (how == 'testany') call MPI_Testany(2, requests, which(i), done, STATUS(i), errors(i))
    end do
    if (how == 'waitall') call MPI_Waitall(2, requests, statuses, e)
    if (how == 'testall') call MPI_Testall(2, requests, done, statuses, e)
    if (how == 'waitsome') call MPI_Waitsome(2, requests, count, which, statuses, e)
    if (how == 'testsome') call MPI_Testsome(2, requests, count, which, statuses, e)
    if (e == MPI_ERR_IN_STATUS) errors = [FIELD(MPI_ERROR, 1), FIELD(MPI_ERROR, 2)]
    do i = 1, 2
      if (requests(i) == MPI_REQUEST_NULL .and. FIELD(MPI_TAG, i) == i .and. which(i) == i .and. &
          count == 2 .and. done .and. (errors(i) == MPI_SUCCESS .eqv. i == 1)) cycle
      print *, 'WRONG: ', how, i, errors, which, FIELD(MPI_TAG, i)
    end do
    flush (6)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, e)
    call MPI_Waitany(2, requests, i, MPI_STATUS_IGNORE, e)
    if (i /= MPI_UNDEFINED) print '(2a)', 'WRONG: a request is left after ', how
  end subroutine
end program
