! Files that appear whole or not at all, and digests. Both Fortran models include this.
module whole_files
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int64
  implicit none
  private
  public :: write_whole, digest_of

  ! One interface each: gfortran 12 passes a `value` wrongly through one that several names share.
  interface
    integer(c_int) function c_rename(old, new) bind(c, name='rename')
      import
      character(kind=c_char), intent(in) :: old(*), new(*)
    end function
    type(c_ptr) function c_fopen(path, mode) bind(c, name='fopen')
      import
      character(kind=c_char), intent(in) :: path(*), mode(*)
    end function
    integer(c_size_t) function c_fwrite(bytes, size, count, file) bind(c, name='fwrite')
      import
      character(kind=c_char), intent(in) :: bytes(*)
      integer(c_size_t), value :: size, count
      type(c_ptr), value :: file
    end function
    integer(c_int) function c_fsync(descriptor) bind(c, name='fsync')
      import
      integer(c_int), value :: descriptor
    end function
    integer(c_int) function c_fflush(file) bind(c, name='fflush')
      import
      type(c_ptr), value :: file
    end function
    integer(c_int) function c_fileno(file) bind(c, name='fileno')
      import
      type(c_ptr), value :: file
    end function
    integer(c_int) function c_fclose(file) bind(c, name='fclose')
      import
      type(c_ptr), value :: file
    end function
  end interface

contains

  ! Writes through C, since gfortran reports no error when a buffered write meets a full disk. The
  ! file is on the disk before it has its name, and its name is before anything refers to it. After
  ! a failure the program should stop.
  logical function write_whole(path, draft, bytes) result(done)
    character(*), intent(in) :: path, draft, bytes
    type(c_ptr) :: file
    integer(c_int) :: ignored
    file = c_fopen(draft//c_null_char, 'w'//c_null_char)
    done = c_associated(file)
    if (done) done = c_fwrite(bytes, len(bytes, c_size_t), 1_c_size_t, file) == 1
    if (done) done = c_fflush(file) == 0
    if (done) done = c_fsync(c_fileno(file)) == 0
    if (done) done = c_fclose(file) == 0
    if (done) done = c_rename(draft//c_null_char, path//c_null_char) == 0
    if (.not. done) return
    file = c_fopen(path(:index(path, '/', back=.true.))//c_null_char, 'r'//c_null_char)
    done = c_associated(file)
    if (done) ignored = c_fsync(c_fileno(file))  ! some file systems can't sync a folder
    if (done) done = c_fclose(file) == 0
  end function

  ! The bytes as one number in base 256, modulo a prime.
  character(8) function digest_of(bytes)
    character(*), intent(in) :: bytes
    integer(int64) :: rest
    integer :: i
    rest = 1
    do i = 1, len(bytes)
      rest = mod(256*rest + ichar(bytes(i:i)), 9007199254740881_int64)
    end do
    digest_of = transfer(rest, digest_of)
  end function
end module
