// What a launcher needs to know to flush checkpoints to disk.
#pragma once

#include <filesystem>
#include <functional>

#include "directory/flush_note.hpp"
#include "flush/origin.hpp"

namespace pset::flush {

// What --flush and its companions say.
struct Options {
  std::string folder;  // absolute: DIR in a launcher's Plan, and DIR/WORLD in a world's Service
  Duration every = std::chrono::hours(1);
  Duration limit = std::chrono::minutes(10);  // for a task that makes no progress
  FlushTerms terms;
};

struct Settings {
  Options options;
  std::filesystem::path dir;          // the daemon's
  std::filesystem::path helper;       // the program pset-flush
  std::vector<std::string> programs;  // by keep::Role::program, the sets that --program names
  // By the world's name. Its parameter comes from the log.
  std::function<Origin(const std::string&)> origin_of;
};

}  // namespace pset::flush
