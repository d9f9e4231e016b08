#include "lab/traffic/clients.h"

#include "lab/check/excuses.h"
#include "lab/check/resets.h"
#include "lab/check/split.h"

namespace ff::lab {
namespace {

constexpr uint32_t kInSlot = 0x80000000;  // Marks a ledger entry that is a slot.
constexpr Duration kLinger = 300ms;       // For a server's word to arrive.
constexpr Duration kFollowUp = 1s;
constexpr Duration kClockPoll = 20ms;
constexpr Duration kStandingRetry = 200ms;
constexpr Duration kFinalPatience = 15s;
constexpr double kLeastSweepPerMs = 20;
constexpr double kLongestSweepMs = 15000;
constexpr size_t kBatch = 16;

uint64_t hash_of_tuple(Tuple tuple) { return scramble(tuple.key()); }

}  // namespace

Clients::Clients(const Plan& plan, int worker, const World& world, Outlet& outlet, Time now)
    : plan_(plan),
      world_(&world),
      worker_(worker),
      seed_(hash_of(plan.scenario.seed, worker)),
      dice_(seed_),
      judge_(plan.scenario, plan.keep_history),
      gateway_(plan, *this, outlet, dice_.bits(), now),
      floods_(plan, outlet, dice_.bits()),
      arrivals_(plan, worker, now),
      by_tuple_(plan.table_size() / plan.client_workers),
      phase_timers_(now),
      write_timers_(now),
      ends_timers_(now) {
  for (size_t group = 0; group < plan.groups.size(); ++group) tuples_.emplace_back(plan, group, worker);
  clients_.reserve(plan.expected_connections() / plan.client_workers);
}

void Clients::set_world(const World& world) {
  world_ = &world;
  judge_.set_zero(world.zero);
}

void Clients::advance(Time now) {
  std::vector<uint64_t>& census = judge_.figures().census;
  while (world_->is_timed(now) && world_->zero + std::ssize(census) * kCensusInterval <= now) {
    census.push_back(progress_.open);
  }
  gateway_.advance(*world_, now);
  run_timers(now);
  for (const Arrival& arrival : arrivals_.take(*world_, progress_.connecting, now)) open(arrival, now);
  judge_.figures()[Count::kFloodPackets] += floods_.advance(*world_, now);
  if (now >= world_->stop && swept_at_ == kNever) sweep(now);
}

bool Clients::is_settled(Time now) const {
  return swept_at_ != kNever &&
         (progress_.open + progress_.connecting == 0 || now - swept_at_ >= kFinalPatience);
}

void Clients::finish(Time now) {
  for (uint32_t slot = 0; slot < clients_.size(); ++slot) {
    Client& client = clients_[slot];
    if (client.phase == Phase::kFree) continue;
    if (client.phase != Phase::kEnded) end(client, Ending::kHung, now);
    sentence(client.story);
  }
}

uint32_t* Clients::ledger_entry(ConnId conn) {
  const uint32_t serial = (conn / plan_.client_workers) - 1;
  const bool is_known = owner_of(conn, plan_.client_workers) == worker_ && serial < ledger_.size();
  return is_known ? &ledger_[serial] : nullptr;
}

uint32_t Clients::slot_of(ConnId conn) {
  const uint32_t* entry = ledger_entry(conn);
  return entry != nullptr && (*entry & kInSlot) != 0 ? *entry & ~kInSlot : kNoSlot;
}

uint32_t Clients::slot_of(Tuple tuple) {
  return by_tuple_.find(hash_of_tuple(tuple),
                        [&](uint32_t slot) { return clients_[slot].tuple.key() == tuple.key(); });
}

Tuples::Used Clients::choose_tuple(const Arrival& arrival, Time now) {
  constexpr int kMostTries = 16;
  Tuples& tuples = tuples_[arrival.group];
  if (arrival.kind == Arrival::Kind::kNew) {
    if (const std::optional<Tuples::Used> used = tuples.draw_reuse(now, dice_)) {
      const uint32_t holder = slot_of(used->tuple);
      if (holder == kNoSlot) return *used;
      if (Client& old = clients_[holder]; old.phase == Phase::kEnded) {
        old.owns_tuple = false;
        by_tuple_.erase(hash_of_tuple(old.tuple), holder);
        return *used;
      }
    }
  }
  uint32_t address = arrival.address != 0 ? arrival.address : tuples.draw_address(dice_);
  for (int tries = 1;; ++tries) {
    const Tuple tuple = tuples.next_tuple(address);
    if (slot_of(tuple) == kNoSlot) return {tuple};
    // A NAT that has run out of ports takes another address.
    if (tries >= kMostTries) address = tuples.own_address();
  }
}

void Clients::open(const Arrival& arrival, Time now) {
  const TrafficGroup& traffic = plan_.scenario.traffic[arrival.group];
  const Tuples::Used used = choose_tuple(arrival, now);
  const uint32_t slot = clients_.take(arrival.group);
  const uint32_t serial = ledger_.append();
  const ConnId conn = ((serial + 1) * plan_.client_workers) + worker_;
  ledger_[serial] = slot | kInSlot;

  Client& client = clients_[slot];
  client.tuple = used.tuple;
  client.owns_tuple = true;
  by_tuple_.add(slot, [&](uint32_t any) { return hash_of_tuple(clients_[any].tuple); });
  client.phase = Phase::kConnecting;
  client.is_standing = arrival.kind == Arrival::Kind::kStanding;
  client.life = client.is_standing ? plan_.groups[arrival.group].remaining_life.draw(dice_)
                                   : from_ms(dice_.draw(traffic.lifetime_ms));
  client.story = {
      .conn = conn,
      .previous_server = used.server,
      .group = arrival.group,
      .is_udp = used.tuple.is_udp != 0,
      .resends_all = traffic.retransmit_ms > 0 || used.tuple.is_udp,
      .client_rtt = plan_.client_rtt(used.tuple),
      .convergence = world_->routes.convergence(used.tuple.address),
      .syn_retry = traffic.retransmit_ms > 0 ? from_ms(traffic.retransmit_ms) : connect_timeout(1),
      .previous_ended = used.ended,
      .first_sent = now};
  client.talker = Talker(
      used.tuple,
      {conn, client.story.client_rtt, from_ms(traffic.retransmit_ms), traffic.loss_probe, traffic.marks},
      traffic.packets_per_s, Dice(seed_, used.tuple.key(), now));
  ++progress_.connecting;
  if (arrival.kind == Arrival::Kind::kNew) ++judge_.figures()[Count::kArrivals];
  client.talker.with_end([&](auto& end) { end.connect(now, effects_); });
  apply(slot, now);
}

// In batches, so that the cache misses of several look-ups overlap.
void Clients::deliver(std::span<const Message> messages, Time now) {
  for (const Message& message : messages) by_tuple_.prefetch(hash_of_tuple(message.tuple));
  guesses_.resize(messages.size());
  for (size_t i = 0; i < messages.size(); ++i)
    guesses_[i] = by_tuple_.guess(hash_of_tuple(messages[i].tuple));
  clients_.visit_ahead(guesses_, [&](size_t i) {
    if (!deliver_smoothly(guesses_[i], messages[i], now))
      deliver(slot_of(messages[i].tuple), messages[i], now);
  });
}

bool Clients::deliver_smoothly(uint32_t slot, const Message& message, Time now) {
  Client& client = clients_[slot];
  if (client.tuple.key() != message.tuple.key() || client.phase == Phase::kEnded ||
      !client.talker.receive_smoothly(message, now))
    return false;
  if (message.length > 0) note_delivery(client.story, {message.tag.written, now});
  ends_timers_.set(slot, client, client.talker.ends_deadline());
  return true;
}

void Clients::note_delivery(Story& story, const Delivery& delivery) {
  story.note_delivery(delivery);
  judge_.figures().series.note_delay(delivery.delivered - world_->opening,
                                     delivery.delay() - usual_delay(story, world_->record));
}

void Clients::note_long_wait(Client& client, Time now) {
  if (const std::optional<LongWait> wait = client.talker.long_wait(now)) client.story.note_long_wait(*wait);
}

void Clients::deliver(uint32_t slot, const Message& message, Time now) {
  if (slot == kNoSlot) {
    if (std::optional<Message> answer = answer_unknown(message, now)) send(*answer, now);
    return;
  }
  Client& client = clients_[slot];
  if (client.story.ending == Ending::kVanished) return;
  note_long_wait(client, now);
  client.talker.with_end([&](auto& end) { end.receive(message, now, effects_); });
  if (effects_.established && message.tag.conn == client.story.conn)
    client.story.accepted_in = message.from_site;
  if (message.tag.turns_down_syn && client.phase == Phase::kConnecting && !client.tuple.is_udp) {
    client.story.note_loss({now, now, client.talker.deadline(), Reason::kTupleInUse});
  }
  apply(slot, now);
}

void Clients::note_route(const Message& message, uint8_t site, Time now) {
  const uint32_t slot = slot_of(message.tag.conn);
  if (slot == kNoSlot) return;
  Client& client = clients_[slot];
  Story& story = client.story;
  const bool may_be_blocked = story.server != kNoServer && world_->record.has_obstacles(now);
  const Path path{site, may_be_blocked ? world_->routes.meant_site(client.tuple.address) : site};
  if (may_be_blocked) {
    const bool has_ids = message.has_marks && !client.tuple.is_v6;
    note_path(story, path, world_->record, now, has_ids ? std::nullopt : std::optional(message.ack));
  }
  if (now <= story.ended) note_move(story, path, world_->record, now);
  story.note_site(site, now);
  update_rtt(client);
  if (!may_be_blocked) return;
  if (const auto obstacle = world_->record.obstacle(path, story.server, story.convergence, now)) {
    story.note_loss(message.tag.lost(obstacle->reason, obstacle->until));
  }
}

void Clients::note_loss(const Message& message, Loss loss) {
  loss.is_fabrics = message.tag.conn == kNoConn;
  // The tuple's last connection turns a SYN down in its own name.
  const bool turns_down = message.tag.turns_down_syn && !message.tuple.is_udp;
  const uint32_t slot = loss.is_fabrics || turns_down ? slot_of(message.tuple) : slot_of(message.tag.conn);
  if (slot == kNoSlot) return;
  Client& client = clients_[slot];
  if (client.phase == Phase::kConnecting) {
    if (turns_down) loss.retry = client.talker.deadline();
    if (message.has(tcp::kSyn) && message.has(tcp::kAck)) loss.next_syn = client.talker.deadline();
  }
  client.story.note_loss(loss);
}

void Clients::observe(std::span<const Observation> observations, Time now) {
  for (size_t first = 0; first < observations.size(); first += kBatch) {
    const auto batch = observations.subspan(first, std::min(kBatch, observations.size() - first));
    for (const Observation& seen : batch) __builtin_prefetch(ledger_entry(seen.conn));
    for (const Observation& seen : batch) {
      if (const uint32_t slot = slot_of(seen.conn); slot != kNoSlot) clients_.prefetch(slot);
    }
    for (const Observation& seen : batch) observe(seen, now);
  }
}

void Clients::observe(const Observation& seen, Time now) {
  uint32_t* entry = ledger_entry(seen.conn);
  if (entry == nullptr) return;
  if ((*entry & kInSlot) == 0) {
    if (*entry == kNoServer) *entry = seen.server;
    return judge_.check_server(seen, *entry, world_->record);
  }
  const uint32_t slot = *entry & ~kInSlot;
  Client& client = clients_[slot];
  add_to_story(client.story, seen, world_->record);
  judge_.check_server(seen, client.story, world_->record);
  if (seen.kind == Observation::Kind::kOpened) update_rtt(client);
  if (client.phase == Phase::kEnded && !client.is_followed && !awaits_word(client.story) &&
      now >= client.story.ended + kLinger) {
    release(slot);
  }
}

void Clients::update_rtt(Client& client) {
  const Story& story = client.story;
  if (story.server == kNoServer || story.last_site == kNoSite) return;
  const Record& record = world_->record;
  const Duration rtt =
      story.client_rtt + 2 * record.one_way(story.last_site, record.server(story.server).site);
  client.talker.with_end([&](auto& end) { end.set_rtt(rtt); });
}

Payloads Clients::payloads_of(const Client& client) const {
  return {plan_.groups[client.tuple.group].payload_bytes, seed_ + client.tuple.key()};
}

// Each kind of timer has a wheel of its own, so that the processor can foresee what a slot needs. ring()
// would serve for any of them.
void Clients::run_timers(Time now) {
  phase_timers_.advance(now, clients_, [&](uint32_t slot) { ring(slot, now); });
  write_timers_.advance(now, clients_, [&](uint32_t slot) {
    Client& client = clients_[slot];
    if (!client.talker.write_smoothly(now, payloads_of(client), blank_message(client)))
      return ring(slot, now);
    write_timers_.set(slot, client, client.talker.write_at());
    ends_timers_.set(slot, client, client.talker.ends_deadline());
    keep_filled(now);
  });
  send_filled(now);
  ends_timers_.advance(now, clients_, [&](uint32_t slot) {
    Client& client = clients_[slot];
    if (client.talker.ends_deadline() <= now) {
      if (!client.owns_tuple || !client.talker.ack_smoothly(now, blank_message(client)))
        return ring(slot, now);
      keep_filled(now);
    }
    ends_timers_.set(slot, client, client.talker.ends_deadline());
  });
  send_filled(now);
}

Message& Clients::blank_message(const Client& client) {
  Message& message = *std::construct_at(&filled_[filled_count_]);
  message.tuple = client.tuple;
  message.tag.site = client.story.last_site;
  return message;
}

void Clients::keep_filled(Time now) {
  if (++filled_count_ == filled_.size()) send_filled(now);
}

[[gnu::flatten]] void Clients::send_filled(Time now) {
  for (const Message& message : std::span(filled_).first(std::exchange(filled_count_, 0))) send(message, now);
}

void Clients::ring(uint32_t slot, Time now) {
  send_filled(now);
  Client& client = clients_[slot];
  if (client.phase == Phase::kWaiting && client.due <= now) {
    const bool has_started = world_->zero != kNever;
    client.due = has_started ? world_->zero + client.life : now + std::max(client.life, kClockPoll);
    if (has_started) client.phase = Phase::kOpen;
  }
  if (client.due <= now) {
    client.due = kNever;
    if (client.phase == Phase::kOpen) end_life(client, now);
    if (client.is_followed) follow(client, now);
    if (client.phase == Phase::kEnded && client.due == kNever && !awaits_word(client.story)) {
      return release(slot);
    }
  }
  if (client.story.ending != Ending::kVanished) {
    client.talker.expire(now, payloads_of(client), effects_);
  }
  apply(slot, now);
}

// Carries out what the client's end has just done.
void Clients::apply(uint32_t slot, Time now) {
  Client& client = clients_[slot];
  Story& story = client.story;
  if (effects_.stream_error) ++story.stream_errors;
  if (effects_.established) establish(client, now);
  if (client.phase != Phase::kEnded) {
    if (effects_.delivery) note_delivery(story, *effects_.delivery);
    if (effects_.reset) {
      end(client, client.phase == Phase::kConnecting ? Ending::kRefused : Ending::kReset, now);
    } else if (effects_.gave_up) {
      end(client, Ending::kHung, now);
    } else if (client.phase == Phase::kFinalExchange && effects_.got_last) {
      end(client, Ending::kOpen, now);
    } else if (client.phase == Phase::kClosing &&
               client.talker.with_end([](auto& end) { return end.is_finished(); })) {
      end(client, Ending::kClosed, now);
    }
  }
  for (Message& message : effects_.packets) {
    message.tuple = client.tuple;
    message.tag.site = story.last_site;
    if (message.kind == Message::Kind::kData && message.tag.conn == kNoConn) message.tag.conn = story.conn;
    send(message, now);
  }
  effects_.clear();
  const bool talks = story.ending != Ending::kVanished && client.owns_tuple;
  phase_timers_.set(slot, client, client.due);
  write_timers_.set(slot, client, client.talker.write_at());
  ends_timers_.set(slot, client, talks ? client.talker.ends_deadline() : kNever);
  if (plan_.takes_quick_paths) client.talker.review();
}

void Clients::send(const Message& message, Time now) {
  ++progress_.packets_offered;
  if (world_->is_timed(now)) {
    ++judge_.figures()[Count::kPacketsOffered];
    judge_.figures()[Count::kBytesOffered] += message.ip_bytes();
  }
  gateway_.from_player(*world_, message, now);
}

void Clients::establish(Client& client, Time now) {
  client.story.established = now;
  client.phase = client.is_standing ? Phase::kWaiting : Phase::kOpen;
  client.due = now + client.life;
  --progress_.connecting;
  ++progress_.open;
  ++progress_.opened;
  if (client.is_standing) ++progress_.standing_open;
  client.talker.start_writing(now, Dice(seed_, client.tuple.key(), now));
  if (now >= world_->stop) start_final_exchange(client, now);
}

void Clients::end_life(Client& client, Time now) {
  if (Dice(seed_, client.tuple.key(), now).chance(plan_.scenario.traffic[client.tuple.group].vanish))
    return end(client, Ending::kVanished, now);
  client.phase = Phase::kClosing;
  client.talker.stop_writing();
  client.talker.with_end([&](auto& end) { end.close(now, effects_); });
}

// An early reset is right only if the outage would have lasted, wherever the router would have taken it.
void Clients::follow(Client& client, Time now) {
  const uint32_t address = client.tuple.address;
  if (const auto site = world_->routes.site_for(address, now))
    note_move(client.story, {*site, world_->routes.meant_site(address)}, world_->record, now);
  client.is_followed = now < client.story.ended + kFollowUp;
  if (client.is_followed) client.due = now + kClockPoll;
}

void Clients::start_final_exchange(Client& client, Time now) {
  client.phase = Phase::kFinalExchange;
  client.due = kNever;
  client.talker.stop_writing();
  client.talker.with_end([&](auto& end) { end.write_last(now, effects_); });
}

void Clients::end(Client& client, Ending ending, Time now) {
  Story& story = client.story;
  if (ending == Ending::kVanished || ending == Ending::kHung) {
    // A byte that is still stuck must not leave with its client. Had it arrived by then, its ACK would be
    // here.
    const Time then = now - usual_delay(story, world_->record) - kDelayedAck;
    auto stuck = client.talker.with_end([&](auto& end) { return end.undelivered(then); });
    if (stuck && stuck->delay() > kMostAddedDelay) {
      stuck->is_to_server = stuck->is_stuck = true;
      story.note_delivery(*stuck);
      note_long_wait(client, now);
    }
  }
  if (client.phase == Phase::kConnecting) {
    --progress_.connecting;
  } else {
    --progress_.open;
    if (client.is_standing && world_->zero == kNever) --progress_.standing_open;
    tuples_[story.group].remember(client.tuple, story.server, now);
  }
  if (ending == Ending::kReset) {
    // The router may have moved it since it last sent anything.
    if (const auto site = world_->routes.site_for(client.tuple.address, now)) story.sites_seen |= 1U << *site;
  }
  story.ending = ending;
  story.ended = now;
  client.phase = Phase::kEnded;
  client.is_followed = ending == Ending::kReset && world_->record.has_obstacles(now);
  client.due = now + (client.is_followed ? kClockPoll : kLinger);
  client.talker.stop_writing();
  if (ending == Ending::kReset) ++progress_.reset;
  if (ending == Ending::kReset && world_->is_timed(now)) {
    ++judge_.figures().series.at(story.last_site, now - world_->zero).resets;
  }
  if (ending == Ending::kRefused) {
    ++progress_.refused;
    story.met_full_table = world_->record.fills_a_table(progress_.open * plan_.client_workers, now);
  }
  if (ending == Ending::kReset || ending == Ending::kRefused) come_back(client, now);
}

void Clients::come_back(const Client& client, Time now) {
  const uint16_t group = client.story.group;
  const TrafficGroup& traffic = plan_.scenario.traffic[group];
  if (world_->zero == kNever) {
    arrivals_.add({Arrival::Kind::kStanding, group, client.tuple.address, now + kStandingRetry});
  } else if (traffic.reconnect) {
    const Duration wait = from_ms(dice_.draw(traffic.reconnect_after_ms));
    arrivals_.add({Arrival::Kind::kAgain, group, client.tuple.address, now + wait});
  }
}

// However slowly a server's word travels, its connection is not judged without it.
bool Clients::awaits_word(const Story& story) {
  return story.open_visits > 0 || (story.established != kNever && story.server == kNoServer);
}

void Clients::sentence(const Story& story) {
  const std::span counts = std::span(judge_.figures().counts).first<kViolations>();
  std::array<uint64_t, kViolations> before{};
  std::ranges::copy(counts, before.begin());
  judge_.sentence(story, world_->record);
  for (size_t i = 0; i < kViolations; ++i) {
    if (counts[i] > before[i])
      breakdown_.note_miss(static_cast<Count>(i), story, world_->record, world_->zero);
  }
}

void Clients::release(uint32_t slot) {
  Client& client = clients_[slot];
  sentence(client.story);
  *ledger_entry(client.story.conn) = client.story.server;
  if (client.owns_tuple) by_tuple_.erase(hash_of_tuple(client.tuple), slot);
  clients_.give_back(slot, client.tuple.group);
}

// Paced, so that the final exchange is no flood.
void Clients::sweep(Time now) {
  const double offered_per_ms = static_cast<double>(judge_.figures()[Count::kPacketsOffered]) /
                                std::max(to_ms(world_->stop - world_->zero), 1.0);
  const double per_ms = std::max(
      {kLeastSweepPerMs / plan_.client_workers, offered_per_ms / 5, clients_.size() / kLongestSweepMs});
  const double reach = std::min<double>(clients_.size(), per_ms * to_ms(now - world_->stop));
  for (; swept_ < reach; ++swept_) {
    Client& client = clients_[swept_];
    if (client.phase != Phase::kOpen && client.phase != Phase::kWaiting) continue;
    start_final_exchange(client, now);
    apply(swept_, now);
  }
  if (swept_ == clients_.size()) swept_at_ = now;
}

}  // namespace ff::lab
