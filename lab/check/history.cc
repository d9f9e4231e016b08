#include "lab/check/history.h"

#include <absl/strings/str_replace.h>
#include <fmt/os.h>

#include <algorithm>

namespace ff::lab {
namespace {

std::string cell(Time time, Time zero) { return time == kNever ? "" : fmt::to_string((time - zero).count()); }

std::string cell(int number, bool is_known) { return is_known ? fmt::to_string(number) : ""; }

std::string cell(const std::string& text) {
  if (text.find_first_of(",\"\r\n") == std::string::npos) return text;
  return fmt::format("\"{}\"", absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

void write_clients(fmt::ostream file, const History& history, const Scenario& scenario, Time zero) {
  file.print(
      "conn,group,first_sent_us,established_us,ended_us,end,stream_errors,added_delay_us,first_site,"
      "last_site,excuse,violation\n");
  for (const History::Attempt& row : history.attempts) {
    const bool has_ended = row.ending != Ending::kOpen && row.ending != Ending::kHung;
    file.print("{},{},{},{},{},{},{},{},{},{},{},{}\n", row.conn, cell(scenario.traffic[row.group].name),
               cell(row.first_sent, zero), cell(row.established, zero),
               cell(has_ended ? row.ended : kNever, zero), name_of(row.ending), row.stream_errors,
               row.established == kNever ? "" : fmt::to_string(row.added_delay.count()),
               cell(row.first_site, row.first_site != kNoSite), cell(row.last_site, row.last_site != kNoSite),
               row.excuse ? name_of(*row.excuse) : "",
               row.violation ? name_of_violation(*row.violation) : "");
  }
  file.close();
}

void write_servers(fmt::ostream file, const History& history, const Record& record, Time zero) {
  file.print("conn,site,backend,incarnation,first_us,last_us,packets,doubled\n");
  for (auto visit = history.visits.begin(); visit != history.visits.end();) {
    const History::Visit& first = *visit;
    uint64_t packets = 0;
    uint64_t doubled = 0;
    for (; visit != history.visits.end() && visit->conn == first.conn && visit->server == first.server;
         ++visit) {
      packets += visit->packets;
      doubled += visit->is_doubled ? 1 : 0;
    }
    const Server& server = record.server(first.server);
    file.print("{},{},{},{},{},{},{},{}\n", first.conn, server.site, server.backend, server.incarnation,
               cell(first.at, zero), cell(std::prev(visit)->at, zero), packets, doubled);
  }
  file.close();
}

void write_events(fmt::ostream file, const Record& record, Time zero) {
  file.print("at_us,do,site,backend,for_us,forwarder,peer\n");
  for (const Happening& happening : record.happenings()) {
    const Event& event = happening.event;
    file.print("{},{},{},{},{},{},{}\n", cell(happening.at, zero), action_name(event.action),
               cell(event.site, event.site >= 0), cell(event.backend, event.backend >= 0),
               cell(happening.end, happening.at), cell(event.forwarder, event.forwarder >= 0),
               cell(event.peer, event.peer >= 0));
  }
  file.close();
}

void write_waits(fmt::ostream file, const History& history) {
  file.print("conn,figure,from_us,to_us,usual_us\n");
  for (const History::Wait& wait : history.waits) {
    file.print("{},{},{},{},{}\n", wait.conn, wait.figure, cell(wait.from, Time{}), cell(wait.to, Time{}),
               wait.usual.count());
  }
  file.close();
}

}  // namespace

void History::merge(const History& other) {
  attempts.insert(attempts.end(), other.attempts.begin(), other.attempts.end());
  visits.insert(visits.end(), other.visits.begin(), other.visits.end());
  waits.insert(waits.end(), other.waits.begin(), other.waits.end());
}

void History::write(const std::filesystem::path& directory, const Scenario& scenario, const Record& record,
                    Time zero) {
  std::ranges::sort(attempts, {}, &Attempt::conn);
  std::ranges::sort(visits, {}, [](const Visit& v) { return std::tuple(v.conn, v.server, v.at); });
  std::filesystem::create_directories(directory);
  write_clients(fmt::output_file((directory / "clients.csv").string()), *this, scenario, zero);
  write_servers(fmt::output_file((directory / "servers.csv").string()), *this, record, zero);
  write_events(fmt::output_file((directory / "events.csv").string()), record, zero);
  write_waits(fmt::output_file((directory / "waits.csv").string()), *this);
}

}  // namespace ff::lab
