! A periodic grid, split into tiles over a Cartesian communicator.
module grid
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi
  implicit none
  private
  public :: tile, make_tile, take, whole, diffuse

  integer, parameter, public :: nx = 96, ny = 48

  type :: tile
    integer :: comm, rank
    integer :: first(2), last(2)
    real(real64), allocatable :: cells(:, :)  ! with a halo of one cell
  end type

contains

  function make_tile(comm) result(self)
    integer, intent(in) :: comm
    type(tile) :: self
    integer :: ranks, dims(2), place(2), ierr
    call MPI_Comm_size(comm, ranks, ierr)
    dims = 0
    call MPI_Dims_create(ranks, 2, dims, ierr)
    call MPI_Cart_create(comm, 2, dims, [.true., .true.], .false., self%comm, ierr)
    call MPI_Comm_rank(self%comm, self%rank, ierr)
    call MPI_Cart_coords(self%comm, self%rank, 2, place, ierr)
    self%first = [nx, ny]*place/dims + 1
    self%last = [nx, ny]*(place + 1)/dims
    allocate (self%cells(self%first(1) - 1:self%last(1) + 1, self%first(2) - 1:self%last(2) + 1))
    self%cells = 0
  end function

  ! Fills the tile from a whole field.
  subroutine take(self, field)
    type(tile), intent(inout) :: self
    real(real64), intent(in) :: field(nx, ny)
    associate (a => self%first, b => self%last)
      self%cells(a(1):b(1), a(2):b(2)) = field(a(1):b(1), a(2):b(2))
    end associate
  end subroutine

  ! All tiles together. Each cell has one summand that is not zero, so the sum is exact.
  function whole(self) result(field)
    type(tile), intent(in) :: self
    real(real64) :: field(nx, ny), own(nx, ny)
    integer :: ierr
    own = 0
    associate (a => self%first, b => self%last)
      own(a(1):b(1), a(2):b(2)) = self%cells(a(1):b(1), a(2):b(2))
    end associate
    call MPI_Allreduce(own, field, nx*ny, MPI_DOUBLE_PRECISION, MPI_SUM, self%comm, ierr)
  end function

  subroutine diffuse(self, rate)
    type(tile), intent(inout) :: self
    real(real64), intent(in) :: rate
    associate (c => self%cells, i => self%first(1), m => self%last(1), &
               j => self%first(2), n => self%last(2))
      c(i - 1, j:n) = shifted(self, 0, +1, c(m, j:n))
      c(m + 1, j:n) = shifted(self, 0, -1, c(i, j:n))
      c(i:m, j - 1) = shifted(self, 1, +1, c(i:m, n))
      c(i:m, n + 1) = shifted(self, 1, -1, c(i:m, j))
      c(i:m, j:n) = (1 - 4*rate)*c(i:m, j:n) + rate*( &
        (c(i - 1:m - 1, j:n) + c(i + 1:m + 1, j:n)) + (c(i:m, j - 1:n - 1) + c(i:m, j + 1:n + 1)))
    end associate
  end subroutine

  ! Passes an edge to one neighbour, and returns that of the opposite one.
  function shifted(self, axis, direction, edge) result(halo)
    type(tile), intent(in) :: self
    integer, intent(in) :: axis, direction
    real(real64), intent(in) :: edge(:)
    real(real64) :: halo(size(edge))
    integer :: source, target, ierr
    call MPI_Cart_shift(self%comm, axis, direction, source, target, ierr)
    halo = edge
    call MPI_Sendrecv_replace(halo, size(halo), MPI_DOUBLE_PRECISION, target, 0, source, 0, &
                              self%comm, MPI_STATUS_IGNORE, ierr)
  end function
end module
