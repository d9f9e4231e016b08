// A datagram's body is a run of messages, each after the number of its kind. A release may add kinds, and is
// rolled out beside nodes that do not know them, so those nodes must be able to read on.
#pragma once

#include <boost/mp11.hpp>

#include "wire/codec.h"

namespace ff {

// A kind's number is its place in `Kinds`. From `kFirstWithLength` on, a message follows its length, and
// neither uses nor changes what the other messages are written against.
template <typename Kinds, uint8_t kFirstWithLength>
class Framing {
 public:
  static constexpr size_t kKinds = boost::mp11::mp_size<Kinds>::value;
  template <typename Message>
  static constexpr uint8_t kNumberOf = boost::mp11::mp_find<Kinds, Message>::value;

  template <typename Message>
  static void write(Writer& writer, const Message& message) {
    static_assert(kNumberOf<Message> < kKinds, "the message has no number");
    if constexpr (kNumberOf<Message> < kFirstWithLength) {
      writer.put(kNumberOf<Message>, message);
    } else {
      writer.put(kNumberOf<Message>);
      writer.put_apart(message);
    }
  }

  // Hands each message of a known kind to `handle`. False if it stopped at a malformed one.
  template <typename Handle>
  static bool read(Bytes body, Handle&& handle) {
    Reader reader(body);
    while (!reader.empty()) {
      uint8_t number = 0;
      reader.get(number);
      if (number >= kKinds) [[unlikely]] {
        Bytes skipped;
        reader.get(skipped);
        continue;
      }
      boost::mp11::mp_with_index<kKinds>(number, [&](auto kind) {
        boost::mp11::mp_at<Kinds, decltype(kind)> message{};
        if constexpr (kind < kFirstWithLength) {
          reader.get(message);
        } else {
          reader.get_apart(message);
        }
        if (reader.ok()) handle(message);
      });
    }
    return reader.ok();
  }
};

}  // namespace ff
