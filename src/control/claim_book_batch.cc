// The requests that wait for etcd or the disk. All that do not meet at a port or a target are carried out
// together, so a burst takes no more round trips than one claim.
#include "control/claim_book.h"

namespace ff {
namespace {

constexpr Duration kLongestWait = 1s;
constexpr const char* kTooLate = "`service apply` is changing that port's service";

bool has_any(const std::set<ServicePort>& set, const std::vector<ServicePort>& ports) {
  return std::ranges::any_of(ports, [&](ServicePort port) { return set.contains(port); });
}

}  // namespace

class ClaimBook::Batch {
 public:
  Batch(ClaimBook& book, Store& store) : book_(book), store_(store) {}

  void take(Waiting waiting) {
    try {
      sort_in(waiting);
    } catch (const std::exception& error) {
      refuse(waiting, error);
    }
  }

  void carry_out() {
    const bool is_empty = renewals_.empty() && claims_.empty() && releases_.empty() && strangers_.empty();
    book_.has_news_ |= !is_empty && !book_.deferred_.empty();
    attempt(renewals_, [&] { commit(renewals_); });
    attempt(claims_, [&] { write(); });
    attempt(claims_, [&] { commit(claims_); });
    release();
  }

 private:
  struct Claim : Waiting {
    ClaimChange change;
  };
  struct Release : Waiting {
    bool needs_file;  // Without the file, only etcd's lack of a claim can show a release.
  };

  void sort_in(Waiting& waiting) {
    ClaimRequest& request = waiting.request;
    if (has_any(busy_, request.ports) || (!request.release && has_any(released_, request.ports)))
      return defer(waiting);
    if (request.release) return take_release(waiting);
    book_.begin(request) ? book_.await_forwarders(std::move(waiting)) : take_claim(waiting);
  }

  // So are the later requests for its ports, which keeps their order.
  void defer(Waiting& waiting) {
    busy_.insert(waiting.request.ports.begin(), waiting.request.ports.end());
    book_.deferred_.push_back(std::move(waiting));
  }

  static void require_in_time(const Waiting& waiting) {
    if (Clock::now() - waiting.since > kLongestWait) throw etcd::Unavailable("etcd is slow; try again");
  }

  void take_claim(Waiting& waiting) {
    ClaimChange change(waiting.request, book_.claims_);
    book_.guard_leases(waiting.request);  // One may have lapsed just now.
    require_wanted(change);
    if (is_too_late(change)) throw Refused(kTooLate);
    const std::vector<Service>& services = book_.latest_->settings.services;
    const TargetRivals rivals = change.rivals_among(book_.claims_, services);
    if (!rivals.refusal.empty()) {
      if (Clock::now() - waiting.since > kTargetsEndShowsWithin) throw Refused(rivals.refusal);
      return defer(waiting);
    }
    require_in_time(waiting);
    if (unwritten_ + change.unwritten.size() > kMaxPortsInAClaim || has_any(busy_, rivals.lapsed) ||
        !change.rivals_among(planned_, services).refusal.empty())
      return defer(waiting);
    unwritten_ += change.unwritten.size();
    change.displaced.insert(change.displaced.end(), rivals.lapsed.begin(), rivals.lapsed.end());
    busy_.insert(rivals.lapsed.begin(), rivals.lapsed.end());
    for (const ServicePort port : change.request.ports) {
      busy_.insert(port);
      if (const auto held = book_.claims_.find(port); held != book_.claims_.end()) planned_.insert(*held);
    }
    change.apply(planned_);
    (change.unwritten.empty() ? renewals_ : claims_).push_back({std::move(waiting), std::move(change)});
  }

  void take_release(Waiting& waiting) {
    ClaimRequest& request = waiting.request;
    const HeldClaims& claims = book_.claims_;
    const bool needs_file = std::ranges::any_of(request.ports, [&](ServicePort port) {
      const auto held = claims.find(port);
      return held != claims.end() && (held->second.is_leased || held->second.ends != HeldClaim::kEnded);
    });
    if (waiting.is_owners_release) {
      std::erase_if(request.ports, [&](ServicePort port) {
        const auto held = claims.find(port);
        return held == claims.end() || !held->second.confirmed || !request.speaks_for(held->second.claimant);
      });
    }
    book_.begin(request);
    require_in_time(waiting);
    released_.insert(request.ports.begin(), request.ports.end());
    const bool is_own = request.any_port_of || request.ports.empty() || book_.has_confirmed(request);
    (is_own ? releases_ : strangers_).push_back({std::move(waiting), needs_file});
  }

  void require_wanted(const ClaimChange& change) const {
    if (change.was_released(book_.claims_)) throw Refused("it was released meanwhile");
    if (change.adds_a_port() && book_.is_drained(change.request.claimant)) throw Draining();
  }

  bool is_too_late(const ClaimChange& change) const {
    return std::ranges::any_of(change.request.ports, [&](ServicePort port) {
      return !std::ranges::binary_search(change.live, port) && book_.is_closed(port);
    });
  }

