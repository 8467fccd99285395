// pset-drill-host, which only pset-drill starts.
#include "host/host.hpp"

int main(int count, char** arguments) {
  using namespace pset;
  const auto slots = parse_ranges(count == 6 ? arguments[5] : "");
  if (!slots || slots->empty()) {
    fmt::print(stderr, "usage: pset-drill-host BOARD JOURNAL DAEMON_DIR layout|spare SLOTS\n");
    return 2;
  }
  const bool spare = std::string_view(arguments[4]) == "spare";
  try {
    drill::Host host({arguments[1], arguments[2], arguments[3],
                      spare ? PSET_ROLE_SPARE : PSET_ROLE_LAYOUT, expand(*slots)});
    host.run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "pset-drill-host: {}\n", error.what());
    return 1;
  }
}
