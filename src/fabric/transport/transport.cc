#include "fabric/transport/transport.h"

#include "wire/reply_probe.h"

namespace ff {
namespace {

constexpr uint64_t kDatagramsPerPing = 8;
constexpr uint64_t kCopyFollowsWithin = 16;  // Datagrams, on a lossy link that sends each twice.
constexpr unsigned kSequenceBitsPerLife = 44;
constexpr unsigned kSequenceBitsPerMs = 20;
constexpr uint64_t kFirstStartupSequence = uint64_t{1} << 63;

Counter counter_for(Unopened why) {
  switch (why) {
    case Unopened::kTruncated:
      return Counter::kDatagramTruncated;
    case Unopened::kUnknownVersion:
      return Counter::kDatagramUnknownVersion;
    case Unopened::kUnauthenticated:
      return Counter::kDatagramUnauthenticated;
    case Unopened::kMalformed:
      break;
  }
  return Counter::kDatagramMalformed;
}

const Endpoint& address_of(const NodeInfo& node, SiteId seen_from) {
  return node.site == seen_from ? node.address : node.wan_address;
}

// Without its messages. An id takes up to 5 bytes, a length 3, and a type, a site, the channel and a count of
// hops 1 each.
size_t envelope_bytes(const NodeInfo& self) {
  const size_t endpoint = self.address.address.is_v4() && self.wan_address.address.is_v4() ? 7 : 19;
  return 1 + 2 * (5 + 1 + endpoint) + 1 + 1 + 3;
}

template <typename Kind>
bool has_only(Bytes body) {
  bool has_other = body.empty();
  const auto note = [&]<typename Message>(const Message&) { has_other |= !std::is_same_v<Message, Kind>; };
  return msg::read_all(body, note) && !has_other;
}

// Each names the question or the hold that it is about, so a repeat of it changes nothing.
Bytes answers_among(Bytes body, Writer& answers) {
  msg::read_all(body, [&]<typename Message>([[maybe_unused]] const Message& message) {
    if constexpr (msg::kIn<Message, msg::mp_list<msg::Mine, msg::Absent, msg::NotMine>>)
      msg::write(answers, message);
  });
  return answers.bytes();
}

Peer* registered_at_address(Peers& peers, SiteId site, const Endpoint& address, SiteId own_site) {
  if (peers.membership() == nullptr || site >= peers.membership()->sites.size()) return nullptr;
  for (const ForwarderRecord& one : *peers.membership()->sites[site].forwarders) {
    if (address_of(one.node, own_site) == address) return peers.find(one.node.id);
  }
  return nullptr;
}

}  // namespace

Transport::Transport(const Settings& settings, const NodeInfo& self, uint32_t life, const Clocks& clocks,
                     Peers& peers, Lanes& lanes, Ports& ports, Counters& counters)
    : settings_(settings),
      self_(self),
      first_sequence_(uint64_t{life} << kSequenceBitsPerLife),
      clocks_(clocks),
      peers_(peers),
      lanes_(lanes),
      ports_(ports),
      counters_(counters),
      sealer_(settings.keys.cluster),
      paths_(settings, self, clocks, peers, lanes),
      room_(settings.max_datagram - kTagBytes - envelope_bytes(self)) {}

const Endpoint& Transport::endpoint_of(const Peer& peer) const { return address_of(peer.info, self_.site); }

size_t Transport::largest_packet() const {
  constexpr size_t kEndpointBytes = 19;
  constexpr size_t kDataFieldsBytes = 9;
  return room_ - kFixedHeaderBytes - kEndpointBytes - kDataFieldsBytes;
}

Batch& Transport::begin(Peer& to, Channel channel, uint8_t dscp) {
  if (spare_.empty()) spare_.push_back(std::make_unique<Batch>());
  Batch& batch = *open_.emplace_back(std::move(spare_.back()));
  spare_.pop_back();
  batch.to = &to;
  batch.channel = channel;
  batch.dscp = dscp;
  batch.next = std::exchange(to.links[static_cast<size_t>(channel)].batch, &batch);
  restart(batch);
  if (channel == Channel::kTunnel && lanes_.corner_toward(to) != nullptr) grid_.note_batch_for_sibling();
  return batch;
}

void Transport::restart(Batch& batch) {
  begin_datagram(batch.writer, address_of(self_, batch.to->info.site));
  batch.reports_end = batch.empty_size = batch.writer.size();
  batch.due = Time::max();
  batch.relays = false;
  batch.urgent = false;
  // A heartbeat speaks of its own path, and a packet that shares no datagram gains nothing by lanes.
  batch.by_lanes =
      batch.channel == Channel::kTable || (batch.channel == Channel::kTunnel && settings_.bundle);
}

void Transport::dispatch(Batch& batch) {
  Peer& to = *batch.to;
  if (to.info.id == self_.id) {
    own_.emplace_back(batch.messages().begin(), batch.messages().end());
    return restart(batch);
  }
  if (batch.channel != Channel::kLiveness) lanes_.note_sent(to, batch.messages().size());
  // One that is too long for a parcel may overtake the last, and must not do so again and again.
  if (batch.writer.size() > room_ && grid_relay(batch) != nullptr) grid_.leave_out(to);
  if (Peer* relay = grid_relay(batch)) {
    grid_.send(*relay, {self_.id, to.info.id, header_for(to, Channel::kTable).sequence, batch.urgent,
                        batch.messages()});
  } else if (Peer& hop = next_hop(batch); &hop == &to) {
    transmit(batch);
  } else {
    relay_through(hop, batch);
    if (batch.channel == Channel::kLiveness) copy_heartbeats(batch);
  }
  restart(batch);
}

void Transport::transmit(Batch& batch) { seal_and_send(batch, should_ping(batch)); }

// On a thin path each ping draws a datagram of its own, and a node of a large fabric has hundreds of those.
bool Transport::should_ping(const Batch& batch) {
  // Otherwise the check of one path would begin the checks of six more, and each of those of six again.
  if (batch.writer.size() == batch.reports_end) return false;
  if (!batch.to->path.ping_due(clocks_.awake())) return false;
  // However thin the path, a break must be found in time.
  if (batch.to->path.ping_due(clocks_.awake() - kSuspectAfter + kBeat)) return true;
  return batch.channel == Channel::kLiveness || !lanes_.in_use() ||
         batch.to->links[static_cast<size_t>(batch.channel)].sent % kDatagramsPerPing ==
             kDatagramsPerPing - 1 ||
         spare_pings_.take(clocks_.now());
}

Header Transport::header_for(Peer& to, Channel channel) {
  return {.channel = channel,
          .site = self_.site,
          .to = to.info.id,
          .sequence = first_sequence_ + to.links[static_cast<size_t>(channel)].sent++,
          .from = self_.id,
          .destination = digest_of(endpoint_of(to))};
}

void Transport::seal_and_send(Batch& batch, bool pings) {
  has_sent_ = true;
  Peer& to = *batch.to;
  Header header = header_for(to, batch.channel);
  header.dscp = batch.dscp;
  // Flow-table messages may be held up between sites, which would say nothing of the path.
  const bool prompt = batch.channel != Channel::kTable || to.info.site == self_.site;
  header.pong = to.path.take_pong(clocks_.awake(), prompt);
  if (pings) {
    // A heartbeat's pong waits for a heartbeat to ride on, and a relay or a far host may send us none.
    const bool has_ride = batch.channel != Channel::kLiveness || peers_.hears_directly(to) ||
                          !(batch.relays || (to.is_host && to.info.site != self_.site));
    header.ping = to.path.take_ping(clocks_.awake(), prompt && has_ride);
    watch_.watch(to);
  }
  const Bytes datagram = sealer_.seal(batch.writer, header);
  ports_.send_datagram(address_of(to.info, self_.site), datagram);
  const bool is_copied = to.info.site != self_.site && batch.channel != Channel::kLiveness &&
                         !batch.empty() && settings_.takes(Shortcut::kDoubledDatagrams) &&
                         watch_.copies().take_copy(clocks_.now(), datagram.size(), peers_.count());
  if (is_copied) ports_.send_datagram(to.info.wan_address, datagram);
  if (batch.urgent) ports_.knock(address_of(to.info, self_.site), datagram);
  if (batch.channel == Channel::kLiveness) return;
  to.losses.note_sent(is_copied);
  // A longer datagram is meant to travel in fragments.
  to.sizes.note_sent(std::min(datagram.size(), settings_.max_datagram));
}

void Transport::transmit_empty(Peer& to, bool pings) {
  empty_.to = &to;
  restart(empty_);
  seal_and_send(empty_, pings);
}

// A startup forwarder is not the node whose id it has, and must not speak for that node's paths.
void Transport::send_alone(Peer& to, const std::variant<msg::Probe, msg::Arrivals, msg::Way>& message,
                           size_t bytes) {
  if (is_startup_forwarder_) return;
  empty_.to = &to;
  restart(empty_);
  std::visit([&](const auto& one) { msg::write(empty_.writer, one); }, message);
  // Whether packets get through is asked on their own channel. Within a site, gaps in the liveness channel's
  // numbers would count as the receiver's own losses.
  const auto* probe = std::get_if<msg::Probe>(&message);
  const bool as_packet =
      to.info.site == self_.site || (probe != nullptr && probe->asks == msg::Ask::kIfReached);
  if (as_packet) to.losses.note_probe();
  const Bytes datagram =
      sealer_.seal(empty_.writer, header_for(to, as_packet ? Channel::kTunnel : Channel::kLiveness));
  padded_.assign(datagram.begin(), datagram.end());
  padded_.resize(std::max(bytes, datagram.size()));
  ports_.send_datagram(endpoint_of(to), padded_);
}

// One that goes round takes a forwarder beside each end, and one in a third site. Each site's take turns.
void Transport::send_report(Peer& to, const msg::Arrivals& report, bool goes_round) {
  send_alone(to, report);
  if (is_startup_forwarder_ || peers_.membership() == nullptr || (!goes_round && paths_.is_direct(to)))
    return;
  Batch& batch = batch_for(to, Channel::kLiveness, 0);
  if (!batch.empty()) dispatch(batch);
  msg::write(batch.writer, report);
  if (goes_round) {
    ++reports_sent_round_;
    bool has_third = false;
    for (const SiteId site : peers_.sites_nearest_first()) {
      const bool is_third = site != self_.site && site != to.info.site;
      Peer* hop = is_third && has_third ? nullptr : paths_.any_forwarder(site, to, reports_sent_round_);
      if (hop == nullptr) continue;
      has_third |= is_third && !peers_.has_lost_views();  // Or it cannot tell which third site hears it.
      relay_through(*hop, batch);
    }
  } else {
    relay_through(paths_.next_hop(to, {}), batch);
  }
  restart(batch);
}

void Transport::serialize(Archive& archive) { archive(first_sequence_, own_, watch_); }

void Transport::ping(Peer& to, const msg::PortsUsed& question) {
  to.detours.wanted_at = clocks_.awake();
  empty_.to = &to;
  restart(empty_);
  msg::write(empty_.writer, question);
  seal_and_send(empty_, true);
}

void Transport::tell_retired(NodeId host, const Endpoint& address) {
  Peer stranger{.info = {host, self_.site, address, address}};
  // Beyond any number that it was sent while it was a peer.
  stranger.links[static_cast<size_t>(empty_.channel)].sent =
      (uint64_t{1} << (kSequenceBitsPerLife - 1)) + to_ms(clocks_.now().time_since_epoch());
  empty_.to = &stranger;
  restart(empty_);
  msg::write(empty_.writer, msg::Departed{true, {host}});
  seal_and_send(empty_, false);
  empty_.to = nullptr;
}

template <typename Envelope>
void Transport::enclose(Peer& hop, uint8_t dscp, bool urgent, const Envelope& envelope) {
  Batch& batch = batch_for(hop, envelope.channel, dscp);
  batch.relays = true;  // If it is full, it must not go round by the batch that is being enclosed.
  const bool only_reports = batch.writer.size() == batch.reports_end && msg::checks_a_path(envelope.messages);
  append(batch, envelope);
  if (only_reports) batch.reports_end = batch.writer.size();
  batch.relays = true;
  batch.urgent |= urgent;
  batch.due = clocks_.now();
  if (envelope.channel == Channel::kTunnel && !settings_.bundle) dispatch(batch);
}

// Neither the batch that it may fill up nor the one that it joins becomes a parcel itself.
void Transport::enclose(Peer& hop, const msg::Parcel& parcel) {
  Batch& batch = batch_for(hop, Channel::kTunnel, 0);
  batch.by_lanes = false;
  enclose(hop, 0, parcel.urgent, parcel);
  batch.by_lanes = false;
}

Peer* Transport::grid_relay(const Batch& batch) const {
  return batch.by_lanes && batch.channel == Channel::kTunnel && batch.dscp == 0 ? grid_.relay_to(*batch.to)
                                                                                : nullptr;
}

void Transport::relay_through(Peer& hop, Batch& batch) {
  const Peer& to = *batch.to;
  enclose(hop, batch.dscp, batch.urgent,
          msg::Relay{address_for(hop, to),
                     {self_.id, self_.site, address_of(self_, to.info.site)},
                     0,
                     batch.channel,
                     batch.urgent,
                     batch.messages()});
}

// They go on trying the direct way, which is how a link's repair is seen. Round a cut link they go through
// every monitor of the third site, so that the crash of one relay does not make a whole site suspect.
void Transport::copy_heartbeats(Batch& batch) {
  transmit(batch);
  const Peer* relay = paths_.bypass(*batch.to);
  if (relay == nullptr) return;
  for (const NodeId id : peers_.heard_relays()) {
    Peer* other = peers_.find(id);
    if (other != nullptr && other != relay && other->info.site == relay->info.site)
      relay_through(*other, batch);
  }
}

// Of a node in our site that nobody has introduced, we know only the address that works here.
msg::Address Transport::address_for(const Peer& hop, const Peer& to) const {
  const bool known = to.introduced || to.info.site != self_.site || hop.info.site == self_.site;
  return {to.info.id, to.info.site, known ? address_of(to.info, hop.info.site) : Endpoint{}};
}

Peer* Transport::learn(const msg::Address& address) {
  if (address.id == self_.id) return nullptr;
  if (address.endpoint == Endpoint{}) return peers_.find(address.id);
  return peers_.learn({address.id, address.site, address.endpoint, address.endpoint}, false);
}

Peer& Transport::onward_hop(const Peer& last_hop, Peer& to, const msg::Relay& relay) const {
  if (relay.hops + 1 >= kMostRelays) return to;
  // Heartbeats speak of their own path, and go only round a cut link.
  if (relay.channel == Channel::kLiveness) {
    Peer* hop = paths_.bypass(to);
    return hop != nullptr && hop->info.site != relay.from.site ? *hop : to;
  }
  // A forwarder has chosen us for its receiver's sake, and a host only because we are beside it.
  return paths_.next_hop(
      to, {last_hop.is_host, relay.from.id, last_hop.info.id, relay.hops > 0 || !lanes_.in_use()});
}

void Transport::pass_on(const Letter& letter, const msg::Relay& relay) {
  msg::Relay next = relay;
  Writer answers;
  // Its predecessor may have relayed a copy of a packet, and its replay windows are gone. A question goes
  // only where packets go, so that its answer shows that they arrive.
  if (is_startup_forwarder_ && relay.channel == Channel::kTunnel) {
    next.messages = answers_among(relay.messages, answers);
    if (next.messages.empty()) return;
  }
  Peer* to = relay.channel <= Channel::kLiveness ? learn(relay.to) : nullptr;
  if (to == nullptr) return;
  counters_.add(Counter::kRelayed);
  Peer& hop = onward_hop(*letter.from, *to, relay);
  if (&hop == to)
    return enclose(hop, letter.dscp, relay.urgent, msg::Relayed{relay.from, relay.channel, next.messages});
  next.to = address_for(hop, *to);
  ++next.hops;
  enclose(hop, letter.dscp, relay.urgent, next);
}

std::optional<Letter> Transport::unwrap(const Letter& letter, const msg::Relayed& relayed) {
  Peer* from = learn(relayed.from);
  if (from == nullptr) {
    counters_.add(Counter::kDatagramRetiredSender);
    return std::nullopt;
  }
  peers_.note_heard(*from, relayed.channel != Channel::kTable);
  return Letter{from, true, relayed.messages, relayed.channel, letter.stale, letter.dscp};
}

// It is no sign of life, since its relay may have been paused.
std::optional<Letter> Transport::unwrap(const Letter& letter, const msg::Parcel& parcel) {
  if (!is_for_us(parcel) && !is_startup_forwarder_ && grid_.pass_on(*letter.from, parcel))
    counters_.add(Counter::kRelayed);
  Peer* from = is_for_us(parcel) ? peers_.find(parcel.from) : nullptr;
  if (from == nullptr ||
      !is_fresh(*from, {.channel = Channel::kTable, .sequence = parcel.sequence, .from = parcel.from}))
    return std::nullopt;
  return Letter{.from = from, .body = parcel.messages, .channel = Channel::kTunnel};
}

Peer& Transport::next_hop(const Batch& batch) const {
  return batch.relays ? *batch.to : paths_.next_hop(*batch.to, {.by_lanes = batch.by_lanes});
}

// A node that is too busy to rest must not lose its batches as well. One that rests may wake a little early.
Time Transport::flush() {
  const Time allowed_at = flushed_at_ + settings_.batch * 7 / 8;
  return clocks_.now() < allowed_at ? allowed_at : flush_until(flushed_at_ = clocks_.now());
}

void Transport::flush_before_rest() {
  if (flushed_at_ < clocks_.now()) flush_until(flushed_at_ = clocks_.now());
}

// What is relayed goes first, and then the parcels, since each joins other batches. Those may be new, and so
// grow the list.
template <typename Wanted>
void Transport::dispatch_all(Wanted wanted) {
  const auto dispatch_if = [&](auto has_turn) {
    for (size_t index = 0; index < open_.size(); ++index) {  // NOLINT(modernize-loop-convert)
      if (Batch& batch = *open_[index]; !batch.empty() && wanted(batch) && has_turn(batch)) dispatch(batch);
    }
  };
  dispatch_if([&](const Batch& batch) { return &next_hop(batch) != batch.to; });
  dispatch_if([&](const Batch& batch) { return grid_relay(batch) != nullptr; });
  dispatch_if([](const Batch& /*batch*/) { return true; });
}

void Transport::flush_urgent() {
  dispatch_all([](const Batch& batch) { return batch.urgent; });
}

Time Transport::flush_until(Time limit) {
  lanes_.tick(clocks_.now());
  const auto is_due = [&](const Batch& batch) { return batch.due <= limit; };
  dispatch_all(is_due);  // These take pongs along, which then need no datagram of their own.
  Time next = std::min(watch_.tick(), grid_.tick());
  dispatch_all(is_due);
  std::erase_if(open_, [&](std::unique_ptr<Batch>& batch) {
    if (!batch->empty()) {
      next = std::min(next, batch->due);
      return false;
    }
    Batch** link = &batch->to->links[static_cast<size_t>(batch->channel)].batch;
    while (*link != batch.get()) link = &(*link)->next;
    *link = batch->next;
    spare_.push_back(std::move(batch));
    return true;
  });
  return next;
}

std::optional<Letter> Transport::take_own() {
  Peer* self = peers_.find(self_.id);
  for (const Peer::Link& link : self->links) {
    for (Batch* batch = link.batch; batch != nullptr; batch = batch->next) {
      if (!batch->empty()) dispatch(*batch);
    }
  }
  if (own_.empty()) return std::nullopt;
  own_taken_ = std::move(own_.front());
  own_.pop_front();
  self->heard_at = clocks_.awake();
  return Letter{self, false, own_taken_};
}

bool Transport::is_fresh(Peer& from, const Header& header) {
  Peer::Link& link = from.links[static_cast<size_t>(header.channel)];
  if (link.mark == nullptr && find_mark_) link.mark = find_mark_(header.from, header.channel);
  if (!link.received) link.received = std::make_unique<ReplayWindow>(link.mark != nullptr ? *link.mark : 0);
  if (!link.received->accept(header.sequence)) return false;
  if (link.mark != nullptr) *link.mark = std::max(*link.mark, header.sequence + 1);
  return true;
}

uint64_t Transport::sequence_after(const Peer& from, const msg::Outdated& outdated) const {
  const auto channel = static_cast<size_t>(outdated.channel);
  if (first_sequence_ < kFirstStartupSequence || channel >= kChannels ||
      outdated.next <= first_sequence_ + from.links[channel].sent)
    return 0;
  return outdated.next + (uint64_t{1} << kSequenceBitsPerMs);
}

uint64_t Transport::sequence_at(Duration wall_clock) {
  return kFirstStartupSequence | to_ms(std::max(wall_clock, Duration{})) << kSequenceBitsPerMs;
}

NodeId Transport::receiver_of(Bytes datagram) {
  const auto result = sealer_.open(datagram);
  const auto* opened = std::get_if<Opened>(&result);
  return opened != nullptr && is_to_our_address(opened->header) ? opened->header.to : NodeId::kNone;
}

bool Transport::is_to_our_address(const Header& header) const {
  return header.destination == 0 || header.destination == digest_of(self_.address) ||
         header.destination == digest_of(self_.wan_address);
}

// The datagram is dropped, since its sender has missed news of its own id or of ours. But rule 10 must hold
// for just such nodes. A host that pleads with a predecessor learns our id from any datagram.
void Transport::heed_outdated_sender(const Opened& datagram) {
  const Header& header = datagram.header;
  const NodeInfo sender{header.from, header.site, datagram.sender, datagram.sender};
  msg::read_all(datagram.body, [&]<typename Message>([[maybe_unused]] const Message& message) {
    if constexpr (std::is_same_v<Message, msg::Present>) {
      if (message.reprieves) note_voucher();
    } else if constexpr (std::is_same_v<Message, msg::Report>) {
      if (peers_.retired(sender.id) &&
          !registered_at_address(peers_, sender.site, sender.address, self_.site))
        note_voucher();
    } else if constexpr (std::is_same_v<Message, msg::Plea>) {
      Peer* host = header.to < self_.id && is_to_our_address(header) ? peers_.learn(sender, false) : nullptr;
      if (host != nullptr) send(*host, msg::Introduce{self_});
    }
  });
}

bool Transport::answer_if_probe(Bytes datagram) {
  const std::optional<ReplyProbe> probe = ReplyProbe::read(datagram);
  Peer* host = probe ? peers_.find(probe->host) : nullptr;
  if (host != nullptr && host->is_host && !is_startup_forwarder_)
    send(*host, msg::ProbeHeard{probe->nonce, {probe->sender}});
  return probe.has_value();
}

std::optional<Letter> Transport::open(Bytes datagram) {
  const auto drop = [&](Counter cause) {
    counters_.add(cause);
    return std::nullopt;
  };
  if (answer_if_probe(datagram)) return std::nullopt;
  const auto result = sealer_.open(datagram);
  if (const auto* why = std::get_if<Unopened>(&result)) return drop(counter_for(*why));
  const auto& [header, sender, body] = std::get<Opened>(result);
  if (header.to != self_.id) {
    heed_outdated_sender(std::get<Opened>(result));
    return drop(Counter::kDatagramMisaddressed);
  }
  Peer* from = peers_.learn({header.from, header.site, sender, sender}, false);
  if (from == nullptr) {
    heed_outdated_sender(std::get<Opened>(result));
    // A startup forwarder speaks under its predecessor's id until it hears of its own, which others may read
    // first. The players' packets that it passes on are dated, so a replay of them soon counts for nothing.
    Peer* successor = header.sequence >= kFirstStartupSequence && has_only<msg::Passed>(body)
                          ? registered_at_address(peers_, header.site, sender, self_.site)
                          : nullptr;
    if (successor == nullptr) return drop(Counter::kDatagramRetiredSender);
    return Letter{.from = successor, .body = body, .channel = header.channel, .dscp = header.dscp};
  }
  // A replayed datagram can give a startup forwarder the id of a live node, whose own numbers it would then
  // outdate.
  if (header.sequence >= kFirstStartupSequence && sender != address_of(from->info, self_.site))
    return drop(Counter::kDatagramMisaddressed);
  if (!is_fresh(*from, header)) {
    // Our own numbers may be outdated too. So that word goes alone and by no relay, is read whatever its
    // number, and is never answered.
    if (has_only<msg::Outdated>(body)) return Letter{.from = from, .body = body, .channel = header.channel};
    const uint64_t next = from->links[static_cast<size_t>(header.channel)].received->next();
    if (header.sequence >= kFirstStartupSequence && next - header.sequence > kCopyFollowsWithin) {
      Batch& batch = batch_for(*from, Channel::kTunnel, 0);
      if (!batch.empty()) dispatch(batch);
      batch.relays = true;
      batch.by_lanes = false;
      dispatch(append(batch, msg::Outdated{next, header.channel}));
    }
    return drop(Counter::kDatagramReplayed);
  }
  watch_.on_header(*from, header);
  if (watch_.take(*from, body, datagram.size())) return std::nullopt;
  // Flow-table messages may have queued for long, so they say little about the present.
  peers_.note_heard(*from, header.channel != Channel::kTable && !body.empty());
  if (header.channel == Channel::kLiveness) from->heard_directly_at = clocks_.awake();
  if (header.channel != Channel::kLiveness && !body.empty()) lanes_.note_heard(*from);
  return Letter{.from = from, .body = body, .channel = header.channel, .dscp = header.dscp};
}

}  // namespace ff
