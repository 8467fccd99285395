// The sets for whose changes an OS process must be woken. That is all of them, until each of its
// attachments has said which it follows. From then on it is those, and any that a call has asked
// about, so that no call waits for an entry which would not wake it.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "local/messages.hpp"

namespace pset {

class Interest {
 public:
  // A process that asks about more names than this is woken for all.
  static constexpr size_t kMostNames = 1024;

  void add(std::string_view name) {
    if (name != last_) insert(name);
  }
  // Every entry must wake the process while any `reason` stands, which is an attachment or a call.
  void widen(const void* reason) { changed_ |= reasons_.insert(reason).second; }
  void narrow(const void* reason) { changed_ |= reasons_.erase(reason) != 0; }
  // A new connection's desk knows nothing of it.
  void reconnect();

  [[nodiscard]] bool has_changed() const { return changed_; }
  // Tells the desk, if it needs to hear anything.
  void flush(std::vector<ToDesk>& out) {
    if (changed_) tell(out);
  }

 private:
  void insert(std::string_view name);
  void tell(std::vector<ToDesk>& out);

  std::set<std::string, std::less<>> names_;
  std::string last_;  // that was added, as nearly all calls name the same set
  std::set<const void*> reasons_;
  size_t told_ = 0;  // how many names the desk has; they are only ever added to
  bool changed_ = false;
};

}  // namespace pset
