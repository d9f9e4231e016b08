// A TCP connection that is cut off from its living server, and keeps sending, must be reset in time. So must
// a UDP flow if most sites have lost its host.
#pragma once

#include "lab/check/record.h"

namespace ff::lab {

// For each packet of the client, with its ACK number if it has no IPv4 id that counts up.
void note_path(Story& story, Path path, const Record& record, Time now,
               std::optional<uint32_t> unmarked_ack = std::nullopt);

struct Overstay {
  Time since;  // When its 2 s began.
  std::string_view known_issue;
};

// None, unless it was still waiting when its reset was due.
std::optional<Overstay> overstay_of(const Story& story, const Record& record);

}  // namespace ff::lab
