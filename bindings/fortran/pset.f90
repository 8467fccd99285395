! pset for Fortran 2008. Names and meanings are those of pset.h, with these differences:
!
! - What a call returns comes in optional arguments; what is not asked for is freed.
! - Without timeout_ms a call has no deadline. Without ierr a failure stops the program.
! - Trailing blanks in strings are ignored.
! - Members and ranks are default integers. Versions, epochs, values and stamps are int64.
module pset
  use pset_types
  use pset_calls
  use pset_requests
  use pset_changes
  use pset_views
  implicit none
end module
