# A killed launcher's ranks found no files in `$PSET_KEEP`

The path led through a descriptor of the launcher, which its ranks outlive for a moment. A rank that looked in that moment could begin from nothing, and write over its output.
The path now leads through the warden, which kills the ranks before it exits. The test is `test_a_rank_has_its_files_until_it_dies_with_its_launcher`.
