// The part of MPI Sessions that must also reach a program which passes our MPI functions by.
#pragma once

namespace pset::mend {

// Call it for each PMIx_Init.
void note_pmix_init(const void* caller);

// Call it before PMIx_Finalize. If Open MPI is ending its last session, and the rank has yet to
// wait for the others, it does so now.
void await_other_sessions(const void* caller);

}  // namespace pset::mend
