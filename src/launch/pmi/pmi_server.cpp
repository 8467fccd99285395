#include "launch/pmi/pmi_server.hpp"

#include <charconv>

#include "launch/pmi/process_mapping.hpp"

namespace pset::launch {
namespace {

// A rank that opens a session before any world asks whether all do so. The others are then in
// MPI_Init's first barrier, so the question is a fence that they sit out.
constexpr std::string_view kAskingKey = "pset.asking";
constexpr std::string_view kAllAsk = "cmd=pset_sessions all=1\n";
constexpr std::string_view kSomeAsk = "cmd=pset_sessions all=0\n";

// An MPICH rank gives this to the fence of its start if it will wait in a last barrier before it
// closes its connections. Every node sees the same fence, and so agrees on whether all will.
constexpr std::string_view kWaitingKey = "pset.waiting";

// Cuts off and returns what comes before the first `mark`, or else everything.
std::string_view cut(std::string_view& text, char mark) {
  const std::string_view head = text.substr(0, text.find(mark));
  text.remove_prefix(std::min(head.size() + 1, text.size()));
  return head;
}

// A line is of NAME=TEXT words, but `value` comes last and may hold spaces.
std::string_view field(std::string_view line, std::string_view wanted) {
  while (!line.empty()) {
    const std::string_view rest = line;
    std::string_view word = cut(line, ' ');
    const std::string_view name = cut(word, '=');
    if (name == "value")
      return name == wanted ? rest.substr(std::min(name.size() + 1, rest.size())) : "";
    if (name == wanted) return word;
  }
  return "";
}

int32_t status_in(std::string_view text) {
  int32_t status = 1;
  std::from_chars(text.begin(), text.end(), status);
  return status;
}

std::string refusal(std::string_view command) {
  if (command.ends_with("_name")) command.remove_suffix(std::string_view("_name").size());
  return fmt::format("cmd={}_result rc=-1 msg=not_supported_by_pset_launch\n", command);
}

}  // namespace

PmiServer::PmiServer(const World& world) : world_(world) {
  const size_t limit = world.long_pmi_lines ? kMaxValueBytes : kMaxShortMappingBytes;
  if (const std::optional<std::string> mapping = process_mapping(world.nodes, limit)) {
    learn(own_.emplace_back("PMI_process_mapping " + *mapping));
  }
}

// Each request shows its own protocol, since pset-preload.so writes lines between a rank's PMI-2.
std::optional<size_t> PmiServer::whole_request_in(std::string_view bytes) {
  if (const std::optional<size_t> size = Pmi2Message::size_of(bytes)) {
    return *size <= bytes.size() ? size : std::nullopt;
  }
  const size_t end = bytes.find('\n');
  return end == std::string_view::npos ? std::nullopt : std::optional(end + 1);
}

PmiServer::Answer PmiServer::serve(const LocalRank& rank, std::string_view request) {
  return Pmi2Message::size_of(request) ? serve_v2(rank, Pmi2Message::parse(request))
                                       : serve_v1(rank, cut(request, '\n'));
}

PmiServer::Answer PmiServer::serve_v1(const LocalRank& rank, std::string_view line) {
  const std::string_view command = field(line, "cmd");
  if (command == "get") {
    const std::optional<std::string_view> value = get(field(line, "key"));
    return {value ? fmt::format("cmd=get_result rc=0 value={}\n", *value)
                  : "cmd=get_result rc=-1 msg=not_found\n"};
  }
  if (command == "put") {
    return {put(field(line, "key"), field(line, "value")) ? "cmd=put_result rc=0\n"
                                                          : "cmd=put_result rc=-1 msg=no_key\n"};
  }
  if (command == "barrier_in") return enter_barrier(rank.rank, "cmd=barrier_out rc=0\n");
  if (command == "pset_will_wait") {
    will_all_wait_ = false;  // that was of the ranks' last programs
    unshared_ += fmt::format("{}\n", kWaitingKey);
    return {};
  }
  if (command == "pset_will_all_wait")
    return {fmt::format("cmd=pset_waiting rc={}\n", will_all_wait_ ? 0 : 1)};
  if (command == "pset_session") {
    unshared_ += fmt::format("{}\n", kAskingKey);
    return enter_barrier(rank.rank, std::string(kAllAsk));
  }
  if (command == "init") {
    const std::string_view version = field(line, "pmi_version");
    const auto reply = [&](int code) {
      return fmt::format("cmd=response_to_init rc={} pmi_version={}\n", code,
                         version == "2" ? "2 pmi_subversion=0" : "1 pmi_subversion=1");
    };
    if (version != "1" && version != "2") return {reply(-1)};
    return {reply(0), RankInitialized{rank.rank}};
  }
  if (command == "get_maxes") {
    return {fmt::format("cmd=maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max={}\n",
                        world_.long_pmi_lines ? kMaxValueBytes : kShortValueBytes)};
  }
  if (command == "get_appnum") return {fmt::format("cmd=appnum rc=0 appnum={}\n", rank.program)};
  if (command == "get_universe_size") {
    return {fmt::format("cmd=universe_size rc=0 size={}\n", world_.size())};
  }
  if (command == "get_my_kvsname") {
    return {fmt::format("cmd=my_kvsname rc=0 kvsname={}\n", world_.name())};
  }
  if (command == "finalize") return {"cmd=finalize_ack rc=0\n", RankFinalized{rank.rank}};
  if (command == "abort") return {"", RankAborted{rank.rank, status_in(field(line, "exitcode"))}};
  // From pset-preload.so. The rank goes on, but has lost messages.
  if (command == "pset_disconnected" || (command == "pset_peer_closed" && will_all_wait_))
    return {"", RankAborted{rank.rank, 1, true, true}};
  if (command == "pset_peer_closed") return {};  // the peer may only have finished
  if (command == "pset_unsent") return {"", LastMessageLost{rank.rank}};
  // A spawn is many lines for each of its programs, and only the last program's are answered.
  if (line.starts_with("totspawns=")) spawns_[rank.rank].total = field(line, "totspawns");
  if (line.starts_with("spawnssofar=")) spawns_[rank.rank].so_far = field(line, "spawnssofar");
  if (line == "endcmd") {
    const Spawn& spawn = spawns_[rank.rank];
    return {spawn.so_far == spawn.total ? refusal("spawn") : ""};
  }
  return {command.empty() ? "" : refusal(command)};
}

void PmiServer::learn(std::string_view part) {
  while (!part.empty()) {
    std::string_view line = cut(part, '\n');
    const std::string_view key = cut(line, ' ');
    values_[key] = line;
    if (key == kAskingKey) ++asking_;
    if (key == kWaitingKey) ++waiting_;
  }
}

bool PmiServer::put(std::string_view key, std::string_view value) {
  if (key.empty() || key.find_first_of(" \n") != std::string_view::npos ||
      value.find('\n') != std::string_view::npos) {
    return false;
  }
  const std::string& entry = own_.emplace_back(fmt::format("{} {}\n", key, value));
  learn(entry);
  unshared_ += entry;
  return true;
}

std::optional<std::string_view> PmiServer::get(std::string_view key) const {
  const auto found = values_.find(key);
  return found == values_.end() ? std::nullopt : std::optional(found->second);
}

PmiServer::Answer PmiServer::enter_barrier(uint32_t rank, std::string reply) {
  Answer answer{.is_in_barrier = true};
  in_barrier_[rank] = std::move(reply);
  answer.event = take_full_barrier();
  return answer;
}

std::optional<FenceEntered> PmiServer::take_full_barrier() {
  if (in_barrier_.size() < world_.local.size()) return std::nullopt;
  in_fences_.push_back(std::exchange(in_barrier_, {}));
  return FenceEntered{std::exchange(unshared_, {})};
}

PmiServer::Replies PmiServer::leave_barrier() {
  Replies replies = std::move(in_fences_.front());
  in_fences_.pop_front();
  if (waiting_ > 0) will_all_wait_ = std::exchange(waiting_, 0) == world_.size();
  const size_t asking = std::exchange(asking_, 0);
  if (asking == 0 || asking == world_.size()) return replies;
  Replies answers;
  for (auto& [rank, reply] : replies) {
    if (reply == kAllAsk) {
      answers[rank] = kSomeAsk;
    } else {
      in_barrier_[rank] = std::move(reply);
    }
  }
  return answers;
}

bool PmiServer::waits_in_vain(size_t exited) const {
  if (exited == 0) return false;
  // With a `thrid`, another thread of the rank may yet put the value.
  const size_t blocked = std::ranges::count_if(
      awaited_, [](const auto& one) { return one.second.second["thrid"].empty(); });
  return !in_barrier_.empty() || (blocked > 0 && blocked + exited >= world_.local.size());
}

}  // namespace pset::launch
