// A connection names one server from its admission to its end, and its packets reach that server or none.
// This chooses that server, has the kernel lead each packet there, and finds the connections whose server has
// gone. It is the packet thread's. The files servers_*.cc each have one of its jobs.
#pragma once

#include <absl/container/node_hash_map.h>

#include <bitset>

#include "control/config/config.h"
#include "host/flow_marks.h"
#include "host/flow_notes.h"
#include "host/machine_services.h"
#include "host/match_tags.h"
#include "host/own_listeners.h"
#include "host/redirected_flows.h"
#include "host/server_records.h"
#include "host/target_watch.h"
#include "io/tracked_flows.h"

namespace ff {

class HostServers {
 public:
  using FindHold = absl::FunctionRef<Hold*(const Flow&)>;

  HostServers(const Config& config, BpfObject& programs, Inheritance& inheritance, bpf::HostState& state);

  // For an agent with new maps, before its programs are attached.
  void resume(const Config& config, std::span<Hold> holds);
  // Throws unless a successor would find every server in state_dir.
  void require_written() const {
    match_tags_.require_written();
    if (records_.empty()) return;
    records_.require_written();
    watch_.require_written();
    marks_.require_written();
    redirected_.require_written();
  }
  void set_services(MachineServices services);
  // A successor calls this first when it has taken over, and none of those below before that.
  void name(const NamedTargets& named);
  uint8_t give_match_tag(uint64_t server) { return match_tags_.give(server); }

  // See AgentPorts for these four.
  std::optional<ServerNumber> choose(const Flow& flow, FindHold find_hold);
  bool takes_next_connection(const Hold& hold, FindHold find_hold) const;
  bool reaches(const Hold& hold);
  bool is_for_former_player(const Flow& flow) const {
    return notes_.forget(flow) || notes_.has_had_own_server(flow);
  }

  // Before a packet for a server is given to the kernel. False if it must not be.
  bool prepare(Bytes packet, FindHold find_hold);
  // That, or after the kernel has itself passed a client's packet that opens or closes the connection.
  bool follow(const Flow& flow, FindHold find_hold);
  // Otherwise a packet finds its server by a note, which may be gone by the end of the pass.
  bool may_delay_packets() const { return !notes_.are_in_use(); }
  void end_batch() { listeners_.end_batch(); }
  // Gives the holds the servers that the host's NAT has chosen. False if there was no news.
  bool take_learnt(FindHold find_hold);
  // Tells the kernel whose player a server's packet is for, if it is for one.
  void recognise(Bytes reply, FindHold find_hold);

  // Returns the connections that have lost their server.
  std::vector<Flow> review(std::span<const Hold> holds, FindHold find_hold, Time now);
  // The UDP flows whose last datagram has reached nobody, though a later one may.
  std::vector<Flow> take_unreached() { return std::exchange(unreached_, {}); }
  // Their claims must end. Each comes again until they have.
  std::vector<ReplacedTarget> take_replaced(Time now);
  void ask_soon(const IpAddress& target) { watch_.ask_soon(target); }
  // True once whenever look_at_targets() should be called soon.
  bool take_hurry() { return watch_.take_hurry(); }

  // These three are for the thread that watches the network.
  void set_uplinks(uint32_t v4, uint32_t v6) { listeners_.set_uplinks(v4, v6); }
  void look(const std::map<unsigned, Device>& devices);
  // Why the host must take no players, or an empty string.
  std::string missing_module(bool serves_udp);
  // This one has a thread of its own, since that one may wait long for the kernel.
  void look_at_targets() { watch_.look(); }

 private:
  // Whether a flow's packet would reach the server that the flow began with. Only kSame lets it pass. kOther
  // ends the flow, and with kUnknown its client gets errors, but may yet go on.
  enum class Identity : uint8_t { kSame, kUnknown, kOther };

  struct Loss {
    Flow flow;
    Time due;
  };

  struct ClaimantsSocket {
    bool operator==(const ClaimantsSocket&) const = default;

    uint64_t claim = 0;
    uint32_t cookie = 0;
  };

  // Where a claim's server would listen on the host itself.
  struct ClaimedSocket {
    IpAddress address;
    uint64_t claim = 0;
    bool is_shared = false;
  };

