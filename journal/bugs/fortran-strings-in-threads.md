# Fortran gave threads wrong names and contacts

- **Found by** a model tester of the connectors. Under OpenMP, 202 of 4,000,000 answers were cut short or ran on.
- **Cause.** gfortran keeps the length of a deferred-length result in a static variable of the caller.
- **Fix.** Every string function has a computed length. That also takes the variable out of programs that call them.
- **Test.** `test_fortran_strings_need_no_variable_that_threads_share`.
- **Cost.** One more `strlen` a call. Programs must be compiled again.
