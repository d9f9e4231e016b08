#include "io/listeners.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>
#include <string>

namespace ff {

std::set<uid_t> owners_of_listeners(uint16_t port) {
  constexpr std::string_view kListening = "0A";
  const std::string suffix = fmt::format(":{:04X}", port);
  std::set<uid_t> owners;
  for (const char* path : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
    std::ifstream table(path);
    std::string line;
    std::getline(table, line);  // The columns' names.
    while (std::getline(table, line)) {
      std::string skipped;
      std::string local;
      std::string state;
      uid_t owner = 0;
      if (!(std::istringstream(line) >> skipped >> local >> skipped >> state >> skipped >> skipped >>
            skipped >> owner))
        return {};
      if (state != kListening) break;  // Listeners come first.
      if (local.ends_with(suffix)) owners.insert(owner);
    }
  }
  return owners;
}

}  // namespace ff
