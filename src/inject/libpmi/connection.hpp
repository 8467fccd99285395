// libpmi's connection to the rank's launcher, over which both interfaces speak PMI-2.
#pragma once

#include "inject/common/pmi2_message.hpp"

namespace pset::libpmi {

using Message = launch::Pmi2Message;

// Both interfaces have these codes.
constexpr int kSuccess = 0;
constexpr int kFail = -1;
constexpr int kNotInitialized = 1;
constexpr int kInvalidArgument = 3;
constexpr int kInvalidKey = 4;
constexpr int kInvalidLength = 8;

// Valid from begin() to finish().
struct Place {
  bool is_known = false;
  int rank = 0;
  int size = 0;
  int program = 0;
  std::string world;
};
[[nodiscard]] const Place& place();

// Each does nothing if it has been done.
[[nodiscard]] int begin();
[[nodiscard]] int finish();
// Prints the message if there is one, sends it with the request, and exits.
[[noreturn]] void abort_world(Message request, const char* message, int status);

// Nothing if the launcher refuses, or has gone.
[[nodiscard]] std::optional<Message> call(const Message& request);
[[nodiscard]] int fence();
[[nodiscard]] int put(const char* command, const char* key, const char* value);
// Leaves `value` empty if there is none.
[[nodiscard]] int get(Message request, const char* key, std::optional<std::string>& value);
// A value that some rank has put, as by give(). `length` is that of the whole.
[[nodiscard]] int get_shared(const char* key, char* out, int room, int& length);
// The ranks on this node; none on a failure.
[[nodiscard]] std::vector<int> local_ranks();
[[nodiscard]] int give_local_size(int* out);

// "1,2,3"
[[nodiscard]] std::vector<int> numbers_in(const std::string& list);
[[nodiscard]] int give(int number, int* out);
// As much as fits, which is kInvalidLength unless it is all.
[[nodiscard]] int give(const std::string& text, char* out, int room);

}  // namespace pset::libpmi
