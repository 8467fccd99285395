// Who has come to each open meeting. A new coordinator starts with none: daemons repeat arrivals.
// Members are counted by runs and by words of 64 ids, and one by one only in an overdue meeting.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "directory/id_set.hpp"
#include "directory/id_table.hpp"
#include "directory/view.hpp"

namespace pset {

class Meetings {
 public:
  // What to do about a meeting that has been open for too long.
  struct Overdue {
    std::vector<ProcessId> absent;
    // Versions that have met before, and to whose next meeting half or more have not come. They
    // may not know of it, so a new version calls them first.
    std::vector<SetName> unheard;
  };

  using Excuse = std::function<bool(ProcessId)>;
  using Barrier = std::function<bool(const std::string& name)>;

  // A `limit` of 0 is none.
  explicit Meetings(Duration limit) : limit_(limit) {}

  // Ignores an arrival for any meeting but the next one on a current version, and non-members.
  // Takes standing offers and truancies too.
  void arrive(const Arrival& arrival, const View& view, Time now);
  // Call it when the set gets a new version or is deleted.
  void cancel(const std::string& name, Time now);
  // Counts the standing offers for the versions that have been made since the last call.
  void redeem_offers(const View& view, Time now);

  // Whether everyone has come to a version's first meeting, or may have, once offers are redeemed.
  [[nodiscard]] bool any_first_complete() const {
    return !complete_.empty() || !unredeemed_.empty();
  }
  [[nodiscard]] bool any_later_complete() const { return !later_complete_.empty(); }
  // Closes the meetings to which everyone has come: all of them, or only versions' first ones.
  // Those on a name that `must_wait` stay open, until a reconsider() finds that it need not.
  [[nodiscard]] std::vector<Met> take_complete(Time now, bool later_too, const Barrier& must_wait);
  void reconsider(const Barrier& must_wait);
  [[nodiscard]] std::vector<StuckMeeting> stuck(Time now);
  // At the meetings of versions that have a vacancy.
  [[nodiscard]] IdSet arrived_in_vain() const;

  // No meeting is overdue before this.
  [[nodiscard]] Time deadline() const {
    return deadline_ == kNever ? kNever : deadline_ + paused_for_;
  }
  // Nobody is absent from a set with a vacancy, which could not meet anyway, nor while waiting at
  // another meeting or for the whole limit after that. The meetings that were overdue get the whole
  // limit again, unless such an excuse ends sooner. Nor is one absent whose arrival could be held
  // up.
  [[nodiscard]] Overdue take_overdue(Time now, const Excuse& is_held_up);
  // Gives every open meeting the whole limit again.
  void extend(Time now);
  // Of the time between these two, an eighth of the limit counts at most. If none did, a job that
  // always has a round under way would have no limit.
  void pause(Time now) { paused_at_ = now + limit_ / 8; }
  void resume(Time now);

 private:
  struct Open {
    Open(SetPointer version, uint64_t number);
    // Counts those of these ids that are members. False if there are none.
    bool admit(WordNumber word, uint64_t ids);
    [[nodiscard]] const StuckMeeting& describe();

    SetPointer set;
    uint64_t meeting;
    Time opened = kNever;  // by the first member to come
    Time due = kNever;
    bool overdue = false;  // it has been, and waits only because some were excused
    IdSet members;
    IdSet arrived;
    uint32_t missing;  // vacant ranks count, so it never falls to 0 while there is one
    int64_t value = PSET_NO_VALUE;
    int64_t order = 0;
    StuckMeeting described;  // when it was last asked for
  };
  // Some ids of one word, whom a meeting let go while others were open.
  struct Release {
    uint64_t ids = 0;
    Time at;
  };

  [[nodiscard]] Time clock(Time now) const { return std::min(now, paused_at_) - paused_for_; }
  void count(const Arrival& arrival, const View& view, Time now, const IdSet& more = {});
  [[nodiscard]] bool is_offered(const Open& open) const;
  [[nodiscard]] Time let_go_at(ProcessId process) const;
  void start_clock(Open& open, Time now);
  void close(std::map<std::string, Open>::iterator open, Time now);
  void note_truants(const Runs& processes, Time now);
  [[nodiscard]] IdSet all_arrived() const;
  [[nodiscard]] std::vector<ProcessId> find_absent(Open& open, const IdSet& waiting, Time now);

  Duration limit_;
  Time paused_at_ = kNever;
  Duration paused_for_{};
  Time deadline_ = kNever;  // by clock(), like `due` and `releases_`
  size_t stuck_turn_ = 0;
  std::map<std::string, Open> open_;
  std::map<std::string, IdSet> offers_;
  IdTable<std::vector<Release>, WordNumber> releases_;  // the last of each process
  IdSet truants_;  // who have been named since overdue meetings were last judged
  std::set<std::string> unredeemed_;
  // The names of first meetings, and of later ones. Some may have been cancelled since.
  std::vector<std::string> complete_;
  std::vector<std::string> later_complete_;
  std::set<std::string> barred_;  // complete, but they had to wait
};

}  // namespace pset
