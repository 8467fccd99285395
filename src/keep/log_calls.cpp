#include "keep/log_calls.hpp"

namespace pset::keep {

Result<admin::Status> read_log(const Settings& settings, admin::GetStatus question,
                               Duration limit) {
  question.world = settings.world;
  return admin::call(settings.dir, question, limit);
}

Result<admin::Status> submit(const Settings& settings, admin::Submit request) {
  request.world = settings.world;
  return admin::call(settings.dir, request, kCallLimit);
}

Result<admin::Status> declare(const Settings& settings) {
  const Address address = settings.identity.address;
  Result<admin::Status> status = read_log(settings);
  if (!status || status->keeper == address || status->ended || status->ending) return status;
  return submit(settings, {DeclareKeeper{address}});
}

bool has_world_ended(const admin::Status& status) {
  return !status.worlds.empty() && status.worlds.front().end;
}

bool is_over(const admin::Status& status) {
  return status.ended || status.ending || has_world_ended(status);
}

}  // namespace pset::keep
