#include "fabric/cluster/exception_feed.h"

namespace ff {
namespace {

constexpr size_t kChangesInAPage = 16;  // They fit the smallest datagram.
constexpr size_t kPagesInABurst = 512;
constexpr size_t kSpareChanges = 4096;  // Of nodes that are listed no more.

}  // namespace

Exceptions without_verdicts(Exceptions exceptions) {
  for (msg::Exception& exception : exceptions) {
    if (exception.contact == Contact::kDead) exception.contact = Contact::kSuspect;
  }
  return exceptions;
}

bool ExceptionFeed::set(Exceptions list) {
  if (list == list_) return false;
  const Exceptions before = std::exchange(list_, std::move(list));
  ++version_;
  if (!is_long() || list_.size() <= node_.settings.small_fabric_nodes ||
      changes_.size() > 2 * list_.size() + kSpareChanges) {
    begin_numbering();
    return true;
  }
  auto old = before.begin();
  for (const msg::Exception& exception : list_) {
    for (; old != before.end() && old->node < exception.node; ++old) record({*old, true});
    const bool was_listed = old != before.end() && old->node == exception.node;
    if (!was_listed || *old != exception) record({exception});
    if (was_listed) ++old;
  }
  for (; old != before.end(); ++old) record({*old, true});
  return true;
}

// From the time, so that a successor's numbers are higher too.
void ExceptionFeed::begin_numbering() {
  changes_.clear();
  number_of_.clear();
  readers_.clear();
  listing_ = {};
  if (list_.size() <= node_.settings.small_fabric_nodes) return;
  listing_.first = numbered_ = std::max(numbered_ + 1, to_wire(node_.now()));
  for (const msg::Exception& exception : list_) record({exception});
}

void ExceptionFeed::record(const Change& change) {
  listing_.last = ++numbered_;
  changes_.erase(std::exchange(number_of_[change.exception.node], numbered_));
  changes_.emplace(numbered_, change);
}

// One page always goes. More follow once a round trip, to a reader that is heard.
void ExceptionFeed::send_changes(Peer& to) {
  Reader& reader = readers_[to.info.id];
  const bool may_burst =
      node_.now() >= reader.next_burst_at && node_.clocks.awake() - to.heard_at < kSuspectAfter;
  uint64_t after = std::max(reader.has, listing_.first);
  auto next = changes_.upper_bound(after);
  for (size_t pages = 0; next != changes_.end() && pages < kPagesInABurst; ++pages) {
    if (pages > 0) {
      if (!may_burst || !pages_.take(node_.now())) return;
      reader.next_burst_at = node_.now() + patience_for(node_.peers.round_trip(to));
    }
    msg::Changes page{.of = kind_, .listing = {.first = listing_.first}, .after = after};
    for (size_t count = 0; count < kChangesInAPage && next != changes_.end(); ++count, ++next) {
      const Change& change = next->second;
      change.cleared ? page.cleared.push_back(change.exception.node)
                     : page.exceptions.push_back(change.exception);
      after = page.listing.last = next->first;
    }
    node_.transport.send(to, page);
  }
}

// A reader that has restarted has less than it had.
void ExceptionFeed::on_read(const Peer& from, const msg::ChangesRead& read) {
  const auto reader = readers_.find(from.info.id);
  if (read.of == kind_ && reader != readers_.end()) reader->second.has = read.last;
}

void ExceptionFeed::forget_the_retired() {
  absl::erase_if(readers_, [&](const auto& entry) { return node_.peers.retired(entry.first); });
}

void ExceptionCopies::on_changes(const Peer& from, const msg::Changes& changes) {
  if (changes.of != kind_) return;
  Copy& copy = copies_[from.info.id];
  if (changes.listing.first > copy.has.first) copy = {.has = {changes.listing.first, changes.listing.first}};
  copy.owes_answer = true;
  copy.used_at = node_.clocks.awake();
  if (changes.listing.first != copy.has.first || changes.after > copy.has.last ||
      changes.listing.last <= copy.has.last)
    return;
  for (const msg::Exception& exception : changes.exceptions) copy.entries[exception.node] = exception;
  for (const NodeId node : changes.cleared) copy.entries.erase(node);
  copy.has.last = changes.listing.last;
  copy.list.reset();
}

const Exceptions* ExceptionCopies::long_list(Peer& from, msg::Listing listing) {
  Copy& copy = copies_[from.info.id];
  copy.used_at = node_.clocks.awake();
  const bool whole = copy.has == listing;
  if (std::exchange(copy.owes_answer, false) || !whole)
    node_.transport.send(from, msg::ChangesRead{kind_, copy.has.last});
  if (!whole) return nullptr;
  if (!copy.list) {
    copy.list.emplace();
    for (const auto& [node, exception] : copy.entries) copy.list->push_back(exception);
  }
  return &*copy.list;
}

void ExceptionCopies::forget_the_silent() {
  absl::erase_if(copies_, [&](const auto& entry) {
    return node_.clocks.awake() - entry.second.used_at > 2 * kDeadAfter;
  });
}

}  // namespace ff
