// Values as they lie in memory, for datagrams between machines that run the same build.
#pragma once

#include <cstring>
#include <vector>

#include "packet/address.h"

namespace ff::lab {

template <typename T>
  requires std::is_trivially_copyable_v<T>
void append(std::vector<uint8_t>& bytes, const T& value) {
  bytes.resize(bytes.size() + sizeof(value));
  std::memcpy(&bytes[bytes.size() - sizeof(value)], &value, sizeof(value));
}

// False if too few bytes are left.
template <typename T>
  requires std::is_trivially_copyable_v<T>
bool take(Bytes& bytes, T& value) {
  if (bytes.size() < sizeof(value)) return false;
  std::memcpy(&value, bytes.data(), sizeof(value));
  bytes = bytes.subspan(sizeof(value));
  return true;
}

}  // namespace ff::lab
