// The sender of a folder gives an Outline. The receiver then orders spans, on that link and on any
// that it opens with a Share, and gets each span's pieces and their Sum. It ends with an Outcome.
// Only the sender hashes the files, since the link's tags vouch for the bytes on their way.
#include "keep/transfer.hpp"

#include <future>
#include <list>

#include "keep/room.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSpanPieces = 64;
// The first link orders an empty span this often while it waits for the others.
constexpr Duration kKeepAliveInterval = std::chrono::seconds(1);

struct Outline {
  Listing listing;
  std::optional<Checksum> known;
  PSET_FIELDS(listing, known)
};

struct Sum {
  Checksum value = 0;
  PSET_FIELDS(value)
};

struct Outcome {
  Checksum checksum = 0;
  std::string failure;  // empty if every span has been written
  PSET_FIELDS(checksum, failure)
};

using Order = std::variant<Span, Outcome>;

Result<Checksum> compare(Checksum found, std::optional<Checksum> known) {
  if (found == known.value_or(found)) return found;
  return fail(PSET_BAD_ARGUMENT, "they have changed since they were sealed");
}

Result<Outcome> serve_orders(Link& link, const fs::path& folder, const Listing& listing) {
  while (true) {
    const Result<Order> order = link.receive_as<Order>();
    if (!order) return tl::unexpected(order.error());
    if (const auto* outcome = std::get_if<Outcome>(&*order)) return *outcome;
    const Result<> sent =
        read_span(folder, listing, std::get<Span>(*order), std::bind_front(&Link::send, &link))
            .and_then([&](Checksum sum) { return link.send(encode(Sum{sum})); });
    if (!sent) return tl::unexpected(sent.error());
  }
}

// The receiver's side. Each stream orders the next span that no other has, until none is left.
class Download {
 public:
  Download(Link& link, const fs::path& folder, const Listing& listing, const Intake& intake)
      : link_(link),
        folder_(folder),
        listing_(listing),
        intake_(intake),
        pieces_(listing.pieces()),
        listing_checksum_(listing.checksum()) {}

  [[nodiscard]] Result<Checksum> run() {
    const uint64_t footprint = listing_.footprint();
    const auto suffices = [&](uint64_t left) {
      return !intake_.spares_ranks || intake_.spares_ranks(footprint, left);
    };
    return room_.take(folder_.parent_path(), footprint, suffices)
        .and_then([&] { return begin_copy(folder_, listing_); })
        .and_then([&] { return take_all_spans(); })
        .and_then([&] { return finish_copy(folder_, listing_); })
        .map([&] { return listing_checksum_ + sum_; });
  }

 private:
  [[nodiscard]] Result<> take_all_spans() {
    intake_.streams.take();
    Result<> done;
    while (done && next_ < pieces_) {
      add_streams();
      done = take_next_span(link_);
    }
    intake_.streams.give_back();
    for (std::future<Result<>>& helper : helpers_) {
      while (done && helper.wait_for(kKeepAliveInterval) != std::future_status::ready)
        done = take_span(link_, {});
      if (Result<> helped = helper.get(); done) done = std::move(helped);
    }
    return done;
  }

  // A new stream needs a span that the present ones would not take next.
  void add_streams() {
    while (intake_.streams.has_idle() && next_ + (helping_ + 1) * kSpanPieces < pieces_ &&
           helpers_.size() < intake_.streams.limit()) {
      intake_.streams.take();
      ++helping_;
      helpers_.push_back(std::async(std::launch::async, [this] {
        Result<> done = help();
        --helping_;
        intake_.streams.give_back();
        return done;
      }));
    }
  }

  // The other streams can do without one that can't be opened.
  [[nodiscard]] Result<> help() {
    Result<Link> link = link_.dial_again();
    if (!link ||
        !link->send(encode(Envelope{intake_.world, Share{intake_.part, listing_checksum_}})))
      return {};
    Result<> done;
    while (done && next_ < pieces_ && !intake_.streams.is_overdrawn()) done = take_next_span(*link);
    return done;
  }

  // A failure leaves no span to any stream.
  [[nodiscard]] Result<> take_next_span(Link& link) {
    const uint64_t first = std::min(next_.fetch_add(kSpanPieces), pieces_);
    Result<> done = take_span(link, {first, std::min(first + kSpanPieces, pieces_)});
    if (!done) next_ += pieces_;
    return done;
  }

