// The daemon's messages for people. Logging never blocks, whatever the output is: a thread writes
// the lines, and those that find too many waiting are dropped, and counted.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset {

class Logger {
 public:
  // `output` must stay open. Its flags are left alone: other processes may share them.
  explicit Logger(int output);
  Logger(Logger&&) = delete;
  // Waits up to a second for the last lines to be taken.
  ~Logger();

  // One line, with the time. Control characters are escaped, and very long text is cut.
  void say(std::string_view text);
  // Says "subject: cause", unless that cause has been given in the last ten seconds.
  void complain(Time now, std::string_view subject, const std::string& cause);

 private:
  struct Backlog;

  std::shared_ptr<Backlog> backlog_;  // a thread that hangs keeps it
  std::map<std::string, Time> muted_until_;
};

}  // namespace pset
