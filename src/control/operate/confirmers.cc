#include "control/operate/confirmers.h"

#include <sodium.h>

#include <thread>

#include "control/registry/rebuild.h"
#include "io/clock.h"

namespace ff {
namespace {

constexpr Duration kReadWithin = 8s;  // A forwarder may have to find that its watch is silent.
constexpr Duration kFirstPause = 5ms;
constexpr Duration kFirstCallsPause = 50ms;
constexpr Duration kLongestPause = 200ms;
constexpr Duration kCopyPatience = 10s;
constexpr size_t kAskedInASite = 3;

// True if one has written its registration since, or none is registered.
bool call_another_forwarder(Operator& operations, EtcdRevision written) {
  const KeySpace& keys = operations.keys();
  std::vector<etcd::Entry> uncalled;
  bool has_any = false;
  for (const etcd::Entry& entry : operations.read(etcd::Txn().read_under(keys.forwarders())).entries) {
    if (!entry.key.starts_with(keys.forwarders())) continue;
    has_any = true;
    if (decode_registration(entry, 0).claimed) continue;
    if (entry.modified > written) return true;
    uncalled.push_back(entry);
  }
  if (!uncalled.empty())  // Not in their order, since a whole site may be dark.
    operations.call_forwarder(uncalled[randombytes_uniform(static_cast<uint32_t>(uncalled.size()))]);
  return !has_any;
}

bool answers_through_etcd(Operator& operations, EtcdRevision written) {
  const Time end = clock_now() + kReadWithin;
  for (Duration pause = kFirstCallsPause; clock_now() < end; pause = std::min(2 * pause, kLongestPause)) {
    if (call_another_forwarder(operations, written)) return true;
    std::this_thread::sleep_for(pause);
  }
  return false;
}

}  // namespace

std::vector<Confirmers::Confirmer> Confirmers::forwarders_in(const etcd::Outcome& stored) const {
  KeySpace keys(config_);
  keys.set_sites(decode_fabric(stored.find(keys.fabric())).sites);
  std::vector<Confirmer> forwarders;
  for (const etcd::Entry& entry : stored.entries) {
    const KeySpace::Meaning key = keys.meaning_of(entry.key);
    if (key.kind != KeySpace::Kind::kForwarder) continue;
    const Registration one = decode_registration(entry, key.site);
    forwarders.push_back({fmt::format("{}/{}", keys.sites()[key.site], key.number), one.node,
                          admin_seen_from(config_.node.site, one.admin, one.node)});
  }
  return forwarders;
}

// Many nodes may give the same loopback port. It is asked once.
void Confirmers::ask(std::vector<Confirmer>& confirmers,
                     absl::FunctionRef<bool(const CopyReport&)> is_enough) {
  std::vector<AdminClient::Question> questions;
  for (const Confirmer& one : confirmers) {
    if (one.admin && std::ranges::count(questions, *one.admin, &AdminClient::Question::admin) == 0)
      questions.push_back({*one.admin, std::string(kCopyPath)});
  }
  const std::vector<nlohmann::json> answers = admins_.get(questions, [&](const nlohmann::json& answer) {
    const std::optional<CopyReport> report = CopyReport::in(answer);
    return report && is_enough(*report);
  });
  for (size_t at = 0; at < questions.size(); ++at) {
    for (Confirmer& one : confirmers) {
      if (one.admin == questions[at].admin) one.report = CopyReport::in(answers[at]);
    }
  }
}

void Confirmers::confirm(Operator& operations, EtcdRevision written) {
  std::vector<Confirmer> asked;
  std::array<size_t, kMaxSites> seen{};
  for (const Confirmer& one : forwarders_in(
           operations.read(etcd::Txn().read_under(operations.keys().forwarders()).without_quorum()))) {
    if (seen.at(one.node.site)++ < kAskedInASite || one.node.address == config_.node.address)
      asked.push_back(one);
  }
  const Time end = clock_now() + kReadWithin;
  bool has_answer = false;
  for (Duration pause = kFirstPause; clock_now() < end; pause = std::min(2 * pause, kLongestPause)) {
    bool agrees = false;
    bool differs = false;
    ask(asked, [&](const CopyReport& report) {
      has_answer = true;
      if (report.last_write.modified >= written)
        (may_have_had(operations.client(), report.last_write) ? agrees : differs) = true;
      return agrees;
    });
    if (agrees) return;
    // A list writes nothing, and must work while no forwarder runs.
    if (!has_answer && (written == EtcdRevision::kNone || answers_through_etcd(operations, written))) return;
    if (!has_answer) break;
    if (differs) {
      throw Refused(
          "the etcd that answered lacks writes that the forwarders have read, so nothing in it is in force; "
          "see "
          "\"etcd has lost its data\" in the runbook");
    }
    std::this_thread::sleep_for(pause);
  }
  throw Refused(
      "etcd has stored the change, but no forwarder in reach has read it, so it may not be in force; they "
      "cannot reach this etcd, or follow another");
}

CopyReport Confirmers::fetch_copy(const Endpoint& admin) {
  std::optional<CopyReport> copy =
      CopyReport::in(admins_.get({{admin, fmt::format("{}?all", kCopyPath), kCopyPatience}}).front());
  if (!copy) {
    throw Refused(fmt::format(
        "no forwarder at {} has a copy of etcd; run this beside one that has run since before the loss",
        admin.to_string()));
  }
  return *std::move(copy);
}

Confirmers::Newest Confirmers::find_newest_copy() {
  if (config_.role != Role::kForwarder || !config_.admin)
    throw InputError(config_.path.string() + ": expected the file of a forwarder that has node.admin");
  for (Endpoint source = reachable_admin(*config_.admin, config_.node.address);;) {
    Newest found{fetch_copy(source)};
    std::vector<Confirmer> forwarders = forwarders_in({.entries = found.copy.entries});
    ask(forwarders, [](const CopyReport& /*any*/) { return false; });
    EtcdRevision newest = found.copy.revision;
    for (const auto& [name, node, admin, report] : forwarders) {
      if (!report || report->forwarder != node.id) found.silent.push_back(name);
      if (!report || !admin) continue;
      if (report->is_following) found.following.push_back(name);
      if (report->revision > newest) source = *admin;
      newest = std::max(newest, report->revision);
    }
    if (newest == found.copy.revision || !found.following.empty()) return found;
  }
}

}  // namespace ff
