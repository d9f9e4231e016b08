// Messages have no length, so none may gain or lose a field unless the wire's version is raised.
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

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

// The file has the last release's wire version, and then its messages. Each release copies the one that this
// test leaves in the build's folder.
TEST(ReleasedMessages, KeepTheirLayoutUnlessTheVersionIsRaised) {
  std::string layouts = std::to_string(kWireVersion) + "\n";
  boost::mp11::mp_for_each<msg::All>([&](const auto& message) { layouts += layout_of(message) + "\n"; });
  std::ofstream("released_messages.txt") << layouts;

  std::stringstream released;
  released << std::ifstream(SOURCE_DIR "/tests/wire/released_messages.txt").rdbuf();
  EXPECT_TRUE(kWireVersion > std::stoi(released.str()) || layouts.starts_with(released.str())) << layouts;
}

}  // namespace
}  // namespace ff
