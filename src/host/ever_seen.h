// That something has been true once, for this process or one that it took over from. One thread may note it
// while another hands over.
#pragma once

#include <atomic>

#include "wire/archive.h"

namespace ff {

class EverSeen {
 public:
  void note(bool is_so) {
    if (is_so) seen_ = true;
  }
  explicit operator bool() const { return seen_; }

  void serialize(Archive& archive) { note(archive.count(seen_ ? 1 : 0) != 0); }

 private:
  std::atomic<bool> seen_ = false;
};

}  // namespace ff
