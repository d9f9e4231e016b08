#include "control/services/apply.h"

#include <absl/container/flat_hash_set.h>
#include <sodium.h>

#include <thread>

#include "control/operate/change_log.h"
#include "control/registry/mirror.h"
#include "control/services/token_names.h"
#include "fabric/base/timing.h"
#include "io/clock.h"
#include "membership/service_harms.h"

namespace ff {
namespace {

constexpr Duration kCommandsEtcdPatience = 5s;
constexpr Duration kBetweenLooks = 50ms;
// The record has two lists, and must fit a node's copy and one request to etcd.
constexpr size_t kMostRecordBytes = kMaxFileBytes - 256;
constexpr size_t kMostListBytes = kMaxFileBytes / 2 - 4096;

bool is_multicast_or_link_local(const IpAddress& address) {
  if (address.is_v4())
    return address.low32() >> 28 == 0xe || address.low32() >> 16 == 0xa9fe || ~address.low32() == 0;
  return address.bytes[0] == 0xff || (address.bytes[0] == 0xfe && address.bytes[1] >> 6 == 2);
}

// Every host takes a proposed address for its own. With that of a node or of etcd, it would hear of nothing
// more, not even of the proposal's end.
void require_free_addresses(const ServiceList& wanted, const Membership& membership, const EtcdConfig& etcd) {
  absl::flat_hash_set<IpAddress> taken;
  const auto note = [&](const NodeInfo& node) {
    taken.insert({node.address.address, node.wan_address.address});
  };
  for (const SiteMembers& site : membership.sites) {
    std::ranges::for_each(*site.forwarders, note, &ForwarderRecord::node);
    std::ranges::for_each(*site.hosts, note, &HostRecord::node);
  }
  for (const std::string& url : etcd.endpoints) {
    if (const auto member = Endpoint::parse(url.substr(url.find("//") + 2))) taken.insert(member->address);
  }
  for (const IpAddress& address : addresses_of(wanted.services)) {
    if (is_loopback(address) || is_multicast_or_link_local(address))
      throw InputError(address.to_string() + " cannot be an anycast address");
    if (taken.contains(address))
      throw InputError(address.to_string() + " is the address of a node or of etcd");
  }
}

// A host that has read of a service's removal gives its backends no weight.
uint64_t numbers_in_use(Store& store, const Membership& membership) {
  uint64_t in_use = 0;
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) {
      for (const BackendRecord& backend : host.backends)
        in_use |= uint64_t{backend.weight > 0} << backend.service;
    }
  }
  const KeySpace& keys = store.keys();
  for (const etcd::Entry& claim :
       store.client().run(etcd::Txn().read_names_under(keys.claims()).large()).entries)
    in_use |= uint64_t{1} << keys.meaning_of(claim.key).claimed.service;
  return in_use;
}

// A removed service has no terms. Those of one that a release before 0.3.0 has recorded are empty.
struct Earlier {
  std::vector<Service> services;
  std::map<std::string, ServiceTerms> terms;
};

// Of the services whose UDP flows may get a shorter one, at once or when another service takes their ports.
Duration longest_lost_timeout(const Earlier& earlier, const std::vector<Service>& next) {
  Duration longest{};
  for (const auto& [name, terms] : earlier.terms) {
    const Duration timeout = udp_timeout_in(terms).value_or(kSpan);
    const auto was = std::ranges::find(earlier.services, name, &Service::name);
    const bool is_kept = was != earlier.services.end() && !was->addresses.empty() &&
                         std::ranges::any_of(next, [&](const Service& one) {
                           return covers(one, *was) && one.udp_timeout.value_or(kSpan) >= timeout;
                         });
    if (!is_kept) longest = std::max(longest, timeout);
  }
  return longest;
}

Earlier earlier_services(const FabricRecord& fabric, const etcd::Entry& record) {
  Earlier earlier{services_in_force(fabric, record)};
  for (const Service& service : earlier.services) {
    if (!service.addresses.empty()) earlier.terms[service.name] = terms_of(service);
  }
  for (size_t id = 0; id < fabric.services.size(); ++id)
    earlier.terms[fabric.services[id]] = id < fabric.terms.size() ? fabric.terms[id] : ServiceTerms{};
  return earlier;
}

