// Prints, as JSON, datagrams from the real encoder with every kind of message, and the values put in each.
#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "fabric/messages.h"
#include "packet/build.h"
#include "wire/datagram.h"

namespace ff {
namespace {

using nlohmann::json;

// Makes up messages, and notes their values in the order of the wire.
class Sampler {
 public:
  template <typename Message>
  json sample() {
    notes_ = {{"messages", json::array()}, {"values", json::array()}, {"inner_ports", json::array()}};
    Writer writer;
    const Endpoint sender = endpoint(coin());
    begin_datagram(writer, sender);
    // More than one, since flows and ballots are written against those before.
    for (int count = 0; count < 4; ++count) append<Message>(writer);
    const Header header{msg::kChannelOf<Message>, 2, NodeId{3}, random_() >> 1, NodeId{5}, 46, 7, 8};
    notes_["header"] = {{"version", kWireVersion},
                        {"channel", header.channel},
                        {"dscp", header.dscp},
                        {"ping", header.ping},
                        {"pong", header.pong},
                        {"site", header.site},
                        {"to", header.to},
                        {"from", header.from},
                        {"sequence", header.sequence},
                        {"endpoint", sender.to_string()}};
    notes_["hex"] = fmt::format("{:02x}", fmt::join(sealer_.seal(writer, header), ""));
    return notes_;
  }

 private:
  bool coin() { return random_() % 2 == 0; }

  Endpoint endpoint(bool v4) {
    const IpAddress address = IpAddress::parse(v4 ? "192.0.2.1" : "2001:db8::1").value();
    return {address, static_cast<uint16_t>(20000 + random_() % 1000)};
  }

  Flow flow() {
    const bool v4 = coin();
    const Endpoint service{IpAddress::parse(v4 ? "198.51.100.1" : "2001:db8::2").value(), 27000};
    return {endpoint(v4), service, coin() ? Protocol::kTcp : Protocol::kUdp};
  }

  template <typename Message>
  void append(Writer& writer) {
    const std::string name = boost::core::demangle(typeid(Message).name());
    notes_["messages"].push_back(name.substr(name.rfind(':') + 1));
    Message message{};
    fill(message);
    msg::write(writer, message);
  }

  template <typename T>
  void fill(T& value) {
    if constexpr (codec::Number<T>) {
      const uint64_t bits = random_();
      value = static_cast<T>(bits >> (random_() % 64));
      notes_["values"].push_back(std::to_string(static_cast<uint64_t>(value)));
    } else if constexpr (codec::List<T>) {
      for (uint64_t left = random_() % 4; left > 0; --left) fill(value.emplace_back());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill(field); });
    }
  }

  void fill(SiteSet& sites) {
    sites = SiteSet::of_bits(static_cast<SiteSet::Bits>(random_()));
    notes_["values"].push_back(std::to_string(sites.bits()));
  }

  void fill(Endpoint& value) {
    value = endpoint(coin());
    notes_["values"].push_back(value.to_string());
  }

  void fill(Flow& value) {
    value = flow();
    notes_["values"].push_back(fmt::format("{} {} > {}", value.is_tcp() ? "tcp" : "udp",
                                           value.client.to_string(), value.service.to_string()));
  }

  void fill(Bytes& packet) {
    const Flow inner = flow();
    packet = inner.is_tcp() ? build_tcp(packet_, inner, Direction::kToServer, {.flags = tcp::kSyn})
                            : build_udp(packet_, inner, Direction::kToServer, {});
    notes_["inner_ports"].push_back(std::to_string(inner.client.port));
  }

  template <Series kSeries>
  void fill(Serial<kSeries>& serial) {
    fill(serial.value);
  }

  void fill(msg::Relay& relay) {
    fill(relay.to);
    fill(relay.from);
    fill(relay.hops);
    fill(relay.channel);
    fill(relay.urgent);
    relay.messages = enclosed();
  }
  void fill(msg::Relayed& relayed) {
    fill(relayed.from);
    fill(relayed.channel);
    relayed.messages = enclosed();
  }
  void fill(msg::Parcel& parcel) {
    fill(parcel.from);
    fill(parcel.to);
    fill(parcel.sequence);
    fill(parcel.urgent);
    parcel.messages = enclosed();
  }
  void fill(msg::Roster& roster) {
    fill(roster.revision);
    fill(roster.offset);
    fill(roster.last);
    roster.part = Bytes(packet_).first(7);
    fill(roster.census);
  }
  void fill(msg::Networks& networks) {
    fill(networks.at);
    networks.bits = Bytes(packet_).first(7);
  }
  void fill(msg::Deposit& deposit) {
    fill(deposit.sent);
    fill(deposit.epoch);
    fill(deposit.page);
    deposit.votes = Bytes(packet_).first(7);
  }
  Bytes enclosed() {
    relayed_.clear();
    append<msg::Admit>(relayed_);
    return relayed_.bytes();
  }

  std::mt19937_64 random_{1};
  Sealer sealer_{{ClusterKey{}}};
  std::array<uint8_t, kMaxHeaderBytes> packet_{};
  Writer relayed_;
  json notes_;
};

}  // namespace
}  // namespace ff

int main() {
  ff::Sampler sampler;
  nlohmann::json samples;
  boost::mp11::mp_for_each<ff::msg::All>(
      [&]<typename Message>(const Message&) { samples.push_back(sampler.sample<Message>()); });
  std::cout << samples << '\n';
}
