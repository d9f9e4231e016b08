// Where a host's clients come in, from which `networks learn` makes a map.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <span>

#include "membership/ids.h"

namespace ff {

struct Hold;

struct Entrances {
  struct Client {
    IpAddress address;
    SiteId site;
    bool is_tcp;
  };

  // Of the confirmed holds in one slice of the table, since packets wait meanwhile.
  static Entrances in(std::span<const Hold> records, size_t from);
  // It sums them by /24 and /48, the smallest networks that BGP routes apart.
  nlohmann::json to_json() const;

  std::vector<Client> clients;
  std::optional<size_t> next;
};

}  // namespace ff
