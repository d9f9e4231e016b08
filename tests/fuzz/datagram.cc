// The envelope: nothing opens without the key, and what was sealed opens only if no bit of it has changed.
#include "wire/datagram.h"

#include "fabric/replies/lent_exit.h"
#include "packet/parse.h"
#include "tests/fuzz/fuzz.h"

namespace ff::fuzzing {

void fuzz(Bytes input) {
  static Sealer sealer({ClusterKey{1}, ClusterKey{2}});
  require(std::holds_alternative<Unopened>(sealer.open(input)), "a datagram with a made-up tag is refused");
  if (ReplyHeader::begins(input)) {
    const ReplyHeader reply = ReplyHeader::read(input.data());
    const Packet packet = parse_packet(input.subspan(ReplyHeader::kBytes), Direction::kToClient);
    require(!ExitKeys{{1, 2}, {3, 4}}.accepts(reply, packet.flow, reply.pass + 1000),
            "an old tunnel is refused");
  }

  FuzzedDataProvider data(input.data(), input.size());
  const Header header{.channel = Channel{data.ConsumeIntegral<uint8_t>()},
                      .sequence = data.ConsumeIntegral<uint64_t>(),
                      .from = NodeId{data.ConsumeIntegral<uint32_t>()}};
  const auto bit = data.ConsumeIntegral<uint16_t>();
  const std::vector<uint8_t> rest = data.ConsumeRemainingBytes<uint8_t>();
  Writer writer;
  std::ranges::copy(rest, writer.extend(kFixedHeaderBytes + rest.size()) + kFixedHeaderBytes);
  const Bytes sealed = sealer.seal(writer, header);
  std::vector<uint8_t> datagram(sealed.begin(), sealed.end());

  const auto result = sealer.open(datagram);
  if (const auto* opened = std::get_if<Opened>(&result)) {
    require(opened->header.sequence == header.sequence && opened->header.from == header.from,
            "the header is as it was sealed");
    require(as_text(rest).ends_with(as_text(opened->body)), "the body is as it was sealed");
  } else {
    require(std::get<Unopened>(result) == Unopened::kMalformed, "a sealed datagram is authentic");
  }

  datagram[bit / 8 % datagram.size()] ^= 1U << (bit % 8);
  require(std::holds_alternative<Unopened>(sealer.open(datagram)), "a changed datagram is refused");
}

}  // namespace ff::fuzzing
