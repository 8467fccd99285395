#include "node/message.hpp"

#include "base/overloaded.hpp"
#include "base/runs.hpp"

namespace pset {
namespace {

std::string text(const Bitmap& nodes) {
  Runs runs;
  nodes.for_each([&](NodeId node) { append(runs, node.value); });
  return "{" + format_ranges(runs) + "}";
}

std::string text(Term term) {
  return fmt::format("{}.{}", term.value / kMaxNodes, term.value % kMaxNodes);
}

std::string text(LogPosition position) {
  return fmt::format("{}@{}", position.index.value, text(position.term));
}

std::string text(const Segment& log) {
  return fmt::format("term {} after {} +{} commit {}", text(log.term), text(log.after),
                     log.entries.size(), log.commit.value);
}

std::string text(const Pulled& pulled) {
  if (const auto& part = pulled.part) {
    return fmt::format("snapshot {} part {} of {}", part->index.value, part->number, part->count);
  }
  if (!pulled.archive) return text(pulled.log);
  return fmt::format("archive {} to {}", pulled.archive->after.value,
                     pulled.archive->through.value);
}

std::string text(WaveId id) {
  return fmt::format("{:04x}#{}", id.origin.value & 0xffff, id.number);
}

std::string text(const Receipt& receipt) {
  return fmt::format("receipt kept {:x} delivered {:x}", fmt::join(receipt.kept, ","),
                     fmt::join(receipt.delivered, ","));
}

std::string text(const Question& question) {
  return std::visit(Overloaded{
                        [](const Census&) -> std::string { return "census"; },
                        [](const PreVote& asked) { return "pre-vote last " + text(asked.last); },
                        [](const Vote& asked) {
                          return "vote " + text(asked.term) + " last " + text(asked.last);
                        },
                        [](const Append& asked) { return "append " + text(asked.log); },
                        [](const Beat& asked) {
                          return fmt::format("beat {} ticket {} late {}", text(asked.log),
                                             asked.ticket.value, text(asked.bulletin.late));
                        },
                        [](const Decision& asked) {
                          return (asked.alarm ? "alarm " : "decision ") + text(asked.log);
                        },
                        [](const Shortfall&) -> std::string { return "shortfall"; },
                        [](const Overrun&) -> std::string { return "overrun"; },
                        [](const Resignation&) -> std::string { return "resignation"; },
                        [](const Vouch& asked) { return "vouch " + text(asked.seats); },
                    },
                    question);
}

}  // namespace

std::string describe(const Message& message) {
  return std::visit(
      Overloaded{
          [](const Down& down) {
            return fmt::format("down {} of {} arc {:x}-{:x} {}{}", text(down.wave->id),
                               down.wave->origin.value, down.arc.begin, down.arc.end,
                               text(down.wave->question),
                               down.receipt ? " " + text(*down.receipt) : "");
          },
          [](const Up& up) {
            const Tally& tally = up.tally;
            return fmt::format("up {} alive {} yes {} standing {} readable {} term {}{}",
                               text(up.wave), text(tally.alive), text(tally.yes),
                               text(tally.standing), text(tally.readable), text(tally.term),
                               up.complete ? "" : " partial");
          },
          [](const Ping&) -> std::string { return "ping"; },
          [](const Pong&) -> std::string { return "pong"; },
          [](const Echo& echo) -> std::string { return echo.worked ? "echo back" : "echo"; },
          [](const Upward& upward) {
            return fmt::format("upward {:x} requests {} arrivals {} deaths {} roster {} ask {}",
                               upward.number, upward.requests.size(), upward.arrivals.size(),
                               upward.deaths.size(), upward.roster.size(),
                               upward.ask.value_or(Ask{}).ticket.value);
          },
          [](const AskAnswer& answer) {
            return fmt::format("answer {} index {}", answer.ask.ticket.value, answer.index.value);
          },
          [](const Receipt& receipt) { return text(receipt); },
          [](const Extension& extension) {
            return fmt::format("extension by {} ms needs {}",
                               extension.length / std::chrono::milliseconds(1),
                               extension.needs.value);
          },
          [](const Pull& pull) {
            if (pull.part) return fmt::format("pull snapshot part {}", pull.part->number);
            return fmt::format("pull {}after {}", pull.archive ? "archive " : "", pull.after.value);
          },
          [](const Pulled& pulled) { return "pulled " + text(pulled); },
          [](const Testimonies& testimonies) {
            std::string line = "testimony";
            for (const Testimony& word : testimonies.given) {
              line += fmt::format(" {} of {}{}", word.witness.value, word.node.value,
                                  word.walled   ? " walled"
                                  : word.ended  ? " ended"
                                  : word.sample ? " goes on"
                                                : " begins");
            }
            return line;
          },
      },
      message.body);
}

}  // namespace pset
