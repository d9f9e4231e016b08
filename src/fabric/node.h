// What every state machine of a forwarder or an agent shares.
#pragma once

#include "fabric/base/load.h"
#include "fabric/base/notifier.h"
#include "fabric/transport/transport.h"
#include "table/key.h"
#include "wire/kernel_echo.h"

namespace ff {

template <typename Handler, typename Message>
concept Handles = requires(Handler handler, Peer& from, const Message& message) {
  handler.on(from, message);
} || requires(Handler handler, const Letter& letter, const Message& message) { handler.on(letter, message); };

// A message that its receiver has no handler for would be dropped in silence.
template <typename Handler, typename... Messages>
  requires(Handles<Handler, Messages> && ...)
constexpr bool handles_all(msg::mp_list<Messages...> /*messages*/) {
  return true;
}

struct Node {
  Node(Settings given, const NodeInfo& info, uint32_t life, Ports& outside, Time start)
      : settings(std::move(given)),
        self(info),
        ports(outside),
        hasher(settings.keys.hash_seed, settings.shards),
        clocks(start),
        peers(settings, self, clocks),
        lanes(settings, self, peers),
        transport(settings, self, life, clocks, peers, lanes, ports, counters) {}

  Time now() const { return clocks.now(); }
  // Its players are better served elsewhere, so the router may be taking them away. Unless the other sites
  // are a quorum without us, nobody can admit them sooner, and the router might take them across a cut.
  bool last_resort() const { return peers.out_of_touch() || is_held_up(); }
  bool is_held_up() const {
    return clocks.awake() < held_up_until && peers.sites_alive() > settings.roll().majority();
  }

  // Opens a few datagrams at a time, and looks ahead through them all before `handler.read(letters)`.
  template <typename Handler>
  void receive(std::span<const Bytes> datagrams, Handler& handler) {
    constexpr size_t kBytesAtOnce = 4096;
    while (!datagrams.empty()) {
      letters_.clear();
      for (size_t bytes = 0; bytes < kBytesAtOnce && !datagrams.empty(); datagrams = datagrams.subspan(1)) {
        bytes += datagrams.front().size();
        if (KernelEcho::is(datagrams.front())) {
          if constexpr (requires { handler.on(KernelEcho{}); })
            handler.on(KernelEcho::read(datagrams.front().data()));
          continue;
        }
        const std::optional<Letter> letter = transport.open(datagrams.front());
        if (letter && !defers(handler, *letter)) letters_.push_back(*letter);
      }
      for (const Letter& letter : letters_) look_ahead(letter, handler);
      handler.read(letters_);
    }
  }

  // Calls `handler.expect(message)` where there is such an overload. It notes the table entries that the
  // message will need, so that they can be loaded together.
  template <typename Handler>
  static void look_ahead(const Letter& letter, Handler& handler) {
    // A page fills its letter, and its entries lie together in the table.
    if (msg::begins_with<msg::Page>(letter.body)) return;
    const auto expect = [&]([[maybe_unused]] const auto& message) {
      if constexpr (requires { handler.expect(message); }) handler.expect(message);
    };
    msg::read_all(letter.body, [&]<typename Message>(const Message& message) {
      if constexpr (std::is_same_v<Message, msg::Relayed>) msg::read_all(message.messages, expect);
      expect(message);
    });
  }

  // Hands each of the letter's messages to `handler.on(peer, message)` or `handler.on(letter, message)`, if
  // there is such an overload.
  template <typename Handler>
  void read(const Letter& letter, Handler& handler) {
    const bool whole = msg::read_all(letter.body, [&]<typename Message>(const Message& message) {
      if constexpr (std::is_same_v<Message, msg::Relay>) {
        if (!letter.relayed) transport.pass_on(letter, message);
      } else if constexpr (std::is_same_v<Message, msg::Relayed>) {
        if (const auto inner = letter.relayed ? std::nullopt : transport.unwrap(letter, message))
          read(*inner, handler);
      } else if constexpr (std::is_same_v<Message, msg::Reach>) {
        transport.on_reach(letter, message);
      }
      if constexpr (requires { handler.load_ahead(); }) handler.load_ahead();
      if constexpr (requires { handler.on(*letter.from, message); }) handler.on(*letter.from, message);
      if constexpr (requires { handler.on(letter, message); }) handler.on(letter, message);
    });
    if (!whole) counters.add(Counter::kDatagramMalformed);
  }

  // Asks whoever named a node that we do not know for its address.
  void ask_about(NodeId named, Peer& namer) {
    constexpr Duration kAskAgainAfter = 5ms;
    if (peers.find(named) != nullptr || peers.retired(named)) return;
    if (named == last_asked_about_ && now() - last_asked_at_ < kAskAgainAfter) return;
    last_asked_about_ = named;
    last_asked_at_ = now();
    transport.send(namer, msg::Who{named});
  }

  // A damaged packet, or one from a service's own address, must neither open a tuple nor draw an answer.
  bool is_genuine(const Packet& packet) const {
    return checksums_hold(packet) && !is_service_address(settings.services, packet.flow.client.address);
  }

  DatagramName name_datagram() {
    return {uint64_t{static_cast<uint32_t>(self.id)} << 32 | (datagrams_named_++ << 1 | 1),
            static_cast<uint64_t>(clocks.ballot())};
  }
  // `name` may be empty.
  void tunnel(Route route, Bytes packet, DatagramName name, bool urgent = false) {
    Peer* host = peers.find(route.host);
    if (host == nullptr) return;
    name ? transport.send(*host, msg::NamedData{route.hold, packet, name}, urgent)
         : transport.send(*host, msg::Data{route.hold, packet}, urgent);
  }

  // What is queued is sent first. The addresses of the peers are carried, but not the membership.
  void serialize(Archive& archive) {
    transport.flush_all();
    archive(clocks, counters, peers, transport, notifier, held_up_until, datagrams_named_);
  }

  const Settings settings;
  const NodeInfo self;
  Ports& ports;
  const Hasher hasher;
  Clocks clocks;
  Load load{clocks};
  Counters counters;
  Peers peers;
  Lanes lanes;
  Transport transport;
  Notifier notifier{settings.services, ports, counters, clocks.now()};
  Time held_up_until{};  // Set by the TableDelay, on the awake clock.

 private:
  template <typename Handler>
  static bool defers(Handler& handler, const Letter& letter) {
    if constexpr (requires { handler.defer(letter); }) return handler.defer(letter);
    return false;
  }

  std::vector<Letter> letters_;
  uint32_t datagrams_named_ = 0;
  NodeId last_asked_about_ = NodeId::kNone;
  Time last_asked_at_{};
};

}  // namespace ff
