#include "lab/traffic/servers.h"

#include "lab/traffic/plain_packets.h"

namespace ff::lab {
namespace {

using Kind = Observation::Kind;

constexpr size_t kMostStrangers = 1 << 16;  // Past this a SYN is answered and forgotten, as with SYN cookies.
constexpr Duration kThawPoll = 2ms;

uint64_t hash_of_session(Tuple tuple, ServerId server) { return hash_of(tuple.key(), server); }

}  // namespace

Servers::Servers(const Plan& plan, double share, const World& world, Outlet& outlet, Time now)
    : plan_(plan),
      world_(&world),
      outlet_(outlet),
      seed_(scramble(~plan.scenario.seed)),
      index_(static_cast<size_t>(share * static_cast<double>(plan.table_size()))),
      write_timers_(now),
      ends_timers_(now),
      buffer_(kMaxPacketBytes) {
  sessions_.reserve(static_cast<size_t>(share * static_cast<double>(plan.expected_connections())));
}

void Servers::receive(int host, uint16_t channel, Bytes packet, Time now) {
  const std::vector<ServerId>& servers = world_->record.host(host).servers;
  if (channel >= servers.size()) return;
  const Server& server = world_->record.server(servers[channel]);
  if (now < server.takes_packets_from || server.died <= now) return;
  Handed& handed = waiting_[waiting_count_];
  if (!plan_.takes_quick_paths || !decode_plain(packet, Direction::kToServer, now, handed.message)) {
    const std::optional<Message> message = decode(packet, Direction::kToServer, now);
    if (!message) return;
    handed.message = *message;
  }
  if (handed.message.tuple.group >= plan_.groups.size()) return;
  handed.server = servers[channel];
  if (++waiting_count_ == kBatch) handle_waiting(now);
}

// As in Clients, ring() would serve for either kind of timer.
void Servers::advance(Time now) {
  handle_waiting(now);
  write_timers_.advance(now, sessions_, [&](uint32_t slot) {
    Session& session = sessions_[slot];
    Message message{.tuple = session.tuple};
    if (!is_undisturbed(session, now) || !session.talker.write_smoothly(now, payloads_of(session), message))
      return ring(slot, now);
    write_timers_.set(slot, session, session.talker.write_at());
    ends_timers_.set(slot, session, session.talker.ends_deadline());
    send(session.server, message, now);
  });
  ends_timers_.advance(now, sessions_, [&](uint32_t slot) {
    Session& session = sessions_[slot];
    if (session.talker.ends_deadline() <= now) {
      Message message{.tuple = session.tuple};
      if (!is_undisturbed(session, now) || !session.talker.ack_smoothly(now, message)) return ring(slot, now);
      send(session.server, message, now);
    }
    ends_timers_.set(slot, session, session.talker.ends_deadline());
  });
}

Payloads Servers::payloads_of(const Session& session) const {
  return {plan_.groups[session.tuple.group].payload_bytes, seed_ + session.tuple.key()};
}

bool Servers::is_undisturbed(const Session& session, Time now) const {
  return now < world_->record.server(session.server).died && !world_->record.has_obstacles(now);
}

bool Servers::finish(uint32_t most) {
  for (; finished_ < sessions_.size() && most > 0; ++finished_, --most) report_closed(sessions_[finished_]);
  return finished_ == sessions_.size();
}

// In batches, so that the cache misses of several look-ups overlap.
void Servers::handle_waiting(Time now) {
  const std::span<const Handed> batch = std::span(waiting_).first(std::exchange(waiting_count_, 0));
  if (batch.empty()) return;
  for (const auto& [message, server] : batch) index_.prefetch(hash_of_session(message.tuple, server));
  std::array<uint32_t, kBatch> guesses{};
  for (size_t i = 0; const auto& [message, server] : batch) {
    guesses[i++] = index_.guess(hash_of_session(message.tuple, server));
    brought_[message.tag.site].packets += message.tag.conn != kNoConn ? 1 : 0;
  }
  sessions_.visit_ahead(std::span(guesses).first(batch.size()), [&](size_t i) {
    if (!handle_smoothly(guesses[i], batch[i], now)) handle(batch[i], now);
  });
  plot_batch(now);
}

bool Servers::handle_smoothly(uint32_t slot, const Handed& handed, Time now) {
  const Message& message = handed.message;
  Session& session = sessions_[slot];
  if (session.tuple.key() != message.tuple.key() || session.server != handed.server ||
      session.site != message.tag.site || !session.talker.receive_smoothly(message, now))
    return false;
  ++session.later_packets;
  session.last_packet = now;
  session.last_sent = std::max(session.last_sent, message.tag.sent);
  if (message.length > 0) note_delay(session, now - message.tag.written);
  ends_timers_.set(slot, session, session.talker.ends_deadline());
  return true;
}

uint32_t Servers::slot_of(const Handed& handed) {
  const Tuple tuple = handed.message.tuple;
  return index_.find(hash_of_session(tuple, handed.server), [&](uint32_t slot) {
    return sessions_[slot].tuple.key() == tuple.key() && sessions_[slot].server == handed.server;
  });
}

void Servers::handle(const Handed& handed, Time now) {
  const Message& message = handed.message;
  const uint32_t slot = slot_of(handed);
  if (message.tuple.is_udp) check_once(handed, slot == kNoSlot ? nullptr : &sessions_[slot], now);
  if (slot == kNoSlot) return handle_unknown(handed, now);
  Session& session = sessions_[slot];
  // A client that is connecting again answers the old session's segments just as one with no socket does.
  if (message.tag.conn == kNoConn || message.tag.conn == session.conn ||
      session.talker.is_reset_by(message)) {
    count(session, message, now);
  } else if (message.tuple.is_udp && message.is_opening() && message.tag.conn > session.conn) {
    close(slot);
    return handle_unknown(handed, now);
  } else {
    report_packet(Kind::kPassing, handed, now);
  }
  session.talker.with_end([&](auto& end) { end.receive(message, now, effects_); });
  const bool is_stranger = message.tag.conn != kNoConn && message.tag.conn != session.conn;
  if (is_stranger && message.is_opening()) {
    // If it is answered, only the client knows when it tries again.
    for (Message& answer : effects_.packets) answer.tag.turns_down_syn = !message.tuple.is_udp;
    if (effects_.packets.empty())
      outlet_.report(lost(message.tag.conn, message.tag.lost(Reason::kTupleInUse)));
  }
  apply(slot, now);
}

void Servers::check_once(const Handed& handed, Session* session, Time now) {
  const Message& message = handed.message;
  if (message.kind != Message::Kind::kData || message.tag.conn == kNoConn) return;
  const bool has_session = session != nullptr && session->conn == message.tag.conn;
  if (doubles_.is_again(message, has_session ? &session->next_datagram : nullptr, now) &&
      !is_copied(message, plan_.scenario))
    report_packet(Kind::kDoubled, handed, now);
}

void Servers::handle_unknown(const Handed& handed, Time now) {
  const Message& message = handed.message;
  if (message.is_opening() && !message.is_damaged) return accept(handed, now);
  report_packet(Kind::kPassing, handed, now);
  // A UDP server's port is open, so its kernel has nothing to say.
  if (message.tuple.is_udp) return;
  if (const std::optional<Message> answer = answer_unknown(message, now)) send(handed.server, *answer, now);
}

void Servers::accept(const Handed& handed, Time now) {
  const Message& message = handed.message;
  const ConnId conn = message.tag.conn;
  const TrafficGroup& traffic = plan_.scenario.traffic[message.tuple.group];
  const uint32_t slot = sessions_.take(message.tuple.group);
  Session& session = sessions_[slot];
  session.tuple = message.tuple;
  session.conn = conn;
  session.server = handed.server;
  index_.add(slot,
             [&](uint32_t any) { return hash_of_session(sessions_[any].tuple, sessions_[any].server); });
  session.site = message.tag.site;
  session.last_packet = now;
  session.last_sent = message.tag.sent;
  session.talker = Talker(message.tuple,
                          {.conn = conn,
                           .retransmit = conn == kNoConn ? 0s : from_ms(traffic.retransmit_ms),
                           .loss_probe = traffic.loss_probe},
                          traffic.server_packets_per_s, Dice(~seed_, message.tuple.key(), now));
  update_rtt(session);
  report_packet(Kind::kOpened, handed, now);
  if (conn != kNoConn && world_->is_timed(now)) count_accepted(session.server, now);
  session.talker.with_end([&](auto& end) { end.accept(message, now, effects_); });
  apply(slot, now);
  if (conn == kNoConn && ++strangers_ > kMostStrangers) close(slot);
}

void Servers::count_accepted(ServerId server, Time now) {
  const size_t host = world_->record.server(server).host;
  const size_t second = (now - world_->zero) / 1s;
  if (host >= accepted_.size()) accepted_.resize(host + 1);
  if (second >= accepted_[host].size()) accepted_[host].resize(second + 1);
  ++accepted_[host][second];
}

void Servers::count(Session& session, const Message& message, Time now) {
  ++session.later_packets;
  session.last_packet = now;
  // One that has been overtaken shows no move, and must not hide the next.
  if (message.tag.conn == kNoConn || message.tag.sent < session.last_sent) return;
  const Time sent_before = std::exchange(session.last_sent, message.tag.sent);
  if (message.tag.site == session.site) return;
  session.site = message.tag.site;
  update_rtt(session);
  outlet_.report({.kind = Kind::kArrived,
                  .site = session.site,
                  .conn = session.conn,
                  .server = session.server,
                  .at = now,
                  .written = sent_before});
}

void Servers::report_packet(Kind kind, const Handed& handed, Time now) {
  const Tag& tag = handed.message.tag;
  if (tag.conn == kNoConn) return;
  outlet_.report({.kind = kind,
                  .site = tag.site,
                  .conn = tag.conn,
                  .server = handed.server,
                  .packets = 1,
                  .stream_errors = handed.message.is_damaged ? 1U : 0U,
                  .at = now});
}

void Servers::update_rtt(Session& session) {
  const Record& record = world_->record;
  if (session.site >= record.sites()) return;
  const Duration client_rtt = plan_.client_rtt(session.tuple);
  const Duration between_sites = record.one_way(session.site, record.server(session.server).site);
  const Duration rtt = client_rtt + 2 * between_sites;
  session.path_us = static_cast<uint32_t>((client_rtt / 2 + between_sites).count());
  session.talker.with_end([&](auto& end) { end.set_rtt(rtt); });
}

void Servers::ring(uint32_t slot, Time now) {
  Session& session = sessions_[slot];
  const Record& record = world_->record;
  if (record.server(session.server).died <= now) return close(slot);
  const Happening* outage = record.has_obstacles(now) ? record.outage(session.server, now) : nullptr;
  if (outage != nullptr && outage->event.action == Action::kSitePause) {
    const Time thaw = std::max(outage->at + from_ms(outage->event.for_ms.value_or(0)), now + kThawPoll);
    session.talker.skip_writes_until(thaw);
    write_timers_.set(slot, session, thaw);
    return ends_timers_.set(slot, session, thaw);
  }
  session.talker.expire(now, payloads_of(session), effects_);
  apply(slot, now);
}

// Carries out what the session's end has just done.
void Servers::apply(uint32_t slot, Time now) {
  Session& session = sessions_[slot];
  Talker& talker = session.talker;
  if (effects_.stream_error && session.stream_errors < UINT16_MAX) ++session.stream_errors;
  if (effects_.established && session.conn != kNoConn)
    talker.start_writing(now, Dice(seed_, session.tuple.key(), now));
  if (const std::optional<Delivery>& delivery = effects_.delivery) {
    note_delay(session, delivery->delay());
    if (delivery->delay() > kMostAddedDelay) {
      outlet_.report({.kind = Kind::kStall,
                      .is_fin = delivery->is_fin,
                      .conn = session.conn,
                      .at = now,
                      .written = delivery->written,
                      .span = delivery->first_retry});
    }
  }
  if (effects_.got_last || effects_.peer_closed) {
    talker.stop_writing();
    talker.with_end(
        [&](auto& end) { effects_.got_last ? end.write_last(now, effects_) : end.close(now, effects_); });
  }
  for (Message& message : effects_.packets) {
    message.tuple = session.tuple;
    send(session.server, message, now);
  }
  effects_.clear();
  if (talker.with_end([](auto& end) { return end.is_finished(); })) return close(slot);
  write_timers_.set(slot, session, talker.write_at());
  ends_timers_.set(slot, session, talker.ends_deadline());
  if (plan_.takes_quick_paths) talker.review();
}

void Servers::note_delay(Session& session, Duration delay) {
  session.worst_delay = std::max(session.worst_delay, delay);
  Duration& worst = brought_[session.site].worst_added_delay;
  worst = std::max(worst, delay - Duration{session.path_us});
}

void Servers::plot_batch(Time now) {
  for (int site = 0; site < std::ssize(brought_); ++site) {
    const auto [packets, worst] = std::exchange(brought_[site], {});
    if (packets == 0) continue;
    const Duration added = site < world_->record.sites() ? worst : Duration{};
    progress_.packets_delivered += packets;
    figures_.series.note_delay(now - world_->opening, added);
    if (!world_->is_timed(now)) continue;
    figures_[Count::kPacketsDelivered] += packets;
    Slice& slice = figures_.series.at(site, now - world_->zero);
    slice.packets += packets;
    slice.worst_added_delay = std::max(slice.worst_added_delay, added);
  }
}

void Servers::send(ServerId server, const Message& message, Time now) {
  const Record& record = world_->record;
  if (record.has_obstacles(now) && message.tag.conn != kNoConn && record.outage(server, now) != nullptr) {
    outlet_.report(lost(message.tag.conn, message.tag.lost(Reason::kServerOutage)));
  }
  const Server& sender = record.server(server);
  const auto channel = static_cast<uint16_t>(sender.backend - record.host(sender.host).first_backend);
  const Endpoint& agent = world_->agents[sender.host];
  if (plan_.takes_quick_paths && is_plain(message))
    return outlet_.send_plain({static_cast<uint32_t>(sender.host), channel, &agent}, message,
                              Direction::kToClient);
  outlet_.send(agent, channel, encode(message, Direction::kToClient, buffer_));
}

void Servers::report_closed(const Session& session) {
  if (session.conn == kNoConn) return;
  outlet_.report({.kind = Kind::kClosed,
                  .conn = session.conn,
                  .server = session.server,
                  .packets = session.later_packets,
                  .stream_errors = session.stream_errors,
                  .at = session.last_packet,
                  .span = session.worst_delay});
}

void Servers::close(uint32_t slot) {
  const Session& session = sessions_[slot];
  report_closed(session);
  if (session.conn == kNoConn) --strangers_;
  if (session.tuple.is_udp) doubles_.on_session_end(session.conn, session.next_datagram);
  index_.erase(hash_of_session(session.tuple, session.server), slot);
  sessions_.give_back(slot, session.tuple.group);
}

}  // namespace ff::lab
