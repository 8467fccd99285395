#include "base/result.hpp"

#include <stdexcept>

namespace pset {

void broken_invariant(const char* condition, const char* file, int line) {
  throw std::logic_error(fmt::format("{}:{}: broken invariant: {}", file, line, condition));
}

}  // namespace pset
