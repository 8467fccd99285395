// Reads a fuzzer's input as a series of choices. Zero is always the mildest, and is all that comes
// once the input is used up.
#pragma once

#include <array>
#include <string_view>

#include "base/codec.hpp"

// The body of a fuzzer, which sees its input as `bytes`.
#define PSET_FUZZER(bytes)                                                  \
  static void fuzz(std::string_view bytes);                                 \
  extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) { \
    fuzz({reinterpret_cast<const char*>(data), size});                      \
    return 0;                                                               \
  }                                                                         \
  static void fuzz(std::string_view bytes)

namespace pset {

class Dice {
 public:
  explicit Dice(std::string_view bytes) : rest_(bytes) {}

  [[nodiscard]] bool spent() const { return rest_.empty(); }
  unsigned roll(unsigned sides = 256) {
    const std::string_view byte = take(1);
    return byte.empty() ? 0 : static_cast<uint8_t>(byte[0]) % sides;
  }
  std::string_view take(size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  // `value` with some of its fields changed, if that still decodes. Random bytes would seldom get
  // past the decoder, let alone name the right job, term and wave.
  template <class T>
  Result<T> variation_of(T value) {
    vary(value);
    return decode<T>(encode(value));
  }

 private:
  uint64_t vary_number(uint64_t number) {
    constexpr std::array<uint64_t, 8> kEdges{kMaxNodes - 1,  kMaxProcesses,    INT32_MAX,
                                             UINT32_MAX,     (1ULL << 62) - 1, INT64_MAX,
                                             UINT64_MAX - 1, UINT64_MAX};
    const unsigned draw = roll();
    if (draw < 192) return number;
    if (draw < 224) return draw % 16;
    return draw < 248 ? number + draw % 5 - 2 : kEdges.at(draw % 8);
  }

  bool rarely() { return roll() >= 208; }

  template <codec::Scalar T>
  void vary(T& value) {
    if constexpr (codec::kIs<T, Tagged>) {
      vary(value.value);
    } else if constexpr (codec::kIs<T, std::chrono::duration>) {
      value = T(vary_number(value.count()));
    } else if constexpr (std::is_enum_v<T>) {
      if (rarely()) value = static_cast<T>(roll(std::is_convertible_v<T, int> ? 4 : 16));
    } else {
      value = static_cast<T>(vary_number(value));
    }
  }

  void vary(std::string& text) {
    if (!rarely()) return;
    const unsigned draw = roll();
    text = draw < 128 ? std::string(1, static_cast<char>('a' + draw % 4)) : take(draw % 32);
  }

  template <class T>
  void vary(std::vector<T>& list) {
    if (rarely()) list.resize(roll(5), list.empty() ? T{} : T(list.back()));
    for (T& element : list) vary(element);
  }

  template <class T>
  void vary(std::optional<T>& maybe) {
    if (rarely()) maybe = maybe ? std::nullopt : std::optional(T{});
    if (maybe) vary(*maybe);
  }

  template <class T>
  void vary(std::shared_ptr<const T>& pointer) {
    auto maybe = pointer ? std::optional(*pointer) : std::nullopt;
    vary(maybe);
    pointer = maybe ? std::make_shared<T>(std::move(*maybe)) : nullptr;
  }

  template <class... T>
  void vary(std::variant<T...>& choice) {
    if (rarely()) choice = std::array{std::variant<T...>(T{})...}.at(roll(sizeof...(T)));
    std::visit([this](auto& held) { this->vary(held); }, choice);
  }

  template <class T>
  void vary(T& record) {
    if constexpr (codec::Recoded<T>) {
      typename T::Encoded encoded = record.encoded();
      vary(encoded);
      record = decode<T>(encode(encoded)).value_or(record);
    } else if constexpr (!std::is_empty_v<T>) {
      std::apply([this](auto&... field) { (this->vary(field), ...); }, record.fields());
    }
  }

  std::string_view rest_;
};

}  // namespace pset
