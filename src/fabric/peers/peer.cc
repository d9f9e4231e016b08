#include "fabric/peers/peer.h"

namespace ff {

void Peer::serialize(Archive& archive) {
  archive(departed, excepted, contact, filtered, closed, deaf, weightless, echoes, relieved, deaf_until,
          verdict, reviewed, fell_with_site, has_stalled, troubled_since, doubted_since, heard_at,
          heard_directly_at, asked_at, stamped_at, stamp_heard_at, stamp);
  for (Link& link : links) {
    archive(link.sent);
    if (archive.count(link.received ? 1 : 0) == 0) continue;
    if (!link.received) link.received = std::make_unique<ReplayWindow>();
    archive(*link.received);
  }
}

}  // namespace ff
