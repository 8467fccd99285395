// The one encoding, for messages, log records and the local socket: Protocol Buffers' wire format.
//
// A struct lists its members in PSET_FIELDS, and a member's position there is its field number. So
// add members and variant alternatives only at the end. Unknown fields are skipped and absent ones
// keep their defaults. If a struct has `bool valid() const`, decoding refuses one that is not.
//
// A struct of scalars may declare `kPacked`. A vector of it is then one packed field with each
// element's members in turn, which is smaller and quicker, but the struct can never gain a member.
//
// A list that may have thousands of rows can be a class that declares a `Row` and a `Table`. A
// short one is written as a vector of rows, and a long one as one element that has the table as
// field 15.
//
// A deque is a repeated field, and a map one of keys with their values, in the map's own order.
//
// A class that is held in one form and written in another declares that as `Encoded`, with
// `Encoded encoded() const` and `static T decoded(Encoded)`.
#pragma once

#include <algorithm>
#include <chrono>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/varint.hpp>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <unordered_map>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/result.hpp"

// Lists the members that are encoded. The functions are templates so that only a file that uses
// them compiles their tuples, which would otherwise take half of the build's time.
#define PSET_FIELDS(...)                    \
  template <class Tie = ::pset::codec::Tie> \
  auto fields() {                           \
    return Tie::of(__VA_ARGS__);            \
  }                                         \
  template <class Tie = ::pset::codec::Tie> \
  auto fields() const {                     \
    return Tie::of(__VA_ARGS__);            \
  }

// The same, for a class whose members must all be stored. It goes after the last of them, and lists
// them in their order. It does not compile if one is left out.
#define PSET_ALL_FIELDS(...)                     \
  static auto all_fields_of(auto& whole) {       \
    auto& [__VA_ARGS__] = whole;                 \
    return std::tie(__VA_ARGS__);                \
  }                                              \
  auto fields() { return all_fields_of(*this); } \
  auto fields() const { return all_fields_of(*this); }

namespace pset {

// A field that decoding skips, whatever it holds.
template <class T>
struct Unread {
  T value;
};

namespace codec {

struct Tie {
  static auto of(auto&... members) { return std::tie(members...); }
};

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept Scalar =
    std::is_integral_v<T> || std::is_enum_v<T> || kIs<T, Tagged> || kIs<T, std::chrono::duration>;

template <class T>
concept Packable = Scalar<T> || T::kPacked;

template <class T>
concept Tabular = requires {
  typename T::Row;
  typename T::Table;
};

template <class T>
concept Mapping = kIs<T, std::map> || kIs<T, std::unordered_map>;

// One element of a map.
template <class Key, class Value>
struct Pair {
  Key key;
  Value value;
  PSET_FIELDS(key, value)
};

template <class T>
concept Recoded = !std::is_same_v<T, typename T::Encoded>;

constexpr uint32_t kTableField = 15;

// Appends fields. protozero's writer leaves room for each nested length and closes the gap later,
// which took a fifth of a wake-up's instructions.
class Writer {
 public:
  explicit Writer(std::string& bytes) : bytes_(bytes) {}

  void add_number(uint32_t field, uint64_t value);
  void add_bytes(uint32_t field, std::string_view value);
  // The field holds all that is added until close() is given the result.
  [[nodiscard]] size_t open(uint32_t field);
  void close(size_t start);
  // Alone, it is an element of a packed field.
  void add_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<char>(value | 0x80));
    bytes_.push_back(static_cast<char>(value));
  }

 private:
  void add_key(uint32_t field, protozero::pbf_wire_type type);

  std::string& bytes_;
};

struct Malformed : protozero::exception {};

inline void require(bool condition) {
  if (!condition) throw Malformed{};
}

template <Scalar T>
uint64_t to_wire(T value) {
  if constexpr (kIs<T, Tagged>) {
    return value.value;
  } else if constexpr (kIs<T, std::chrono::duration>) {
    return to_wire(value.count());
  } else if constexpr (std::is_signed_v<T>) {
    return protozero::encode_zigzag64(value);
  } else {
    return static_cast<uint64_t>(value);
  }
}

