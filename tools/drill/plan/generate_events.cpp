#include "plan/generate_events.hpp"

#include <span>

#include "plan/plan.hpp"

namespace pset::drill {
namespace {

using Words = std::vector<std::string_view>;

constexpr double kLastStrike = 8.5;  // seconds, as are all times here
constexpr double kAllClear = 11;
constexpr uint32_t kMostJoiners = 10;

std::string naming(std::span<const uint32_t> nodes) {
  return fmt::format("nodes = [{}]\n", fmt::join(nodes, ", "));
}

// Victims are drawn only when the scenario is played, so this keeps upper bounds on the damage, and
// asks only for what can be had within them.
class Story {
 public:
  Story(Random& random, const ClusterSpec& cluster)
      : random_(random),
        cluster_(cluster),
        total_(cluster.first_nodes()),
        bare_minority_((total_ - 1) / 2),
        losable_disks_(bare_minority_) {}

  std::string write() {
    const uint64_t faults = random_.between(5, 10);
    for (uint64_t fault = 0; fault < faults; ++fault) {
      step_ = (kLastStrike - time_) / static_cast<double>(faults - fault);
      time_ += step_ * random_.unit() * (random_.chance(0.2) ? 0.05 : 0.7);
      add_fault();
      add_diversion();
    }
    time_ = kAllClear;
    add("heal", "");
    add("restart", "which = \"all\"\n");
    return text_;
  }

 private:
  void add(std::string_view action, const std::string& keys) {
    text_ += fmt::format("\n[[event]]\nat_s = {:.3f}\ndo = \"{}\"\n{}", time_, action, keys);
  }

  [[nodiscard]] bool has_quorum_with(uint32_t more) const { return (harmed_ + more) * 2 < total_; }
  [[nodiscard]] bool has_room() const { return down_ + cluster_.nodes_per_rack + 2 <= total_; }
  [[nodiscard]] bool has_members() const { return (harmed_ + 2) * 2 <= cluster_.nodes; }
  [[nodiscard]] bool has_spares() const {
    return (harmed_ + 1) * cluster_.processes_per_node + lost_processes_ <=
           cluster_.spare_nodes * cluster_.processes_per_node;
  }

  std::string lasting() {
    const double length =
        random_.chance(0.3) ? 0.05 + 0.4 * random_.unit() : 0.5 + 4 * random_.unit();
    return fmt::format("for_s = {:.3f}\n", std::min(length, kAllClear - time_ - 1));
  }

  // The load's changes keep rounds coming for as long as there is a quorum.
  std::string maybe_in_round() {
    return has_quorum_with(0) && time_ < kLastStrike - 2 && random_.chance(0.3)
               ? "during = \"agreement\"\n"
               : "";
  }

  // Keys that choose up to `most` nodes, which count as harmed from now on.
  std::string choose_nodes(uint32_t most) {
    uint32_t count = random_.between(1, std::clamp(total_ - down_ - 1, 1U, std::max(most, 1U)));
    std::string keys = fmt::format("count = {}\n", count);
    const uint64_t way = random_.below(8);
    if (way == 0 && has_quorum_with(0)) {
      count = 1;
      keys = "which = \"coordinator\"\n";
    } else if (way == 1 && has_quorum_with(0)) {
      keys += "including = \"coordinator\"\n";
    } else if (way == 2 && down_ < cluster_.nodes_per_rack) {
      count = cluster_.nodes_per_rack;
      keys = fmt::format("racks = [{}]\n", random_.below(total_ / count));
    } else if (way == 3 && down_ < count) {
      keys = naming(random_.sample(sequence(0, total_), count));
    } else if (way == 4 && has_members()) {
      count = 1;
      keys = "count = 1\nset = \"coupled\"\nexcluding = \"coordinator\"\n";
    } else if (way == 5 && total_ > 60 && harmed_ == 0) {
      count = 1;
      keys = "count = 1\namong = \"relays\"\n";
    }
    keys += maybe_in_round();
    harmed_ += count;
    chosen_ = count;
    return keys;
  }

  // Mostly a few, sometimes over half.
  uint32_t draw_size() { return random_.chance(0.2) ? total_ * 2 / 3 : total_ / 8; }

  void add_fault() {
    if (!has_room()) restart_all();
    if (!has_room()) return degrade_all();
    const uint64_t kind = random_.below(20);
    if (kind < 4) return harm_processes();
    if (kind < 7) return kill_nodes();
    if (kind < 9 && can_hide_commits()) return hide_commits();
    if (kind < 10) return lose_disks();
    if (kind < 12) return pause_nodes();
    if (kind < 16) return partition();
    if (kind < 19) return degrade();
    add(random_.pick(kKills), "which = \"all\"\n");
    harmed_ += total_;
    restart_all();
  }

  void harm_processes() {
    const uint32_t up = (total_ - down_) * cluster_.processes_per_node;
    if (lost_processes_ + 4 > up / 2) return partition();
    const bool in_meeting = has_spares() && harmed_ + lost_processes_ == 0 && random_.chance(0.6);
    const uint64_t count = random_.between(1, 2);
    std::string keys = fmt::format("count = {}\n", count);
    if (has_members() && random_.chance(0.7)) keys += "set = \"coupled\"\n";
    keys += in_meeting ? "during = \"rebuild\"\n" : maybe_in_round();
    const bool kills = random_.chance(0.5);
    add(kills ? "kill_process" : "pause_process", kills ? keys : keys + lasting());
    lost_processes_ += count;
    if (!in_meeting) return;
    publish();
    // The next fault must not forestall the publish, or the meeting would never begin.
    time_ += step_ * 0.3;
  }

