#include <algorithm>

#include "cli/history/page.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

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

TimeAxis::TimeAxis(const Chronicle& story)
    : begin_(story.begin),
      span_(std::max<Duration>(story.last - story.begin, std::chrono::milliseconds(10))) {}

int TimeAxis::x_of(Duration time) const {
  const double part = std::chrono::duration<double>(time - begin_) / span_;
  return kLeft + static_cast<int>(std::clamp(part, 0., 1.) * kWidth);
}

std::string TimeAxis::render(int top, int bottom) const {
  std::string svg;
  const Duration step = tick_step(span_);
  constexpr std::chrono::days kDay(1);
  for (Duration at{}; at <= span_; at += step) {
    svg += fmt::format(R"(<line x1="{0}" x2="{0}" y1="{1}" y2="{2}"/>)"
                       R"(<text class="note" x="{0}" y="{3}" text-anchor="middle">{4}</text>)",
                       x_of(begin_ + at), top, bottom, bottom + 14,
                       step >= kDay ? counted(at / kDay, "day") : rough_duration(at));
  }
  return svg;
}

std::string TimeAxis::describe(const std::vector<const Fault*>& faults) const {
  const Fault& fault = *faults.front();
  return fmt::format("+{}: {}: {}{}", rough_duration(fault.time - begin_),
                     escape_html(list_some(fault.hosts)), escape_html(fault.what),
                     faults.size() > 1 ? fmt::format(" (and {} more)", faults.size() - 1) : "");
}

// The copies of a world differ only at their names' ends.
std::string lane_label(const std::string& name) {
  constexpr size_t kHalf = 10;
  if (name.size() <= 2 * kHalf + 2) return escape_html(name);
  return escape_html(name.substr(0, kHalf)) + "…" + escape_html(name.substr(name.size() - kHalf));
}

}  // namespace pset::cli
