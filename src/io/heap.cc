#include "io/heap.h"

#include <malloc.h>

#include <algorithm>

#include "table/array.h"

namespace ff {
namespace {

constexpr Duration kBetweenLooks = 20s;
constexpr size_t kLeastGainBytes = size_t{1} << 20;

}  // namespace

void HeapTrimmer::tick(Time now) {
  if (now < due_) return;
  due_ = now + kBetweenLooks;
  if (ArraySource* source = ArraySource::of_process) source->tidy();
  const struct mallinfo2 heap = mallinfo2();
  least_free_bytes_ = std::min(least_free_bytes_, heap.fordblks);
  if (heap.fordblks - least_free_bytes_ < std::max(kLeastGainBytes, heap.uordblks / 2)) return;
  malloc_trim(0);
  least_free_bytes_ = mallinfo2().fordblks;
}

}  // namespace ff
