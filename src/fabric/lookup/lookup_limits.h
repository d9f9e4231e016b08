// Decides which lookups may leave the site, so that a flood of made-up tuples causes a bounded amount of
// wide-area traffic and of resets.
#pragma once

#include "fabric/node.h"
#include "table/pacing.h"
#include "table/zeroed_array.h"

namespace ff {

struct Case;

// A lookup that the local home has not vouched for, because it did not answer or is catching up.
struct Unvouched {
  bool challenged = false;
  bool seen_twice = false;
  bool trusted = false;  // It has left the site, and has not been charged for.
};

class LookupLimits {
 public:
  explicit LookupLimits(Node& node) : node_(node) {}

  // The local home is sure that it has missed nothing, and has no vote. Real clients resend; floods do not.
  bool allow_unknown(const Key& key);

  // Any number of real connections may move at once, so only lookups that prove vain are charged for. After
  // too many, a TCP client must first answer a probe, and its case waits for that until the time returned.
  // That is Time::max() if the lookup may leave the site, and has passed if it is to be dropped.
  Time hold_unvouched(Case& open_case);
  // A home of another site is sure that it has no vote.
  void on_vain(Case& open_case);
  // A home outside the panel cannot tell a forged packet from a moved one, and passes both to a voter. So the
  // vain ones are charged for too, and no packet takes that way while probes are required.
  void note_waste();
  bool requires_probes() const { return node_.now() < probes_required_until_; }
  // Likewise for mapped datagrams. Those of new flows are vain too, so only a flood passes this limit.
  void note_vain_datagram() { vain_datagrams_.spend(node_.now(), 1); }
  bool may_pass_datagrams() { return vain_datagrams_.open(node_.now()); }

  // Answers are late in bulk. A late one then shows no failure, and other ways to it would only add load.
  void note_backlog() { backlog_until_ = node_.now() + kDeadline; }
  bool has_backlog() const { return node_.now() < backlog_until_; }

  // That spares a packet for one of those hosts a round trip, but in a large site it costs many questions.
  bool may_search_own_site() {
    return searches_.open(node_.now()) && (!node_.lanes.in_use() || large_searches_.take(node_.now()));
  }
  // Questions to hosts that no home has named.
  TokenBucket& searches() { return searches_; }

 private:
  bool seen_before(const Key& key);
  Time probe_first(Case& open_case);

  Node& node_;
  ZeroedArray<uint32_t, size_t{1} << 16> sighted_;
  TokenBucket unknown_{100, 200};
  TokenBucket repeated_{5'000, 5'000};
  TokenBucket unvouched_{200'000, 200'000};
  TokenBucket waste_{100, 200};
  TokenBucket vain_datagrams_{5'000, 20'000};
  TokenBucket repeated_waste_{5'000, 200'000};  // A rebuilt home has no vote for any client of a dead site.
  TokenBucket probes_{200'000, 20'000};
  Time probes_required_until_ = Time::min();
  Time backlog_until_ = Time::min();
  TokenBucket searches_{50'000, 10'000};
  TokenBucket large_searches_{20, 100};
};

}  // namespace ff
