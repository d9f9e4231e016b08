#include "control/services/record.h"

#include "control/services/token_names.h"
#include "fabric/base/timing.h"

namespace ff {
namespace {

using nlohmann::json;

json rows_of(const ServiceList& list) {
  json rows = json::array();
  for (size_t id = 0; id < list.services.size(); ++id) {
    const Service& service = list.services[id];
    rows.push_back({{"name", service.name}, {"table", list.tables[id]}});
    if (!service.former_names.empty()) rows.back()["former_names"] = service.former_names;
    if (!service.token_names.empty()) rows.back()["token_names"] = service.token_names;
  }
  return rows;
}

// A key that this program does not know is passed over, so that a newer one can add it.
ServiceList read_service_list(const json& rows, bool reads_tables = true) {
  stored::require(rows.is_array() && rows.size() <= kMaxServices, "no list of services");
  ServiceList list;
  std::set<std::string> names;
  for (const json& row : rows) {
    Service& service = list.services.emplace_back(Service{.name = row.at("name")});
    const std::string& table = list.tables.emplace_back(row.at("table"));
    stored::require(is_plain_name(service.name), "a bad name");
    if (!table.empty() && reads_tables) {
      const TomlFile file(table, service.name);
      service = read_service(file.root(), names);
      file.stop_on_mistakes();
    }
    service.former_names = row.value("former_names", std::vector<std::string>());
    stored::require(std::ranges::all_of(service.former_names, is_plain_name), "a bad name");
    service.token_names = row.value("token_names", std::vector<std::string>());
    stored::require(std::ranges::all_of(service.token_names, is_token_name), "a bad name");
  }
  return list;
}

}  // namespace

std::string encode(const ServiceRecord& record) {
  return stored::versioned({{"in_force", rows_of(record.in_force)},
                            {"proposed", rows_of(record.proposed)},
                            {"step", record.step},
                            {"former_udp_timeout_ms", record.former_udp_timeout / 1ms},
                            {"nonce", record.nonce},
                            {"spent_token_names", record.spent_token_names}})
      .dump();
}

ServiceRecord decode_services(const etcd::Entry& entry, Proposal proposal) {
  if (!entry.exists()) return {};
  return stored::decode(entry, [&](const json& value) {
    const uint32_t step = stored::read_bounded(value.at("step"), fmt::underlying(ProposalStep::kForcing));
    return ServiceRecord{entry.modified,
                         read_service_list(value.at("in_force")),
                         read_service_list(value.at("proposed"), proposal == Proposal::kWhole),
                         static_cast<ProposalStep>(step),
                         stored::read_bounded(value.at("former_udp_timeout_ms"), kSpan / 1ms) * 1ms,
                         value.at("nonce"),
                         value.value("spent_token_names", std::set<std::string>())};
  });
}

std::vector<Service> services_in_force(const FabricRecord& fabric, const etcd::Entry& record) {
  if (fabric.has_applied_services()) return decode_services(record, Proposal::kNames).in_force.services;
  std::vector<Service> services;
  for (const std::string& name : fabric.services) {
    const size_t id = services.size();
    services.push_back(reach_in(id < fabric.terms.size() ? fabric.terms[id] : ServiceTerms{}));
    services.back().name = name;
  }
  return services;
}

std::string encode(const ServiceAnswer& answer) {
  return stored::versioned({{"version", answer.version}, {"objection", answer.objection}})
      .dump(-1, ' ', false, json::error_handler_t::replace);
}

ServiceAnswer decode_service_answer(const etcd::Entry& entry) {
  if (!entry.exists()) return {};
  return stored::decode(
      entry, [](const json& value) { return ServiceAnswer{value.at("version"), value.at("objection")}; });
}

void write_answer(Store& store, const ServiceAnswer& answer) {
  const std::string key = store.keys().service_answer();
  store.edit(store.client().run(etcd::Txn().read(key).without_quorum()).find(key),
             [&](const etcd::Entry& entry) {
               return decode_service_answer(entry).version < answer.version ? encode(answer) : entry.value;
             });
}

}  // namespace ff
