// Most messages need a table entry that is not in the cache, and a load that nothing waits for is nearly
// free. So a few letters are decoded together, once, and their entries are asked for before the first message
// is handled.
#pragma once

#include "fabric/node.h"
#include "wire/reply_tunnel.h"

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

// Hands each message, in order, to `on(peer, message)` or `on(letter, message)`. A handler may also have:
//
//   defer(letter)      true if it keeps the letter for later
//   expect(message)    notes the table entries that the message will need
//   begin_letters()    loads those
//   load_ahead()       before each message
//   end_letters()
template <typename Handler>
class Dispatcher {
 public:
  Dispatcher(Node& node, Handler& handler)
      : transport_(node.transport), counters_(node.counters), handler_(handler) {}

  void receive(std::span<const Bytes> datagrams) {
    constexpr size_t kBytesAtOnce = 4096;
    while (!datagrams.empty()) {
      letters_.clear();
      for (size_t bytes = 0; bytes < kBytesAtOnce && !datagrams.empty(); datagrams = datagrams.subspan(1)) {
        bytes += datagrams.front().size();
        open(datagrams.front());
      }
      read(letters_);
    }
  }

  void read(std::span<const Letter> letters) {
    order_.clear();
    next_ = 0;
    for (const Letter& letter : letters) decode(letter.body, 0);
    if constexpr (requires { handler_.begin_letters(); }) handler_.begin_letters();
    for (const Letter& letter : letters) deliver_body(&letter);
    if constexpr (requires { handler_.end_letters(); }) handler_.end_letters();
  }

 private:
  static constexpr uint32_t kEndOfBody = UINT32_MAX;
  static constexpr size_t kDeepest = 2;  // A parcel may hold relayed messages.
  template <size_t kKind>
  static constexpr bool kEncloses =
      kKind == msg::Body::kNumberOf<msg::Relayed> || kKind == msg::Body::kNumberOf<msg::Parcel>;

  struct Place {
    uint32_t kind;
    uint32_t index;
  };
  template <typename Message>
  using Queue = std::vector<Message>;

  void open(Bytes datagram) {
    if (KernelEcho::is(datagram)) {
      if constexpr (requires { handler_.on(KernelEcho{}); }) handler_.on(KernelEcho::read(datagram.data()));
      return;
    }
    if constexpr (requires { handler_.on_reply_tunnel(datagram); }) {
      if (ReplyHeader::begins(datagram)) {
        if (!letters_.empty()) read(letters_);  // They may have its flow's earlier replies.
        letters_.clear();
        return handler_.on_reply_tunnel(datagram);
      }
    }
    const std::optional<Letter> letter = transport_.open(datagram);
    if (!letter) return;
    if constexpr (requires { handler_.defer(*letter); }) {
      if (handler_.defer(*letter)) return;
    }
    letters_.push_back(*letter);
  }

  void decode(Bytes body, size_t depth) {
    const bool whole = msg::Body::each_kind(body, [&](auto kind, Reader& reader) {
      auto& queue = std::get<kind>(queues_);
      auto& message = queue.emplace_back();
      reader.get_whole(message);
      if (!reader.ok() || (kEncloses<kind> && depth == kDeepest)) return queue.pop_back();
      // Written in place. A copy would have to wait for the two narrow stores that have just built it.
      order_.emplace_back() = {kind, static_cast<uint32_t>(queue.size() - 1)};
      if constexpr (requires { handler_.expect(message); }) handler_.expect(message);
      if constexpr (kind == msg::Body::kNumberOf<msg::Relayed>) this->decode(message.messages, depth + 1);
      if constexpr (kind == msg::Body::kNumberOf<msg::Parcel>)
        this->decode(transport_.is_for_us(message) ? message.messages : Bytes{}, depth + 1);
    });
    if (!whole) counters_.add(Counter::kDatagramMalformed);
    order_.push_back({kEndOfBody, 0});
  }

  // With no letter, its messages are dropped.
  void deliver_body(const Letter* letter) {
    for (Place place = order_[next_++]; place.kind != kEndOfBody; place = order_[next_++]) {
      msg::Body::with_kind(place.kind, [&](auto kind) {
        auto& queue = std::get<kind>(queues_);
        if constexpr (kEncloses<kind>) {
          const auto inner =
              letter != nullptr ? transport_.unwrap(*letter, queue[place.index]) : std::nullopt;
          this->deliver_body(inner ? &*inner : nullptr);
        } else if (letter != nullptr) {
          this->deliver(*letter, queue[place.index]);
        }
        if (place.index + 1 == queue.size()) queue.clear();
      });
    }
  }

  template <typename Message>
  void deliver(const Letter& letter, const Message& message) {
    if constexpr (std::is_same_v<Message, msg::Relay>) {
      if (!letter.relayed) transport_.pass_on(letter, message);
    } else if constexpr (std::is_same_v<Message, msg::Receipt>) {
      transport_.on_receipt(*letter.from, message);
    } else if constexpr (std::is_same_v<Message, msg::Arrivals>) {
      transport_.watch().on_arrivals(*letter.from, message);
    }
    if constexpr (requires { handler_.load_ahead(); }) handler_.load_ahead();
    if constexpr (requires { handler_.on(*letter.from, message); }) handler_.on(*letter.from, message);
    if constexpr (requires { handler_.on(letter, message); }) handler_.on(letter, message);
  }

  Transport& transport_;
  Counters& counters_;
  Handler& handler_;
  std::vector<Letter> letters_;
  boost::mp11::mp_rename<boost::mp11::mp_transform<Queue, msg::All>, std::tuple> queues_;
  std::vector<Place> order_;
  size_t next_ = 0;
};

}  // namespace ff
