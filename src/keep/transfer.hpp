// What launchers ask of each other. A link carries one request.
#pragma once

#include <filesystem>

#include "keep/effects.hpp"
#include "keep/folder.hpp"
#include "keep/link.hpp"
#include "keep/roles.hpp"
#include "keep/streams.hpp"

namespace pset::keep {

// The caller sends a folder, and gets a Receipt.
struct Put {
  Version world;
  Part part;
  std::optional<Message> verdict;  // as in Copy
  std::vector<Role> roles;
  PSET_FIELDS(world, part, verdict, roles)
};

// The caller gets an Offer, and then the folder if there is one.
struct Get {
  Part part;
  PSET_FIELDS(part)
};

// The caller gets a Held.
struct List {
  CheckpointId id;
  Runs verify;  // ranks whose files are read first: a rank may have written into them
  bool looks_for_files = false;  // of all ranks, which is far quicker than reading them
  PSET_FIELDS(id, verify, looks_for_files)
};

// Of a part that is committed, or may yet be. The caller gets a Demand, and if the part is wanted
// goes on as for a Put.
struct Deposit {
  Part part;
  std::vector<Role> roles;
  CheckpointId committed;  // as in the caller's Store
  Version left;            // no world up to this one can go on
  // It is from a running world, which has dropped the rank's older parts but for `committed`.
  bool is_running = false;
  bool has_buddies = false;  // that world can keep the copy itself, so it must crowd out no other
  PSET_FIELDS(part, roles, committed, left, is_running, has_buddies)
};

// From a launcher that is receiving this part, and has a stream to spare. It goes on to order
// spans.
struct Share {
  Part part;
  Checksum listing = 0;  // as Listing::checksum()
  PSET_FIELDS(part, listing)
};

using Request = std::variant<Put, Get, Message, List, Deposit, Share>;

// Worlds count their versions and checkpoints alike, so a request means nothing without the name.
struct Envelope {
  std::string world;  // as in Settings
  Request request;
  PSET_FIELDS(world, request)
};

struct Demand {
  bool held = false;  // already
  bool wanted = false;
  PSET_FIELDS(held, wanted)
};

struct Offer {
  bool found = false;
  std::vector<Role> roles;
  PSET_FIELDS(found, roles)
};

struct Held {
  Runs ranks;
  bool leaving = false;    // the launcher is, and its copies will go with it
  CheckpointId committed;  // as in Store
  Version started;         // the same
  PSET_FIELDS(ranks, leaving, committed, started)
};

struct Receipt {
  std::string failure;  // empty if the copy is in place
  PSET_FIELDS(failure)
};

// `stop` is as for a Link.
[[nodiscard]] Result<Link> call(const Identity& self, Address peer, const Envelope& envelope,
                                int stop);
[[nodiscard]] Result<Held> ask(const Identity& self, Address peer, const std::string& world,
                               const List& list, int stop);
// The same on a link that has just been dialled.
[[nodiscard]] Result<Held> ask(Link& link, const std::string& world, const List& list);

// With `known`, files that have changed since it was taken are refused at both ends.
[[nodiscard]] Result<Checksum> send_folder(Link& link, const std::filesystem::path& folder,
                                           std::optional<Checksum> known);
// The same, and then it waits for a Receipt.
[[nodiscard]] Result<Checksum> deliver_folder(Link& link, const std::filesystem::path& folder,
                                              std::optional<Checksum> known);
// Answers a Share, until the caller hangs up or the files can't be read. Returns which it was.
[[nodiscard]] Error share_folder(Link& link, const std::filesystem::path& folder,
                                 const Share& share);

// As checksum_folder(), but on a thread for each of the `streams` that is idle, if the files are
// large.
[[nodiscard]] Result<Checksum> checksum_quickly(const std::filesystem::path& folder,
                                                Streams& streams);

struct Intake {
  Part part;
  Streams& streams;
  // Whether files of that footprint would leave the node's ranks enough memory. It may be empty.
  std::function<bool(uint64_t footprint, uint64_t bytes_left)> spares_ranks;
  std::string world;  // as in Envelope
};

struct Taken {
  Checksum checksum = 0;
  uint64_t footprint = 0;  // as in Listing
};

// After a failure, `folder` may hold anything.
[[nodiscard]] Result<Taken> receive_folder(Link& link, const std::filesystem::path& folder,
                                           const Intake& intake);

}  // namespace pset::keep
