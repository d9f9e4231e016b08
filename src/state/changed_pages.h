// A table that is written to its file by hand needs a list of what has changed, and one that the engine kept
// could miss a write. So the pages are read-only, and the first write to each is noted in its fault.
#pragma once

#include <vector>

#include "packet/bytes.h"

namespace ff {

class ChangedPages {
 public:
  // `memory` is a mapping that only the calling thread writes to, and no system call.
  explicit ChangedPages(MutableBytes memory);
  ~ChangedPages();
  ChangedPages(const ChangedPages&) = delete;
  ChangedPages& operator=(const ChangedPages&) = delete;

  bool empty() const { return pages_.empty(); }
  // The runs of pages that have been written since the last call, in order.
  std::vector<MutableBytes> take();
  void note(MutableBytes part);

 private:
  static void on_fault(const uint8_t* address);
  void note_page(size_t page);

  const MutableBytes memory_;
  const size_t page_bytes_;
  std::vector<size_t> pages_;  // It has room for all, since a signal's handler cannot allocate.
  std::vector<bool> is_noted_;
};

}  // namespace ff
