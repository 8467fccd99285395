// Operators' requests that wait for the job to agree: init, retire and those of admin::Submit.
// No I/O.
#pragma once

#include <functional>
#include <list>

#include "local/admin.hpp"
#include "node/node.hpp"

namespace pset {

class Operations {
 public:
  // Called once for each request: during start(), after_flush() or abandon().
  using Answer = std::function<void(const Result<>&)>;

  explicit Operations(Node& node) : node_(node) {}

  void start(Time now, const admin::Init& init, Answer answer);
  void start(Time now, const admin::Retire& retire, Answer answer);
  void start(Time now, const admin::Submit& submit, Answer answer);

  [[nodiscard]] bool has_init() const { return init_ != nullptr; }

  void before_flush(Time now);
  void after_flush(Time now, const Effects& effects);
  [[nodiscard]] Time deadline() const;
  // Answers all that still wait.
  void abandon();

 private:
  using Action = std::variant<admin::Retire, Request>;

  // Nothing is sent until a quorum has been heard, so that a minority can say that nothing was.
  struct Pending {
    Action action;
    Answer answer;
    Ticket ticket;
    Time since;
    Duration patience{};    // see admin::Submit
    Duration extension{};   // how much of that has been granted
    bool approved = false;  // a majority has answered, and the action has been checked
    bool sent = false;
    Spell sent_in;

    [[nodiscard]] Time give_up() const;
  };

  void enqueue(Time now, Action action, Answer answer, Duration patience = {});
  [[nodiscard]] bool is_due(const Pending& pending) const;
  void send(Time now, Pending& pending);
  [[nodiscard]] Result<> check(Time now, const Action& action) const;
  [[nodiscard]] std::optional<Result<>> advance(Time now, Pending& pending, const Effects& effects);
  [[nodiscard]] std::optional<Result<>> outcome(const Action& action, const Effects& effects) const;
  [[nodiscard]] Result<> unanswered(const Pending& pending) const;

  Node& node_;
  std::list<Pending> pending_;
  Answer init_;
};

}  // namespace pset