  static bool is_settled(const Hold& hold);
  bool has_udp(ServicePort port) const;
  void load();
  const ClaimedTarget* claim_on(const bpf::PortKey& port) const;
  std::optional<ServiceId> service_of(const bpf::PortKey& port) const;
  std::optional<bpf::Target> target_among(const Targets& targets, const bpf::PortKey& port,
                                          bpf::Origin origin) const;
  std::optional<bpf::Target> target_of_backend(ServiceId service, const bpf::PortKey& port) const;
  std::optional<ServerRecord> server_for_newcomers(const bpf::PortKey& port) const;
  std::optional<ServerNumber> number_of(const ServerRecord& record);
  std::optional<bpf::Target> target_of(const Hold& hold) const;
  bool is_there(const ServerRecord& record) const;
  bool is_there(const Hold& hold) const { return target_of(hold).has_value(); }
  bool has_open_twin(const Flow& flow, const bpf::Target& target, FindHold find_hold) const;
  bool is_own(const IpAddress& address) const;
  Identity identify(Hold& hold);
  bool names_earlier_match(const Packet& packet) const;
  Identity check_listener(Hold& hold, const Endpoint& server);
  Identity identify_listener(const Hold& hold, const Endpoint& server, const UdpListener& listener);
  Identity identify_new_socket(const Hold& hold) const;
  bool is_claimed_by_another(const Hold& hold, const Endpoint& server, const UdpListener& listener);
  void index_claimed_sockets();
  uint64_t claim_of(const Hold& hold) const;
  bool is_shared(const Hold& hold) const;
  bool shares_target(const Hold& hold) const;
  std::optional<ServerRecord> first_target_of(const Hold& hold) const;
  bool follow_first_target(Hold& hold);
  void await_first_target(const Hold& hold);
  void note_claimants_socket(const Hold& hold);
  void give_to_claimant(const Hold& hold, FindHold find_hold);
  void choose_again(Hold& hold);
  FlowNotes::Led way_of(const Hold& hold, const bpf::Target& target) const;
  bool lead(const Hold& hold, const bpf::Target& target);
  void restore_nat(const Hold& hold, const bpf::Target& target);
  void show_nat_twins(const Flow& flow, FindHold find_hold);
  void bind_masqueraded(std::span<Hold> holds);
  void bind_if_masqueraded(Hold& hold, const TrackedFlow& tracked);
  void lead_back(FindHold find_hold, Time asked_since);
  void on_displaced(Hold& hold, const bpf::FlowNews& news);
  bool may_skip_nat(const Hold& hold, const bpf::Target& target);
  void bind(Hold& hold, const bpf::Target& target);
  bool is_outdated(const ClaimedTarget& claim) const;
  void follow_names(ServerRecord& record) const;
  void follow_backend(ServerRecord& record) const;
  void take_news();
  void note_witness(const Hold& hold, const bpf::Target& target);
  void hear_witnesses(FindHold find_hold);
  FlowNotes::Links& new_links() { return new_links_ ? *new_links_ : new_links_.emplace(notes_.links()); }
  void tell_waiting(FindHold find_hold, Time asked_since);
  void end_servers_at(const ReplacedTarget& target);
  void forget_ended_containers();
  void list_watched();
  void note_changed(std::span<const bpf::PortKey> ports);
  void visit_changed(std::span<const Hold> holds, FindHold find_hold);
  void on_claim(ServicePort port, const ClaimedTarget& claim, const ClaimedTarget* last);
  void end_flows_of_claims(const ClaimedTargets& before);
  bool is_of_ended_claim(const ServerRecord& record) const;
  bool has_successor_at_target(const Hold& hold) const;
  void review_claim_of(const Hold& hold, FindHold find_hold);
  void on_moved(Hold& hold);
  void note_absence(const Hold& hold);

  const std::filesystem::path state_dir_;
  const Settings settings_;  // For the seed of the server ids.
  MachineServices services_;
  NamedTargets named_;
  ServerRecords records_{state_dir_};
  MatchTags match_tags_{state_dir_};
  FlowNotes notes_;
  OwnListeners listeners_;
  FlowMarks marks_{state_dir_ / "flow-marks"};
  RedirectedFlows redirected_;
  TrackedFlows tracked_;
  TargetWatch watch_;
  bool is_loaded_ = false;
  bool is_named_ = false;
  const std::chrono::steady_clock::time_point began_at_ = std::chrono::steady_clock::now();

  TargetWatch::Addresses watched_;
  absl::flat_hash_map<IpAddress, Time> silent_;  // With the time of the verdict.
  // When a claim has first named one of those since. That claim may be the next container's.
  absl::flat_hash_map<IpAddress, std::chrono::steady_clock::time_point> vouched_;
  // When each container was last seen that has gone, until its claims have ended too.
  absl::flat_hash_map<IpAddress, std::chrono::steady_clock::time_point> ended_;
  // A UDP flow of each container's, until the watch has been told who has answered it.
  absl::flat_hash_map<IpAddress, Flow> witnesses_;
  TargetWatch::Addresses witnessed_;
  TargetWatch::Addresses went_unseen_;  // Before this process began to watch.
  absl::flat_hash_map<bpf::PortKey, ClaimantsSocket> claimants_sockets_;                  // Each port's last.
  absl::flat_hash_map<uint16_t, absl::InlinedVector<ClaimedSocket, 2>> claimed_sockets_;  // By their ports.
  std::bitset<UINT16_MAX + 1> changed_ports_;
  absl::flat_hash_set<bpf::PortKey> moved_ports_;               // Some of their flows have a new target.
  absl::node_hash_map<Endpoint, ClaimedTarget> new_claimants_;  // Of some of their targets.
  ClaimedTargets ended_claims_;                                 // Since the holds were last visited.
  bool has_changes_ = false;
  bool has_first_targets_ = false;  // Some of those ports may have got one.
  Time mended_at_{};
  size_t udp_flows_ = 0;  // About.
  Time tidied_at_{};
  absl::flat_hash_map<HoldId, Loss> losses_;
  absl::flat_hash_map<HoldId, Loss> waiting_;    // When each first sent to its silent server.
  absl::flat_hash_map<HoldId, Loss> displaced_;  // When the host's NAT first chose another server for each.
  std::optional<FlowNotes::Links> new_links_;
  std::vector<TargetNews> gone_;  // Their flows may still have notes.
  Time asked_since_{};
  std::vector<Flow> unreached_;
  Time ends_due_{};

  std::atomic<bool> sees_sockets_ = UdpListeners().are_shown();
  std::atomic<bool> sees_nat_ = true;
  mutable std::mutex mutex_;  // For these two.
  std::vector<IpAddress> anycast_;
  absl::flat_hash_set<IpAddress> own_addresses_;
};

}  // namespace ff
