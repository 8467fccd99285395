! Edits to publish as one epoch. `version` is the version that the set must have.
module pset_changes
  use pset_glue
  implicit none
  private
  public :: pset_change_new, pset_change_free, pset_change_create, pset_change_combine
  public :: pset_change_delete, pset_change_add, pset_change_remove, pset_change_replace

contains

  subroutine pset_change_new(change, ierr)
    type(pset_change), intent(out) :: change
    integer, intent(out), optional :: ierr
    change%handle = c_change_new()
    call report(merge(PSET_OK, PSET_SYSTEM_ERROR, c_associated(change%handle)), ierr)
  end subroutine

  subroutine pset_change_free(change)
    type(pset_change), intent(inout) :: change
    if (c_associated(change%handle)) call c_change_free(change%handle)
    change%handle = c_null_ptr
  end subroutine

  subroutine pset_change_create(change, name, members, repair, ierr)
    type(pset_change), intent(in) :: change
    character(*), intent(in) :: name
    integer, intent(in) :: members(:)
    integer, intent(in), optional :: repair
    integer, intent(out), optional :: ierr
    integer(c_int) :: policy
    policy = PSET_REPAIR_REPLACE
    if (present(repair)) policy = repair
    call report(c_change_create(change%handle, to_c(name), members, size(members, kind=c_size_t), &
                                policy), ierr)
  end subroutine

  subroutine pset_change_combine(change, name, how, parents, versions, ierr)
    type(pset_change), intent(in) :: change
    character(*), intent(in) :: name, parents(:)
    integer, intent(in) :: how
    integer(int64), intent(in) :: versions(size(parents))
    integer, intent(out), optional :: ierr
    character(len(parents) + 1), target :: storage(size(parents))
    call report(c_change_combine(change%handle, to_c(name), how, to_c_array(parents, storage), &
                                 versions, size(parents, kind=c_size_t)), ierr)
  end subroutine

  subroutine pset_change_delete(change, name, version, ierr)
    type(pset_change), intent(in) :: change
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    integer, intent(out), optional :: ierr
    call report(c_change_delete(change%handle, to_c(name), version), ierr)
  end subroutine

  subroutine pset_change_add(change, name, version, members, ierr)
    type(pset_change), intent(in) :: change
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    integer, intent(in) :: members(:)
    integer, intent(out), optional :: ierr
    call report(c_change_add(change%handle, to_c(name), version, members, &
                             size(members, kind=c_size_t)), ierr)
  end subroutine

  subroutine pset_change_remove(change, name, version, members, ierr)
    type(pset_change), intent(in) :: change
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    integer, intent(in) :: members(:)
    integer, intent(out), optional :: ierr
    call report(c_change_remove(change%handle, to_c(name), version, members, &
                                size(members, kind=c_size_t)), ierr)
  end subroutine

  subroutine pset_change_replace(change, name, version, rank, member, ierr)
    type(pset_change), intent(in) :: change
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    integer, intent(in) :: rank, member
    integer, intent(out), optional :: ierr
    call report(c_change_replace(change%handle, to_c(name), version, rank, member), ierr)
  end subroutine
end module
