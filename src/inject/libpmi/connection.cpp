#include "inject/libpmi/connection.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <mutex>

#include "inject/common/interpose.hpp"

namespace pset::libpmi {
namespace {

// It is never destroyed, since a program may call MPI_Finalize as it exits.
Place& own_place() {
  static auto* const kPlace = new Place;
  return *kPlace;
}

bool send_all(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(send(mend::manager_socket(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (count < 0) return false;
    bytes.remove_prefix(count);
  }
  return true;
}

// The launcher sends nothing unasked, so all that comes is part of the one reply.
template <class IsWhole>
std::optional<std::string> exchange(std::string_view request, IsWhole is_whole) {
  static std::mutex one_at_a_time;
  const std::lock_guard lock(one_at_a_time);
  if (!send_all(request)) return std::nullopt;
  std::string reply;
  for (std::array<char, 4096> part{}; !is_whole(reply);) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(read(mend::manager_socket(), part.data(), part.size()));
    if (count <= 0) return std::nullopt;
    reply.append(part.data(), count);
  }
  return reply;
}

int number_in(const std::string& text) {
  return static_cast<int>(std::strtol(text.c_str(), nullptr, 10));
}

}  // namespace

const Place& place() { return own_place(); }

int begin() {
  if (place().is_known) return kSuccess;
  const auto is_line = [](std::string_view reply) { return reply.ends_with('\n'); };
  if (!exchange("cmd=init pmi_version=2 pmi_subversion=0\n", is_line)) return kFail;
  const std::optional<Message> own = call(Message("fullinit"));
  const std::optional<Message> job = call(Message("job-getid"));
  if (!own || !job) return kFail;
  own_place() = {true, number_in((*own)["rank"]), number_in((*own)["size"]),
                 number_in((*own)["appnum"]), (*job)["jobid"]};
  return kSuccess;
}

int finish() {
  if (!place().is_known) return kSuccess;
  own_place() = {};
  return call(Message("finalize")) ? kSuccess : kFail;
}

void abort_world(Message request, const char* message, int status) {
  if (message != nullptr) {
    std::fprintf(stderr, "%s\n", message);
    request.add("msg", message);
  }
  std::fflush(nullptr);  // the launcher kills us once it has the request
  send_all(request.bytes());
  std::_Exit(status);
}

std::optional<Message> call(const Message& request) {
  const std::optional<std::string> reply = exchange(request.bytes(), [](std::string_view bytes) {
    return bytes.size() >= Message::size_of(bytes).value_or(SIZE_MAX);
  });
  if (!reply) return std::nullopt;
  Message response = Message::parse(*reply);
  if (response["rc"] != "0") return std::nullopt;
  return response;
}

int fence() {
  if (!place().is_known) return kNotInitialized;
  return call(Message("kvs-fence")) ? kSuccess : kFail;
}

int put(const char* command, const char* key, const char* value) {
  if (!place().is_known) return kNotInitialized;
  if (key == nullptr || value == nullptr) return kInvalidArgument;
  return call(Message(command).add("key", key).add("value", value)) ? kSuccess : kFail;
}

int get(Message request, const char* key, std::optional<std::string>& value) {
  if (!place().is_known) return kNotInitialized;
  if (key == nullptr) return kInvalidArgument;
  const std::optional<Message> response = call(request.add("key", key));
  if (!response) return kFail;
  if ((*response)["found"] == "TRUE") value = (*response)["value"];
  return kSuccess;
}

int get_shared(const char* key, char* out, int room, int& length) {
  std::optional<std::string> value;
  if (const int code = get(Message("kvs-get"), key, value); code != kSuccess) return code;
  if (!value) return kInvalidKey;
  length = static_cast<int>(value->size());
  return give(*value, out, room);
}

std::vector<int> local_ranks() {
  std::optional<std::string> list;
  if (get(Message("info-getnodeattr"), "localRanks", list) != kSuccess) return {};
  return numbers_in(list.value_or(""));
}

int give_local_size(int* out) {
  const std::vector<int> local = local_ranks();
  return local.empty() ? kFail : give(static_cast<int>(local.size()), out);
}

std::vector<int> numbers_in(const std::string& list) {
  std::vector<int> numbers;
  for (size_t at = 0; at < list.size();) {
    const size_t end = std::min(list.find(',', at), list.size());
    numbers.push_back(number_in(list.substr(at, end - at)));
    at = end + 1;
  }
  return numbers;
}

int give(int number, int* out) {
  if (!place().is_known) return kNotInitialized;
  if (out == nullptr) return kInvalidArgument;
  *out = number;
  return kSuccess;
}

int give(const std::string& text, char* out, int room) {
  if (!place().is_known) return kNotInitialized;
  if (out == nullptr || room <= 0) return kInvalidArgument;
  const size_t count = text.copy(out, room - 1);
  out[count] = '\0';
  return count == text.size() ? kSuccess : kInvalidLength;
}

}  // namespace pset::libpmi