  [[nodiscard]] Result<> take_span(Link& link, Span span) {
    bool is_broken = false;
    const auto receive = [&] {
      Result<std::string_view> piece = link.receive();
      is_broken = !piece;
      if (piece) room_.release(piece->size());
      return piece;
    };
    return link.send(encode(Order(span))).and_then([&] {
      Result<> written = write_span(folder_, listing_, span, receive);
      if (is_broken) return written;
      // Also after a failure to write: closing with bytes unread would reset the link, and lose
      // why.
      return link.receive_as<Sum>().and_then([&](Sum sum) {
        sum_ += sum.value;
        return written;
      });
    });
  }

  Link& link_;
  const fs::path& folder_;
  const Listing& listing_;
  const Intake& intake_;
  const uint64_t pieces_;
  const Checksum listing_checksum_;
  Reservation room_;
  std::atomic<uint64_t> next_ = 0;  // the first piece that no stream has ordered
  std::atomic<Checksum> sum_ = 0;
  std::atomic<uint64_t> helping_ = 0;
  std::list<std::future<Result<>>> helpers_;
};

}  // namespace

Result<Link> call(const Identity& self, Address peer, const Envelope& envelope, int stop) {
  return Link::dial(self, peer, stop).and_then([&](Link link) {
    return link.send(encode(envelope)).map([&] { return std::move(link); });
  });
}

Result<Held> ask(const Identity& self, Address peer, const std::string& world, const List& list,
                 int stop) {
  return Link::dial(self, peer, stop).and_then([&](Link link) { return ask(link, world, list); });
}

Result<Held> ask(Link& link, const std::string& world, const List& list) {
  return link.send(encode(Envelope{world, list})).and_then([&] { return link.receive_as<Held>(); });
}

Result<Checksum> send_folder(Link& link, const fs::path& folder, std::optional<Checksum> known) {
  return list_folder(folder).and_then([&](Listing listing) {
    const Outline outline{std::move(listing), known};
    return link.send(encode(outline))
        .and_then([&] { return serve_orders(link, folder, outline.listing); })
        .and_then([&](const Outcome& outcome) -> Result<Checksum> {
          if (outcome.failure.empty()) return compare(outcome.checksum, known);
          return fail(PSET_SYSTEM_ERROR, "{}", outcome.failure);
        });
  });
}

Result<Checksum> deliver_folder(Link& link, const fs::path& folder, std::optional<Checksum> known) {
  return send_folder(link, folder, known).and_then([&](Checksum checksum) {
    return link.receive_as<Receipt>().and_then([&](const Receipt& receipt) -> Result<Checksum> {
      if (receipt.failure.empty()) return checksum;
      return fail(PSET_SYSTEM_ERROR, "{}", receipt.failure);
    });
  });
}

Error share_folder(Link& link, const fs::path& folder, const Share& share) {
  const Result<Outcome> ended = list_folder(folder).and_then([&](const Listing& listing) {
    return compare(listing.checksum(), share.listing).and_then([&](Checksum /*same*/) {
      return serve_orders(link, folder, listing);
    });
  });
  return ended ? Error{PSET_UNREACHABLE, "it has hung up"} : ended.error();
}

Result<Checksum> checksum_quickly(const fs::path& folder, Streams& streams) {
  return list_folder(folder).and_then([&](const Listing& listing) {
    const uint64_t pieces = listing.pieces();
    uint64_t count = 0;
    for (; count == 0 || (count * kSpanPieces < pieces && streams.has_idle()); ++count)
      streams.take();
    std::vector<std::future<Result<Checksum>>> sums;
    for (uint64_t share = 0; share < count; ++share) {
      const Span span{pieces * share / count, pieces * (share + 1) / count};
      sums.push_back(std::async(share == 0 ? std::launch::deferred : std::launch::async, [&, span] {
        return read_span(folder, listing, span,
                         [](std::string_view /*piece*/) { return Result<>(); });
      }));
    }
    Result<Checksum> total = listing.checksum();
    for (std::future<Result<Checksum>>& sum : sums) {
      const Result<Checksum> found = sum.get();
      streams.give_back();
      if (total) total = found.map([&](Checksum value) { return *total + value; });
    }
    return total;
  });
}

Result<Taken> receive_folder(Link& link, const fs::path& folder, const Intake& intake) {
  return link.receive_as<Outline>().and_then([&](const Outline& outline) {
    const Result<Checksum> found = Download(link, folder, outline.listing, intake).run();
    std::ignore =
        link.send(encode(Order(Outcome{found.value_or(0), found ? "" : found.error().message})));
    return found.and_then([&](Checksum checksum) { return compare(checksum, outline.known); })
        .map([&](Checksum checksum) {
          return Taken{checksum, outline.listing.footprint()};
        });
  });
}

}  // namespace pset::keep
