#include "flush/effects.hpp"

#include "base/duration.hpp"
#include "base/text.hpp"
#include "directory/limits.hpp"

namespace pset::flush {

void TaskSlot::watch(Duration now, Duration limit, std::vector<Effect>& effects) {
  if (std::exchange(has_moved_, false)) moved_at_ = now;
  if (!is_running_ || now - moved_at_ < limit) return;
  effects.emplace_back(StopTask{});
  finished(fail(PSET_TIMED_OUT, "it has not answered for {}", format_duration(limit)));
}

std::string explain(const Error& error, const Facts& facts, const Options& options) {
  std::string text =
      printable(fmt::format("{} on node {}: {}", options.folder, facts.self.value, error.message));
  text.resize(std::min(text.size(), kMaxReasonBytes * 3 / 4));
  return text;
}

}  // namespace pset::flush
