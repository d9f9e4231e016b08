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
struct Proven {  // Its client's address has answered a challenge: see fabric/admission/address_proofs.h.
  Flow flow;
};
struct IsProven {  // To that address's local home, which answers only if so.
  Flow flow;
};
struct Resent {  // A SYN with this ISN, from this client's network, has answered a challenge. Or has one?
  Flow flow;
  uint32_t isn;
  bool is_question;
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
