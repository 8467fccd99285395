// Damages a file.
#pragma once

#include <string>

#include "fuzz/dice.hpp"

namespace pset {

// Cuts bytes out, and puts in new ones or others from the file.
inline std::string spoil(std::string file, Dice& dice) {
  const auto place = [&] { return (dice.roll() << 8 | dice.roll()) % (file.size() + 1); };
  for (int edits = 0; edits < 8 && !dice.spent(); ++edits) {
    const size_t at = place();
    const size_t removed = dice.roll();
    const size_t source = place();
    const size_t added = dice.roll();
    file.replace(at, removed,
                 source == 0 ? std::string(dice.take(added)) : file.substr(source, added));
  }
  return file;
}

}  // namespace pset
