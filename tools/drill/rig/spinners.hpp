// A spinning thread on every core that we may use, for as long as this lives.
#pragma once

#include <thread>
#include <vector>

namespace pset::drill {

class Spinners {
 public:
  Spinners();

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace pset::drill
