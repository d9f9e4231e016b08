#include "lab/check/story.h"

#include <array>

namespace ff::lab {
namespace {

constexpr size_t kMostTries = 1024;

Trouble& trouble_of(Story& story) {
  if (!story.trouble) story.trouble = std::make_unique<Trouble>();
  return *story.trouble;
}

// A probe cuts a long wait short, so a loss within one may matter by itself.
bool covers(const Loss& first, const Loss& later) {
  return first.reason == later.reason && first.had_no_route == later.had_no_route &&
         first.sent <= later.sent && later.retry <= std::min(first.retry, first.sent + kProbeInterval);
}

}  // namespace

std::string_view name_of(Ending ending) {
  constexpr std::array kNames{"", "open", "closed", "vanished", "reset", "refused", "hung"};
  return kNames.at(static_cast<size_t>(ending));
}

std::string_view name_of(Reason reason) {
  constexpr std::array<std::string_view, kReasons> kNames{
      "router_convergence", "player_link_loss", "wide_area_loss", "wide_area_delay",
      "link_cut",           "server_outage",    "tuple_in_use"};
  return kNames.at(static_cast<size_t>(reason));
}

void Story::note_site(uint8_t site, Time now) {
  const bool waits = is_udp && established == kNever && ended == kNever && last_site != kNoSite;
  if (waits && now - first_sent >= syn_retry / 2 && (!trouble || trouble->tries.size() < kMostTries)) {
    std::vector<Try>& tries = trouble_of(*this).tries;
    if (tries.empty()) tries.push_back({first_sent + client_rtt / 2, last_site});
    tries.push_back({now, site});
  }
  if (site == last_site || now > ended) return;
  last_site = site;
  if (established == kNever) {
    first_site = site;
    sites_seen = 0;
  } else {
    moved = true;
    moved_at = now;
  }
  sites_seen |= 1U << site;
}

void Story::note_loss(const Loss& loss) {
  if (loss.sent > ended) return;
  std::vector<Loss>& losses = trouble_of(*this).losses;
  // The packets of one burst wait for the same timer, so the first tells all.
  if (!losses.empty() && covers(losses.back(), loss) && (resends_all || loss.written == loss.sent)) return;
  losses.push_back(loss);
}

void Story::note_departure(const Departure& departure) { trouble_of(*this).departures.push_back(departure); }

void Story::note_crossing(const Crossing& crossing) { trouble_of(*this).crossings.push_back(crossing); }

void Story::note_delivery(const Delivery& delivery) {
  worst_delay = std::max(worst_delay, delivery.delay());
  if (delivery.delay() > kMostAddedDelay) trouble_of(*this).stalls.push_back(delivery);
}

void Story::note_packets(const Observation& seen) {
  if (seen.server == server) {
    heard_at = std::max(heard_at, seen.at);
  } else if (is_udp) {
    if (!trouble) trouble = std::make_unique<Trouble>();
    trouble->elsewhere.push_back(seen);
  }
}

void Story::note_long_wait(const LongWait& wait) {
  std::vector<LongWait>& waits = trouble_of(*this).long_waits;
  if (waits.empty() || waits.back().written != wait.written) waits.emplace_back();
  waits.back() = wait;
}

}  // namespace ff::lab
