// Keeps other nodes' copies of a list of exceptions up to date. A short list goes whole in each report or
// view. A long one would fit no datagram, so its changes are numbered, and each reader is sent those that it
// lacks.
#pragma once

#include <absl/container/btree_map.h>

#include "fabric/node.h"

namespace ff {

// In the order of their nodes.
using Exceptions = std::vector<msg::Exception>;

// For a list that may be out of date: whoever it calls dead may have returned since.
Exceptions without_verdicts(Exceptions exceptions);

class ExceptionFeed {
 public:
  ExceptionFeed(Node& node, msg::ListOf kind) : node_(node), kind_(kind) {}

  const Exceptions& list() const { return list_; }
  uint64_t version() const { return version_; }
  // Returns whether the list has changed.
  bool set(Exceptions list);

  // Sends the report or view, which comes with no list, behind the changes that `to` lacks.
  template <typename Message>
  void send(Peer& to, Message message) {
    message.listing = listing_;
    is_long() ? send_changes(to) : message.exceptions.assign(list_.begin(), list_.end());
    node_.transport.send(to, message);
  }
  void forget_the_retired();
  void on_read(const Peer& from, const msg::ChangesRead& read);

 private:
  struct Reader {
    uint64_t has = 0;
    Time next_burst_at{};
  };
  struct Change {
    msg::Exception exception;
    bool cleared = false;
  };

  bool is_long() const { return listing_.first != 0; }
  void begin_numbering();
  void record(const Change& change);
  void send_changes(Peer& to);

  Node& node_;
  msg::ListOf kind_;
  Exceptions list_;
  uint64_t version_ = 0;
  msg::Listing listing_{};
  uint64_t numbered_ = 0;
  absl::btree_map<uint64_t, Change> changes_;  // Only each node's last.
  absl::flat_hash_map<NodeId, uint64_t> number_of_;
  absl::flat_hash_map<NodeId, Reader> readers_;
  TokenBucket pages_{200'000, 10'000};
};

// A node's copies of the long lists of one kind that it is sent.
class ExceptionCopies {
 public:
  ExceptionCopies(Node& node, msg::ListOf kind) : node_(node), kind_(kind) {}

  void on_changes(const Peer& from, const msg::Changes& changes);
  // The list of a report or view, or null if changes are missing. It lasts until the next call.
  template <typename Message>
  const Exceptions* list_of(Peer& from, const Message& message) {
    if (message.listing.first != 0) return long_list(from, message.listing);
    copies_.erase(from.info.id);
    return &message.exceptions;
  }
  void forget_the_silent();

 private:
  struct Copy {
    msg::Listing has{};
    absl::btree_map<NodeId, msg::Exception> entries;
    std::optional<Exceptions> list;  // The same, once it has been asked for.
    bool owes_answer = false;
    Time used_at{};
  };

  const Exceptions* long_list(Peer& from, msg::Listing listing);

  Node& node_;
  msg::ListOf kind_;
  absl::flat_hash_map<NodeId, Copy> copies_;
};

}  // namespace ff
