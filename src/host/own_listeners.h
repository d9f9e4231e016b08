// A UDP server on the host itself may close its socket at any moment, and another may bind the port. So a
// flow's hold names the socket that hears it. The kernel numbers each socket that it meets, and leaves a
// datagram to the agent if the socket is newer than the hold's last check: see kernel/own_sockets.h.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "fabric/tables/hold.h"
#include "io/udp_listeners.h"
#include "kernel/host_maps.h"
#include "state/record_file.h"
#include "table/pacing.h"

namespace ff {

class OwnListeners {
 public:
  struct Found {
    uint32_t sockets_met;  // By the kernel, before this was looked for.
    std::optional<UdpListener> listener;
  };

  OwnListeners(const std::filesystem::path& state_dir, bpf::HostState& state)
      : state_(state), file_(state_dir / "socket-groups") {}

  void load();
  // For an agent with new maps, whose numbers must be newer than these holds.
  void resume(std::span<const Hold> holds);
  // A server may bind its socket to one. Any thread may call this.
  void set_uplinks(uint32_t v4, uint32_t v6);
  Found find(const Endpoint& server);
  // Whether the hold's socket is still open, or one that is connected to its client. Several may share a
  // port.
  bool has_socket_of(const Hold& hold, const Endpoint& client, uint16_t port);
  bool is_connected_to(const Hold& hold, const Endpoint& client, uint16_t port);
  // Those keep their answers for one batch of packets.
  void end_batch();

  // One user's sockets that have listened side by side are one server's workers. A port's claimant has others
  // than the server whose players came with no claim.
  struct Group {
    Endpoint asked;
    bool is_claimed = false;
  };
  void meet_group(const Group& group, uint16_t port, const UdpListener& listener);
  // An agent that kept no file of groups took all sockets at an address for one server's. So the first flow
  // of a group that we see may show it. Call this for each flow, with a listener only if that is the flow's
  // own.
  void inherit_group(const Group& group, uint16_t port, const UdpListener* listener);
  bool are_one_group(const Group& group, uint32_t cookie, uint32_t other) const;
  // Whether Linux may give the listener's datagrams to a socket that is not of its group.
  bool has_stranger_beside(const Group& group, uint16_t port, const UdpListener& listener);

  // A server's socket may hide an earlier server's, which hears the port again when the later one closes. The
  // kernel would not notice that, since its number is lower. Call this for each listener that gets a
  // datagram.
  bool may_hide_another(const Endpoint& server, const UdpListener& listener, uint64_t claim);
  bool was_hidden(const Endpoint& server, uint32_t cookie) const;

 private:
  struct History {
    UdpListener last;
    uint64_t claim = 0;
    uint32_t earlier = 0;  // Another server's, until it is known to have closed.
    uint32_t hidden = 0;   // The last of those that was found open.
    Time looked_at{};
  };

  // Of a group with several sockets. The file begins with a blank one.
  struct Member {
    Endpoint asked;
    uint16_t is_claimed = 0;
    uint32_t cookie = 0;
  };

  const std::vector<UdpListener>& all_at(uint16_t port);
  void save();

  bpf::HostState& state_;
  RecordFile<Member> file_;
  bool are_groups_lost_ = false;
  UdpListeners listeners_;
  std::array<std::atomic<uint32_t>, 2> uplinks_{};  // By whether they are IPv4's.
  absl::flat_hash_map<Endpoint, Found> found_;
  absl::flat_hash_map<uint16_t, std::vector<UdpListener>> at_ports_;
  // By what the players ask, and whether they have a claim.
  absl::flat_hash_map<std::pair<Endpoint, bool>, absl::flat_hash_set<uint32_t>> groups_;
  absl::flat_hash_map<Endpoint, History> histories_;
  TokenBucket group_lists_{20,
                           20};  // Each takes milliseconds. A group that gets none is met at its next flow.
};

}  // namespace ff