template <Scalar T>
T from_wire(uint64_t wire) {
  if constexpr (kIs<T, Tagged>) {
    return T(from_wire<decltype(T::value)>(wire));
  } else if constexpr (kIs<T, std::chrono::duration>) {
    return T(from_wire<typename T::rep>(wire));
  } else if constexpr (std::is_enum_v<T>) {
    // Unlike an enum class, a C enumeration can't hold just any number.
    if constexpr (std::is_same_v<T, pset_repair>) require(wire <= PSET_REPAIR_REPLACE_LAUNCH);
    if constexpr (std::is_same_v<T, pset_status>) require(wire <= PSET_SYSTEM_ERROR);
    return static_cast<T>(static_cast<std::underlying_type_t<T>>(
        from_wire<std::make_unsigned_t<std::underlying_type_t<T>>>(wire)));
  } else if constexpr (std::is_signed_v<T>) {
    const int64_t number = protozero::decode_zigzag64(wire);
    require(number >= std::numeric_limits<T>::min() && number <= std::numeric_limits<T>::max());
    return static_cast<T>(number);
  } else {
    require(wire <= std::numeric_limits<T>::max());
    return static_cast<T>(wire);
  }
}

template <Packable T>
void pack(Writer& out, const T& value) {
  if constexpr (Scalar<T>) {
    out.add_varint(to_wire(value));
  } else {
    std::apply([&](const auto&... member) { (pack(out, member), ...); }, value.fields());
  }
}

template <Packable T>
void unpack(const char*& next, const char* end, T& value) {
  if constexpr (Scalar<T>) {
    value = from_wire<T>(protozero::decode_varint(&next, end));
  } else {
    std::apply([&](auto&... member) { (unpack(next, end, member), ...); }, value.fields());
    require(value.valid());
  }
}

template <class T>
void write_body(Writer& out, const T& value);
template <class T>
void read_body(protozero::pbf_reader in, T& value);

template <class T>
void write_field(Writer& out, uint32_t number, const T& value) {
  if constexpr (Scalar<T>) {
    out.add_number(number, to_wire(value));
  } else if constexpr (std::is_same_v<T, std::string>) {
    out.add_bytes(number, value);
  } else if constexpr (kIs<T, Unread>) {
    write_field(out, number, value.value);
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    if (value) write_field(out, number, *value);
  } else if constexpr (kIs<T, std::vector>) {
    if constexpr (Packable<typename T::value_type>) {
      if (value.empty()) return;
      const size_t start = out.open(number);
      for (const auto& element : value) pack(out, element);
      out.close(start);
    } else {
      for (const auto& element : value) write_field(out, number, element);
    }
  } else if constexpr (kIs<T, std::deque>) {
    for (const auto& element : value) write_field(out, number, element);
  } else if constexpr (Mapping<T>) {
    for (const auto& [key, mapped] : value) {
      write_field(out, number,
                  Pair<const typename T::key_type&, const typename T::mapped_type&>{key, mapped});
    }
  } else if constexpr (Tabular<T>) {
    if (value.size() < T::Table::kFewestRows) return write_field(out, number, value.rows());
    const size_t start = out.open(number);
    write_field(out, kTableField, T::Table::of(value));
    out.close(start);
  } else {
    const size_t start = out.open(number);
    write_body(out, value);
    out.close(start);
  }
}

template <Packable T>
[[gnu::flatten]] void read_packed(protozero::data_view packed, std::vector<T>& values) {
  const char* const end = packed.data() + packed.size();
  if (values.empty()) {
    size_t numbers = std::count_if(packed.data(), end, [](uint8_t byte) { return byte < 0x80; });
    if constexpr (!Scalar<T>) numbers /= std::tuple_size_v<decltype(T().fields())>;
    values.reserve(numbers);
  }
  for (const char* next = packed.data(); next != end;) unpack(next, end, values.emplace_back());
}

template <Tabular T>
void read_rows(protozero::pbf_reader element, T& rows) {
  protozero::pbf_reader ahead = element;
  if (!ahead.next() || ahead.tag() != kTableField) {
    typename T::Row row;
    read_body(element, row);
    return rows.push_back(row);
  }
  require(ahead.wire_type() == protozero::pbf_wire_type::length_delimited);
  typename T::Table table;
  read_body(ahead.get_message(), table);
  rows.push_back(table);
}

