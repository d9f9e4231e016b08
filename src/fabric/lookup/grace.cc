#include "fabric/lookup/grace.h"

namespace ff {

Duration grace_left(const Peers& peers, Duration grace, NodeId host) {
  const Peer* peer = grace > Duration{} ? peers.find(host) : nullptr;
  if (peer == nullptr || peer->departed || peers.alive(*peer)) return -kTroubleAtVerdict;
  return grace - peers.trouble(*peer);
}

void SilenceDates::ask() {
  if (services_.graces().back() == Duration{}) return;
  if (std::exchange(changes_seen_, peers_.changes()) != peers_.changes()) {
    silent_.clear();
    peers_.each([&](const Peer& peer) {
      if (peer.is_host && !peer.departed && !peers_.alive(peer)) silent_.push_back(peer.info.id);
    });
    std::ranges::sort(silent_, {},
                      [&](NodeId id) { return std::pair(peers_.trouble(*peers_.find(id)), id); });
  }
  const Duration watched =
      std::min({clocks_.awake() - started_at_, peers_.since_quorum(), clocks_.since_pause()});
  if (silent_.empty() || watched > kAnswerDue || !peers_.has_quorum()) return;
  if (!questions_.due(clocks_.now())) return;
  // They take turns, since any may have restarted too.
  const auto turn = static_cast<size_t>(watched / kSuspectAfter);
  for (const SiteMembers& site : peers_.membership()->sites) {
    const auto& forwarders = *site.forwarders;
    for (size_t step = 0; step < forwarders.size(); ++step) {
      const NodeId id = forwarders[(turn + step) % forwarders.size()].node.id;
      if (!peers_.alive(id)) continue;
      transport_.send(id, msg::GetSilentHosts{});
      break;
    }
  }
}

bool SilenceDates::is_undated(const Peer& host) const {
  return host.troubled_since < started_at_ + kAnswerDue && !dated_.contains(host.info.id);
}

void SilenceDates::on_question(Peer& from) {
  for (const SiteMembers& site : peers_.membership()->sites) {
    for (const HostRecord& record : *site.hosts) {
      const Peer& host = *peers_.find(record.node.id);
      if (!peers_.alive(host) && !is_undated(host))
        transport_.send(from,
                        msg::SilentHost{record.node.id, static_cast<uint32_t>(to_ms(peers_.trouble(host)))});
    }
  }
}

// Whoever has heard the host last is right.
void SilenceDates::on_answer(const msg::SilentHost& silent) {
  Peer* host = peers_.find(silent.host);
  if (host == nullptr || peers_.alive(*host)) return;
  const Duration trouble = std::min<Duration>(silent.trouble_ms * 1ms, kFenceAfter);
  if (!is_undated(*host) && trouble + kFailureKnownWithin >= peers_.trouble(*host)) return;
  dated_.insert(silent.host);
  peers_.redate(*host, trouble);
}

}  // namespace ff
