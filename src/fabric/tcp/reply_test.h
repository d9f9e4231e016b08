// Many networks let a machine send only from its own address. A host in one takes players and never answers
// them, and nothing on the host shows it. So the agent sends a probe from each anycast address, the way that
// its replies go, to a forwarder in another site: the witness.
//
// Silence alone proves nothing. The witness may be dead or cut off, and it or its network may well drop what
// comes from the anycast address. A probe counts as missed only if the same witness hears, at the same time,
// one from the host's own address, and one that a forwarder has sent from the anycast address. And a TCP
// client that hears the host overrules any number of missed probes.
#pragma once

#include "fabric/node.h"
#include "fabric/placement/backends.h"
#include "fabric/tcp/receipts.h"

namespace ff {

class ReplyTest {
 public:
  // `uplink` sends from the host itself, even if its replies take an exit.
  ReplyTest(Node& node, Ports& uplink, const Backends& backends, Receipts& receipts);

  void on_heard(const msg::ProbeHeard& heard);
  // It sends nothing unless the host's network `is_in_order` otherwise.
  Time tick(bool is_in_order);

  // Empty unless the replies from some address do not get out.
  const std::string& fault() const { return fault_; }
  bool has_failed(const IpAddress& anycast) const { return find_failed(anycast) != nullptr; }
  // Whether the address has failed, and this connection's replies must have been lost too. An older UDP flow
  // shows nothing by itself, and its reset would be wrong if only the probes were filtered.
  bool has_lost_replies_of(const Hold& hold) const;
  // Probes are being missed, so the agent must see every acknowledgement.
  bool is_suspicious() const { return is_suspicious_; }
  // For a second nothing has shown that packets get out, though something should have.
  bool replies_seem_lost() const;

  void serialize(Archive& archive);

 private:
  // Who sends a trial's probes to the witness.
  enum Probe : uint8_t {
    kAnycast,     // The host, from the anycast address.
    kOwnAddress,  // The host, by the same way.
    kNeighbour,   // A forwarder of its site, from the anycast address, as are the next two.
    kThirdSite,   // A forwarder elsewhere, for a site that has the check on all its machines.
    kInward,      // The witness, to the neighbour: a filter between the sites would stop this one too.
    kProbes,
  };

  struct Test {
    Endpoint source;
    ServiceId service = 0;
    Time due{};
    uint32_t turn = 0;  // It chooses the witness, and stays with one that hears.
    Time proven_at{};
    Time unheard_since = Time::max();
    uint32_t misses = 0;
    Time missed_at{};

    void note_proven(Time at, Duration rest);
  };

  struct Trial {
    uint64_t number = 0;
    size_t test = 0;
    Time sent{};
    std::array<std::optional<IpAddress>, kProbes> heard_from{};

    bool is_a_miss(const IpAddress& anycast) const;
  };

  void list_tests();
  void start_trial(Test& test);
  void send_controls(const Test& test, Peer& witness, std::span<const SiteId> far_sites);
  Peer* forwarder_in(SiteId site, size_t turn) const;
  // The host sends it itself, unless a forwarder is named.
  void send(Probe probe, const Endpoint& from, const Endpoint& to, Peer* by = nullptr);
  void review();
  const Test* find_failed(const IpAddress& anycast) const;

  Node& node_;
  Ports& uplink_;
  const Backends& backends_;
  Receipts& receipts_;
  const uint64_t first_nonce_;
  std::vector<Test> tests_;
  uint32_t lists_ = 0;              // The node's services when those were listed.
  std::array<Trial, 64> trials_{};  // The latest, by number.
  uint64_t last_trial_ = 0;
  Time due_{};
  Time heard_at_{};  // Any probe that the host has sent itself.
  Time silent_since_ = Time::max();
  bool is_suspicious_ = false;
  std::string fault_;
};

}  // namespace ff
