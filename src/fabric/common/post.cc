#include "fabric/common/post.h"

namespace ff {
namespace {

constexpr unsigned kSequenceBitsPerLife = 44;
constexpr unsigned kSequenceBitsPerMs = 20;
constexpr uint64_t kFirstCaretakerSequence = uint64_t{1} << 63;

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

}  // namespace

Post::Post(const Settings& settings, const NodeInfo& self, uint32_t life, const Clocks& clocks, Peers& peers,
           Ports& ports, Counters& counters)
    : settings_(settings),
      self_(self),
      first_sequence_(uint64_t{life} << kSequenceBitsPerLife),
      clocks_(clocks),
      peers_(peers),
      ports_(ports),
      counters_(counters),
      sealer_(settings.keys.cluster, settings.random_seed) {}

Batch& Post::begin(Peer& to, Channel channel) {
  if (spare_.empty()) spare_.push_back(std::make_unique<Batch>());
  Batch& batch = *open_.emplace_back(std::move(spare_.back()));
  spare_.pop_back();
  batch.to = &to;
  batch.channel = channel;
  to.links[static_cast<size_t>(channel)].batch = &batch;
  restart(batch);
  return batch;
}

void Post::restart(Batch& batch) {
  begin_datagram(batch.writer, address_of(self_, batch.to->info.site));
  batch.empty_size = batch.writer.size();
  batch.due = Time::max();
}

Bytes Post::seal(Batch& batch, SiteId via) {
  has_sent_ = true;
  const uint64_t sequence = first_sequence_ + batch.to->links[static_cast<size_t>(batch.channel)].sent++;
  return sealer_.seal(batch.writer, {.channel = batch.channel,
                                     .via = via,
                                     .site = self_.site,
                                     .to = batch.to->info.id,
                                     .sequence = sequence,
                                     .from = self_.id,
                                     .reads_short = true});
}

void Post::dispatch(Batch& batch) {
  const NodeInfo& to = batch.to->info;
  if (to.id == self_.id) {
    const Bytes body = batch.writer.bytes().subspan(batch.empty_size);
    own_.emplace_back(body.begin(), body.end());
    restart(batch);
    return;
  }
  const NodeId relay_id = peers_.site(to.site).relay;
  Peer* relay = relay_id == NodeId::kNone ? nullptr : peers_.find(relay_id);
  // Heartbeats go on trying the cut link, which is how its repair is seen.
  if (relay == nullptr || batch.channel == Channel::kLiveness) {
    ports_.send_datagram(address_of(to, self_.site), seal(batch, self_.site));
  }
  if (relay != nullptr) {
    send_through(*relay, batch);
    if (batch.channel == Channel::kLiveness) send_through_others(*relay, batch);
  }
  restart(batch);
}

void Post::send_through(Peer& relay, Batch& batch) {
  wrapper_.to = &relay;
  wrapper_.channel = batch.channel;
  restart(wrapper_);
  msg::write(wrapper_.writer, msg::Relay{batch.to->info.wan_address, seal(batch, relay.info.site)});
  ports_.send_datagram(relay.info.wan_address, seal(wrapper_, self_.site));
}

// So that the crash of one relay does not make a whole site suspect.
void Post::send_through_others(const Peer& relay, Batch& batch) {
  for (const NodeId id : peers_.heard_relays()) {
    Peer* other = peers_.find(id);
    if (other != nullptr && other != &relay && other->info.site == relay.info.site)
      send_through(*other, batch);
  }
}

Time Post::flush_until(Time limit) {
  Time next = Time::max();
  std::erase_if(open_, [&](std::unique_ptr<Batch>& batch) {
    if (batch->writer.size() > batch->empty_size) {
      if (batch->due > limit) {
        next = std::min(next, batch->due);
        return false;
      }
      dispatch(*batch);
    }
    batch->to->links[static_cast<size_t>(batch->channel)].batch = nullptr;
    spare_.push_back(std::move(batch));
    return true;
  });
  return next;
}

std::optional<Letter> Post::take_own() {
  Peer* self = peers_.find(self_.id);
  for (const Peer::Link& link : self->links) {
    if (link.batch != nullptr && link.batch->writer.size() > link.batch->empty_size) dispatch(*link.batch);
  }
  if (own_.empty()) return std::nullopt;
  own_taken_ = std::move(own_.front());
  own_.pop_front();
  self->heard_at = clocks_.awake();
  return Letter{self, false, own_taken_};
}

bool Post::is_fresh(Peer& from, const Header& header) {
  Peer::Link& link = from.links[static_cast<size_t>(header.channel)];
  if (link.mark == nullptr && find_mark_) link.mark = find_mark_(header.from, header.channel);
  if (!link.received) link.received = std::make_unique<ReplayWindow>(link.mark != nullptr ? *link.mark : 0);
  if (!link.received->accept(header.sequence)) return false;
  if (link.mark != nullptr) *link.mark = std::max(*link.mark, header.sequence + 1);
  return true;
}

uint64_t Post::sequence_at(Duration wall_clock) {
  return kFirstCaretakerSequence | to_ms(std::max(wall_clock, Duration{})) << kSequenceBitsPerMs;
}

NodeId Post::receiver_of(Bytes datagram) {
  const auto result = sealer_.open(datagram);
  const auto* opened = std::get_if<Opened>(&result);
  return opened != nullptr ? opened->header.to : NodeId::kNone;
}

std::optional<Letter> Post::open(Bytes datagram) {
  const auto drop = [&](Counter cause) {
    counters_.add(cause);
    return std::nullopt;
  };
  const auto result = sealer_.open(datagram);
  if (const auto* why = std::get_if<Unopened>(&result)) return drop(counter_for(*why));
  const auto& [header, sender, body] = std::get<Opened>(result);
  if (header.to != self_.id) return drop(Counter::kDatagramMisaddressed);

  Peer* from = peers_.learn({header.from, header.site, sender, sender}, false);
  if (from == nullptr) return drop(Counter::kDatagramRetiredSender);
  // A replayed datagram can give a caretaker the id of a live node, whose own numbers it would then outdate.
  if (header.sequence >= kFirstCaretakerSequence && sender != address_of(from->info, self_.site))
    return drop(Counter::kDatagramMisaddressed);
  if (!is_fresh(*from, header)) return drop(Counter::kDatagramReplayed);
  from->reads_short = header.reads_short;
  // Flow-table messages may have queued for long, so they say little about the present.
  const bool relayed = header.via != header.site;
  if (header.channel != Channel::kTable) from->heard_at = clocks_.awake();
  if (header.channel == Channel::kLiveness && !relayed) from->heard_directly_at = clocks_.awake();
  return Letter{from, relayed, body, header.channel};
}

}  // namespace ff
