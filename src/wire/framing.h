// A datagram's body is a run of messages, each after the number of its kind. A reader takes a kind that it
// does not know for a length and so many bytes, and skips it. So a later release of this wire version may add
// a kind whose only field is `Bytes`, and still run beside this one.
#pragma once

#include <boost/mp11.hpp>

#include "wire/codec.h"

namespace ff {

// A kind's number is its place in `Kinds`.
template <typename Kinds>
class Framing {
 public:
  static constexpr size_t kKinds = boost::mp11::mp_size<Kinds>::value;
  template <typename Message>
  static constexpr uint8_t kNumberOf = boost::mp11::mp_find<Kinds, Message>::value;

  template <typename Message>
  static void write(Writer& writer, const Message& message) {
    static_assert(kNumberOf<Message> < kKinds, "the message has no number");
    writer.put(kNumberOf<Message>, message);
  }

  // Hands each message of a known kind to `handle`. False if it stopped at a malformed one.
  template <typename Handle>
  static bool read(Bytes body, Handle&& handle) {
    return each_kind(body, [&](auto kind, Reader& reader) {
      boost::mp11::mp_at<Kinds, decltype(kind)> message{};
      reader.get_whole(message);
      if (reader.ok()) handle(message);
    });
  }

  // The same for a caller with places of its own: `take(kind, reader)` must read a message of that kind.
  template <typename Take>
  static bool each_kind(Bytes body, Take take) {
    Reader reader(body);
    while (!reader.empty()) {
      uint8_t number = 0;
      reader.get(number);
      if (number < kKinds) [[likely]] {
        with_kind(number, [&](auto kind) { take(kind, reader); });
      } else {
        Bytes skipped;
        reader.get(skipped);
      }
    }
    return reader.ok();
  }

  // Calls `visit` with the number as a constant, by one jump. mp_with_index would branch three times first.
  template <typename Visit>
  static void with_kind(size_t number, Visit visit) {
    static constexpr auto kCalls = []<size_t... kNumbers>(std::index_sequence<kNumbers...>) {
      return std::array{&call<kNumbers, Visit>...};
    }(std::make_index_sequence<kKinds>());
    kCalls[number](visit);
  }

 private:
  template <size_t kNumber, typename Visit>
  static void call(Visit& visit) {
    visit(boost::mp11::mp_size_t<kNumber>{});
  }
};

}  // namespace ff
