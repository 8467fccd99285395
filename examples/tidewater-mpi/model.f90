! The science, which knows nothing of pset: three components, each with one field on a ring of
! cells. Every routine that communicates returns at MPI's first error, and the field is then void.
module model
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, real64
  use mpi_f08
  implicit none
  private
  public :: part, take_part, advance, digest, give_up

  ! The communicators. The first three are also the components.
  integer, parameter, public :: OCEAN = 1, ATMOSPHERE = 2, COUPLER = 3
  integer, parameter, public :: OCEAN_LINK = 4, ATMOSPHERE_LINK = 5, COUPLED = 6
  character(*), parameter, public :: comm_names(6) = [character(18) :: &
    'ocean', 'atmosphere', 'coupler', 'ocean:coupler', 'atmosphere:coupler', 'coupled']

  integer, parameter :: cells = 4096

  ! One rank's share of one component.
  type :: part
    type(MPI_Comm) :: comms(size(comm_names))
    integer :: component, rank, ranks, first, last
    real(real64), allocatable :: field(:)  ! first:last
  end type

contains

  ! This rank's part at step 0.
  function take_part(comms) result(self)
    type(MPI_Comm), intent(in) :: comms(:)
    type(part) :: self
    integer :: cell
    self%comms = comms
    self%component = findloc(comms(OCEAN:COUPLER)%MPI_VAL /= MPI_COMM_NULL%MPI_VAL, .true., dim=1)
    call MPI_Comm_rank(comms(self%component), self%rank)
    call MPI_Comm_size(comms(self%component), self%ranks)
    self%first = cells_before(self%rank, self%ranks) + 1
    self%last = cells_before(self%rank + 1, self%ranks)
    allocate (self%field(self%first:self%last))
    self%field(:) = [(sin(0.01_real64*cell*self%component), cell=self%first, self%last)]
  end function

  subroutine advance(self, ierr)
    type(part), intent(inout) :: self
    integer, intent(out) :: ierr
    real(real64) :: water(cells), air(cells), flux(cells)
    associate (i => self%first, j => self%last)
      select case (self%component)
      case (OCEAN)
        call couple(self, OCEAN_LINK, flux, ierr)
        if (ierr == MPI_SUCCESS) self%field(:) = self%field + 0.01_real64*flux(i:j)
      case (ATMOSPHERE)
        call couple(self, ATMOSPHERE_LINK, flux, ierr)
        if (ierr == MPI_SUCCESS) self%field(:) = self%field - 0.05_real64*flux(i:j)
      case (COUPLER)
        call couple(self, OCEAN_LINK, water, ierr)
        if (ierr == MPI_SUCCESS) call couple(self, ATMOSPHERE_LINK, air, ierr)
        if (ierr == MPI_SUCCESS) self%field(:) = air(i:j) - water(i:j)
      end select
    end associate
    if (ierr == MPI_SUCCESS) call diffuse(self, ierr)
  end subroutine

  ! A checksum of every bit of all three fields.
  subroutine digest(self, total, ierr)
    type(part), intent(in) :: self
    integer(int64), intent(out) :: total
    integer, intent(out) :: ierr
    integer(int64) :: own
    integer :: cell
    own = 0
    do cell = self%first, self%last
      own = ieor(own, ishftc(transfer(self%field(cell), own), mod(cell*self%component, 61)))
    end do
    call MPI_Allreduce(own, total, 1, MPI_INTEGER8, MPI_BXOR, self%comms(COUPLED), ierr)
  end subroutine

  ! Ends the job, for a mistake that no spare would mend.
  subroutine give_up(reason)
    character(*), intent(in) :: reason
    write (error_unit, '(a)') 'tidewater: '//reason
    call MPI_Abort(MPI_COMM_WORLD, 1)
  end subroutine

  ! Gives this part to the other side of an inter-communicator, and gets that side's whole field.
  subroutine couple(self, link, other, ierr)
    type(part), intent(in) :: self
    integer, intent(in) :: link
    real(real64), intent(out) :: other(cells)
    integer, intent(out) :: ierr
    integer, allocatable :: starts(:)
    integer :: peers, peer
    call MPI_Comm_remote_size(self%comms(link), peers)
    allocate (starts(0:peers), source=cells_before([(peer, peer=0, peers)], peers))
    call MPI_Allgatherv(self%field, size(self%field), MPI_REAL8, other, &
                        starts(1:) - starts(:peers - 1), starts, MPI_REAL8, self%comms(link), ierr)
  end subroutine

  subroutine diffuse(self, ierr)
    type(part), intent(inout) :: self
    integer, intent(out) :: ierr
    real(real64) :: west, east
    call shift(self, +1, self%field(self%last), west, ierr)
    if (ierr == MPI_SUCCESS) call shift(self, -1, self%field(self%first), east, ierr)
    if (ierr /= MPI_SUCCESS) return
    self%field(:) = self%field/2 + (eoshift(self%field, -1, west) + eoshift(self%field, 1, east))/4
  end subroutine

  subroutine shift(self, direction, sent, received, ierr)
    type(part), intent(in) :: self
    integer, intent(in) :: direction
    real(real64), intent(in) :: sent
    real(real64), intent(out) :: received
    integer, intent(out) :: ierr
    call MPI_Sendrecv(sent, 1, MPI_REAL8, modulo(self%rank + direction, self%ranks), 0, &
                      received, 1, MPI_REAL8, modulo(self%rank - direction, self%ranks), 0, &
                      self%comms(self%component), MPI_STATUS_IGNORE, ierr)
  end subroutine

  elemental integer function cells_before(rank, ranks)
    integer, intent(in) :: rank, ranks
    cells_before = cells*rank/ranks
  end function
end module
