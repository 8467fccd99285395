! Reads of the views and sets in hand. Ranks count from 0, as MPI's do; a view's sets count from 1.
module pset_views
  use pset_glue
  implicit none
  private
  public :: pset_view_free, pset_view_epoch, pset_view_count, pset_view_name, pset_view_version
  public :: pset_view_set, pset_view_sets_of
  public :: pset_set_free, pset_set_name, pset_set_version, pset_set_epoch, pset_set_size
  public :: pset_set_vacancies, pset_set_is_history, pset_set_rank, pset_set_member
  public :: pset_set_members, pset_set_translate, pset_set_diff, pset_set_stamp
  public :: pset_set_meetings, pset_set_committed

contains

  subroutine pset_view_free(view)
    type(pset_view), intent(inout) :: view
    if (c_associated(view%handle)) call c_view_free(view%handle)
    view%handle = c_null_ptr
  end subroutine

  pure integer(int64) function pset_view_epoch(view)
    type(pset_view), intent(in) :: view
    pset_view_epoch = c_view_epoch(view%handle)
  end function

  pure integer function pset_view_count(view)
    type(pset_view), intent(in) :: view
    pset_view_count = int(c_view_count(view%handle))
  end function

  ! Empty if `index` is out of range.
  function pset_view_name(view, index) result(name)
    type(pset_view), intent(in) :: view
    integer, intent(in) :: index
    character(c_length(c_view_name(view%handle, int(index - 1, c_size_t)))) :: name
    name = from_c(c_view_name(view%handle, int(index - 1, c_size_t)))
  end function

  pure integer(int64) function pset_view_version(view, name)
    type(pset_view), intent(in) :: view
    character(*), intent(in) :: name
    pset_view_version = c_view_version(view%handle, to_c(name))
  end function

  subroutine pset_view_set(view, name, set, ierr)
    type(pset_view), intent(in) :: view
    character(*), intent(in) :: name
    type(pset_set), intent(out) :: set
    integer, intent(out), optional :: ierr
    call report(c_view_set(view%handle, to_c(name), set%handle), ierr)
  end subroutine

  ! The names of the sets that hold `member`.
  function pset_view_sets_of(view, member) result(names)
    type(pset_view), intent(in) :: view
    integer, intent(in) :: member
    character(PSET_MAX_NAME), allocatable :: names(:)
    integer(c_size_t) :: indexes(pset_view_count(view))
    integer :: i
    allocate (names(c_view_sets_of(view%handle, member, indexes, size(indexes, kind=c_size_t))))
    do i = 1, size(names)
      names(i) = from_c(c_view_name(view%handle, indexes(i)))
    end do
  end function

  subroutine pset_set_free(set)
    type(pset_set), intent(inout) :: set
    if (c_associated(set%handle)) call c_set_free(set%handle)
    set%handle = c_null_ptr
  end subroutine

  function pset_set_name(set) result(name)
    type(pset_set), intent(in) :: set
    character(c_length(c_set_name(set%handle))) :: name
    name = from_c(c_set_name(set%handle))
  end function

  pure integer(int64) function pset_set_version(set)
    type(pset_set), intent(in) :: set
    pset_set_version = c_set_version(set%handle)
  end function

  pure integer(int64) function pset_set_epoch(set)
    type(pset_set), intent(in) :: set
    pset_set_epoch = c_set_epoch(set%handle)
  end function

  pure integer(int64) function pset_set_stamp(set)
    type(pset_set), intent(in) :: set
    pset_set_stamp = c_set_stamp(set%handle)
  end function

  pure integer function pset_set_size(set)
    type(pset_set), intent(in) :: set
    pset_set_size = c_set_size(set%handle)
  end function

  pure integer function pset_set_vacancies(set)
    type(pset_set), intent(in) :: set
    pset_set_vacancies = c_set_vacancies(set%handle)
  end function

  pure logical function pset_set_is_history(set)
    type(pset_set), intent(in) :: set
    pset_set_is_history = c_set_is_history(set%handle) /= 0
  end function

  elemental integer function pset_set_rank(set, member)
    type(pset_set), intent(in) :: set
    integer, intent(in) :: member
    pset_set_rank = int(c_set_rank(set%handle, member))
  end function

  elemental integer function pset_set_member(set, rank)
    type(pset_set), intent(in) :: set
    integer, intent(in) :: rank
    pset_set_member = c_set_member(set%handle, rank)
  end function

  elemental integer function pset_set_translate(from, rank, to)
    type(pset_set), intent(in) :: from, to
    integer, intent(in) :: rank
    pset_set_translate = int(c_set_translate(from%handle, rank, to%handle))
  end function

  function pset_set_members(set) result(members)
    type(pset_set), intent(in) :: set
    integer, allocatable :: members(:)
    integer(c_size_t) :: count
    allocate (members(pset_set_size(set)))
    count = c_set_members(set%handle, members, size(members, kind=c_size_t))
  end function

  ! The ranks of `to` whose holder differs in `from`.
  function pset_set_diff(from, to) result(ranks)
    type(pset_set), intent(in) :: from, to
    integer, allocatable :: ranks(:)
    integer(c_size_t) :: count
    allocate (ranks(pset_set_size(to)))
    count = c_set_diff(from%handle, to%handle, ranks, size(ranks, kind=c_size_t))
    ranks = ranks(:count)
  end function

  pure integer(int64) function pset_set_meetings(set)
    type(pset_set), intent(in) :: set
    pset_set_meetings = c_set_meetings(set%handle)
  end function

  pure integer(int64) function pset_set_committed(set)
    type(pset_set), intent(in) :: set
    pset_set_committed = c_set_committed(set%handle)
  end function
end module
