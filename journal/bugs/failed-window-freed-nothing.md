# A new version crashed ranks that were making a shared window

- **Found by** a model tester.
- **Showed.** A sound rank died in `MPI_Win_allocate_shared` at a `pset restart`.
- **Cause.** Open MPI frees the window's communicator though it could not make it. And if another rank has removed the window's memory, it frees the window and calls that a success.
- **Fix.** The stand-in for that free passes over a null one, and a window without its memory is an error.
- **Test.** `test_a_new_version_in_the_making_of_a_shared_window_is_an_error`, which was seen to fail for the second cause.
- **Cost.** None.
