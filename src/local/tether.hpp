// How a daemon learns at once of the deaths that happened before it started.
//
// Each OS process holds a lock on one byte of a file in the daemon's directory: its tether. The
// kernel keeps the lock while the process lives, frozen or not and in whichever namespace. The
// daemon writes into that file which attachment hangs on which tether, but only once it has seen
// the lock itself. Whatever goes wrong therefore leaves a death unknown, and never invents one.
#pragma once

#include <filesystem>
#include <map>

#include "base/descriptor.hpp"
#include "local/messages.hpp"

namespace pset {

constexpr std::string_view kTetherFile = "_pset.tethers";

// The process's end.
class Tether {
 public:
  // `seed` must be random.
  explicit Tether(uint64_t seed);

  [[nodiscard]] TetherId id() const { return id_; }
  // Call it for each new daemon, which may have a new file or none yet. Locks on earlier files
  // stay while those have names, since one may be put back.
  void fasten(const std::filesystem::path& directory);
  // Keeps only the id.
  [[nodiscard]] Tether hand_over() { return std::move(*this); }
  // After a fork: lets go of the parent's locks without ending them.
  void disown() { files_.clear(); }

 private:
  TetherId id_;
  std::map<uint64_t, Descriptor> files_;  // by identity
};

// The daemon's end. An attachment is named by the request that made it, which is known before the
// log can hold the attachment. Any call may block.
class TetherBook {
 public:
  // Reads what earlier daemons wrote. It believes nothing that was written to another file, of
  // which this may be a copy, or on another host.
  [[nodiscard]] static Result<TetherBook> open(const std::filesystem::path& directory);

  // Does nothing unless the tether is held now.
  void tie(RequestId attachment, TetherId tether);
  // Makes the ties outlive a power cut.
  void sync() const;
  // Whether its file still has its name there.
  [[nodiscard]] bool is_in(const std::filesystem::path& directory) const;
  // Whether the attachment's OS process has certainly gone, or has dropped all of its handles.
  [[nodiscard]] bool is_gone(RequestId attachment) const;

 private:
  TetherBook(Descriptor file, uint64_t identity) : file_(std::move(file)), identity_(identity) {}
  [[nodiscard]] bool load();  // sets errno if it fails

  Descriptor file_;
  uint64_t identity_;
  std::map<RequestId, TetherId> ties_;
};

}  // namespace pset
