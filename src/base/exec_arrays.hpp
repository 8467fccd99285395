// The argument and environment arrays that exec and posix_spawn take.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

namespace pset {

// Ends in a null pointer, and is valid as long as `texts` is.
inline std::vector<char*> pointers_to(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// `settings`, each NAME=VALUE, and then every variable of ours that they don't set.
inline std::vector<std::string> with_our_environment(std::vector<std::string> settings) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "=") + 1);
    if (std::ranges::none_of(settings, [&](const auto& own) { return own.starts_with(name); })) {
      settings.emplace_back(*entry);
    }
  }
  return settings;
}

}  // namespace pset
