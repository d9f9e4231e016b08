// What was seen, row by row, so that another program can judge it.
#pragma once

#include <filesystem>

#include "lab/check/figures.h"
#include "lab/check/record.h"

namespace ff::lab {

struct History {
  struct Attempt {
    ConnId conn = kNoConn;
    uint16_t group = 0;
    uint8_t first_site = kNoSite;
    uint8_t last_site = kNoSite;
    Ending ending = Ending::kNotYet;
    uint32_t stream_errors = 0;
    Time first_sent;
    Time established;
    Time ended;
    Duration added_delay{};
    std::optional<Reason> excuse;
    std::optional<Count> violation;
  };
  // Several may name the same pair.
  struct Visit {
    ConnId conn = kNoConn;
    ServerId server = kNoServer;
    uint32_t packets = 0;
    Time at;
    bool is_doubled = false;
  };

  // When a connection waited for what a figure of the report counts or measures.
  struct Wait {
    Time from;
    Time to;
    Duration usual{};  // The part that its way takes anyway.
    ConnId conn = kNoConn;
    std::string figure;
  };

  std::vector<Attempt> attempts;
  std::vector<Visit> visits;
  std::vector<Wait> waits;

  void merge(const History& other);
  // Writes clients.csv, servers.csv and events.csv, with times counted from `zero`, and waits.csv, with the
  // clock's own readings. Throws if it cannot.
  void write(const std::filesystem::path& directory, const Scenario& scenario, const Record& record,
             Time zero);
};

}  // namespace ff::lab
