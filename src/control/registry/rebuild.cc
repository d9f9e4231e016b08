#include "control/registry/rebuild.h"

#include <future>

#include "control/operate/change_log.h"
#include "control/registry/cluster_record.h"

namespace ff {
namespace {

constexpr Duration kMembersPatience = 3s;
constexpr Duration kPatience = 10s;
// The lost etcd may have given a few ids that no forwarder had read yet. So many are left unused.
constexpr uint64_t kUnusedRevisions = 2000;
constexpr size_t kWriters = 32;  // etcd syncs their writes together.
// Within etcd's limits for a transaction.
constexpr size_t kStepsAtOnce = 100;
constexpr size_t kBytesAtOnce = 200'000;

class Rebuild {
 public:
  Rebuild(const Config& config, const CopyReport& copy)
      : config_(config),
        copy_{.revision = copy.revision, .entries = copy.entries},
        fabric_(decode_fabric(copy_.find(keys_.fabric()))) {
    store_.set_sites(fabric_.sites);
    store_.client().check_cluster();
  }

  void require_fit_members() {
    const etcd::Cluster cluster = store_.client().cluster();
    const etcd::Entry old_id = copy_.find(keys_.cluster());
    const std::vector<std::string>& endpoints = config_.etcd.endpoints;
    std::vector<std::string> silent;
    std::ranges::copy_if(endpoints, std::back_inserter(silent),
                         [&](const auto& one) { return !answers(one); });
    const size_t heard = endpoints.size() - silent.size();
    if (silent.empty() || !old_id.exists()) return;
    if (cluster.id == old_id.value && heard < cluster.members.size()) {
      throw Refused(
          fmt::format("refused: {} may return with its old data, and this etcd would take it in; start "
                      "the empty members with a new ETCD_INITIAL_CLUSTER_TOKEN",
                      fmt::join(silent, ", ")));
    }
    if (cluster.id != old_id.value && store_.client().has_heard_too_few()) {
      throw Refused(
          "refused: the running nodes follow no new etcd while most of etcd.endpoints are silent; "
          "start members at most of those addresses");
    }
  }

  // Every later write requires this one, so of two rebuilds only the later goes on.
  void mark(const etcd::Entry& last_write) {
    FabricRecord marked = fabric_;
    marked.history_lost = marked.loss_was_seen = true;
    const std::string key = keys_.fabric();
    while (marked_at_ == EtcdRevision::kNone) {
      const etcd::Entry entry = store_.client().run(etcd::Txn().read(key)).find(key);
      if (entry.exists()) require_loss(decode_fabric(entry), last_write);
      const etcd::Outcome outcome =
          store_.client().run(etcd::Txn().if_modified_at(key, entry.modified).put(key, encode(marked)));
      if (outcome.applied) marked_at_ = outcome.revision;
    }
  }

  void advance(absl::FunctionRef<void(uint64_t)> on_advance) const {
    const uint64_t goal = etcd::number_of(copy_.revision) + kUnusedRevisions;
    if (etcd::number_of(marked_at_) >= goal) return;
    on_advance(goal - etcd::number_of(marked_at_));
    const etcd::Txn step = etcd::Txn().put(keys_.rebuilding(), encode_mark());
    std::array<std::future<void>, kWriters> writers;
    for (std::future<void>& writer : writers) {
      writer = std::async(std::launch::async, [&] {
        etcd::Client client(config_.etcd, kPatience);
        client.check_cluster();
        while (etcd::number_of(write(client, step)) < goal) {
        }
      });
    }
    for (std::future<void>& writer : writers) writer.get();
  }

