// Every value in etcd names its format, and any may be damaged. These are the parts that the writers and
// readers of all records share.
#pragma once

#include <fmt/format.h>

#include "control/etcd/gateway.h"
#include "control/registry/refusals.h"

namespace ff {

constexpr int kEtcdFormat = 1;

// Stored with a value, it tells the revision of that write.
struct Stamp {
  uint64_t number = 0;   // The revision itself, if not 0.
  uint64_t skipped = 0;  // Otherwise it is etcd's, less this.
};

// Throws Refused past the limit.
Revision as_revision(uint64_t number);

namespace stored {

using nlohmann::json;

json versioned(json value, Stamp stamp = {});

// These are for a reader that decode() calls, and throw if the value is damaged.
void require(bool holds, const char* problem);
void require_whole_numbers(const json& value);
// The revision of the write, by its stamp.
Revision read_number(const json& value, const etcd::Entry& entry);
Endpoint read_endpoint(const json& value);
uint32_t read_bounded(const json& value, uint64_t highest);

// Values are JSON, which etcdctl can show, except seatings: they are large and go to every node.
template <typename Reader>
auto decode(const etcd::Entry& entry, Reader read, int last_format = kEtcdFormat) {
  try {
    const json value = entry.value.starts_with('{') ? json::parse(entry.value) : json::from_cbor(entry.value);
    if (value.at("format") < kEtcdFormat || value["format"] > last_format) {
      throw Refused(fmt::format("{} has format {}, and this flowfabric knows only formats up to {}",
                                entry.key, value["format"].dump(), last_format));
    }
    require_whole_numbers(value);
    return read(value);
  } catch (const Refused&) {
    throw;
  } catch (const std::exception& error) {
    throw Refused(fmt::format("{} is damaged: {}", entry.key, error.what()));
  }
}

// The same value, to be written at another revision and keep the number of this one.
std::string with_own_number(const etcd::Entry& entry);

}  // namespace stored
}  // namespace ff
