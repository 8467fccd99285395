// What a Runner does to send parts to other launchers, and to get parts from them.
#include "base/address.hpp"
#include "keep/runner.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

template <class Value>
Result<Value> naming(Address peer, const Result<Value>& outcome) {
  if (outcome) return outcome;
  return fail(outcome.error().status, "{}: {}", to_string(peer), outcome.error().message);
}

}  // namespace

// ---- Under the lock ----

void Runner::on(const Fetch& fetch) {
  threads_.spawn([=, this] {
    const Result<Checksum> checksum = naming(fetch.from, get(fetch));
    step([&] { machine_.transferred(fetch.part, checksum); });
  });
}

void Runner::on(const Survey& /*survey*/) {
  threads_.spawn([this] {
    do {
      const auto status = read_log(settings_, {.roster = true});
      if (!status || !status->in_touch || status->world.set.version < set_.version) continue;
      std::vector<Peer> peers;
      for (const admin::Seat& seat : status->roster) {
        if (seat.keeper) peers.push_back({*seat.keeper, seat.launched});
      }
      return step([&] { machine_.surveyed(peers); });
    } while (threads_.pause());
  });
}

void Runner::on(const Ask& question) {
  threads_.spawn([=, this] {
    const Result<Held> held =
        naming(question.peer, ask(settings_.identity, question.peer, store_.world(), {question.id},
                                  threads_.stop_descriptor()));
    step([&] {
      machine_.answered(question.peer, held.map([](const Held& all) { return all.ranks; }));
    });
  });
}

// After a refusal the machine goes on fetching, and asks again.
void Runner::on(const Copy& copy) {
  if (copy.to) store_.note_peer(copy.part, *copy.to);
  threads_.spawn([=, this, known = machine_.checksum_of(copy.part),
                  move = move_into(store_.path_of(copy.part))] {
    if (move.valid()) move.wait();
    const Result<Checksum> checksum = put(copy, known);
    step([&] {
      if (checksum) store_.set_checksum(copy.part, *checksum);
      machine_.transferred(copy.part, checksum);
    });
  });
}

Result<> Runner::install(const fs::path& draft, const Put& put, Taken files, Address from) {
  if (!machine_.wants(put.world, put.part)) return fail(PSET_SUPERSEDED, "it came too late");
  if (store_.find(put.part).checksum != files.checksum) {
    const fs::path folder = store_.path_of(put.part);
    discard(folder);  // a damaged copy
    if (::rename(draft.c_str(), folder.c_str()) != 0) return fail_errno("keep a copy");
    store_.add(put.part, {files.checksum, put.roles, {from}, files.footprint});
  }
  machine_.received(put.part, files.checksum);  // also of a deposit, which it does not know
  return {};
}

// ---- On threads ----

void Runner::serve_peer(Link& link, const Request& request) {
  if (const auto* message = std::get_if<Message>(&request))
    return step([&] { machine_.hear(link.peer(), *message); });
  const Put& put = std::get<Put>(request);
  link.set_stop(threads_.stop_descriptor());
  if (put.verdict) step(std::bind_front(&Machine::learn, &machine_, *put.verdict));
  const Result<Checksum> taken = receive(link, put);
  std::ignore = link.send(encode(Receipt{taken ? "" : taken.error().message}));
}

Result<Link> Runner::call(Address peer, const Request& request) const {
  return keep::call(settings_.identity, peer, {store_.world(), request},
                    threads_.stop_descriptor());
}

Result<Checksum> Runner::get(const Fetch& fetch) {
  return call(fetch.from, Get{fetch.part}).and_then([&](Link link) {
    return link.receive_as<Offer>().and_then([&](const Offer& offer) -> Result<Checksum> {
      if (!offer.found) return fail(PSET_NOT_FOUND, "it has no sound copy");
      return receive(link, {.world = set_.version, .part = fetch.part, .roles = offer.roles});
    });
  });
}

