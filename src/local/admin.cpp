#include "local/admin.hpp"

#include "local/job_note.hpp"

namespace pset::admin {
namespace {

template <class Answer>
Result<Answer> ask(const std::filesystem::path& dir, const Request& request, Intent intent,
                   Duration timeout) {
  return connect_to_job(dir, kSocketName, JobClaim::from_environment(), intent)
      .and_then([&](Descriptor socket) {
        return exchange(std::move(socket), dir, kBanner, encode(request), timeout);
      })
      .and_then([&](const std::string& bytes) -> Result<Answer> {
        Result<Reply> reply = decode<Reply>(bytes);
        if (auto* answer = reply ? std::get_if<Answer>(&*reply) : nullptr)
          return std::move(*answer);
        if (const auto* failure = reply ? std::get_if<Failure>(&*reply) : nullptr)
          return tl::unexpected(Error{failure->status, failure->message});
        return fail(PSET_UNREACHABLE, "the daemon on {} hung up without an answer", dir.string());
      });
}

}  // namespace

Result<Status> call(const std::filesystem::path& dir, const Request& request, Duration timeout) {
  const bool looks =
      std::holds_alternative<GetStatus>(request) || std::holds_alternative<CheckHistory>(request);
  return ask<Status>(dir, request, looks ? Intent::kLook : Intent::kTakePart, timeout);
}

Result<Entries> read_log(const std::filesystem::path& dir, const ReadLog& request,
                         Duration timeout) {
  return ask<Entries>(dir, request, Intent::kLook, timeout);
}

}  // namespace pset::admin
