// A link's datagram: the frames that are read from it, written again, are the same bytes.
#include "io/frames.h"

#include "tests/fuzz/fuzz.h"

namespace ff::fuzzing {

void fuzz(Bytes input) {
  std::vector<uint8_t> again;
  const bool whole =
      for_each_frame(input, [&](uint16_t channel, Bytes packet) { append_frame(again, channel, packet); });
  require(as_text(input).starts_with(as_text(again)), "the frames are the start of the datagram");
  const Bytes rest = input.subspan(again.size());
  const Bytes padded = rest.first(rest.size() < kFrameHeaderBytes ? rest.size() : sizeof(uint16_t));
  require(whole == std::ranges::all_of(padded, [](uint8_t byte) { return byte == 0; }),
          "leftover bytes are reported, unless they begin as padding does");
}

}  // namespace ff::fuzzing