  void kill_nodes() {
    std::string keys = choose_nodes(draw_size());
    if (random_.chance(0.3)) keys += fmt::format("over_s = {:.3f}\n", random_.unit());
    add(random_.pick(kKills), keys);
    down_ += chosen_;
  }

  void lose_disks() {
    if (random_.chance(0.5)) partition();
    const auto disk = losable_disks_ > 0 ? random_.pick(kLostDisks) : "torn";
    const uint32_t most = std::clamp(losable_disks_, 1U, total_ - down_ - 1);
    const uint64_t count = random_.chance(0.3) ? most : random_.between(1, most);
    losable_disks_ -= std::min<uint32_t>(count, losable_disks_);
    harmed_ += count;
    add(random_.pick(kKills), fmt::format("count = {}\n", count));
    time_ += step_ * 0.3 * random_.unit();
    add("restart", fmt::format("count = {}\ndisk = \"{}\"\n", count, disk));
  }

  [[nodiscard]] bool can_hide_commits() const {
    return down_ == 0 && losable_disks_ == bare_minority_ && time_ < kLastStrike - 3;
  }

  // The worst that the quorum rule allows: a bare majority commits, all but one or two of it lose
  // their disks, and those are cut off just as the others, who missed the commits, come back.
  void hide_commits() {
    const std::vector<uint32_t> nodes = random_.sample(sequence(0, total_), total_);
    const std::span<const uint32_t> all(nodes);
    const std::string behind = naming(all.first(bare_minority_));
    const std::string forgetful = naming(all.last(bare_minority_));
    const std::string mindful = naming(all.subspan(bare_minority_, total_ - 2 * bare_minority_));
    const double committing = 0.8 + random_.unit();
    add("partition", fmt::format("{}for_s = {:.3f}\n", behind, committing + 0.2));
    time_ += committing;
    add(random_.pick(kKills), forgetful);
    add("partition", mindful + lasting());
    time_ += 0.3 * random_.unit();
    add("restart", fmt::format("{}disk = \"{}\"\n", forgetful, random_.pick(kLostDisks)));
    losable_disks_ = 0;
    harmed_ += total_;
  }

  void pause_nodes() {
    const std::string keys = choose_nodes(draw_size());
    add("pause_node", keys + lasting());
    down_ += chosen_;
    frozen_ += chosen_;
  }

  void partition() {
    std::string keys = choose_nodes(total_ / 2);
    if (random_.chance(0.3))
      keys += fmt::format("one_way = \"{}\"\n", random_.pick(Words{"in", "out"}));
    if (random_.chance(0.25)) {
      const auto others = random_.sample(sequence(0, total_), random_.between(1, total_ / 2));
      keys += fmt::format("from_nodes = [{}]\n", fmt::join(others, ", "));
      harmed_ += others.size();
    }
    add("partition", random_.chance(0.7) ? keys + lasting() : keys);
  }

  void degrade() {
    std::string keys = choose_nodes(draw_size());
    const auto limp =
        random_.pick(Words{"loss = 0.01", "loss = 0.3", "fsync_ms = 50", "fsync_ms = 800",
                           "disk_full = true", "loss = 0.01\nfsync_ms = 5"});
    add("degrade", fmt::format("{}{}\n{}", keys, limp, lasting()));
  }

  // This applies to whoever is left.
  void degrade_all() { add("degrade", "which = \"all\"\nloss = 0.01\n" + lasting()); }

  void restart_all() {
    time_ += step_ * 0.3 * random_.unit();
    add("restart",
        fmt::format("which = \"all\"\ndisk = \"{}\"\n", random_.pick(Words{"intact", "torn"})));
    // A kill that waits for a round or lies in a window may come after this.
    down_ = std::min(down_, frozen_ + chosen_);
  }

  void publish() {
    add("publish", "set = \"ocean\"\ncount = 1\n");
    ++lost_processes_;
  }

  void add_diversion() {
    const uint64_t kind = random_.below(10);
    if (kind == 0) add("storm", "set = \"ocean\"\n");
    if (kind == 1 && has_spares() && has_members() && has_quorum_with(0)) publish();
    if (kind == 2 && joiners_ + 2 <= kMostJoiners && has_quorum_with(2)) {
      add("join", fmt::format("count = {}\n", random_.between(1, 2)));
      joiners_ += 2;
    }
    if (kind == 3 && down_ > frozen_) restart_all();
  }

  inline static const Words kKills = {"kill_daemon", "kill_node", "power_off"};
  inline static const Words kLostDisks = {"empty", "old"};

  Random& random_;
  const ClusterSpec& cluster_;
  uint32_t total_;
  uint32_t bare_minority_;
  uint32_t losable_disks_;
  std::string text_;
  double time_ = 0.5;
  double step_ = 0;  // the time that this fault may use up

  // Each is an upper bound.
  uint32_t down_ = 0;    // nodes that are dead or frozen now
  uint32_t frozen_ = 0;  // nodes that have been frozen
  uint32_t harmed_ = 0;  // nodes that any fault has touched
  uint32_t chosen_ = 0;  // nodes that the last choose_nodes() took
  uint32_t lost_processes_ = 0;
  uint32_t joiners_ = 0;
};

}  // namespace

std::string generate_events(Random& random, const ClusterSpec& cluster) {
  return Story(random, cluster).write();
}

}  // namespace pset::drill
