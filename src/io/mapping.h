// Mapped memory. A page costs nothing until it is first touched.
#pragma once

#include <memory>

#include "packet/bytes.h"

namespace ff {

class Mapping {
 public:
  static Mapping anonymous(size_t bytes);
  // Writes reach the file, even if the process is killed.
  static Mapping of_file(int fd, size_t bytes);
  // Writes never reach the file. A page shows the file's changes until it is first written.
  static Mapping copy_of_file(int fd, size_t bytes);

  // The file takes the place of so many bytes from `at` on, as in of_file().
  void cover(size_t at, int fd, size_t bytes) const;
  MutableBytes bytes() const { return {start_.get(), start_.get_deleter().bytes}; }

 private:
  struct Unmap {
    size_t bytes;
    void operator()(uint8_t* start) const;
  };

  Mapping(int fd, int flags, size_t bytes);

  std::unique_ptr<uint8_t, Unmap> start_;
};

}  // namespace ff