Result<Checksum> Runner::put(const Copy& copy, std::optional<Checksum> known) {
  using Fallback = SpareBuddy::Fallback;
  if (!copy.to || copy.prefers_spare) {
    const Fallback fallback = copy.to          ? Fallback::kBuddy
                              : settings_.disk ? Fallback::kDisk
                                               : Fallback::kNone;
    const auto given = spare_buddy_.copy(copy.part, fallback, threads_.stop_descriptor());
    if (given && *given) return **given;
    if (!copy.to) return do_without_spare(copy, given.map([](const auto& /*nothing*/) {}));
  }
  const Put request{set_.version, copy.part, copy.verdict, store_.find(copy.part).roles};
  return naming(*copy.to, call(*copy.to, request).and_then([&](Link link) {
    return deliver_folder(link, store_.path_of(copy.part), known);
  }));
}

// A commit frees its predecessor, so one copy will do only in a job that has no other launcher, or
// if the disk takes the place of the second at once.
Result<Checksum> Runner::do_without_spare(const Copy& copy, const Result<>& spares) {
  const CheckpointId id = copy.part.id;
  if (spares && copy.is_repair) return fail(PSET_UNREACHABLE, "no other launcher is left");
  if (!spares) {
    if (!settings_.disk || is_damage(spares.error())) return tl::unexpected(spares.error());
    settings_.disk->hurry(id);
    if (id <= store_.committed()) return tl::unexpected(spares.error());
    step([&] {
      if (std::exchange(with_one_copy_, std::max(with_one_copy_, std::optional(id)))) return;
      on(
          Say{fmt::format("checkpoint {} goes to the disk at once, as does any other of which no "
                          "launcher takes a second copy: {}",
                          id.number, spares.error().message)});
    });
  }
  const std::optional<Checksum> known = store_.find(copy.part).checksum;
  return known ? *known : checksum_folder(store_.path_of(copy.part));
}

Result<Checksum> Runner::receive(Link& link, const Put& put) {
  const fs::path draft = store_.new_draft();
  Intake intake{put.part, store_.streams(), {}, store_.world()};
  // Without its own files the node is of no use, so those may take all the room that there is.
  if (!cast_.at_start.contains(put.part.rank)) intake.spares_ranks = settings_.spares_ranks;
  Result<Checksum> taken = receive_folder(link, draft, intake).and_then([&](Taken files) {
    Result<> installed = fail(PSET_SUPERSEDED, "the world is over");
    step([&] { installed = install(draft, put, files, link.peer()); });
    return installed.map([&] { return files.checksum; });
  });
  remove_folder(draft);
  return taken;
}

// Each rank of ours will come to hold two checkpoints: the committed one and its next. A copy that
// took that memory would get a rank killed while it writes.
uint64_t Runner::owed_to_ranks(uint64_t footprint, bool counts_written) const {
  footprint = std::min(footprint, settings_.limit_bytes);  // the files may be a larger world's
  std::map<uint32_t, std::vector<uint64_t>> held;          // footprints by rank, the newest last
  for (const auto& [part, checksum] : store_.holdings()) {
    if (cast_.at_start.contains(part.rank)) held[part.rank].push_back(store_.find(part).footprint);
  }
  // The files that come are the best guess for ranks that have sealed nothing yet.
  uint64_t owed = held.size() < cast_.at_start.size() ? 2 * footprint : 0;
  for (const auto& [rank, footprints] : held) owed += footprints.size() == 1 ? footprints[0] : 0;
  // What they have written already is no longer free, and must not count twice.
  for (const auto& [rank, role] : cast_.at_start) {
    if (!counts_written || held[rank].size() > 1) continue;
    const uint64_t written = list_folder(home_of(rank) / "next").value_or(Listing()).footprint();
    owed -= std::min({owed, written, held[rank].empty() ? footprint : held[rank][0]});
  }
  return owed;
}

uint64_t Runner::owed_to_guests(uint64_t footprint) const {
  std::map<uint32_t, uint64_t> newest;  // the footprints of our ranks
  uint64_t taken = 0;
  for (const auto& [part, checksum] : store_.holdings()) {
    const uint64_t bytes = store_.find(part).footprint;
    cast_.at_start.contains(part.rank) ? newest[part.rank] = bytes : taken += bytes;
  }
  uint64_t share =
      (cast_.at_start.size() - newest.size()) * std::min(footprint, settings_.limit_bytes);
  for (const auto& [rank, bytes] : newest) share += bytes;
  return 2 * share - std::min(2 * share, taken);
}

}  // namespace pset::keep
