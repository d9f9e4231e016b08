#include "tests/fabric/far_end.h"

#include "fabric/tables/window.h"
#include "lab/rules/syn_options.h"

namespace ff {
namespace {

constexpr Duration kFarResendsAfter = 450ms;
constexpr uint32_t kFarClientsWindow = 65'535;
constexpr uint32_t kFastOpenBytes = 13;

bool is_later(uint32_t one, uint32_t other) { return static_cast<int32_t>(one - other) > 0; }

}  // namespace

// Every segment has a timestamp, and a SYN-ACK allows SACK too.
void FarEnd::send(Direction direction, Segment segment, uint32_t length) {
  Owned payload{1, 1, 8, 10, 0, 0, 0, 1, 0, 0, 0, 1};
  if ((segment.flags & tcp::kSyn) != 0) payload[0] = 4, payload[1] = 2;
  if (segment.flags == tcp::kSyn) {
    const Owned scale{1, 3, 3, 7};
    payload.insert(kind_ == FarKind::kApple ? payload.begin() : payload.end(), scale.begin(), scale.end());
    payload.insert(payload.begin(), {2, 4, 5, 180});
  }
  const size_t option_bytes = payload.size();
  payload.resize(option_bytes + length);
  segment.payload = payload;
  segment.window =
      direction == Direction::kToClient ? true_window_ : (kind_ == FarKind::kGvisor ? 29'184 : 64'240);
  Owned packet(kMaxHeaderBytes + payload.size());
  packet.resize(lab::build_with_options(packet, flow_, direction, segment, option_bytes).size());
  (direction == Direction::kToServer ? from_client : from_server).push_back(std::move(packet));
}

void FarEnd::acknowledge(Direction direction) {
  send(direction, {sender(direction).next, sender(direction).expected, tcp::kAck});
}

void FarEnd::challenge(Direction direction) {
  if (now_ < sender(direction).answers_from) return;
  sender(direction).answers_from = now_ + kClientAnswersEvery;
  acknowledge(direction);
}

void FarEnd::connect() {
  client_.state = State::kConnecting;
  if (kind_ == FarKind::kFastOpen) client_.next += kFastOpenBytes;
  send_syn();
}

void FarEnd::send_syn() {
  client_.resends_at = now_ + 1s;
  send(Direction::kToServer, {.seq = client_.isn, .flags = tcp::kSyn}, client_.next - client_.isn - 1);
}

void FarEnd::server_writes(uint32_t bytes) {
  send(Direction::kToClient, {server_.next, server_.expected, tcp::kAck}, bytes);
  server_.next += bytes;
  server_.resends_at = now_ + kFarResendsAfter;
}

void FarEnd::skip(uint32_t up, uint32_t down, int call) {
  if (call == 0) {
    client_.acked = client_.next += up;
    server_.expected += up;
  } else if (call == 1) {
    server_.acked = server_.next += down;
    client_.expected += down;
  }
  acknowledge(call == 1 ? Direction::kToClient : Direction::kToServer);
}

void FarEnd::tick() {
  if (client_.state == State::kConnecting && now_ >= client_.resends_at) send_syn();
  if (client_.state == State::kOpen && unsent_ > 0 && believed_window_ > 0) {
    if (client_.acked == client_.next) client_.resends_at = now_ + kFarResendsAfter;
    send(Direction::kToServer, {client_.next, client_.expected, tcp::kAck}, unsent_);
    client_.next += std::exchange(unsent_, 0);
  }
  for (const Direction direction : {Direction::kToServer, Direction::kToClient}) {
    End& end = sender(direction);
    if (end.state != State::kOpen || end.acked == end.next || now_ < end.resends_at) continue;
    end.resends_at = now_ + kFarResendsAfter;
    send(direction, {end.acked, end.expected, tcp::kAck}, end.next - end.acked);
  }
}

bool FarEnd::passes_tracker(const Packet& packet) {
  if (kind_ != FarKind::kStrictTracker && kind_ != FarKind::kResettingNat) return true;
  const bool is_valid =
      client_.state == State::kConnecting
          ? packet.has(tcp::kSyn) && packet.ack == client_.next
          : !packet.has(tcp::kSyn) &&
                window::between(packet.seq, client_.expected - kFarClientsWindow,
                                client_.expected + kFarClientsWindow) &&
                window::between(packet.ack, client_.acked - kFarClientsWindow, client_.next);
  if (!is_valid && kind_ == FarKind::kResettingNat && !packet.has(tcp::kRst))
    from_client.push_back(tcp_packet(flow_, {.seq = packet.ack, .flags = tcp::kRst}));
  return is_valid;
}

void FarEnd::on_connecting_client(const Packet& packet, bool has_options) {
  if (!window::between(packet.ack, client_.isn + 1, client_.next)) {
    if (!packet.has(tcp::kRst)) send(Direction::kToServer, {.seq = packet.ack, .flags = tcp::kRst});
    return;
  }
  if (packet.has(tcp::kRst)) harms_.emplace_back("the client was refused");
  if (!packet.has(tcp::kSyn)) return;
  if (!has_options) harms_.emplace_back("the client took a probe for its SYN-ACK");
  client_.state = State::kOpen;
  client_.acked = packet.ack;
  client_.expected = packet.seq + 1;
  take_window(packet);
  acknowledge(Direction::kToServer);
}

void FarEnd::take_window(const Packet& packet) {
  constexpr size_t kWindowAt = 14;
  believed_window_ = load_be<uint16_t>(&packet.bytes[headers::ip_bytes(flow_.is_v4()) + kWindowAt]);
  shuttings += believed_window_ == 0 ? 1 : 0;
  if (believed_window_ == 0 && !is_linux()) harms_.emplace_back("another TCP's window was shut");
  if (believed_window_ > true_window_ && packet.ack == server_.expected)
    harms_.emplace_back("the client was told of a wider window than the server's");
}

void FarEnd::on_client_packet(const Packet& packet) {
  if (client_.state == State::kClosed) return;
  if (packet.kind == PacketKind::kIcmpError) {
    if (!is_linux() || client_.state != State::kOpen)
      harms_.emplace_back("the client's program got an error");
    return;
  }
  const bool has_options =
      packet.bytes.size() - packet.payload.size() > headers::ip_bytes(flow_.is_v4()) + headers::kTcpBytes;
  if (!passes_tracker(packet)) return;
  if (client_.state == State::kConnecting) return on_connecting_client(packet, has_options);
  if (packet.has(tcp::kRst)) {
    if (packet.seq == client_.expected) harms_.emplace_back("the client was reset");
    return;
  }
  if (kind_ == FarKind::kNeedsTimestamps && !has_options) return;
  if (packet.has(tcp::kSyn)) return challenge(Direction::kToServer);
  if (!has_options && packet.end_seq() != packet.seq) harms_.emplace_back("the fabric sent bytes");
  if (is_later(packet.ack, server_.expected))
    harms_.emplace_back("bytes were acknowledged that have not come");
  if (is_later(client_.expected, packet.end_seq())) {
    if (kind_ == FarKind::kApple) take_window(packet);
    return challenge(Direction::kToServer);
  }
  if (!is_later(client_.acked, packet.ack)) {
    client_.acked = packet.ack;
    take_window(packet);
  }
  if (packet.end_seq() == packet.seq) return;
  if (!is_later(packet.seq, client_.expected)) client_.expected = packet.end_seq();
  if (!packet.has(tcp::kFin)) return acknowledge(Direction::kToServer);
  send(Direction::kToServer, {client_.next, client_.expected, tcp::kAck | tcp::kFin});
  client_.state = State::kClosed;
}

// Linux's check of a cookie sees only the difference of the two numbers.
void FarEnd::on_closed_server(const Packet& packet) {
  if (packet.has(tcp::kRst)) return;
  const auto error = static_cast<int32_t>((packet.ack - server_.isn) - (packet.seq - client_.isn));
  if (kind_ != FarKind::kSynCookies || std::abs(error) > 3)
    return send(Direction::kToClient, {.seq = packet.ack, .flags = tcp::kRst});
  if (has_opened_ || error != 0) {
    harms_.emplace_back("the server opened a socket that has no client");
    return;
  }
  server_.state = State::kConnecting;
  on_server_packet(packet);
}

void FarEnd::on_server_packet(const Packet& packet) {
  if (packet.kind != PacketKind::kTcp) return;
  if (packet.is_syn()) {
    if (server_.state == State::kOpen) return challenge(Direction::kToClient);
    server_.expected = packet.end_seq();
    if (kind_ != FarKind::kSynCookies) server_.state = State::kConnecting;
    return send(Direction::kToClient, {server_.isn, server_.expected, tcp::kSyn | tcp::kAck});
  }
  if (server_.state == State::kClosed) return on_closed_server(packet);
  if (packet.has(tcp::kRst)) {
    if (packet.seq != server_.expected) return;
    // A client that is still connecting sends its SYN again, as it would have anyway.
    if (client_.state != State::kConnecting || kind_ == FarKind::kFastOpen)
      harms_.emplace_back("the server was reset");
    server_.state = State::kClosed;
    return;
  }
  if (is_later(server_.expected, packet.seq) && !is_later(packet.end_seq(), server_.expected))
    return packet.payload.empty() ? challenge(Direction::kToClient) : acknowledge(Direction::kToClient);
  server_.state = State::kOpen;
  has_opened_ = true;
  window::advance(server_.acked, packet.ack);
  if (packet.end_seq() == packet.seq) return;
  if (!is_later(packet.seq, server_.expected)) {
    server_.expected = packet.end_seq();
    true_window_ = 500;
  }
  if (packet.has(tcp::kFin)) server_.state = State::kClosed;
  if (!is_short_ || packet.has(tcp::kFin)) return acknowledge(Direction::kToClient);
  send(Direction::kToClient, {server_.next, server_.expected, tcp::kAck | tcp::kFin}, 4);
  server_.next += 5;
}

std::vector<std::string> FarEnd::harms() const {
  std::vector<std::string> all = harms_;
  const State due = is_short_ ? State::kClosed : State::kOpen;
  if (!has_opened_ || client_.state != due || server_.state != due) all.emplace_back("an end is stuck");
  if (is_short_) return all;
  if (believed_window_ == 0) all.emplace_back("the window stays shut");
  if (unsent_ > 0 || client_.acked != client_.next || server_.acked != server_.next)
    all.emplace_back("bytes are stuck");
  return all;
}

}  // namespace ff
