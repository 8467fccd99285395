// Checks on a Result.
#pragma once

#include <gmock/gmock.h>

#include <stdexcept>

#include "base/result.hpp"

namespace pset {

// The value; a failure fails the test, with its message.
template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <class T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

}  // namespace pset

#define EXPECT_ERROR(result, text) EXPECT_THAT(::pset::error_of(result), ::testing::HasSubstr(text))
