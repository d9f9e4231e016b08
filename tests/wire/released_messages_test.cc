// Every release of this wire version reads these kinds with no length, so none may gain or lose a field.
#include <gtest/gtest.h>

#include <fstream>

#include "fabric/messages.h"

namespace ff {
namespace {

template <typename T>
std::string layout_of(const T& value) {
  if constexpr (requires { typename T::value_type; }) {
    return std::string("[").append(layout_of(typename T::value_type{})) + "]";
  } else if constexpr (std::is_aggregate_v<T>) {
    std::string fields = "(";
    boost::pfr::for_each_field(value, [&](const auto& field) { fields += layout_of(field) + ","; });
    return fields + ")";
  } else {
    return std::to_string(sizeof value);
  }
}

// The file was made from 0.5.0's messages.
TEST(ReleasedMessages, KeepTheirLayout) {
  std::ifstream released(SOURCE_DIR "/tests/wire/released_messages.txt");
  boost::mp11::mp_for_each<boost::mp11::mp_take_c<msg::All, msg::kKindsKnownToAll>>([&](const auto& message) {
    std::string line;
    std::getline(released, line);
    EXPECT_EQ(layout_of(message), line) << typeid(message).name();
  });
}

}  // namespace
}  // namespace ff
