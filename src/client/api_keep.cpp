// A rank's call to its launcher, to seal a checkpoint.
#include <cstdlib>

#include "client/handles.hpp"
#include "local/seal.hpp"
#include "local/unix_socket.hpp"

using namespace pset;

pset_status pset_keep(int64_t number) {
  return guarded([&]() -> Result<> {
    const char* variable = std::getenv("PSET_KEEP");
    if (!variable || !*variable) {
      return fail(PSET_NOT_FOUND, "PSET_KEEP is not set: `pset launch --keep` did not start this");
    }
    std::error_code missing;
    const std::filesystem::path folder = std::filesystem::weakly_canonical(variable, missing);
    const auto rank = static_cast<uint32_t>(std::strtoul(folder.filename().c_str(), nullptr, 10));
    return connect_at(folder.parent_path(), seal::kSocketName)
        .map_error([&](const Error& error) {
          if (exists(folder.parent_path() / seal::kSocketName, missing) &&
              error.status == PSET_UNREACHABLE) {
            return Error{seal::Reply().status, seal::Reply().message};
          }
          return Error{error.status, fmt::format("no launcher serves {}; it may have been removed",
                                                 folder.string())};
        })
        .and_then([&](const Descriptor& socket) {
          seal::send_last(socket, encode(seal::Request{rank, number}));
          return decode<seal::Reply>(seal::receive_all(socket));
        })
        .and_then([](const seal::Reply& reply) {
          return reply.status == PSET_OK ? Result<>() : fail(reply.status, "{}", reply.message);
        });
  });
}
