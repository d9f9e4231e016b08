#include "control/registry/stored_value.h"

namespace ff {

Revision as_revision(uint64_t number) {
  if (number >= UINT32_MAX) throw Refused(fmt::format("revision {} is past the limit of 2^32 - 2", number));
  return Revision{static_cast<uint32_t>(number)};
}

namespace stored {

void require(bool holds, const char* problem) {
  if (!holds) throw std::invalid_argument(problem);
}

json versioned(json value, Stamp stamp) {
  value.emplace("format", kEtcdFormat);
  if (stamp.number != 0) value["number"] = stamp.number;
  if (stamp.skipped != 0) value["skipped"] = stamp.skipped;
  return value;
}

Revision read_number(const json& value, const etcd::Entry& entry) {
  return as_revision(
      value.value("number", etcd::number_of(entry.modified) - value.value("skipped", uint64_t{0})));
}

std::string with_own_number(const etcd::Entry& entry) {
  return decode(entry, [&](json value) {
    const Revision number = read_number(value, entry);
    value["number"] = number;
    if (entry.value.starts_with('{')) return value.dump();
    std::string bytes;
    json::to_cbor(value, bytes);
    return bytes;
  });
}

// The library would convert such a number to any integer type, whether or not it fits.
void require_whole_numbers(const json& value) {
  for (std::vector<const json*> left{&value}; !left.empty();) {
    const json& next = *left.back();
    left.pop_back();
    require(!next.is_number_float(), "a number that is not whole, or too large");
    if (!next.is_structured()) continue;
    for (const json& member : next) left.push_back(&member);
  }
}

Endpoint read_endpoint(const json& value) {
  const std::optional<Endpoint> endpoint = Endpoint::parse(value.get_ref<const std::string&>());
  if (!endpoint) throw std::invalid_argument("a bad address");
  return *endpoint;
}

uint32_t read_bounded(const json& value, uint64_t highest) {
  require(value.is_number_unsigned() && value <= highest, "a number out of range");
  return value;
}

}  // namespace stored
}  // namespace ff
