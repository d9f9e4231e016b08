// Another program may remove our routes, so they are checked several times a second. To ask the kernel about
// thousands each time would take a core. Whatever removes one seldom spares the others, so a few are checked
// in turn, and all only when one of those was missing.
#pragma once

#include <algorithm>
#include <span>

#include "packet/address.h"

namespace ff {

class SpotChecks {
 public:
  // `mend` returns whether it had anything to do.
  template <typename Mend>
  void run(std::span<const IpAddress> addresses, Mend mend) {
    constexpr size_t kAtOnce = 8;
    bool has_mended = false;
    for (size_t step = 0; step < std::min(kAtOnce, addresses.size()); ++step) {
      next_ = (next_ + kStride) % addresses.size();
      has_mended |= mend(addresses[next_]);
    }
    if (has_mended) std::ranges::for_each(addresses, mend);
  }

 private:
  // A prime above any list's length. So each address has its turn, and neighbouring turns are far apart.
  static constexpr size_t kStride = 2'654'435'761;

  size_t next_ = 0;
};

}  // namespace ff
