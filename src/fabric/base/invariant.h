// A node's own invariants. One that fails stops the process, which costs time and never a right answer.
// Nothing that came from the network may be checked this way.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <source_location>

namespace ff {

inline void invariant(bool holds, const char* what,
                      const std::source_location where = std::source_location::current()) {
  if (holds) [[likely]]
    return;
  std::fprintf(stderr, "%s:%u: broken invariant: %s\n", where.file_name(), where.line(), what);
  std::abort();
}

}  // namespace ff
