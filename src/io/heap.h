// Gives freed memory back to the system. By itself glibc returns only the heap's top, so a process would stay
// as large as its tables ever were.
#pragma once

#include <cstddef>

#include "packet/time.h"

namespace ff {

class HeapTrimmer {
 public:
  // Cheap to call often. A trim can take milliseconds, so it waits until much has been freed.
  void tick(Time now);

 private:
  Time due_{};
  size_t least_free_bytes_ = 0;  // Since the last trim: these pages have been returned already.
};

}  // namespace ff
