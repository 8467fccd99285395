# More copies lost all checkpoints

- **Found by** a review, and shown by a model tester.
- **Showed.** An ensemble was resumed with 101 copies. All names gained a digit, so finished members ran again and the others started from nothing.
- **Cause.** Worlds and their folders were matched only by name.
- **Fix.** `--after` refuses a copy that the earlier run had under another name. A copy with a new folder refuses to start beside a used one of its number. Names could not be made stable, since jobs of over 100 copies have folders already.
- **Cost.** Such an ensemble must declare its further copies as another `[[world]]`.
- **Test.** `tests/cases/known/more-copies-lose-all-checkpoints`, and `test_a_copy_whose_folder_has_more_digits_is_refused`.
