#include "io/mapping.h"

#include <sys/mman.h>

#include "io/descriptor.h"

namespace ff {

Mapping::Mapping(int fd, int flags, size_t bytes) : start_(nullptr, Unmap{bytes}) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, fd, 0);
  checked(start == MAP_FAILED ? -1 : 0, "cannot map memory");
  start_.reset(static_cast<uint8_t*>(start));
}

Mapping Mapping::anonymous(size_t bytes) {
  Mapping mapping(-1, MAP_PRIVATE | MAP_ANONYMOUS, bytes);
  // With huge pages, one small datagram would make megabytes resident.
  madvise(mapping.start_.get(), bytes, MADV_NOHUGEPAGE);
  return mapping;
}

Mapping Mapping::of_file(int fd, size_t bytes) { return {fd, MAP_SHARED, bytes}; }

Mapping Mapping::copy_of_file(int fd, size_t bytes) { return {fd, MAP_PRIVATE, bytes}; }

void Mapping::cover(size_t at, int fd, size_t bytes) const {
  const void* start = mmap(start_.get() + at, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, fd, 0);
  checked(start != MAP_FAILED ? 0 : -1, "cannot map memory");
}

void Mapping::Unmap::operator()(uint8_t* start) const { munmap(start, bytes); }

}  // namespace ff
