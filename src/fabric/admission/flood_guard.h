// A lost site's players come all at once, as a flood does, and must not be shed. So the sieve (flood_sieve.h)
// passes everything until many packets of one kind have proved vain. Only then do that kind's classes get
// budgets. Those shrink while the thread is behind, the least trusted first, and grow while it is not.
//
// The sieve runs in the kernel if the forwarder has programs there, and otherwise here.
#pragma once

#include <absl/functional/function_ref.h>

#include "fabric/admission/familiar_networks.h"
#include "fabric/cluster/seats.h"
#include "table/zeroed_array.h"

namespace ff {

// Memory that programs in the kernel use.
struct SieveMemory {
  FloodSieve* sieve = nullptr;
  ShedTuples* shed_tuples = nullptr;
  GuardedAddresses* addresses = nullptr;
  uint64_t seed = 0;  // Of their hashes of tuples.
};

class FloodGuard {
 public:
  FloodGuard(const Knowledge& node, Transport& transport, Counters& counters, Seats& seats)
      : node_(node), transport_(transport), counters_(counters), seats_(seats) {}

  // Without memory the sieve runs here.
  void use(const SieveMemory& memory);

  // For a packet that has no route and is no SYN. Like the next, it counts what it sheds.
  bool sheds_packet(const Packet& packet);
  void prefetch(const Flow& flow) const {
    const FloodSieve::Kind kind = flow.is_tcp() ? FloodSieve::kSegment : FloodSieve::kDatagram;
    prefetch_lines(&sieve_->paid_at[kind][network_of(flow.client.address) % FloodSieve::kAccounts], 1);
  }
  bool sheds_new_udp_flow(const Flow& flow, size_t packets);
  // Then this is not its first try.
  bool has_shed(const Flow& flow) { return is_flooded() && find_shed(flow); }
  // Its first packet has been turned away here, so the sieve must take the next for a second try.
  void expect_again(const Flow& flow);
  // Now or in the last few seconds.
  bool is_flooded() const { return node_.now() < remembers_until_; }

  // The client has replied to its server, or its host has vouched for it.
  void on_confirmed(const Flow& flow);
  void on_moved(const Flow& flow);
  bool is_familiar(const Flow& flow) const { return here_.has(flow) || elsewhere_.has(flow); }
  // Places are short, here or at a gate, so it matters who is familiar. The flood may come in elsewhere.
  void note_shortage() {
    if (exchanges_.due(node_.now())) exchange_networks();
  }
  // Few datagrams with no route come from its network.
  bool is_quiet(const Flow& flow) const {
    return sieve_->is_quiet(FloodSieve::kDatagram, network_of(flow.client.address));
  }

  // For a stranger's SYN, while SYNs are being deferred. It stands apart if the flood comes from other, loud
  // networks.
  void note_syn(const Flow& flow);
  bool stands_apart(const Flow& flow) const {
    return node_.now() >= quiet_flood_until_ &&
           sieve_->is_quiet(FloodSieve::kSyn, network_of(flow.client.address));
  }

  void on_get_networks(Peer& from, const msg::GetNetworks& question);
  void on_networks(const msg::Networks& part);

  // How long a batch of the players' packets has waited, at most.
  void note_wait(Duration waited) { least_wait_ = std::min(least_wait_, waited); }
  // `flows_wait` if new UDP flows stand in line.
  void tick(bool flows_wait);
  void serialize(Archive& archive) { archive(here_, elsewhere_); }

 private:
  using Kind = FloodSieve::Kind;

  struct Class {
    double per_second = 0;  // Its budget.
    uint64_t passed = 0;    // Until the last step.
    double passing = 0;     // A second, lately.
  };
  struct Traffic {
    std::array<Class, FloodSieve::kClasses> classes;
    uint64_t shed = 0;   // Until the last step.
    double offered = 0;  // A second, lately.
    double vain = 0;     // Packets, beyond the few that are usual.
    bool is_flood = false;
  };

  uint64_t hash_of(const SlotKey& key) const;
  bool passes(Kind kind, const SlotKey& key);
  bool find_shed(const Flow& flow);
  ShedTuples& row_of(uint64_t hash);
  void take_stock(Kind kind, double seconds, uint64_t dropped);
  void fit_budgets(Kind kind, double seconds, bool is_pressed);
  void grant(Kind kind, double seconds);
  void lend_addresses();
  void exchange_networks();
  void list_networks(bool with_others, absl::FunctionRef<void(const msg::Networks&)> send);

  const Knowledge& node_;
  Transport& transport_;
  Counters& counters_;
  Seats& seats_;
  NetworksByProtocol here_;
  NetworksByProtocol elsewhere_;  // Of other forwarders, whose players may come here at any moment.
  Time started_at_ = node_.now();
  SieveMemory kernel_;
  ZeroedArray<FloodSieve, 1> own_sieve_;
  ZeroedArray<ShedTuples, ShedTuples::kRows> own_shed_tuples_;
  FloodSieve* sieve_ = &own_sieve_[0];
  std::array<Traffic, FloodSieve::kKinds> traffic_;
  std::optional<uint32_t> lent_list_;  // Of the services.
  uint64_t dropped_ = 0;
  Duration least_wait_ = Duration::max();  // In this step.
  Time stepped_at_ = node_.now();
  Time remembers_until_ = Time::min();
  TokenBucket quiet_syns_{2'000, 2'000};
  Time quiet_flood_until_ = Time::min();
  Periodic exchanges_{2s};
  uint32_t asked_ = 0;
};

}  // namespace ff
