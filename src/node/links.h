// The ways between a node and its players or game servers. The state machines see the same IP packets
// whichever kind is configured.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "control/config/config.h"
#include "fabric/base/ports.h"
#include "fabric/offload/lent_hold.h"
#include "io/inheritance.h"
#include "io/network_watch.h"
#include "wire/archive.h"

namespace ff {

class FloodGuard;
class ForwarderPrograms;
class HostServers;
class LentRoutes;
class ReplyRelay;
struct Handling;
struct SlotsControl;

// Its packets come from the players if it is a forwarder's, and from the game servers if an agent's.
class Link {
 public:
  struct Batch {
    std::span<const MutableBytes> packets;  // Valid until the next receive().
    Time received;                          // None of them reached the kernel earlier.
    bool drained = true;
  };

  virtual ~Link() = default;

  // Readable when there is something to receive.
  virtual int fd() const = 0;
  virtual Batch receive(Time now) = 0;
  virtual void send_to_player(const IpAddress& player, Bytes packet) = 0;
  virtual void set_keys(const Keys& /*keys*/) {}
  virtual void flush() = 0;
  // Packets that the kernel refused or had no room for, and datagrams with a broken frame.
  virtual uint64_t drops() const = 0;
  // A forwarder calls this at every tick. A link that has programs in the kernel gives it their memory.
  virtual void offer_exit(ReplyRelay& /*relay*/, NodeId /*id*/, Time /*now*/) {}
  virtual void offer_kernel(LentRoutes& /*routes*/, FloodGuard& /*guard*/, Time /*now*/) {}
  // Null while no program in the kernel carries packets.
  virtual SlotsControl* kernel_control() { return nullptr; }
  virtual Handling* exit_handling() { return nullptr; }
  // What keeps players' packets from passing this host.
  virtual std::optional<NetworkFault> fault() const { return std::nullopt; }
  std::string total_fault() const {
    const std::optional<NetworkFault> found = fault();
    return found && found->is_total ? found->reason : "";
  }
  // In the background, the machine's network gets the services that are in force and those that are proposed.
  virtual void set_services(const Settings& /*settings*/) {}
  // Nothing until that is done. Then why the proposal had to be left out, or an empty string.
  virtual std::optional<std::string> obstacle_to_services() const { return ""; }
  // For a successor: what it must know about the packets that are waiting.
  virtual void serialize(Archive& archive) = 0;
};

class AgentLink : public Link {
 public:
  using FindHold = absl::FunctionRef<Hold*(const Flow&)>;

  virtual void send_to_server(uint16_t backend, Bytes packet, FindHold find_hold) = 0;
  // Null if a hold's backend is all that there is to know of its server.
  virtual HostServers* servers() { return nullptr; }
  virtual const HoldMemory* kernel_holds() const { return nullptr; }
  // At every tick, and before a successor first uses them.
  virtual void grow_kernel_holds(Time /*now*/) {}
  // Valid until the next call.
  virtual std::span<const HoldNews> take_news() { return {}; }
  virtual ReplyRoute reply_route(const Flow& /*flow*/) { return ReplyRoute::kFound; }
  virtual bool routes_by_player() { return false; }
  // While they do, the link has Linux check the gateway.
  virtual void set_replies_seem_lost(bool /*seem_lost*/) {}
  virtual bool has_dropped(const Flow& /*flow*/) { return false; }
  virtual std::vector<Flow> take_unreached_flows() { return {}; }
  // A batch without the packets that may be for the host's other clients. Those for players come again.
  virtual std::span<const MutableBytes> sure_replies(std::span<const MutableBytes> packets,
                                                     FindHold /*find_hold*/) {
    return packets;
  }
  virtual bool take_no_socket(const Flow& /*flow*/) { return false; }
  virtual bool loses_packets_unseen() const { return false; }
  // From now on, also with no agent, the kernel answers the monitors for this host alone, but not before
  // then.
  virtual void let_kernel_answer_for(NodeId /*host*/, Time /*from*/) {}
  // The last batch may have waited since before this process had replaced an earlier agent's programs.
  virtual bool batch_may_be_old() const { return false; }
  // True once whenever some of the servers' RSTs have not reached the agent.
  virtual bool has_lost_resets(Time /*now*/) { return false; }
};

std::unique_ptr<Link> make_udp_forwarder_link(const Config& config, Inheritance& inheritance);
std::unique_ptr<AgentLink> make_udp_agent_link(const Config& config, Inheritance& inheritance);
std::unique_ptr<Link> make_tun_forwarder_link(const Config& config, Inheritance& inheritance,
                                              ForwarderPrograms& programs);
// `holds` are those that the last agent left.
std::unique_ptr<AgentLink> make_tun_agent_link(const Config& config, Inheritance& inheritance,
                                               std::span<Hold> holds);

}  // namespace ff
