# An attach missed a directory behind a symbolic link

- **Found by** a model tester.
- **Showed as** an attach that waited for ever.
- **Cause.** The library took `link/..` out of the path.
- **Fix.** A path with `..` stays as it is.
- **Cost.** None.
- **Tests.** `test_the_directory_may_be_beside_a_links_target`.
