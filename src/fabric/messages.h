// All of the fabric's messages: their numbers, who reads each, and how it travels.
#pragma once

#include "fabric/admission/messages.h"
#include "fabric/cluster/messages.h"
#include "fabric/connection/messages.h"
#include "fabric/lookup/messages.h"
#include "fabric/offload/messages.h"
#include "fabric/placement/messages.h"
#include "fabric/recovery/messages.h"
#include "fabric/replies/messages.h"
#include "fabric/reset/messages.h"
#include "fabric/transport/messages.h"
#include "wire/framing.h"

namespace ff::msg {

using boost::mp11::mp_list;
// A message's place here is its number on the wire, so new ones go at the end.
using All =
    mp_list<Data, Admit, Rejected, Query, Mine, Absent, NotMine, Fragment, Who, Introduce, Offer, Moved, Open,
            Chosen, Refused, Propose, Grant, Deny, Routed, Release, Read, Votes, Config, Copy, Page, Behind,
            Stamp, Proposed, Vouch, Found, Ping, Pong, Returned, Closed, Brief, Beat, Report, Echo, View,
            Relay, Owed, SoleCopy, Verified, Passed, Relayed, Finished, Confirmed, Deposit, DepositKept,
            NoPlace, Admitted, Place, Placed, Resident, Witness, Witnessed, PortsUsed, PortsHeard, Changes,
            ChangesRead, Kept, NoWayBack, GetRoster, Roster, Enrol, Enrolled, Bequest, Heir, Arrivals, Yield,
            Yielded, Told, Proof, GetWaits, Waits, NamedData, ForPlayer, Probe, Claimed, ProbeHeard, Departed,
            Way, Lost, Finding, GetPass, Pass, Reply, GetNetworks, Networks, LastHold, Settle, Settled,
            Reused, HalfOpen, Outdated, Present, LastClaim, Plea, Reprieve, Parcel, Receipt, GetSilentHosts,
            SilentHost, Record, Recorded, GetStep, Ready>;

// The others are only for forwarders.
using OnlyForAgents = mp_list<Data, NamedData, Admit, PortsUsed, ProbeHeard, Query, Yield, Deposit, Heir,
                              GetRoster, Enrolled, Pass, LastClaim, Reprieve, Recorded>;
using AlsoForAgents = mp_list<Copy, Owed, Who, Changes, View, LastHold, Departed, GetStep>;
using OnlyForStartup = mp_list<Roster>;
using ForTheTransport = mp_list<Relay, Relayed, Probe, Arrivals, Way, Parcel, Receipt>;
using ForAgents = boost::mp11::mp_append<OnlyForAgents, AlsoForAgents>;
using ForForwarders = boost::mp11::mp_set_difference<All, OnlyForAgents, OnlyForStartup, ForTheTransport>;

// The others are flow-table messages.
using OnTunnel = mp_list<Data, Admit, Rejected, Query, Mine, Absent, NotMine, Fragment, Who, Introduce, Offer,
                         Moved, Owed, Outdated, Returned, Verified, Confirmed, NoPlace, Admitted, Passed,
                         PortsUsed, PortsHeard, NoWayBack, Proof, NamedData, ForPlayer, ProbeHeard, Lost,
                         Finding, GetPass, Pass, Reply, Reused, Parcel, Receipt>;
using OnLiveness = mp_list<Beat, Report, Echo, View, Changes, ChangesRead, Enrol, Enrolled, Probe, Arrivals,
                           Way, LastClaim, Plea, Reprieve>;

template <typename Message, typename List>
constexpr bool kIn = boost::mp11::mp_contains<List, Message>::value;

template <typename Message>
constexpr Channel kChannelOf = kIn<Message, OnTunnel>     ? Channel::kTunnel
                               : kIn<Message, OnLiveness> ? Channel::kLiveness
                                                          : Channel::kTable;

// How long a message may wait for others to share a datagram with.
template <typename Message>
constexpr Duration kPatience =
    kIn<Message, mp_list<Confirmed, Finished, Release, Told>>                             ? 25ms
    : kIn<Message, mp_list<Routed, Closed, Resident, Witness, Witnessed, Brief, Receipt>> ? 4ms
                                                                                          : 0ms;

// A moved connection's first packet crosses several nodes, and waits for none of their rests.
template <typename Message>
constexpr bool is_urgent(const Message& message) {
  if constexpr (kIn<Message, mp_list<Query, Mine>>) return message.asker == Asker::kMovedPacket;
  return kIn<Message, mp_list<Moved, Returned>>;
}

using Body = Framing<All>;

template <typename Message>
void write(Writer& writer, const Message& message) {
  Body::write(writer, message);
}

template <typename Message>
bool begins_with(Bytes body) {
  return !body.empty() && body.front() == Body::kNumberOf<Message>;
}

inline bool checks_a_path(Bytes body) {
  return begins_with<Probe>(body) || begins_with<Arrivals>(body) || begins_with<Way>(body);
}

template <typename Handle>
bool read_all(Bytes body, Handle&& handle) {
  return Body::read(body, handle);
}

}  // namespace ff::msg
