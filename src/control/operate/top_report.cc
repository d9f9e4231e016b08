#include "control/operate/top_report.h"

#include <cmath>

#include "control/operate/reports.h"

namespace ff {
namespace {

using nlohmann::json;

constexpr size_t kBusiestShown = 5;  // By each measure.

// Rows of figures, by their names.
class Sums {
 public:
  explicit Sums(std::vector<std::string> columns) : columns_(std::move(columns)) {}

  void add(const std::string& row, const std::string& column, double amount) { rows_[row][column] += amount; }
  json row(const std::string& name) {
    json cells{{"name", name}};
    // A few resets in a long interval must not show as none.
    for (const std::string& column : columns_) {
      const double sum = rows_[name][column];
      cells[column] = sum > 0 ? std::max(std::llround(sum), 1LL) : 0;
    }
    return cells;
  }
  std::vector<json> ranked_by(const std::string& column, size_t most = SIZE_MAX) {
    std::vector<json> all;
    all.reserve(rows_.size());
    for (const auto& [name, unused] : rows_) all.push_back(row(name));
    std::ranges::stable_sort(all, std::greater(),
                             [&](const json& one) { return one[column].get<int64_t>(); });
    all.resize(std::min(all.size(), most));
    return all;
  }

 private:
  std::vector<std::string> columns_;
  std::map<std::string, std::map<std::string, double>> rows_;
};

// One node's two statuses.
struct NodeInterval {
  double rate(const std::string& path) const {
    const json::json_pointer counter(path);
    const double seconds = (now.value("clock_us", 0.0) - before.value("clock_us", 0.0)) / 1e6;
    if (seconds <= 0) return 0;
    const double first = before.value(counter, 0.0);
    const double last = now.value(counter, 0.0);
    return (last >= first ? last - first : last) / seconds;  // An agent keeps its id through a restart.
  }

  const json& before;
  const json& now;
};

std::map<NodeId, const json*> statuses_in(const Survey& survey) {
  std::map<NodeId, const json*> statuses;
  const auto add = [&](const json& status) {
    if (!status.is_null()) statuses[status["self"]["id"].get<NodeId>()] = &status;
  };
  add(survey.view);
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) add(forwarder.status);
    for (const SurveyedHost& host : site.hosts) add(host.status);
  }
  return statuses;
}

struct FabricSums {
  void add(const NodeInterval& node) {
    const std::string name = node.now["name"];
    const std::string site = name.substr(0, name.find('/'));
    sites.add(site, "packets_in_per_s", node.rate("/counters/player_packets"));
    sites.add(site, "connections", node.now.value("holds", 0.0));
    sites.add(site, "opened_per_s", node.rate("/counters/opened_connections"));
    for (auto& [family, sums] : causes) {
      for (const auto& [cause, count] : node.now["counters"][family].items()) {
        if (const double rate = node.rate(fmt::format("/counters/{}/{}", family, cause)); rate > 0)
          sums.add(cause, "per_s", rate);
      }
    }
    if (node.now.contains("traffic")) add_services(node);
  }

  void add_services(const NodeInterval& host) {
    for (const json& backend : host.now["backends"])
      services.add(backend["service"], "connections", backend["holds"]);
    for (const auto& entry : host.now["traffic"].items()) {
      const auto add_rate = [&](const char* column, const char* counter) {
        services.add(entry.key(), column, host.rate(fmt::format("/traffic/{}/{}", entry.key(), counter)));
      };
      add_rate("packets_in_per_s", "delivered_packets");
      add_rate("bytes_in_per_s", "delivered_bytes");
      add_rate("packets_out_per_s", "reply_packets");
      add_rate("bytes_out_per_s", "reply_bytes");
    }
  }

  Sums sites{{"packets_in_per_s", "connections", "opened_per_s"}};
  Sums services{
      {"connections", "packets_in_per_s", "bytes_in_per_s", "packets_out_per_s", "bytes_out_per_s"}};
  std::map<std::string, Sums> causes{{"reset_connections", Sums({"per_s"})},
                                     {"refused_connections", Sums({"per_s"})},
                                     {"dropped_packets", Sums({"per_s"})}};
};

std::vector<json> busiest_of_all(const std::vector<json>& answers, const char* kind) {
  Sums sums(std::vector<std::string>{"connections", "packets_per_s"});
  for (const json& answer : answers) {
    if (!answer.contains(kind)) continue;
    for (const auto& [name, figures] : answer[kind].items()) {
      for (const auto& [column, amount] : figures.items()) sums.add(name, column, amount);
    }
  }
  std::vector<json> rows;
  for (const char* measure : {"packets_per_s", "connections"}) {
    for (const json& row : sums.ranked_by(measure, kBusiestShown)) {
      if (row[measure] > 0 && std::ranges::count(rows, row) == 0) rows.push_back(row);
    }
  }
  return rows;
}

}  // namespace

json top_report(const Survey& before, const Survey& now, const std::vector<json>& busiest) {
  const std::map<NodeId, const json*> earlier = statuses_in(before);
  const std::map<NodeId, const json*> heard = statuses_in(now);
  FabricSums sums;
  for (const auto& [id, status] : heard)
    sums.add({earlier.contains(id) ? *earlier.at(id) : *status, *status});

  json report = fabric_report(now);
  for (json& site : report["sites"]) site.update(sums.sites.row(site["name"]));
  for (auto& [family, causes] : sums.causes) report[family] = causes.ranked_by("per_s");
  size_t nodes = 0;
  for (const SurveyedSite& site : now.sites) nodes += site.forwarders.size() + site.hosts.size();
  report.update({{"nodes", nodes},
                 {"nodes_heard", heard.size()},
                 {"services", sums.services.ranked_by("packets_in_per_s")},
                 {"addresses", busiest_of_all(busiest, "addresses")},
                 {"ports", busiest_of_all(busiest, "ports")}});
  return report;
}

}  // namespace ff
