// What the committed entries add up to, as a snapshot has it.
#pragma once

#include "directory/directory.hpp"

namespace pset {

struct AppliedState {
  Directory directory;
  // The live processes' records as they attached, since a directory keeps neither requests nor
  // contacts.
  Attachments live;

  [[nodiscard]] bool valid() const;
  PSET_ALL_FIELDS(directory, live)
};

// Applies the encoded batch of the committed entry at `index`, and returns it. The directory is of
// no further use after an error.
[[nodiscard]] Result<Batch> apply_entry(Directory& directory, Index index, Duration time,
                                        std::string_view bytes);

}  // namespace pset
