// The climate: heat spreads in an ocean and an atmosphere, and a coupler moves it between them.
#pragma once

#include <array>

#include "checkpoints.hpp"
#include "component.hpp"

namespace tidewater {

// This process's share of the model. The fields at a step depend on nothing but the step: not on
// the number of ranks, and not on who holds them.
class Model {
 public:
  // Starts at step 0.
  Model(const pset::Result& meeting, uint32_t process, Communicator& communicator);

  // Goes from `step` to the next.
  void advance(int64_t step);
  // Of all three fields, bit for bit. Returns only after all processes have called it.
  uint64_t checksum();

  void save(const Checkpoints& checkpoints, int64_t step) const;
  void load(const Checkpoints& checkpoints, int64_t step);

 private:
  struct Fluid {
    double diffusion;   // of the difference to each neighbour, per step
    double relaxation;  // towards the temperature that the sun would give
    double uptake;      // of the flux from sea to air
  };

  std::vector<double> couple();
  void flow(Component& component, const Fluid& fluid, std::span<const double> flux, int64_t step);

  Component& ocean() { return components_[0]; }       // temperature
  Component& atmosphere() { return components_[1]; }  // temperature
  Component& coupler() { return components_[2]; }     // all the heat that it has moved

  Communicator& communicator_;
  std::array<Component, 3> components_;
};

}  // namespace tidewater