AppliedServices compare(Earlier earlier, const ServiceList& wanted, const ServiceList& next) {
  AppliedServices result;
  for (const Service& service : wanted.services) {
    auto before = earlier.terms.extract(service.name);
    const bool is_new_name = before.empty();
    const Service& stored = next.services[find_named(next.services, service.name).value_or(0)];
    if (before.empty() && !stored.former_names.empty()) {
      before = earlier.terms.extract(stored.former_names.back());
      if (!before.empty()) result.renamed[before.key()] = service.name;
    }
    if (const std::string name = token_names_of(stored).back();
        is_new_name && name.starts_with(service.name + '@'))
      result.token_names[service.name] = name;
    if (before.empty()) result.added.push_back(service.name);
    if (!before.empty() && before.mapped() != terms_of(service)) result.changed.push_back(service.name);
  }
  for (const auto& [name, terms] : earlier.terms) result.removed.push_back(name);
  return result;
}

std::optional<size_t> number_in_force(const std::vector<Service>& services, const std::string& name) {
  for (size_t id = 0; id < services.size(); ++id) {
    if (services[id].name == name && !services[id].addresses.empty()) return id;
  }
  return std::nullopt;
}

// The number of the service in force that `name` continues.
std::optional<size_t> continued_by(const std::string& name, const std::vector<Service>& before,
                                   const Renames& renames) {
  if (const std::optional<size_t> same = number_in_force(before, name)) return same;
  const auto rename = std::ranges::find(renames, name, &Renames::value_type::second);
  return rename == renames.end() ? std::nullopt : number_in_force(before, rename->first);
}

// One that has been done already passes. A closed game's name is no new one, since hosts may still have its
// backends.
void require_sound(const Renames& renames, const ServiceList& wanted, const std::vector<Service>& before) {
  for (const auto& [from, to] : renames) {
    const auto require = [&](bool holds, std::string_view otherwise) {
      if (!holds) throw InputError(fmt::format("--rename {}={}: {}", from, to, otherwise));
    };
    const std::optional<size_t> old = find_named(before, from);
    require(old && (old == number_in_force(before, from) || old == number_in_force(before, to)),
            "the fabric has no service of the old name");
    require(find_named(wanted.services, to) && !find_named(wanted.services, from),
            "the file must have the new name, and not the old");
    require(find_named(before, to).value_or(*old) == *old &&
                std::ranges::count(renames, to, &Renames::value_type::second) == 1,
            "another service has, or had, the new name");
  }
}

bool has_undrained_backend(const Membership& membership, size_t service) {
  return std::ranges::any_of(membership.sites, [&](const SiteMembers& site) {
    return std::ranges::any_of(*site.hosts, [&](const HostRecord& host) {
      return std::ranges::any_of(host.backends, [&](const BackendRecord& backend) {
        return backend.service == service && !backend.draining && !backend.is_former;
      });
    });
  });
}

// A new name in a service's place may be that game's or another's. A wrong guess would close the game, or
// give its backends and tokens the other's players. The operator has said which by a rename, or by a drain.
void require_no_unclear_heir(const std::vector<Service>& before, const std::vector<Service>& after,
                             const Membership& membership) {
  for (size_t gone = 0; gone < before.size(); ++gone) {
    if (before[gone].addresses.empty() || !after[gone].addresses.empty()) continue;
    for (const Service& heir : after) {
      if (find_named(before, heir.name).value_or(gone) != gone || !covers(heir, before[gone]) ||
          std::ranges::count_if(before, std::bind_front(overlap, heir)) > 1 ||
          !has_undrained_backend(membership, gone))
        continue;
      throw Refused(
          fmt::format("refused: {1} would take the place of {0}. If it is the same game, add `--rename "
                      "{0}={1}`. If it is "
                      "another, drain the backends of {0} first",
                      before[gone].name, heir.name));
    }
  }
}

// Half of a rename would take another's ports, or close a game.
void require_whole_renames(const std::set<std::string>& names, const ServiceList& file,
                           const ServiceList& in_force) {
  for (const Service& listed : file.services) {
    for (const Service& old : in_force.services) {
      if (listed.name == old.name || !overlap(listed, old)) continue;
      const bool takes = names.contains(listed.name) && !names.contains(old.name);
      const bool closes =
          !names.contains(listed.name) && names.contains(old.name) && !find_named(file.services, old.name);
      if (takes || closes)
        throw InputError(fmt::format(
            "--only: the file's {:?} overlaps service {:?}; to rename a service or move its ports, name both",
            listed.name, old.name));
    }
  }
}

