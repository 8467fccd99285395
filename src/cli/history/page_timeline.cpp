#include <algorithm>
#include <cmath>
#include <map>

#include "cli/history/page.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr int kLeft = TimeAxis::kLeft;
constexpr int kMarkWidth = 3;  // events closer than this share a mark
constexpr int kLaneHeight = 22;
constexpr int kBarsHeight = 70;
constexpr size_t kMostSetLanes = 8;

struct Mark {
  double weight = 0;  // of the weightiest event here
  std::string title;  // likewise
  double total = 0;   // of all events here
  size_t events = 0;
};
using Lane = std::map<int, Mark>;  // by x

// What a bar's height shows. A long job has events at every mark, and then only sums tell them
// apart.
double sum_of(const Mark& mark) { return mark.total; }
double log_of_sum(const Mark& mark) { return std::log1p(mark.total); }
double greatest_of(const Mark& mark) { return mark.weight; }

class Timeline {
 public:
  explicit Timeline(const Chronicle& story) : story_(story), axis_(story) {}

  std::string render() && {
    draw_faults();
    draw_versions();
    Lane milestones;
    for (const Milestone& milestone : story_.milestones) {
      add(milestones, milestone.time, 1, milestone.what);
    }
    draw("elections, operators", "", milestones, "milestone", kLaneHeight);
    return fmt::format(R"(<svg viewBox="0 0 {} {}" role="img" aria-label="Timeline">{}{}</svg>)",
                       TimeAxis::kFullWidth, top_ + 24, axis_.render(0, top_ + 4), lanes_);
  }

 private:
  void add(Lane& lane, Duration time, double weight, const std::string& title) const {
    Mark& mark = lane[kLeft + std::min(axis_.x_of(time) - kLeft, TimeAxis::kWidth - 1) /
                                  kMarkWidth * kMarkWidth];
    mark.total += weight;
    if (mark.events++ > 0 && weight <= mark.weight) return;
    mark.weight = weight;
    mark.title = fmt::format("+{}: {}", rough_duration(time - story_.begin), title);
  }

  void draw_faults() {
    Lane faults;
    Lane recoveries;
    Lane pending;
    Duration longest{};
    for (const Fault& fault : story_.faults) {
      add(faults, fault.time, static_cast<double>(fault.processes), fault.what);
      if (fault.recovery.pending()) add(pending, fault.time, 1, fault.what);
      const auto& [state, taken] = fault.recovery;
      if (state != Recovery::State::kRecovered) continue;
      longest = std::max(longest, taken);
      add(recoveries, fault.time, taken.count() + 1, "met again after " + rough_duration(taken));
    }
    draw_losses(faults);
    draw("recovery time", recoveries.empty() ? "none" : "up to " + rough_duration(longest),
         recoveries, "recovery", kBarsHeight, greatest_of);
    if (!pending.empty()) draw("not recovered", "", pending, "fault", kLaneHeight);
  }

  // Beside a lost rack, a single crash would not show on a plain scale.
  void draw_losses(const Lane& faults) {
    constexpr double kWidestPlainRange = 20;
    double least = HUGE_VAL;
    double most = 0;
    for (const auto& [x, mark] : faults) {
      least = std::min(least, mark.total);
      most = std::max(most, mark.total);
    }
    const bool is_wide = most > kWidestPlainRange * least;
    draw(
        "processes lost",
        faults.empty() ? "none" : fmt::format("up to {:.0f}{}", most, is_wide ? ", log scale" : ""),
        faults, "fault", kBarsHeight, is_wide ? log_of_sum : sum_of);
  }

  // The largest sets get a lane each, and the rest share one. Declared worlds have their own
  // picture.
  void draw_versions() {
    std::vector<const decltype(story_.sets)::value_type*> sets;
    sets.reserve(story_.sets.size());
    for (const auto& set : story_.sets) sets.push_back(&set);
    std::ranges::stable_sort(sets, std::greater(),
                             [](const auto* set) { return set->second.size; });
    const size_t own_lanes = story_.worlds.empty() ? kMostSetLanes : 0;
    Lane lane;
    for (size_t place = 0; place < sets.size(); ++place) {
      const auto& [name, set] = *sets[place];
      for (const auto& [version, time] : set.times)
        add(lane, time, 1, to_text(SetName{name, version}));
      if (place < own_lanes) draw(name, "", std::exchange(lane, {}), "version", kLaneHeight);
    }
    if (lane.empty()) return;
    draw(counted(sets.size() - own_lanes, own_lanes == 0 ? "set" : "other set"), "", lane,
         "version", kLaneHeight);
  }

  void draw(const std::string& name, const std::string& note, const Lane& lane, const char* style,
            int height, double (*size_of)(const Mark&) = log_of_sum) {
    const int base = top_ += height;
    lanes_ += fmt::format(
        R"(<line x1="{0}" x2="{1}" y1="{2}" y2="{2}"/><text x="{3}" y="{4}" text-anchor="end">{5})"
        R"(</text><text class="note" x="{3}" y="{6}" text-anchor="end">{7}</text>)",
        kLeft, kLeft + TimeAxis::kWidth + kMarkWidth, base, kLeft - 10,
        base - (note.empty() ? 5 : 36), lane_label(name), base - 20, escape_html(note));
    double heaviest = 0;
    for (const auto& [x, mark] : lane) heaviest = std::max(heaviest, size_of(mark));
    for (const auto& [x, mark] : lane) {
      const int bar = std::max(3, static_cast<int>((height - 8) * size_of(mark) / heaviest));
      lanes_ += fmt::format(
          R"(<rect class="{}" x="{}" y="{}" width="{}" height="{}"><title>{}{}</title></rect>)",
          style, x, base - bar, kMarkWidth, bar, escape_html(mark.title),
          mark.events > 1 ? fmt::format(" (and {} more)", mark.events - 1) : "");
    }
  }

  const Chronicle& story_;
  TimeAxis axis_;
  int top_ = 0;  // of the next lane
  std::string lanes_;
};

}  // namespace

std::string render_timeline(const Chronicle& story) { return Timeline(story).render(); }

}  // namespace pset::cli
