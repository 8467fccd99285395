#include "model.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>

namespace tidewater {
namespace {

constexpr int64_t kStepsPerYear = 360;

// Warmest under the sun, which wanders between the tropics.
double sunlit_temperature(int64_t cell, int64_t step) {
  const double season = static_cast<double>(std::abs(step % kStepsPerYear - kStepsPerYear / 2));
  const double sun = 0.37 + 0.52 * season / kStepsPerYear;
  const double distance = static_cast<double>(cell) / kCells - sun;
  return 303 - 160 * distance * distance;
}

// SplitMix64's finalizer.
uint64_t mix(uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

}  // namespace

Model::Model(const pset::Result& meeting, uint32_t process, Communicator& communicator)
    : communicator_(communicator),
      components_{Component(meeting, "ocean", process), Component(meeting, "atmosphere", process),
                  Component(meeting, "coupler", process)} {
  std::ranges::fill(ocean().field, 285.0);
  std::ranges::fill(atmosphere().field, 275.0);
}

void Model::advance(int64_t step) {
  const std::vector<double> flux = couple();
  flow(ocean(), {.diffusion = 0.05, .relaxation = 0.002, .uptake = -0.1}, flux, step);
  flow(atmosphere(), {.diffusion = 0.4, .relaxation = 0.02, .uptake = 1}, flux, step);
}

std::vector<double> Model::couple() {
  const auto sea = redistribute(communicator_, ocean(), ocean().field, coupler());
  const auto air = redistribute(communicator_, atmosphere(), atmosphere().field, coupler());
  std::vector<double> flux(sea.size());
  for (size_t i = 0; i < flux.size(); ++i) {
    flux[i] = 0.05 * (sea[i] - air[i]);
    coupler().field[i] += flux[i];
  }
  return flux;
}

void Model::flow(Component& component, const Fluid& fluid, std::span<const double> flux,
                 int64_t step) {
  const auto heat = redistribute(communicator_, coupler(), flux, component);
  const auto old = redistribute(communicator_, component, component.field, component, 1);
  const Cells cells = component.cells();
  const Cells known = component.cells(1);
  const auto at = [&](int64_t cell) {
    return old[std::clamp(cell, known.begin, known.end - 1) - known.begin];
  };
  for (int64_t cell = cells.begin; cell < cells.end; ++cell) {
    component.field[cell - cells.begin] +=
        fluid.diffusion * (at(cell - 1) - 2 * at(cell) + at(cell + 1)) +
        fluid.relaxation * (sunlit_temperature(cell, step) - at(cell)) +
        fluid.uptake * heat[cell - cells.begin];
  }
}

uint64_t Model::checksum() {
  uint64_t sum = 0;
  for (size_t index = 0; index < components_.size(); ++index) {
    uint64_t place = index * kCells + components_[index].cells().begin;
    for (const double value : components_[index].field) {
      sum += mix(mix(place++) ^ std::bit_cast<uint64_t>(value));
    }
  }
  return communicator_.sum(sum);
}

void Model::save(const Checkpoints& checkpoints, int64_t step) const {
  for (const Component& part : components_) {
    if (part.rank) checkpoints.save({part.name, *part.rank, step}, part.field);
  }
}

void Model::load(const Checkpoints& checkpoints, int64_t step) {
  for (Component& part : components_) {
    if (part.rank) checkpoints.load({part.name, *part.rank, step}, part.field);
  }
}

}  // namespace tidewater
