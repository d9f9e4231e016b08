// An address's first flows may open together, before any host has said that it has the address. So the
// address's home chooses one host for them all, and keeps that choice until the host can have spoken.
//
// With nearest placement each site would choose its own host. There, all homes take the choice that reaches
// one of them first, the address's *arbiter*. The arbiter may die, and the sites may differ on the hosts, so
// a home that has used a choice also tells all the others.
//
// With placement anywhere, sites that know the same hosts choose alike. One that has yet to read of a change
// cannot know that, so its home is an arbiter for those that have.
#pragma once

#include "fabric/placement/residents.h"
#include "table/pending.h"

namespace ff {

class FirstChoices {
 public:
  FirstChoices(const Knowledge& node, Transport& transport, Load& load, Seats& seats,
               const Residents& residents)
      : node_(node), transport_(transport), load_(load), seats_(seats), residents_(residents) {}

  void on_place(Peer& from, const msg::Place& place);
  void on_settle(Peer& from, const msg::Settle& request);
  void on_settled(const Peer& from, const msg::Settled& settled);
  Time tick();
  void serialize(Archive& archive);

 private:
  struct Asker {
    NodeId runner;
    msg::Place place;
  };

  struct Choice : PendingItem {
    NodeId host = NodeId::kNone;
    Flow flow;
    Time since{};               // It was first put to the arbiter then, or settled.
    SiteSet unaware;            // Their homes have yet to answer, or to confirm that they know of it.
    std::vector<Asker> askers;  // Those who wait for the arbiter's answer.
  };

  NodeId host_in_force(const Key& address) const;
  Choice* record(const Key& address, NodeId host);
  void follow_hosts();
  bool has_one_arbiter(const Key& address) const;
  SiteSet arbiters(const Choice& choice) const;
  void ask_arbiters(Choice& choice);
  void take(Choice& choice, NodeId host);
  void settle(Choice& choice);
  void tell_other_homes(Choice& choice);
  void answer(const Asker& asker, NodeId host);

  const Knowledge& node_;
  Transport& transport_;
  Load& load_;
  Seats& seats_;
  const Residents& residents_;
  Revision followed_ = Revision::kNone;
  Revision hosts_changed_at_ = Revision::kNone;  // Or later.
  std::array<std::shared_ptr<const std::vector<HostRecord>>, kMaxSites> hosts_;
  Pending<Choice, true> choices_{node_.hasher, node_.first_id};
};

}  // namespace ff
