#include "directory/holders.hpp"

namespace pset {

IdSet holders_of(const Members& list) {
  IdSet holders;
  list.tree().for_each_leaf([&](std::span<const Run> runs, uint32_t /*first_rank*/) {
    for (const Run& run : runs) holders.insert_run(run);
  });
  return holders;
}

}  // namespace pset
