#include "keep/transfer.hpp"

#include "keep/folder.hpp"

namespace pset::keep {
namespace {

struct Trailer {
  Checksum checksum = 0;
  PSET_FIELDS(checksum)
};

Result<Checksum> compare(Checksum found, Trailer trailer) {
  if (found == trailer.checksum) return found;
  return fail(PSET_BAD_ARGUMENT, "they have changed since they were sealed");
}

}  // namespace

Result<Link> call(const Identity& self, Address peer, const Request& request, int stop) {
  return Link::dial(self, peer, stop).and_then([&](Link link) {
    return link.send(encode(request)).map([&] { return std::move(link); });
  });
}

Result<Held> ask(const Identity& self, Address peer, const List& list, int stop) {
  return call(self, peer, list, stop).and_then([](Link link) { return link.receive_as<Held>(); });
}

Result<Checksum> send_folder(Link& link, const std::filesystem::path& folder,
                             std::optional<Checksum> known) {
  return read_folder(folder, std::bind_front(&Link::send, &link)).and_then([&](Checksum found) {
    const Trailer trailer{known.value_or(found)};
    return link.send(encode(trailer)).and_then([&] { return compare(found, trailer); });
  });
}

Result<Checksum> deliver_folder(Link& link, const std::filesystem::path& folder,
                                std::optional<Checksum> known) {
  return send_folder(link, folder, known).and_then([&](Checksum checksum) {
    return link.receive_as<Receipt>().and_then([&](const Receipt& receipt) -> Result<Checksum> {
      if (receipt.failure.empty()) return checksum;
      return fail(PSET_SYSTEM_ERROR, "{}", receipt.failure);
    });
  });
}

Result<Checksum> receive_folder(Link& link, const std::filesystem::path& folder) {
  bool broken = false;
  Result<Checksum> found = write_folder(folder, [&] {
    return link.receive().or_else([&](const Error& /*error*/) { broken = true; });
  });
  if (broken) return found;
  // Also after a failure to write: closing with bytes unread would reset the link, and lose why.
  return link.receive_as<Trailer>().and_then([&](Trailer trailer) {
    return found.and_then([&](Checksum checksum) { return compare(checksum, trailer); });
  });
}

}  // namespace pset::keep
