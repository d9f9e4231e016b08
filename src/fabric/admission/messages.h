// In a flood or an overload, a new connection may have to wait, or prove its address.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct NoPlace {  // Answers an Admit: the table has room only for those that are repeated.
  uint64_t id;
  bool has_spare;    // Enough of that is left for a SYN that cannot wait for its repeat.
  bool needs_proof;  // None is: the table has room only for those that are proven.
};
struct Confirmed {  // The client has replied to its server: see fabric/tables/unconfirmed_shares.h.
  Flow flow;
};
struct Owed {  // A SYN's answer is due: see fabric/admission/backstop.h.
  Flow flow;
  uint32_t isn;
  uint16_t within_ms;
  bool settled;  // It has been given after all.
};
struct Proof {       // A challenge has been answered: see fabric/admission/address_proofs.h.
  uint64_t subject;  // The hash of an address, or of an ISN and its network.
  bool is_question;  // To the subject's local home, which answers only if it has the proof.
};
struct GetNetworks {  // From a forwarder that feels a flood to one of each site.
  bool is_new;        // It has started lately.
};
struct Networks {  // Some of those that its real clients come from: see fabric/admission/flood_sieve.h.
  uint16_t at;     // In bytes. Those of UDP follow those of TCP.
  Bytes bits;
};
struct Ping {  // Times the flow-table channel.
  uint64_t sent;
};
struct Pong {
  uint64_t sent;
};

}  // namespace ff::msg
