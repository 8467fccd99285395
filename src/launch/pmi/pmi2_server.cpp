// The PMI-2 half of PmiServer.
#include <charconv>

#include "launch/pmi/pmi_server.hpp"

namespace pset::launch {
namespace {

Pmi2Message response_to(const Pmi2Message& request, int code = 0) {
  Pmi2Message response(request["cmd"] + "-response");
  if (const std::string thread = request["thrid"]; !thread.empty()) response.add("thrid", thread);
  return response.add("rc", code);
}

std::string finding(const Pmi2Message& request, std::optional<std::string_view> value) {
  Pmi2Message response = response_to(request).add("found", value ? "TRUE" : "FALSE");
  if (value) response.add("value", *value);
  return response.bytes();
}

// PMI2_Abort takes no status, and MVAPICH's `exitcode` is always -1. MPICH's relatives tell it in
// the text: "application called MPI_Abort(MPI_COMM_WORLD, 42)". Our PMI_Abort adds a field.
int32_t status_of_abort(const Pmi2Message& request) {
  std::string text = request["pset-status"];
  if (const std::string message = request["msg"]; text.empty()) {
    const size_t comma = message.find(", ", message.find("MPI_Abort("));
    if (comma != std::string::npos) text = message.substr(comma + 2);
  }
  int32_t status = 1;
  std::from_chars(text.data(), text.data() + text.size(), status);
  return status;
}

}  // namespace

PmiServer::Answer PmiServer::serve_v2(const LocalRank& rank, const Pmi2Message& request) {
  const std::string command = request["cmd"];
  const std::string key = request["key"];
  Pmi2Message response = response_to(request);
  if (command == "info-getjobattr") return {finding(request, job_value(key))};
  if (command == "kvs-get") return {finding(request, get(key))};
  if (command == "kvs-put" && put(key, request["value"])) return {response.bytes()};
  if (command == "kvs-fence") return enter_barrier(rank.rank, response.bytes());
  if (command == "info-getnodeattr") return get_node_value(rank.rank, request);
  if (command == "info-putnodeattr") return put_node_value(rank.rank, request);
  if (command == "job-getid") return {response.add("jobid", world_.name()).bytes()};
  if (command == "fullinit") {
    response.add("pmi-version", 2).add("pmi-subversion", int64_t{0});
    response.add("rank", rank.rank).add("size", world_.size()).add("appnum", rank.program);
    return {response.add("debugged", "FALSE").add("pmiverbose", "FALSE").bytes()};
  }
  if (command == "finalize") {
    ++turns_[rank.rank];
    return {response.bytes(), RankFinalized{rank.rank}};
  }
  if (command == "abort") return {"", RankAborted{rank.rank, status_of_abort(request)}};
  return {response_to(request, -1).add("errmsg", "not supported by pset launch").bytes()};
}

std::optional<std::string> PmiServer::job_value(std::string_view key) const {
  if (key == "universeSize") return std::to_string(world_.size());
  // A library would cut a longer mapping short, but can do without one.
  const std::optional<std::string_view> value = get(key);
  if (!value || value->size() >= kShortValueBytes) return std::nullopt;
  return std::string(*value);
}

PmiServer::Answer PmiServer::get_node_value(uint32_t rank, const Pmi2Message& request) {
  const std::string key = request["key"];
  if (key == "localRanksCount") return {finding(request, std::to_string(world_.local.size()))};
  if (key == "localRanks") {
    std::string list;
    for (const LocalRank& local : world_.local) list += fmt::format(",{}", local.rank);
    return {finding(request, list.substr(1))};
  }
  const NodeKey own{turns_[rank], key};
  if (node_values_.contains(own)) return {finding(request, node_values_[own])};
  if (request["wait"] != "TRUE") return {finding(request, std::nullopt)};
  awaited_.insert({own, {rank, request}});
  return {};
}

PmiServer::Answer PmiServer::put_node_value(uint32_t putter, const Pmi2Message& request) {
  const NodeKey key{turns_[putter], request["key"]};
  const std::string& value = node_values_[key] = request["value"];
  Answer answer{response_to(request).bytes()};
  while (const auto waiter = awaited_.extract(key)) {
    const auto& [rank, question] = waiter.mapped();
    answer.late_replies[rank] += finding(question, value);
  }
  return answer;
}

}  // namespace pset::launch
