# Host and address files were misread in silence

- **Found by** a model tester.
- **How it showed.** Quotes, semicolons and a second byte order mark became parts of names. `--addresses` ignored lines in another case, and the second of two that disagreed.
- **Cause.** Names were taken and compared as bytes.
- **Fix.** Such names and lines are refused. Case does not count, and a host's domain may be left out in the file. A file that fits no host is reported.
- **Cost.** None.
- **Test.** `test_what_a_spreadsheet_adds_is_no_part_of_a_name` and `test_no_line_of_addresses_is_passed_over_in_silence`, seen to fail.
