// No message that decodes can crash a node or trip an assertion, whatever state it finds. A peer
// with the key can still break agreement, so that is not checked.
#include "fuzz/dice.hpp"
#include "support/small_job.hpp"

using namespace pset;

namespace {

void meddle(SmallJob& job, Dice& dice) {
  std::vector<SmallJob::Letter>& mail = job.mail();
  const unsigned action = dice.roll(8);
  if (action == 1) mail.clear();
  if (action == 2) {
    const Request request{.id = RequestId(dice.roll()),
                          .action = Attach{.label = {0, dice.roll(5)}}};
    job.node(dice.roll(3)).submit(job.now(), request);
  }
  if (action == 3) std::ignore = job.node(dice.roll(3)).ask_latest(job.now());
  if (action < 4 || mail.empty()) return;

  SmallJob::Letter& letter = mail[dice.roll(mail.size())];
  Message& message = letter.send.message;
  message = (action == 4 ? decode<Message>(dice.take(dice.roll())) : dice.variation_of(message))
                .value_or(message);
  if (action == 5) letter.from = Address(dice.roll(6));
}

}  // namespace

PSET_FUZZER(bytes) {
  Dice dice(bytes);
  SmallJob job(4);
  for (int turns = 0; turns < 40 && !dice.spent(); ++turns) {
    for (unsigned calm = dice.roll(8); calm > 0; --calm) job.turn(std::chrono::milliseconds(1));
    meddle(job, dice);
    job.turn(std::chrono::milliseconds(4 * dice.roll()));
  }
  for (int turns = 0; turns < 10; ++turns) job.turn(std::chrono::milliseconds(100));
  std::ignore = job.node(0).status(job.now());
}
