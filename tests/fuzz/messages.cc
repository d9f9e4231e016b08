// A datagram's body: the messages that can be read from it survive being written and read again.
#include "fabric/messages.h"

#include "tests/fuzz/fuzz.h"

namespace ff::fuzzing {
namespace {

auto into(Writer& writer) {
  return [&writer](const auto& message) { msg::write(writer, message); };
}

}  // namespace

void fuzz(Bytes input) {
  Writer once;
  msg::read_all(input, into(once));
  require(once.size() <= input.size(), "the writer's form is the shortest");

  Writer twice;
  require(msg::read_all(once.bytes(), into(twice)), "what was written can be read");
  require(std::ranges::equal(once.bytes(), twice.bytes()), "a round trip changes nothing");
}

}  // namespace ff::fuzzing
