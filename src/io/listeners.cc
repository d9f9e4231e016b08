#include "io/listeners.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <fstream>
#include <sstream>
#include <string>

namespace ff {
namespace {

constexpr std::string_view kEstablished = "01";
constexpr std::string_view kListening = "0A";

struct Row {
  std::string local;
  std::string remote;
  std::string state;
  uid_t owner = 0;
};

std::string suffix_of(uint16_t port) { return fmt::format(":{:04X}", port); }

// Reads each family's table for as long as `read` returns true. False if a row cannot be understood.
bool read_rows(absl::FunctionRef<bool(const Row&)> read) {
  for (const char* path : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
    std::ifstream table(path);
    std::string line;
    std::getline(table, line);  // The columns' names.
    while (std::getline(table, line)) {
      std::string skipped;
      Row row;
      if (!(std::istringstream(line) >> skipped >> row.local >> row.remote >> row.state >> skipped >>
            skipped >> skipped >> row.owner))
        return false;
      if (!read(row)) break;
    }
  }
  return true;
}

}  // namespace

std::set<uid_t> owners_of_listeners(uint16_t port) {
  const std::string suffix = suffix_of(port);
  std::set<uid_t> owners;
  const bool is_understood = read_rows([&](const Row& row) {
    if (row.state != kListening) return false;  // Listeners come first.
    if (row.local.ends_with(suffix)) owners.insert(row.owner);
    return true;
  });
  return is_understood ? owners : std::set<uid_t>();
}

bool has_connection(uint16_t port) {
  const std::string suffix = suffix_of(port);
  bool found = false;
  read_rows([&](const Row& row) {
    found |= row.state == kEstablished && (row.local.ends_with(suffix) || row.remote.ends_with(suffix));
    return !found;
  });
  return found;
}

bool listens_with_no_connection(uint16_t port) {
  std::set<uid_t> idle = owners_of_listeners(port);
  idle.erase(0);
  const size_t owners = idle.size();
  return owners > 0 && read_rows([&](const Row& row) {
           if (row.state == kEstablished) idle.erase(row.owner);
           return idle.size() == owners;
         }) &&
         idle.size() == owners;
}

}  // namespace ff
