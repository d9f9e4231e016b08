// Who has changed the fabric, and how. A command's entry goes to etcd in the same write as its change.
// The author is the command's own word, so this finds mistakes and proves nothing.
#pragma once

#include "control/registry/operator.h"

namespace ff {

struct Change {
  std::chrono::seconds at{};  // Since 1970, by the author's clock.
  std::string author;
  std::string command;
  std::string effect{};  // Where the command's words do not tell it.

  // This process's. The author is $FLOWFABRIC_AUTHOR, or else the user and the machine.
  static Change of_this_command();
  // Under a key of its own.
  etcd::Entry entry(const KeySpace& keys) const;
};

// The oldest first.
std::vector<Change> read_changes(Operator& operations);
// The log in a forwarder's copy, oldest first. Its entries keep that order even if one write has many.
std::vector<etcd::Entry> changes_to_copy(const etcd::Outcome& copy, const KeySpace& keys);
// Erases some of the oldest, if there are more than the log keeps.
void trim_changes(Operator& operations);

}  // namespace ff
