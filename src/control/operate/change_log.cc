#include "control/operate/change_log.h"

#include <fmt/format.h>
#include <pwd.h>

#include <boost/asio/ip/host_name.hpp>
#include <fstream>

#include "control/config/key_file.h"
#include "io/clock.h"

namespace ff {
namespace {

constexpr size_t kKeptChanges = 1000;
constexpr size_t kMostErasedAtOnce = 100;
constexpr size_t kLongestChangeText = 500;

std::string own_author() {
  // NOLINTBEGIN(concurrency-mt-unsafe): a command has one thread.
  if (const char* given = std::getenv("FLOWFABRIC_AUTHOR"); given != nullptr && *given != 0) return given;
  const char* user = std::getenv("SUDO_USER");
  if (const passwd* account = getpwuid(getuid()); user == nullptr && account != nullptr)
    user = account->pw_name;
  // NOLINTEND(concurrency-mt-unsafe)
  return (user != nullptr ? user : std::to_string(getuid())) + '@' + boost::asio::ip::host_name();
}

std::string own_arguments() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return fmt::to_string(fmt::join(words | std::views::drop(1), " "));
}

// Among those of one write.
size_t place_of(const etcd::Entry& entry) {
  const auto value = nlohmann::json::parse(entry.value, nullptr, /*allow_exceptions=*/false);
  return value.contains("place") && value["place"].is_number_unsigned() ? value["place"].get<size_t>() : 0;
}

std::vector<etcd::Entry> oldest_first(etcd::Outcome outcome, const KeySpace& keys) {
  std::erase_if(outcome.entries,
                [&](const etcd::Entry& one) { return !one.key.starts_with(keys.changes()); });
  std::ranges::sort(outcome.entries, {},
                    [](const etcd::Entry& one) { return std::pair(one.modified, place_of(one)); });
  return std::move(outcome.entries);
}

}  // namespace

Change Change::of_this_command() {
  return {std::chrono::floor<std::chrono::seconds>(wall_clock()), own_author(), own_arguments()};
}

etcd::Entry Change::entry(const KeySpace& keys) const {
  const nlohmann::json value = stored::versioned({{"at", at.count()},
                                                  {"author", author.substr(0, kLongestChangeText)},
                                                  {"command", command.substr(0, kLongestChangeText)},
                                                  {"effect", effect.substr(0, kLongestChangeText)}});
  return {.key = keys.changes() + fresh_nonce(),
          .value = value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

std::vector<Change> read_changes(Operator& operations) {
  const KeySpace& keys = operations.keys();
  std::vector<Change> changes;
  for (const etcd::Entry& entry :
       oldest_first(operations.read(etcd::Txn().read_under(keys.changes()).large()), keys)) {
    changes.push_back(stored::decode(entry, [](const nlohmann::json& value) {
      return Change{std::chrono::seconds(value.at("at").get<int64_t>()), value.at("author"),
                    value.at("command"), value.at("effect")};
    }));
  }
  return changes;
}

std::vector<etcd::Entry> changes_to_copy(const etcd::Outcome& copy, const KeySpace& keys) {
  std::vector<etcd::Entry> entries = oldest_first(copy, keys);
  for (size_t place = 0; etcd::Entry & entry : entries) {
    auto value = nlohmann::json::parse(entry.value, nullptr, /*allow_exceptions=*/false);
    if (!value.is_object()) continue;
    value["place"] = place++;
    entry.value = value.dump();
  }
  return entries;
}

void trim_changes(Operator& operations) {
  const KeySpace& keys = operations.keys();
  const std::vector<etcd::Entry> entries = oldest_first(
      operations.client().run(etcd::Txn().read_names_under(keys.changes()).without_quorum()), keys);
  if (entries.size() <= kKeptChanges) return;
  etcd::Txn erasing;
  for (const etcd::Entry& entry :
       std::span(entries).first(std::min(entries.size() - kKeptChanges, kMostErasedAtOnce)))
    erasing.erase(entry.key);
  operations.client().run(erasing.unlogged());
}

}  // namespace ff
