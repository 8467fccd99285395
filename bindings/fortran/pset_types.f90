! The constants of pset.h, and its handles. As with MPI's handles, assignment makes no copy of the
! object, and each one that a call returns is freed once.
module pset_types
  use, intrinsic :: iso_c_binding, only: c_ptr, c_null_ptr
  use, intrinsic :: iso_fortran_env, only: int64
  implicit none
  private :: c_ptr, c_null_ptr, int64

  integer, parameter :: PSET_FOREVER = -1
  integer(int64), parameter :: PSET_NO_VALUE = huge(0_int64)
  integer, parameter :: PSET_VACANT = 0, PSET_ANY_SPARE = -1
  integer, parameter :: PSET_MAX_NAME = 41, PSET_MAX_CONTACT = 64

  enum, bind(c)
    enumerator :: PSET_OK = 0, PSET_PENDING, PSET_NO_QUORUM, PSET_UNKNOWN, PSET_CONFLICT
    enumerator :: PSET_SUPERSEDED, PSET_EVICTED, PSET_ENDED, PSET_NOT_FOUND, PSET_NOT_YET
    enumerator :: PSET_TIMED_OUT, PSET_UNREACHABLE, PSET_BAD_ARGUMENT, PSET_SYSTEM_ERROR
    enumerator :: PSET_UNDERCUT
  end enum
  enum, bind(c)
    enumerator :: PSET_ROLE_LAYOUT = 0, PSET_ROLE_SPARE, PSET_ROLE_OBSERVER
  end enum
  enum, bind(c)
    enumerator :: PSET_STATE_UNCHANGED = 0, PSET_STATE_CHANGED, PSET_STATE_EVICTED
    enumerator :: PSET_STATE_OUT_OF_TOUCH
  end enum
  enum, bind(c)
    enumerator :: PSET_REPAIR_REPLACE = 0, PSET_REPAIR_SHRINK, PSET_REPAIR_REPLACE_LAUNCH
  end enum
  enum, bind(c)
    enumerator :: PSET_IN_MEMORY = 0, PSET_ON_DISK
  end enum
  enum, bind(c)
    enumerator :: PSET_UNION = 0, PSET_INTERSECTION, PSET_DIFFERENCE
  end enum

  ! `handle` is the C pointer, for programs that mix the two languages.
  type :: pset_process
    type(c_ptr) :: handle = c_null_ptr
  end type
  type :: pset_view
    type(c_ptr) :: handle = c_null_ptr
  end type
  type :: pset_set
    type(c_ptr) :: handle = c_null_ptr
  end type
  type :: pset_change
    type(c_ptr) :: handle = c_null_ptr
  end type
  type :: pset_request
    type(c_ptr) :: handle = c_null_ptr
  end type
end module