// The services in force, with those that are named taken from `file`, or removed if it lacks them.
ServiceList with_only(const std::set<std::string>& names, const ServiceList& file,
                      const ServiceRecord& record) {
  if (!record.is_applied())
    throw Refused("refused: --only needs the other services in etcd, so apply a file with all of them once");
  require_whole_renames(names, file, record.in_force);
  std::set<std::string> unknown = names;
  std::string text;
  for (const ServiceList* list : {&record.in_force, &file}) {
    for (size_t at = 0; at < list->services.size(); ++at) {
      if (list->tables[at].empty()) continue;
      const std::string& name = list->services[at].name;
      unknown.erase(name);
      if (names.contains(name) == (list == &file)) text += "[[service]]\n" + list->tables[at] + '\n';
    }
  }
  if (!unknown.empty())
    throw InputError(
        fmt::format("--only: neither the file nor the fabric has a service {:?}", *unknown.begin()));
  return read_service_file(text, "the services, with those of the others");
}

// One run of the command. Each write applies only if the record is still as this one has left it.
class Application {
 public:
  Application(const Config& config, ApplyOptions options)
      : config_(config), options_(std::move(options)), store_(config, kCommandsEtcdPatience) {
    store_.client().check_cluster();
  }

  AppliedServices run(const ServiceList& file) {
    const etcd::Outcome stored = read(etcd::Txn().read_under_each(keys_.members()).large());
    const std::shared_ptr<const Membership> membership = Mirror(config_, stored).snapshot();
    const FabricRecord fabric = decode_fabric(stored.find(keys_.fabric()));
    store_.set_sites(fabric.sites);
    record_ = decode_services(stored.find(keys_.services()), Proposal::kNames);
    const ServiceList wanted = options_.only.empty() ? file : with_only(options_.only, file, record_);
    require_free_addresses(wanted, *membership, config_.etcd);
    const Earlier earlier = earlier_services(fabric, stored.find(keys_.services()));
    const bool may_run_out = earlier.services.size() + wanted.services.size() > kMaxServices;
    require_sound(options_.renames, wanted, earlier.services);
    ServiceList next =
        numbered(wanted, earlier.services, may_run_out ? in_use(*membership, earlier) : 0, options_.renames);
    require_no_unclear_heir(earlier.services, next.services, *membership);
    record_.spent_token_names.insert(fabric.removed_services.begin(), fabric.removed_services.end());
    name_tokens(next.services, earlier.services, record_.spent_token_names);
    AppliedServices result = compare(earlier, wanted, next);

    if (next.services != record_.in_force.services) {
      const ServiceHarms harms(earlier.services, next.services);
      if (!options_.force) require_no_revival(earlier.services, next.services);
      spare_names_and_blocks(harms, next);
      result.may_end_connections = options_.is_dry_run && harms.may_reach_hosts();
      if (options_.is_dry_run) return result;
      propose(next, options_.force ? ProposalStep::kForcing : ProposalStep::kAsking);
      if (!options_.force && (!record_.is_applied() || harms.may_reach_hosts()))
        propose(next, ProposalStep::kClosing);
      Change change = Change::of_this_command();
      change.effect = result.summary();
      const etcd::Entry logged = change.entry(keys_);
      while (!put_into_force(fabric, earlier,
                             spare_names_and_blocks(harms, next).put(logged.key, logged.value))) {
      }
    } else if (options_.is_dry_run) {
      return result;
    } else if (!record_.proposed.services.empty()) {
      withdraw();
    }
    const std::optional<std::string> objection = await_answer();
    result.all_nodes_have_them = objection && objection->empty();
    result.version = record_.version;
    return result;
  }

 private:
  etcd::Outcome read(etcd::Txn txn) {
    etcd::Outcome outcome = store_.read_vetted(std::move(txn));
    const etcd::Entry fabric = outcome.find(keys_.fabric());
    if (!fabric.exists())
      throw Refused(fmt::format("no node has registered in etcd under {} yet", keys_.all()));
    check_fits(config_, decode_fabric(fabric));
    return outcome;
  }

