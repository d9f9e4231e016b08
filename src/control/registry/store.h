// The fabric's transactions in etcd. Each blocks, throws etcd::Unavailable, and is safe to repeat.
#pragma once

#include <atomic>

#include "control/registry/numbering.h"

namespace ff {

// A change was decided by who was alive at the time. One that is still wanted is asked for again.
constexpr Duration kChangeLasts = 1s;
// A running forwarder answers a claim to its number within this, even through an election in etcd.
constexpr Duration kClaimPatience = 5s;

constexpr size_t kMaxPortsInAClaim = 100;  // A transaction has 128 steps at most.

// Ports that other unretired hosts have, each with its host's name.
using PortRivals = std::map<ServicePort, std::string>;
// Throws Refused.
void require_no_rival(const PortRivals& rivals, std::span<const ServicePort> ports);

class Store {
 public:
  Store(const Config& config, Duration patience, std::stop_token stop = {});

  struct Entrance {
    FabricRecord fabric;
    etcd::Entry entry;  // What the node's key held lately.
    etcd::Entry cluster;
    etcd::Entry etcd_members;
    SiteRecord sites;
    MapRecord maps;
  };
  // Founds the fabric if there is none, unless the node has a `kept` id or has `heard_so_far` others speak of
  // a revision, which etcd must then have reached. Throws Refused if the fabric is another, or has lost its
  // history.
  // A forwarder records the services that it adds at the end.
  Entrance enter_fabric(const std::string& key, bool kept = false,
                        const std::atomic<Revision>& heard_so_far = {});
  // Whether a registered host has a backend for the service at that position, or for a later one.
  bool is_served_from(size_t service);
  // Why a forwarder of this release would take most hosts for dead. Empty if it would not.
  std::string hosts_to_upgrade();
  // Removes the forwarders of earlier versions, if so many have been stopped that the rest have no quorum.
  void remove_stragglers();

  // Bars every node from this etcd, if it holds the fabric with this identity. `is_mended` is asked after
  // each read of the fabric's record.
  void record_lost_history(
      uint64_t identity, bool has_proof = true, absl::FunctionRef<bool()> is_mended = [] { return false; });
  // The same if it holds no fabric, or has begun another with this one's key, and `may_mark` agrees.
  void record_lost_fabric(const FabricRecord& lost, absl::FunctionRef<bool()> may_mark);
  // Admits nodes with the keys `after` too, if those `before` are admitted.
  void add_keys(const KeyNames& before, const KeyNames& after);
  // Makes these keys and this program's version the fabric's only ones, and removes the forwarders of earlier
  // versions. Unless `by_force`, the keys must be admitted, and it returns false until most hosts are
  // upgraded.
  bool confirm_keys(const KeyNames& keys, bool by_force = false);
  // The last call of that was cut short.
  bool owes_removals() const { return has_raised_version_; }

  // Takes the key over from whoever has it, in one write unless `entry` is out of date. A host's predecessor
  // is retired in the same transaction. Throws while a node at another IP address has the key,
  // unless that is a forwarder which has left a claim of an earlier call unanswered.
  // After etcd::Full, this call has written nothing and never will.
  NodeId register_node(etcd::Entry entry, const Registration& registration);
  // See numbering.h. It does nothing if that has begun, and throws etcd::Full.
  void begin_skipping();
  // Claims a forwarder's number. If it runs and follows this etcd, it answers by writing its registration
  // anew. Returns the revision of the call, or kNone if `entry` has been written anew already.
  EtcdRevision call_forwarder(const etcd::Entry& entry);
  // Rewrites a registration under the id that it names, unless that id has been retired.
  void update_registration(const std::string& key, const Registration& registration);
  // Takes a host's lease or gives it up, unless that is done already. False if the id has been retired.
  bool set_lease(const std::string& key, NodeId id, bool held);
  // A host that only fell silent may come back, and should then find its drains and weights. One that leaves
  // with no tuple gets no tombstone, since a UDP flow that is heard while there is one is taken for its own.
  enum class Leaving : uint8_t { kForNow, kForGood, kWithNoTuple };
  // Ends the registration if it still has this id. A host that may still run keeps its tuples.
  // `silent_since` is as in RetireHost. Nothing is written unless the site record is still `judged_by`.
  void retire(const std::string& key, NodeId id, Leaving leaving, bool has_stopped = false,
              std::optional<Lease> silent_since = {}, const SiteRecord* judged_by = nullptr);
  // Retires and forgets in one step a host that has stopped with no tuple.
  void remove_idle_host(const std::string& key, NodeId id);
  // The same for one that is retired already. It does nothing unless that id was retired from that key.
  void forget_idle_host(const std::string& key, NodeId id);
  // The registration with this id, if any, as some member has it.
  etcd::Entry find_host(NodeId id, const std::string& likely_key);

