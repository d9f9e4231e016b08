// Whole forwarders and agents, given any packets and any correctly sealed messages. The input is a script.
#include "fabric/messages.h"
#include "packet/build.h"
#include "tests/fuzz/fuzz.h"
#include "tests/fuzz/small_fabric.h"

namespace ff::fuzzing {
namespace {

constexpr int kMostSteps = 64;

// Draws values from the input. Most are from small sets, so that one step meets what an earlier one left.
class Draw {
 public:
  explicit Draw(Bytes input) : data_(input.data(), input.size()) {}

  bool spent() { return data_.remaining_bytes() == 0; }
  uint8_t below(size_t limit) { return data_.ConsumeIntegral<uint8_t>() % limit; }
  SiteId site() { return below(kSites); }
  std::vector<uint8_t> bytes() { return data_.ConsumeBytes<uint8_t>(below(256)); }

  std::vector<uint8_t> packet(Direction direction) {
    if (below(8) == 7) return bytes();
    std::array<uint8_t, kMaxHeaderBytes + 1> room{};
    const std::array<uint8_t, 1> byte{};
    const Bytes payload = Bytes(byte).first(below(2));
    const auto flow = any<Flow>();
    const Bytes built =
        below(8) == 7 ? build_unreachable(room, flow, direction, Unreachable::kPort, any<uint32_t>())
        : flow.is_tcp()
            ? build_tcp(room, flow, direction, {any<uint32_t>(), any<uint32_t>(), below(32), 9, payload})
            : build_udp(room, flow, direction, payload);
    std::vector<uint8_t> packet(built.begin(), built.end());
    for (int changes = below(16) - 12; changes > 0; --changes) {
      const size_t at = below(packet.size());
      packet[at] = below(256);
    }
    return packet;
  }

  std::vector<uint8_t> message() {
    constexpr size_t kTypes = boost::mp11::mp_size<msg::All>::value;
    Writer writer;
    boost::mp11::mp_with_index<kTypes>(below(kTypes), [&](auto index) {
      msg::write(writer, any<boost::mp11::mp_at<msg::All, decltype(index)>>());
    });
    return {writer.bytes().begin(), writer.bytes().end()};
  }

  template <typename T>
  T any() {
    T value{};
    fill(value);
    return value;
  }

 private:
  template <typename T>
  void fill(T& value) {
    if constexpr (codec::Number<T>) {
      const uint64_t small = below(32);
      const uint64_t raw = small < 28 ? small : small < 31 ? 27 - small : data_.ConsumeIntegral<uint64_t>();
      value = static_cast<T>(raw);
    } else if constexpr (codec::List<T>) {
      for (int left = below(kMaxSites + 3); left > 0; --left) fill(value.emplace_back());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill(field); });
    }
  }
  template <Series kSeries>
  void fill(Serial<kSeries>& serial) {
    fill(serial.value);
  }
  void fill(SiteSet& sites) { sites = SiteSet::of_bits(any<SiteSet::Bits>()); }
  void fill(Endpoint& endpoint) { endpoint = node_info(below(16)).address; }
  void fill(Bytes& bytes) { bytes = kept_.emplace_back(packet(Direction::kToServer)); }
  void fill(Flow& flow) {
    static const Service service = small_settings().services.front();
    const uint8_t choice = below(16);
    flow.service = {service.addresses[choice & 1], 7};
    flow.protocol = service.protocols[choice >> 1 & 1];
    flow.client = {flow.service.address, static_cast<uint16_t>(1000 + (choice >> 2))};
    ++flow.client.address.bytes.back();
  }

  FuzzedDataProvider data_;
  std::deque<std::vector<uint8_t>> kept_;
};

void forge(SmallFabric& fabric, Draw& draw, std::vector<uint8_t> body) {
  const NodeInfo from = node_info(draw.below(16));
  fabric.in_flight().push_back({{.channel = Channel{draw.below(kChannels)},
                                 .site = draw.below(8) == 7 ? draw.below(256) : from.site,
                                 .to = NodeId{1U + draw.below(15)},
                                 .from = from.id},
                                std::move(body)});
}

// A real message has the ids and ballots that its receiver waits for, which a forged one seldom has.
void meddle(std::deque<SmallFabric::InFlight>& in_flight, Draw& draw) {
  if (in_flight.empty()) return;
  const auto letter = in_flight.begin() + draw.below(in_flight.size());
  const uint8_t how = draw.below(4);
  if (how == 0) {
    in_flight.erase(letter);
  } else if (how == 1) {
    in_flight.push_back(*letter);
  } else if (!letter->body.empty()) {
    const size_t at = draw.below(letter->body.size());
    letter->body[at] = draw.below(256);
  }
}

// A whole handshake, which single steps would seldom make.
void connect(SmallFabric& fabric, Draw& draw) {
  Flow flow = draw.any<Flow>();
  flow.protocol = Protocol::kTcp;
  const SiteId site = draw.site();
  std::array<uint8_t, kMaxHeaderBytes> room{};
  fabric.from_player(site, build_tcp(room, flow, Direction::kToServer, {1, 0, tcp::kSyn}));
  fabric.run_for(10ms);
  const Bytes answer = build_tcp(room, flow, Direction::kToClient, {5, 2, tcp::kSyn | tcp::kAck});
  fabric.from_servers(std::span(room).first(answer.size()));
  fabric.from_player(site, build_tcp(room, flow, Direction::kToServer, {2, 6, tcp::kAck}));
}

enum class Step : uint8_t {
  kConnect,
  kPlayer,
  kServer,
  kHop,
  kRun,
  kFreeze,
  kMessage,
  kRawBody,
  kMeddle,
  kRestartAgent,
  kReplaceForwarder,
  kRetireHost,
  kCount,
};

void take_step(SmallFabric& fabric, Draw& draw) {
  switch (Step{draw.below(static_cast<size_t>(Step::kCount))}) {
    case Step::kConnect:
      return connect(fabric, draw);
    case Step::kPlayer: {
      const SiteId site = draw.site();
      return fabric.from_player(site, draw.packet(Direction::kToServer));
    }
    case Step::kServer: {
      std::vector<uint8_t> packet = draw.packet(Direction::kToClient);
      return fabric.from_servers(packet);
    }
    case Step::kHop:
      return fabric.run_for(0ms);
    case Step::kRun:
      return fabric.run_for(draw.below(256) * 2ms);
    case Step::kFreeze:
      return fabric.freeze_for(draw.below(256) * 500ms);
    case Step::kMessage:
      return forge(fabric, draw, draw.message());
    case Step::kRawBody:
      return forge(fabric, draw, draw.bytes());
    case Step::kMeddle:
      return meddle(fabric.in_flight(), draw);
    case Step::kRestartAgent:
      return fabric.restart_agent(draw.site());
    case Step::kReplaceForwarder:
      return fabric.replace_forwarder(draw.site());
    case Step::kRetireHost:
    case Step::kCount:
      return fabric.retire_host(draw.site());
  }
}

}  // namespace

void fuzz(Bytes input) {
  SmallFabric fabric;
  Draw draw(input);
  for (int step = 0; step < kMostSteps && !draw.spent(); ++step) take_step(fabric, draw);
  fabric.run_for(20ms);
}

}  // namespace ff::fuzzing
