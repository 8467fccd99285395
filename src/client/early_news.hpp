// Entries that a client has read from beyond a gap, until the gap is filled. Without them, each
// fetch would end where the log ended when it was asked for, and leave a new gap behind it.
#pragma once

#include <map>
#include <optional>

#include "local/messages.hpp"

namespace pset {

class EarlyNews {
 public:
  // Beyond this the oldest go, since the fetch will reach those first.
  static constexpr size_t kMostBytes = size_t{1} << 20;

  void keep(const News& news) {
    if (entries_.try_emplace(news.index, news).second) bytes_ += weight_of(news);
    while (bytes_ > kMostBytes) take_first();
  }
  // The entry after `index`, if it is here. Those before it are dropped.
  [[nodiscard]] std::optional<News> take_after(Index index) {
    while (!entries_.empty() && entries_.begin()->first <= index.next()) {
      if (News news = take_first(); news.index > index) return news;
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] static size_t weight_of(const News& news) {
    return sizeof(News) + news.batch.size();
  }
  News take_first() {
    News news = std::move(entries_.extract(entries_.begin()).mapped());
    bytes_ -= weight_of(news);
    return news;
  }

  std::map<Index, News> entries_;
  size_t bytes_ = 0;
};

}  // namespace pset