  // All of the ports or none. Throws Refused if an unretired host has one, or the claimant is retired.
  // Returns the revision of the write.
  EtcdRevision claim_ports(const ClaimRecord& claimant, std::span<const ServicePort> ports);
  struct Grants {
    EtcdRevision written = EtcdRevision::kNone;
    PortRivals rivals;
  };
  // As claim_ports(), but a retired host's port is refused too, since its players may still try it.
  EtcdRevision lease_ports(const ClaimRecord& claimant, std::span<const ServicePort> ports);
  enum class Retired : uint8_t { kMakeWay, kAreRivals };
  // The same for several claims in one write, of kMaxPortsInAClaim ports in all. It leaves out those that
  // have a rival.
  Grants claim_each(const ClaimRecord& claimant, std::span<const std::vector<ServicePort>> claims,
                    Retired retired = Retired::kMakeWay);
  // Those that are still the host's. No claim that it has sent before takes effect afterwards.
  void release_ports(const ClaimRecord& claimant, std::span<const ServicePort> ports);
  std::vector<ServicePort> claimed_by(NodeId host);
  // It takes kMaxPortsInAClaim ports at most.
  std::vector<ServicePort> claimed_by(NodeId host, std::span<const ServicePort> ports);
  PortRivals find_rivals(std::span<const ServicePort> ports);

  // Writes what `edit` makes of the site record, along with the transaction that it returns. A site that it
  // names gets its seats. False if the record has changed since the revision `based_on`.
  bool edit_sites(Revision based_on, absl::FunctionRef<etcd::Txn(SiteRecord&)> edit);
  // Writes the record of the maps along with `rest`. False if that fails, or the record is no longer
  // `stored`.
  bool write_maps(const etcd::Entry& stored, const MapRecord& record, const etcd::Txn& rest = {});
  void set_sites(const std::vector<std::string>& names) { keys_.set_sites(names); }

  // Does nothing if `known` shows that the change is done or can no longer apply.
  void carry_out(const MembershipChange& change, const Membership& known);

  // Replaces the key's value with what `edit` makes of it, again if someone else wrote meanwhile. An empty
  // value erases the key.
  void edit(etcd::Entry entry, absl::FunctionRef<std::string(const etcd::Entry&)> edit);
  // The same, but it writes even an unchanged value, so that no earlier request can still take effect.
  void rewrite(etcd::Entry entry, absl::FunctionRef<std::string(const etcd::Entry&)> edit);

  // For a read on which a change will be confirmed. It adds the fabric's record, and throws as
  // require_own_cluster() does.
  etcd::Outcome read_vetted(etcd::Txn txn);
  // The forwarders have read up to here, so an etcd that has not got so far takes no claim or release.
  void expect_revision(EtcdRevision read) {
    expected_ = read == kEveryEtcdRevision ? EtcdRevision::kNone : read;
  }

  etcd::Client& client() { return client_; }
  const KeySpace& keys() const { return keys_; }

 private:
  void begin_skipping(etcd::Txn& txn, const etcd::Entry& fabric) const;
  etcd::Entry read(const std::string& key);
  etcd::Outcome read(const etcd::Txn& txn);
  // Throws etcd::Unavailable if the forwarders do not follow this etcd, so that a write would have no effect.
  etcd::Outcome read_followed(const etcd::Txn& txn);
  // Makes the writes of `build` only if `entry` is still there, and leaves a tombstone if it was a host.
  // Returns what is there afterwards.
  etcd::Entry replace(const etcd::Entry& entry, bool has_stopped, absl::FunctionRef<etcd::Txn(Stamp)> build,
                      bool leaves_tombstone = true);
  etcd::Txn reading_claims(std::span<const ServicePort> ports) const;
  PortRivals rivals_in(const etcd::Outcome& stored, std::span<const ServicePort> ports, NodeId own,
                       Retired retired = Retired::kMakeWay);
  std::vector<etcd::Entry> read_host_entries();
  std::vector<Registration> read_hosts();
  std::vector<etcd::Entry> read_earlier_forwarders();
  void remove_forwarders(std::span<const etcd::Entry> forwarders);
  void check_room(const std::string& key);
  void check_vacant(const etcd::Entry& entry, const NodeInfo& node);
  bool has_ignored_claim(const etcd::Entry& entry);
  void write_forgetting(const ForgetHost& change, const Membership& known);
  void write_retirement(const RetireHost& change, const Membership& known);
  std::vector<ServicePort> read_claims_of(NodeId host);
  std::vector<ServicePort> claims_in(const etcd::Outcome& stored, NodeId host) const;
  void forget(NodeId host, std::span<const ServicePort> claimed);
  void write_seating(const Reseat& change, const Membership& known);
  void write_roll(const ChangeRoll& change, const SiteRecord& known);
  void write_step(const AdvanceMove& change);
  void write_panels(const DealPanels& change, const Membership& known);

  Config config_;
  KeySpace keys_;
  etcd::Client client_;
  Numbering numbering_{keys_};
  EtcdRevision expected_ = EtcdRevision::kNone;
  EtcdRevision registration_fence_ = EtcdRevision::kNone;
  bool has_raised_version_ = false;           // Or tried to, and has not removed the earlier forwarders yet.
  EtcdRevision claim_ = EtcdRevision::kNone;  // The write that claimed a forwarder's number.
  std::chrono::steady_clock::time_point claim_due_;
};

}  // namespace ff
