#include <algorithm>
#include <cmath>
#include <map>

#include "cli/history/page.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr int kLeft = 170;  // for the lanes' names
constexpr int kWidth = 900;
constexpr int kMarkWidth = 3;  // events closer than this share a mark
constexpr int kLaneHeight = 22;
constexpr int kBarsHeight = 70;
constexpr size_t kMostSetLanes = 8;

struct Mark {
  double weight = 0;  // of the weightiest event here
  std::string title;  // likewise
  size_t events = 0;
};
using Lane = std::map<int, Mark>;  // by x

class Timeline {
 public:
  explicit Timeline(const Chronicle& story)
      : story_(story),
        span_(std::max<Duration>(story.last - story.begin, std::chrono::milliseconds(10))) {}

  std::string render() && {
    draw_faults();
    draw_versions();
    Lane milestones;
    for (const Milestone& milestone : story_.milestones) {
      add(milestones, milestone.time, 1, milestone.what);
    }
    draw("elections, operators", "", milestones, "milestone", kLaneHeight);
    return fmt::format(R"(<svg viewBox="0 0 {} {}" role="img" aria-label="Timeline">{}{}</svg>)",
                       kLeft + kWidth + 30, top_ + 24, axis(), lanes_);
  }

 private:
  [[nodiscard]] int x_of(Duration since_begin) const {
    const double part =
        std::clamp(static_cast<double>(since_begin.count()) / span_.count(), 0., 1.);
    return kLeft + static_cast<int>(part * kWidth) / kMarkWidth * kMarkWidth;
  }

  void add(Lane& lane, Duration time, double weight, const std::string& title) const {
    Mark& mark = lane[x_of(time - story_.begin)];
    if (mark.events++ > 0 && weight <= mark.weight) return;
    mark.weight = weight;
    mark.title = fmt::format("+{}: {}", rough_duration(time - story_.begin), title);
  }

  void draw_faults() {
    Lane faults;
    Lane recoveries;
    Lane pending;
    uint64_t most = 0;
    Duration longest{};
    for (const Fault& fault : story_.faults) {
      most = std::max(most, fault.processes);
      add(faults, fault.time, std::log1p(fault.processes), fault.what);
      if (fault.recovery.pending()) add(pending, fault.time, 1, fault.what);
      const auto& [state, taken] = fault.recovery;
      if (state != Recovery::State::kRecovered) continue;
      longest = std::max(longest, taken);
      add(recoveries, fault.time, taken.count() + 1, "met again after " + rough_duration(taken));
    }
    draw("processes lost", most == 0 ? "none" : fmt::format("up to {}, log scale", most), faults,
         "fault", kBarsHeight);
    draw("recovery time", recoveries.empty() ? "none" : "up to " + rough_duration(longest),
         recoveries, "recovery", kBarsHeight);
    if (!pending.empty()) draw("not recovered", "", pending, "fault", kLaneHeight);
  }

  // The largest sets get a lane each, and the rest share one.
  void draw_versions() {
    std::vector<const decltype(story_.sets)::value_type*> sets;
    sets.reserve(story_.sets.size());
    for (const auto& set : story_.sets) sets.push_back(&set);
    std::ranges::stable_sort(sets, std::greater(),
                             [](const auto* set) { return set->second.size; });
    Lane lane;
    for (size_t place = 0; place < sets.size(); ++place) {
      const auto& [name, set] = *sets[place];
      for (const auto& [version, time] : set.times)
        add(lane, time, 1, to_text(SetName{name, version}));
      if (place < kMostSetLanes) draw(name, "", std::exchange(lane, {}), "version", kLaneHeight);
    }
    if (lane.empty()) return;
    draw(counted(sets.size() - kMostSetLanes, "other set"), "", lane, "version", kLaneHeight);
  }

  void draw(const std::string& name, const std::string& note, const Lane& lane, const char* style,
            int height) {
    constexpr size_t kLongestName = 22;
    const int base = top_ += height;
    const std::string shown =
        name.size() > kLongestName ? name.substr(0, kLongestName) + "…" : name;
    lanes_ += fmt::format(
        R"(<line x1="{0}" x2="{1}" y1="{2}" y2="{2}"/><text x="{3}" y="{4}" text-anchor="end">{5})"
        R"(</text><text class="note" x="{3}" y="{6}" text-anchor="end">{7}</text>)",
        kLeft, kLeft + kWidth + kMarkWidth, base, kLeft - 10, base - (note.empty() ? 5 : 36),
        escape_html(shown), base - 20, escape_html(note));
    double heaviest = 0;
    for (const auto& [x, mark] : lane) heaviest = std::max(heaviest, mark.weight);
    for (const auto& [x, mark] : lane) {
      const int bar = std::max(3, static_cast<int>((height - 8) * mark.weight / heaviest));
      lanes_ += fmt::format(
          R"(<rect class="{}" x="{}" y="{}" width="{}" height="{}"><title>{}{}</title></rect>)",
          style, x, base - bar, kMarkWidth, bar, escape_html(mark.title),
          mark.events > 1 ? fmt::format(" (and {} more)", mark.events - 1) : "");
    }
  }

  [[nodiscard]] std::string axis() const {
    std::string ticks;
    for (const Duration at : axis_ticks(span_)) {
      ticks += fmt::format(R"(<line x1="{0}" x2="{0}" y1="0" y2="{1}"/>)"
                           R"(<text class="note" x="{0}" y="{2}" text-anchor="middle">{3}</text>)",
                           x_of(at), top_ + 4, top_ + 18, rough_duration(at));
    }
    return ticks;
  }

  const Chronicle& story_;
  Duration span_;
  int top_ = 0;  // of the next lane
  std::string lanes_;
};

// The shortest round step that gives at most ten ticks.
Duration tick_step(Duration span) {
  using namespace std::chrono_literals;
  for (const Duration step : std::initializer_list<Duration>{
           1ms, 5ms, 20ms, 100ms, 500ms, 1s, 2s, 5s, 10s, 30s, 1min, 5min, 15min, 1h, 3h, 12h}) {
    if (span / step <= 10) return step;
  }
  return 24h * (span / 240h + 1);
}

}  // namespace

std::vector<Duration> axis_ticks(Duration span) {
  std::vector<Duration> ticks;
  for (Duration at{}; at <= span; at += tick_step(span)) ticks.push_back(at);
  return ticks;
}

std::string render_timeline(const Chronicle& story) { return Timeline(story).render(); }

}  // namespace pset::cli
