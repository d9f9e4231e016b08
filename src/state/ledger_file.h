// The file that holds a forwarder's ledger. It is good for as long as every write to it is sure to be there:
// it outlives the process, and is blank again after a reboot, or if it is a copy. A watermark tells an older
// copy in the same file, so it is blank too if that has gone.
#pragma once

#include <memory>

#include "control/config/config.h"
#include "fabric/base/ports.h"
#include "io/inheritance.h"
#include "io/mapping.h"
#include "state/table_watermark.h"

namespace ff {

class LedgerFile final : public LedgerMemory {
 public:
  // Null, with a warning, if it cannot be had. A successor has its predecessor's and the lock, or else none,
  // since the registration names it. It throws if it cannot go on with it.
  static std::unique_ptr<LedgerFile> open(const Config& config, Inheritance& inheritance, bool is_successor);
  LedgerFile(const Config& config, Descriptor locked, bool is_successor);

  uint64_t id() const override { return id_; }
  uint8_t* start() const override;
  uint8_t* bookmark() const override;
  // The next process must register.
  void drop_bookmark();
  bool reserve(size_t bytes) override;
  void on_written() override;
  void on_damaged() override;

 private:
  Time& written_at() const;
  bool convert(int format, uint32_t shards);
  Time marked_at() const;
  bool is_latest();
  bool grow(size_t size);

  Descriptor file_;
  Mapping mapping_;
  TableWatermark watermark_;
  Time opened_with_{};
  bool is_outdated_ = false;
  bool is_damaged_ = false;
  uint64_t id_ = 0;
  size_t size_ = 0;
  Time is_full_until_{};
};

}  // namespace ff
