#include "base/codec.hpp"

#include <array>

namespace pset::codec {

void Writer::add_key(uint32_t field, protozero::pbf_wire_type type) {
  add_varint(protozero::tag_and_type(field, type));
}

void Writer::add_number(uint32_t field, uint64_t value) {
  add_key(field, protozero::pbf_wire_type::varint);
  add_varint(value);
}

void Writer::add_bytes(uint32_t field, std::string_view value) {
  add_key(field, protozero::pbf_wire_type::length_delimited);
  add_varint(value.size());
  bytes_ += value;
}

// Most lengths take one byte.
size_t Writer::open(uint32_t field) {
  add_key(field, protozero::pbf_wire_type::length_delimited);
  bytes_.push_back(0);
  return bytes_.size();
}

void Writer::close(size_t start) {
  std::array<char, protozero::max_varint_length> length{};
  const int size = protozero::add_varint_to_buffer(length.data(), bytes_.size() - start);
  bytes_[start - 1] = length[0];
  if (size > 1) bytes_.insert(start, &length[1], size - 1);
}

}  // namespace pset::codec
