// Hosts' names as people write them: HOST[.DOMAIN][:PORT], in any case.
#pragma once

#include <string>
#include <string_view>

namespace pset {

// Only digits and dots, as an address has.
[[nodiscard]] bool is_numeric(std::string_view name);
[[nodiscard]] std::string lowered(std::string name);
[[nodiscard]] std::string without_port(const std::string& name);
// A port stays, and so does the whole of an address.
[[nodiscard]] std::string without_domain(const std::string& name);
// They may differ in case, and one may lack the other's domain.
[[nodiscard]] bool is_same_host(const std::string& one, const std::string& other);

}  // namespace pset