template <class T>
void read_field(protozero::pbf_reader& in, T& value) {
  if constexpr (Scalar<T>) {
    require(in.wire_type() == protozero::pbf_wire_type::varint);
    value = from_wire<T>(in.get_uint64());
  } else if constexpr (kIs<T, Unread>) {
    in.skip();
  } else if constexpr (kIs<T, std::optional>) {
    read_field(in, value.emplace());
  } else if constexpr (kIs<T, std::deque>) {
    read_field(in, value.emplace_back());
  } else if constexpr (Mapping<T>) {
    Pair<typename T::key_type, typename T::mapped_type> pair{};
    read_field(in, pair);
    value.insert_or_assign(std::move(pair.key), std::move(pair.value));
  } else if constexpr (kIs<T, std::shared_ptr>) {
    auto fresh = std::make_shared<std::remove_const_t<typename T::element_type>>();
    read_field(in, *fresh);
    value = std::move(fresh);
  } else {
    require(in.wire_type() == protozero::pbf_wire_type::length_delimited);
    if constexpr (std::is_same_v<T, std::string>) {
      const protozero::data_view bytes = in.get_view();
      value.assign(bytes.data(), bytes.size());
    } else if constexpr (Tabular<T>) {
      read_rows(in.get_message(), value);
    } else if constexpr (!kIs<T, std::vector>) {
      read_body(in.get_message(), value);
    } else if constexpr (Packable<typename T::value_type>) {
      read_packed(in.get_view(), value);
    } else {
      read_field(in, value.emplace_back());
    }
  }
}

template <class T>
void write_body(Writer& out, const T& value) {
  if constexpr (kIs<T, std::variant>) {
    std::visit([&](const auto& alternative) { write_field(out, value.index() + 1, alternative); },
               value);
  } else if constexpr (Recoded<T>) {
    write_body(out, value.encoded());
  } else if constexpr (!std::is_empty_v<T>) {
    uint32_t number = 0;
    std::apply([&](const auto&... member) { (write_field(out, ++number, member), ...); },
               value.fields());
  }
}

template <class Variant, size_t... Position>
bool read_alternative(protozero::pbf_reader& in, Variant& value,
                      std::index_sequence<Position...> /*positions*/) {
  return (
      (in.tag() == Position + 1 && (read_field(in, value.template emplace<Position>()), true)) ||
      ...);
}

template <class T>
void read_body(protozero::pbf_reader in, T& value) {
  if constexpr (kIs<T, std::variant>) {
    require(in.next() &&
            read_alternative(in, value, std::make_index_sequence<std::variant_size_v<T>>()));
  } else if constexpr (Recoded<T>) {
    typename T::Encoded encoded{};
    read_body(in, encoded);
    value = T::decoded(std::move(encoded));
  } else if constexpr (!std::is_empty_v<T>) {
    while (in.next()) {
      const uint32_t wanted = in.tag();
      uint32_t number = 0;
      const bool known = std::apply(
          [&](auto&... member) {
            return ((++number == wanted && (read_field(in, member), true)) || ...);
          },
          value.fields());
      if (!known) in.skip();
    }
    if constexpr (requires { value.valid(); }) require(value.valid());
  }
}

}  // namespace codec

// Appends a struct or a variant to `bytes`.
template <class T>
void encode_to(std::string& bytes, const T& value) {
  codec::Writer out(bytes);
  codec::write_body(out, value);
}

template <class T>
[[nodiscard]] std::string encode(const T& value) {
  std::string bytes;
  encode_to(bytes, value);
  return bytes;
}

// Safe on any bytes. The caller bounds their length.
template <class T>
[[nodiscard]] Result<T> decode(std::string_view bytes) {
  try {
    T value{};
    codec::read_body(protozero::pbf_reader(bytes.data(), bytes.size()), value);
    return value;
  } catch (const protozero::exception&) {
    return fail(PSET_BAD_ARGUMENT, "malformed encoding in {} bytes", bytes.size());
  }
}

}  // namespace pset
