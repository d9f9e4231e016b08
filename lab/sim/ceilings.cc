#include "lab/sim/ceilings.h"

#include <boost/core/demangle.hpp>

#include "lab/sim/findings.h"

namespace ff::lab::sim {
namespace {

// A storm takes a datagram for each turn, so these first ones need not be read.
constexpr size_t kUnreadDatagrams = 100;
constexpr size_t kMostAboutATuple = 200;
constexpr size_t kMostOfAKind = 5000;

}  // namespace

void Ceilings::count(size_t from, size_t to, Bytes datagram, Time now) {
  if (now >= second_ends_) {
    pairs_.clear();
    second_ends_ = now + 1s;
  }
  Pair& pair = pairs_[{from, to}];
  if (++pair.datagrams <= kUnreadDatagrams) return;
  each_topic(datagram, [&](NodeId sender, const Topic& topic) {
    const auto& [kind, flow] = topic;
    const bool has_tuple = flow != Flow{};
    const size_t most = has_tuple ? kMostAboutATuple : kMostOfAKind;
    if (++pair.messages[{kind.hash_code(), flow}] <= most) return;
    throw Violation(Breach::kMalfunction,
                    fmt::format("#{} has sent one node over {} of {} in a second{}", fmt::underlying(sender),
                                most, boost::core::demangle(kind.name()),
                                has_tuple ? " about " + flow.client.to_string() : ""));
  });
}

}  // namespace ff::lab::sim
