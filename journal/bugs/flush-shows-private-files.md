# A flush showed private restart files to all users

- **Found by** a model tester.
- **How it showed.** A file of mode 0600 went into a tar file of mode 0644, in folders of mode 0755.
- **Cause.** Only the umask decided.
- **Fix.** A new `DIR/WORLD` has mode 0700. A tar file is no more readable than its most private member, which also guards folders that are there already.
- **Cost.** Colleagues can read a new folder only after `chmod g+rx DIR/WORLD`.
- **Test.** `tests/cases/operator/flush-shows-private-files-to-all` and `test_a_tar_file_is_as_private_as_its_most_private_member`.