  void fill() {
    std::map<std::string, std::string> wanted;  // An empty value erases the key.
    for (const etcd::Entry& entry :
         store_.client().run(etcd::Txn().read_names_under(keys_.all()).large()).entries) {
      if (keys_.is_rebuilt(entry.key)) wanted[entry.key] = "";
    }
    for (const etcd::Entry& entry : copy_.entries) {
      if (keys_.is_rebuilt(entry.key)) wanted[entry.key] = value_for(entry);
    }
    std::vector<std::pair<std::string, std::string>> in_order(wanted.begin(), wanted.end());
    for (const etcd::Entry& entry : changes_to_copy(copy_, keys_))
      in_order.emplace_back(entry.key, entry.value);
    for (auto next = in_order.begin(); next != in_order.end();) {
      etcd::Txn txn;
      for (size_t steps = 0, bytes = 0;
           next != in_order.end() && steps < kStepsAtOnce && bytes < kBytesAtOnce; ++next, ++steps) {
        next->second.empty() ? txn.erase(next->first) : txn.put(next->first, next->second);
        bytes += next->second.size();
      }
      write(store_.client(), txn);
    }
    accept_cluster(store_);
  }

  void unmark() {
    const std::string key = keys_.fabric();
    const etcd::Entry logged = Change::of_this_command().entry(keys_);
    const etcd::Entry after = store_.client()
                                  .run(etcd::Txn()
                                           .if_modified_at(key, marked_at_)
                                           .put(keys_.rebuilt(), encode(Rebuilt{copy_.revision}))
                                           .put(key, encode(fabric_))
                                           .put(logged.key, logged.value)
                                           .read(key))
                                  .find(key);
    if (!after.exists() || decode_fabric(after).history_lost) give_up();
  }

 private:
  [[noreturn]] static void give_up() {
    throw Refused("etcd has changed during the rebuild; unless another is running, run this again");
  }

  bool answers(const std::string& endpoint) const {
    EtcdConfig alone = config_.etcd;
    alone.endpoints = {endpoint};
    try {
      return !etcd::Client(alone, kMembersPatience).cluster().id.empty();
    } catch (const etcd::Unavailable&) {
      return false;
    }
  }

  void require_loss(const FabricRecord& found, const etcd::Entry& last_write) {
    if (found.seed_fingerprint != fabric_.seed_fingerprint)
      throw Refused(fmt::format("refused: this etcd holds another fabric under {}", keys_.all()));
    if (!found.history_lost && found.identity == fabric_.identity &&
        may_have_had(store_.client(), last_write))
      throw Refused("refused: nothing shows that this etcd has lost data");
  }

  EtcdRevision write(etcd::Client& client, etcd::Txn txn) const {
    const etcd::Outcome outcome = client.run(txn.if_modified_at(keys_.fabric(), marked_at_));
    if (!outcome.applied) give_up();
    return outcome.revision;
  }

  std::string value_for(const etcd::Entry& entry) const {
    using enum KeySpace::Kind;
    switch (keys_.meaning_of(entry.key).kind) {
      case kForwarder:
      case kHost:
      case kSeating:
      case kRetired:
      case kSites:
      case kMaps:
        return stored::with_own_number(entry);
      case kLastNumber:
        return encode(Stamp{.number = static_cast<uint64_t>(decode_number(entry)) + kUnusedRevisions});
      default:
        return entry.value;
    }
  }

  const Config& config_;
  Store store_{config_, kPatience};
  const KeySpace& keys_ = store_.keys();
  const etcd::Outcome copy_;
  const FabricRecord fabric_;
  EtcdRevision marked_at_ = EtcdRevision::kNone;
};

}  // namespace

bool may_have_had(etcd::Client& client, const etcd::Entry& write) {
  const auto is_it = [&](const etcd::Entry& entry) {
    return entry.modified == write.modified && entry.value == write.value;
  };
  const etcd::Outcome now = client.run(etcd::Txn().read(write.key));
  if (now.revision < write.modified) return false;
  if (const etcd::Entry entry = now.find(write.key); entry.exists() && entry.modified <= write.modified)
    return is_it(entry);
  try {
    return is_it(client.run(etcd::Txn().read_at(write.key, write.modified)).find(write.key));
  } catch (const etcd::Compacted&) {
    return true;
  }
}

void rebuild_etcd(const Config& config, const CopyReport& copy,
                  absl::FunctionRef<void(uint64_t)> on_advance) {
  Rebuild rebuild(config, copy);
  rebuild.require_fit_members();
  rebuild.mark(copy.last_write);
  rebuild.advance(on_advance);
  rebuild.fill();
  rebuild.unmark();
}

}  // namespace ff
