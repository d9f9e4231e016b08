// `service apply` keeps a fabric's services in etcd. Registrations, claims and heartbeats name a service by
// its number, so each keeps its place in the list, and a removed one leaves its name there. A service is
// stored as the TOML of its table, and so takes any key that a node's file does.
#pragma once

#include "control/registry/store.h"

namespace ff {

// By number.
struct ServiceList {
  std::vector<Service> services;
  std::vector<std::string> tables;  // Empty for a removed service.
};

struct ServiceRecord {
  EtcdRevision version = EtcdRevision::kNone;  // Of the write, if this was read from etcd.
  ServiceList in_force{};                      // Empty while the services are those of the nodes' files.
  ServiceList proposed{};
  ProposalStep step = ProposalStep::kAsking;
  Duration former_udp_timeout{};
  uint64_t nonce = 0;  // Lets a command recognise its own write when the answer was lost.
  std::set<std::string> spent_token_names{};  // See name_tokens.

  bool is_applied() const { return !in_force.services.empty(); }
};

// What the nodes say to a version of the record. The first to speak does so for all.
struct ServiceAnswer {
  EtcdRevision version = EtcdRevision::kNone;
  std::string objection{};  // Empty if every living node is ready.
};

// A command reads only a proposal's names, so that one which it cannot read does not stand in its way.
enum class Proposal : uint8_t { kWhole, kNames };

std::string encode(const ServiceRecord& record);
std::string encode(const ServiceAnswer& answer);
// These take an absent entry too, and throw Refused for an unknown format or a damaged value.
ServiceRecord decode_services(const etcd::Entry& entry, Proposal proposal = Proposal::kWhole);
ServiceAnswer decode_service_answer(const etcd::Entry& entry);

// By number. Those of the nodes' files have only their names, addresses, protocols and ports.
std::vector<Service> services_in_force(const FabricRecord& fabric, const etcd::Entry& record);

// Unless that version, or a later one, has its answer.
void write_answer(Store& store, const ServiceAnswer& answer);

}  // namespace ff
