// A job's worlds by name, and which of them each slot is in.
//
// A job either declares all of its worlds, or none. In the second case it has at most one record,
// which takes the name of whichever set its launchers meet on.
#pragma once

#include <map>

#include "directory/run_table.hpp"
#include "directory/set.hpp"
#include "directory/world_record.hpp"

namespace pset {

class WorldTable {
 public:
  [[nodiscard]] bool is_declared() const { return is_declared_; }
  [[nodiscard]] const std::map<std::string, WorldRecord>& records() const { return records_; }
  // These four are described in Directory.
  [[nodiscard]] const WorldRecord* find(const std::string& name) const;
  [[nodiscard]] const WorldRecord* of(ProcessId slot) const;
  [[nodiscard]] const WorldRecord* first_failed() const;
  [[nodiscard]] const WorldRecord& only() const;
  // The record that a request or a change about that name bears on: in a job that declares no
  // worlds, only(). It is an empty record if there is none.
  [[nodiscard]] const WorldRecord& meant_by(const std::string& name) const;
  // How many declared worlds have not ended, and how many of those are no services.
  [[nodiscard]] uint32_t unended() const { return unended_; }
  [[nodiscard]] uint32_t awaited() const { return awaited_; }

  // The layout must have passed check_layout().
  void declare(Index index, Duration time, const Layout& layout);
  // After declare(), with the layout's own list.
  void inherit(const std::vector<InheritedWorld>& worlds);
  [[nodiscard]] Result<> start(Index index, Duration time, const WorldTerms& terms);
  [[nodiscard]] Result<> end(Index index, Duration time, const EndWorld& ended);
  // It may come after the world's end, which then loses its status 0.
  void note_lost_output(Index index, const std::string& name);
  // The record that meant_by() gives, for the entry to change. Null for a name that a job with
  // declared worlds does not have.
  [[nodiscard]] WorldRecord* edit(Index index, const std::string& name);
  // Gives an undeclared world this name.
  WorldRecord& infer(Index index, const std::string& name);
  // Takes an undeclared world from an older snapshot.
  void adopt(WorldRecord record);

  // A declared world's set has changed. Either version may be null.
  void note_members(const std::string& name, const SetPointer& before, const SetPointer& after);
  // The spare inherits a rank, maybe of a set that has yet to be made.
  void note_succession(ProcessId predecessor, ProcessId spare);

 private:
  std::map<std::string, WorldRecord> records_;
  bool is_declared_ = false;
  std::map<std::string, uint32_t> numbers_;  // of the unended worlds, from 1
  std::map<uint32_t, std::string> names_;    // the inverse of numbers_
  RunTable<uint32_t> homes_;                 // for each slot, its world's number or 0
  uint32_t unended_ = 0;
  uint32_t awaited_ = 0;
  std::string first_failed_;

 public:
  PSET_ALL_FIELDS(records_, is_declared_, numbers_, names_, homes_, unended_, awaited_,
                  first_failed_)
};

}  // namespace pset