  uint64_t in_use(const Membership& membership, const Earlier& earlier) {
    uint64_t numbers = numbers_in_use(store_, membership);
    for (size_t id = 0; id < earlier.services.size(); ++id)
      numbers |= uint64_t{earlier.terms.contains(earlier.services[id].name)} << id;
    return numbers;
  }

  // False if a condition of `txn` does not hold.
  bool write(etcd::Txn txn = {}) {
    const std::string key = keys_.services();
    randombytes_buf(&record_.nonce, sizeof record_.nonce);
    const std::string value = encode(record_);
    if (value.size() > kMostRecordBytes)
      throw Refused(
          fmt::format("refused: the services would take more than {} bytes in etcd", kMostRecordBytes));
    const etcd::Entry after =
        store_.client().run(txn.if_modified_at(key, record_.version).put(key, value).read(key)).find(key);
    if (after.modified == record_.version) return false;
    if (after.value != value) throw Refused("refused: another command is changing the services");
    record_.version = after.modified;
    return true;
  }

  // The nodes' objection, which is empty if all are ready. Nothing if they have not answered this version.
  std::optional<std::string> await_answer() {
    const std::string key = keys_.service_answer();
    for (const Time end = clock_now() + options_.patience;; std::this_thread::sleep_for(kBetweenLooks)) {
      const ServiceAnswer answer =
          decode_service_answer(store_.client().run(etcd::Txn().read(key)).find(key));
      if (answer.version == record_.version) return answer.objection;
      if (answer.version > record_.version || clock_now() > end) return std::nullopt;
    }
  }

  void propose(const ServiceList& next, ProposalStep step) {
    record_.proposed = next;
    record_.step = step;
    write();
    const std::string objection = await_answer().value_or(
        options_.force ? ""
                       : "some living node has not got ready for these services, perhaps for lack of etcd "
                         "(--force overrules this)");
    if (!objection.empty()) refuse(objection);
  }

  [[noreturn]] void refuse(const std::string& objection) {
    if (!options_.is_dry_run && !record_.proposed.services.empty()) withdraw();
    throw Refused("refused: " + objection);
  }

  void withdraw() {
    record_.proposed = {};
    write();
  }

  // It would look like a rename, but the closed game's backends would get the players.
  void require_no_revival(const std::vector<Service>& before, const std::vector<Service>& after) {
    for (size_t back = 0; back < before.size(); ++back) {
      for (size_t gone = 0; before[back].addresses.empty() && gone < before.size(); ++gone) {
        if (!before[gone].addresses.empty() && after[gone].addresses.empty() &&
            after[back].name == before[back].name && covers(after[back], before[gone]))
          refuse(
              fmt::format("{} is a closed game's name, whose backends would take the place of those of {} "
                          "(--force overrules this)",
                          after[back].name, before[gone].name));
      }
    }
  }

  // The hosts judge their connections and claims, and the command what is in etcd. Returns the condition that
  // no block has changed since.
  etcd::Txn spare_names_and_blocks(const ServiceHarms& harms, const ServiceList& next) {
    if (options_.force) return {};
    if (const std::optional<std::string> name = harms.to_names())
      refuse(
          fmt::format("{} is a former name of another service, whose backends and blocks may still use it "
                      "(--force overrules this)",
                      *name));
    const std::string fence = keys_.fence_of_blocks();
    const etcd::Outcome stored = read(etcd::Txn().read_under(keys_.blocks()).read(fence));
    Blocks blocks;
    for (const etcd::Entry& entry : stored.entries) {
      if (!entry.key.starts_with(keys_.blocks())) continue;
      // Their ends are only compared with each other.
      if (const BlockRecord block = decode_block(entry); !block.has_ended())
        blocks.push_back({block.network, block.service, block.until ? Time{*block.until} : Time::max()});
    }
    for (const Block& block : blocks) {
      if (const std::optional<ServiceId> heir = harms.to_block(block, blocks))
        refuse(
            fmt::format("{} is blocked from {}, and would reach its ports through {}; block it from every "
                        "service first (--force overrules this)",
                        block.network.to_string(), block.service, next.services[*heir].name));
    }
    return etcd::Txn().if_modified_at(fence, stored.find(fence).modified);
  }