  // A port is in the file before it is in etcd, so that it is never left there.
  void write() {
    std::vector<std::vector<ServicePort>> wanted;
    for (const Claim& claim : claims_) {
      for (const ServicePort port : wanted.emplace_back(claim.change.unwritten))
        book_.claims_[port].has_intent = true;
    }
    book_.save();
    const Store::Grants grants =
        unlocked(book_.mutex_, [&] { return store_.claim_each(book_.self_, wanted); });
    sift(claims_, [&](const Claim& claim) { require_no_rival(grants.rivals, claim.change.unwritten); });
    for (Claim& claim : claims_) claim.change.written = grants.written;
    sift(book_.deferred_, [&](const Waiting& later) {
      if (!later.request.release) require_no_rival(grants.rivals, later.request.ports);
    });
  }

  // A server's flows must have ended before another takes its place, in the file too.
  void commit(std::vector<Claim>& claims) {
    const auto require = [this](const Claim& claim) { require_wanted(claim.change); };
    sift(claims, require);
    if (claims.empty()) return;
    for (const Claim& claim : claims) book_.end(claim.change.displaced);
    book_.tell_gate();
    HeldClaims next = book_.claims_;
    for (const Claim& claim : claims) claim.change.apply(next);
    book_.save(next);
    if (sift(claims, require) > 0) book_.is_saved_ = false;
    for (const Claim& claim : claims) claim.change.apply(book_.claims_);
    book_.tell_gate();
    sift(claims, [this](const Claim& claim) { take_back_if_too_late(claim.change); });
    for (Claim& claim : claims) book_.await_forwarders(std::move(claim));
  }

  // The gate may have counted its claims just before it heard of this one.
  void take_back_if_too_late(const ClaimChange& change) {
    if (!is_too_late(change)) return;
    for (const ServicePort port : change.request.ports) {
      if (!std::ranges::binary_search(change.live, port)) book_.claims_[port].lapse();
    }
    book_.is_saved_ = false;
    throw Refused(kTooLate);
  }

  void release() {
    if (releases_.empty() && strangers_.empty()) return;
    try {
      book_.release_ended(store_);
    } catch (const std::exception& error) {
      refuse_all(releases_, error);
      refuse_all(strangers_, error);
    }
    confirm(releases_);
    attempt(strangers_, [&] {
      std::vector<ServicePort> ports;
      for (const Release& one : strangers_) std::ranges::copy(one.request.ports, std::back_inserter(ports));
      const PortRivals rivals = unlocked(book_.mutex_, [&] { return store_.find_rivals(ports); });
      sift(strangers_, [&](const Release& one) { require_no_rival(rivals, one.request.ports); });
    });
    confirm(strangers_);
  }

  void confirm(std::vector<Release>& releases) {
    const HeldClaims& claims = book_.claims_;
    const auto stands = [&](ServicePort port) { return claims.contains(port) && claims.at(port).is_live(); };
    sift(releases, [&](const Release& one) {
      if (one.needs_file && !book_.is_saved_) book_.save();
      one.reply(success({{"claimed", std::ranges::any_of(one.request.ports, stands)}}));
    });
  }

  // Refuses them all if the step throws.
  template <typename Request>
  void attempt(std::vector<Request>& requests, absl::FunctionRef<void()> step) {
    try {
      if (!requests.empty()) step();
    } catch (const std::exception& error) {
      refuse_all(requests, error);
    }
  }

  // Refuses and drops each for which the step throws. Returns their number.
  size_t sift(auto& requests, auto step) {
    return std::erase_if(requests, [&](const auto& one) {
      try {
        step(one);
        return false;
      } catch (const std::exception& error) {
        refuse(one, error);
        return true;
      }
    });
  }

  void refuse_all(auto& requests, const std::exception& error) {
    for (const Waiting& waiting : requests) refuse(waiting, error);
    requests.clear();
  }

  // One whose outcome is not known keeps its server's claims up. One that is turned down renews none.
  void refuse(const Waiting& waiting, const std::exception& error) {
    const bool is_turned_down = dynamic_cast<const Refused*>(&error) != nullptr;
    for (const ServicePort port : waiting.request.ports) {
      const auto held = book_.claims_.find(port);
      if (is_turned_down && held != book_.claims_.end() && waiting.request.speaks_for(held->second.claimant))
        held->second.kept_until = HeldClaim::kEnded;
    }
    waiting.reply(failure(error));
  }

  ClaimBook& book_;
  Store& store_;
  std::vector<Claim> renewals_;  // They change a claim that etcd has.
  std::vector<Claim> claims_;
  std::vector<Release> releases_;
  std::vector<Release> strangers_;  // Releases of ports that may be another host's.
  HeldClaims planned_;              // What those claims would be.
  size_t unwritten_ = 0;
  std::set<ServicePort> busy_;  // A claim of this batch changes them, or a deferred request does.
  std::set<ServicePort> released_;
};

void ClaimBook::carry_out_waiting(Store& store) {
  std::deque<Waiting> all = std::exchange(deferred_, {});
  std::ranges::move(queue_, std::back_inserter(all));
  queue_.clear();
  Batch batch(*this, store);
  for (Waiting& waiting : all) batch.take(std::move(waiting));
  batch.carry_out();
}

}  // namespace ff
