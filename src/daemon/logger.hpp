// The daemon's messages for people. Logging never blocks: lines that nobody reads are dropped, and
// counted.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset {

class Logger {
 public:
  // `output` stays open, and its flags are left alone: other processes may share them.
  explicit Logger(int output);

  // One line, with the time. Control characters are escaped, and very long text is cut.
  void say(std::string_view text);
  // Says "subject: cause", unless that cause has been given in the last ten seconds.
  void complain(Time now, std::string_view subject, const std::string& cause);

 private:
  [[nodiscard]] bool write(std::string_view line) const;

  int output_;
  bool socket_ = false;
  Descriptor reopened_;
  uint64_t dropped_ = 0;
  std::map<std::string, Time> muted_until_;
};

}  // namespace pset