  // False if a condition no longer holds. The first time, the fabric's record gives up the services of the
  // nodes' files in the same write.
  bool put_into_force(const FabricRecord& numbered_by, const Earlier& earlier, etcd::Txn txn) {
    if (!numbered_by.has_applied_services()) {
      const etcd::Entry entry = read({}).find(keys_.fabric());
      FabricRecord fabric = decode_fabric(entry);
      if (std::exchange(fabric.services, {}) != numbered_by.services ||
          std::exchange(fabric.terms, {}) != numbered_by.terms)
        refuse("the services of the nodes' files have changed meanwhile; run this again");
      txn.if_modified_at(entry.key, entry.modified).put(entry.key, encode(fabric));
    }
    const ServiceRecord proposing = record_;
    record_.in_force = std::exchange(record_.proposed, {});
    record_.former_udp_timeout =
        std::max(record_.former_udp_timeout, longest_lost_timeout(earlier, record_.in_force.services));
    if (write(txn)) return true;
    record_ = proposing;
    return false;
  }

  const Config& config_;
  const ApplyOptions options_;
  Store store_;
  const KeySpace& keys_ = store_.keys();
  ServiceRecord record_;
};

}  // namespace

std::string AppliedServices::summary() const {
  std::vector<std::string> parts;
  for (const auto& [verb, names] : {std::pair{"added", added}, {"changed", changed}, {"removed", removed}}) {
    if (!names.empty()) parts.push_back(fmt::format("{} {}", verb, fmt::join(names, ", ")));
  }
  for (const auto& [from, to] : renamed) parts.push_back(fmt::format("renamed {} to {}", from, to));
  return fmt::to_string(fmt::join(parts, "; "));
}

ServiceList read_service_file(std::string_view text, const std::string& name) {
  const TomlFile file(text, name);
  const TomlValue tables = file.root()["service"];
  ServiceList list{read_services(tables)};
  if (file.root()["node"].present() && file.root()["sites"].present()) {
    for (const auto& [key, value] : file.root().members()) {
      if (key != "service") value.skip();
    }
  }
  file.finish();
  for (const TomlValue& table : tables.list()) list.tables.push_back(table.table_text());
  if (encode(ServiceRecord{.in_force = list}).size() > kMostListBytes)
    throw InputError(fmt::format("{}: the services take more than {} bytes in etcd", name, kMostListBytes));
  return list;
}

ServiceList numbered(const ServiceList& wanted, const std::vector<Service>& before, uint64_t in_use,
                     const Renames& renames) {
  ServiceList next{.services = {}, .tables = std::vector<std::string>(before.size())};
  for (const Service& old : before) {
    in_use |= uint64_t{find_named(wanted.services, old.name) || renames.contains(old.name)}
              << next.services.size();
    next.services.push_back({.name = old.name, .former_names = old.former_names});
  }
  for (size_t at = 0; at < wanted.services.size(); ++at) {
    Service service = wanted.services[at];
    const size_t own =
        continued_by(service.name, before, renames)
            .value_or(std::ranges::find(before, service.name, &Service::name) - before.begin());
    size_t id = own < before.size() ? own : next.services.size();
    if (id == kMaxServices) id = static_cast<size_t>(std::countr_one(in_use));
    if (id == kMaxServices)
      throw Refused(fmt::format("refused: no number is free for {:?}; remove a service first, and its claims",
                                service.name));
    if (own < before.size()) {
      service.former_names = before[own].former_names;
      service.former_names.push_back(before[own].name);
    }
    in_use |= uint64_t{1} << id;
    next.services.resize(std::max(next.services.size(), id + 1));
    next.tables.resize(next.services.size());
    next.services[id] = std::move(service);
    next.tables[id] = wanted.tables[at];
  }
  for (Service& service : next.services) {
    std::erase_if(service.former_names,
                  [&](const std::string& name) { return find_named(wanted.services, name).has_value(); });
  }
  return next;
}

AppliedServices apply_services(const Config& config, const ServiceList& wanted, const ApplyOptions& options) {
  return Application(config, options).run(wanted);
}

ServiceRecord read_service_record(const Config& config) {
  const KeySpace keys(config);
  etcd::Client client(config.etcd, kCommandsEtcdPatience);
  client.check_cluster();
  const etcd::Outcome stored = client.run(etcd::Txn().read(keys.services()).read(keys.fabric()));
  if (const etcd::Entry fabric = stored.find(keys.fabric()); fabric.exists())
    check_fits(config, decode_fabric(fabric));
  return decode_services(stored.find(keys.services()), Proposal::kNames);
}

}  // namespace ff
