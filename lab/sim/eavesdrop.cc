#include "lab/sim/eavesdrop.h"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

#include "fabric/messages.h"
#include "packet/parse.h"
#include "wire/datagram.h"

namespace ff::lab::sim {
namespace {

using AboutTuples =
    msg::mp_list<msg::Admit, msg::Admitted, msg::Rejected, msg::Query, msg::Mine, msg::Absent, msg::NotMine,
                 msg::Offer, msg::Open, msg::Chosen, msg::Refused, msg::Propose, msg::Grant, msg::Deny,
                 msg::Routed, msg::Finished, msg::Release, msg::Read, msg::Votes, msg::Verified, msg::Brief,
                 msg::Witness, msg::Lost, msg::Finding>;

std::string show(const Flow& flow) { return flow.client.to_string(); }
std::string show(Bytes packet) { return show(parse_packet(packet, Direction::kToServer).flow); }
std::string show(NodeId node) { return fmt::format("#{}", fmt::underlying(node)); }
std::string show(Route route) { return show(route.host) + (route.hold == HoldId::kNone ? "?" : "!"); }
template <Series kSeries>
std::string show(Serial<kSeries> serial) {
  return fmt::to_string(serial.value);
}
std::string show(SiteSet sites) { return fmt::format("{:b}", sites.bits()); }
std::string show(Ballot /*ballot*/) { return "ballot"; }
std::string show(DatagramName name) { return name ? fmt::format("name {:x}", name.id) : "-"; }
std::string show(msg::Seal seal) { return seal.lasts_s != 0 ? fmt::format("for {} s", seal.lasts_s) : "-"; }
std::string show(msg::Numbers numbers) { return numbers.known ? fmt::format("ack {}", numbers.ack) : "-"; }

template <typename Field>
std::string show(const Field& field) {
  if constexpr (std::is_enum_v<Field>) {
    return fmt::format("{}", +fmt::underlying(field));
  } else if constexpr (std::is_same_v<Field, Isns>) {
    return field.known ? fmt::format("{}/{}", field.client, field.server) : "-";
  } else if constexpr (std::ranges::range<Field>) {
    std::string text = "[";
    for (const auto& item : field) text += show(item);
    return text + "]";
  } else if constexpr (std::is_same_v<Field, Quorum>) {
    return fmt::format("of {}", field.size);
  } else {
    return fmt::format("{}", field);
  }
}

template <typename Message>
std::string in_words(const Message& message) {
  const std::string type = boost::core::demangle(typeid(Message).name());
  std::string text = type.substr(type.rfind(':') + 1);
  boost::pfr::for_each_field(message, [&](const auto& field) { text.append(" ").append(show(field)); });
  return text;
}

void unwrap(NodeId from, NodeId to, Bytes body, auto& reader) {
  msg::read_all(body, [&]<typename Message>(const Message& message) {
    if constexpr (std::same_as<Message, msg::Relayed>) {
      unwrap(message.from.id, to, message.messages, reader);
    } else if constexpr (std::same_as<Message, msg::Parcel>) {
      if (message.to == to) unwrap(message.from, to, message.messages, reader);
    } else {
      reader(from, message);
    }
  });
}

// Calls `reader` with the sender and each message.
void read_messages(Bytes datagram, auto&& reader) {
  const std::variant<Opened, Unopened> result = read_unchecked(datagram);
  const Opened* opened = std::get_if<Opened>(&result);
  if (opened != nullptr) unwrap(opened->header.from, opened->header.to, opened->body, reader);
}

}  // namespace

std::vector<std::string> eavesdrop(Bytes datagram) {
  std::vector<std::string> lines;
  read_messages(datagram, [&]<typename Message>(NodeId from, const Message& message) {
    if constexpr (msg::kIn<Message, AboutTuples>)
      lines.push_back(fmt::format("from {}: {}", show(from), in_words(message)));
  });
  return lines;
}

void each_topic(Bytes datagram, absl::FunctionRef<void(NodeId, const Topic&)> visit) {
  read_messages(datagram, [&]<typename Message>(NodeId from, [[maybe_unused]] const Message& message) {
    Flow flow{};
    // See docs/known-issues/bursts-of-questions.toml.
    using InBursts =
        msg::mp_list<msg::Read, msg::Votes, msg::Found, msg::Query, msg::Mine, msg::Absent, msg::Propose>;
    if constexpr (requires { message.flow; } && !msg::kIn<Message, InBursts>) flow = message.flow;
    if constexpr (msg::kIn<Message, msg::mp_list<msg::Admit, msg::Offer>>)
      flow = parse_packet(message.packet, Direction::kToServer).flow;
    visit(from, {typeid(Message), flow});
  });
}

std::vector<std::vector<uint8_t>> tunnelled_packets(Bytes datagram) {
  std::vector<std::vector<uint8_t>> packets;
  read_messages(datagram, [&]<typename Message>(NodeId /*from*/, const Message& message) {
    if constexpr (std::same_as<Message, msg::Data> || std::same_as<Message, msg::NamedData>)
      packets.emplace_back(message.packet.begin(), message.packet.end());
  });
  return packets;
}

std::vector<std::vector<uint8_t>> packets_to_relay(Bytes datagram) {
  std::vector<std::vector<uint8_t>> packets;
  const auto note = [&]<typename Message>([[maybe_unused]] const Message& message) {
    if constexpr (std::same_as<Message, msg::Data>)
      packets.emplace_back(message.packet.begin(), message.packet.end());
  };
  read_messages(datagram, [&]<typename Message>(NodeId /*from*/, [[maybe_unused]] const Message& message) {
    if constexpr (std::same_as<Message, msg::Relay>) msg::read_all(message.messages, note);
  });
  return packets;
}

}  // namespace ff::lab::sim
