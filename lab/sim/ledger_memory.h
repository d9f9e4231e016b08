// A forwarder's ledger, which its machine keeps through a crash.
#pragma once

#include <cstdlib>
#include <memory>

#include "fabric/base/ports.h"

namespace ff::lab::sim {

class PlainLedgerMemory final : public LedgerMemory {
 public:
  explicit PlainLedgerMemory(uint64_t id, size_t bytes = size_t{1} << 26)
      : id_(id), size_(bytes), bytes_(static_cast<uint8_t*>(std::calloc(bytes, 1)), &std::free) {}

  uint64_t id() const override { return id_; }
  uint8_t* start() const override { return bytes_.get(); }
  uint8_t* bookmark() const override { return bookmark_.get(); }
  bool reserve(size_t bytes) override { return bytes_ != nullptr && bytes <= size_; }

 private:
  uint64_t id_;
  size_t size_;
  std::unique_ptr<uint8_t, decltype(&std::free)> bytes_;  // A page costs nothing until it is touched.
  decltype(bytes_) bookmark_{static_cast<uint8_t*>(std::calloc(kBookmarkBytes, 1)), &std::free};
};

}  // namespace ff::lab::sim
