// What a program that is built with a sanitizer needs from us.
#include "inject/common/report.hpp"

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] void __lsan_do_leak_check();

// AddressSanitizer refuses to start behind a preloaded library, unless it has this option. pset
// also puts the option into $ASAN_OPTIONS, for a program that has a function of this name itself.
// But a wrapper may overwrite that variable.
PSET_EXPORTED const char* __asan_default_options() { return "verify_asan_link_order=0"; }
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace pset::mend {
namespace {

// The search for leaks runs in a child, which is reaped by a raw system call.
[[gnu::constructor]] void tell_of_leak_check() {
  if (__lsan_do_leak_check != nullptr) tell(Report::Kind::kReapsHelper);
}

}  // namespace
}  // namespace pset::mend
