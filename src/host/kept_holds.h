// What an agent's last process has left in its table.
#pragma once

#include "fabric/tables/hold.h"

namespace ff {

struct KeptHolds {
  std::span<Hold> records;
  bool name_no_server = false;  // They are of table format 1.
};

}  // namespace ff
