// Which of a forwarder's messages a startup forwarder must read. A new kind is among them unless it is listed
// here, so that no feature can pass the startup forwarder by unnoticed.
#pragma once

#include "fabric/messages.h"

namespace ff::msg {

// It opens no connection.
using AboutOpenings = mp_list<Admitted, Chosen, Claimed, Confirmed, Deny, GetNetworks, Grant, Networks,
                              NoPlace, Offer, Open, Owed, Ping, Place, Placed, Pong, Proposed, Proof, Refused,
                              Rejected, Resident, Reused, Settle, Settled, Stamp, Vouch, Yielded>;
// It has no seat.
using AboutVotes = mp_list<Behind, Bequest, Config, Copy, DepositKept, Finished, HalfOpen, LastHold, Propose,
                           Record, Release, Routed, SoleCopy, Told, Votes>;
// It resets nobody.
using AboutResets = mp_list<Brief, Closed, Finding, ForPlayer, GetSilentHosts, Kept, NoWayBack, SilentHost,
                            Witness, Witnessed>;
// It is no monitor.
using AboutMembers =
    mp_list<Changes, ChangesRead, Departed, Echo, Enrol, GetStep, GetWaits, Introduce, Ready, Waits, Who>;
// These go only to a monitor, or answer what it never sends.
using NeverDrawn = mp_list<Passed, PortsHeard, Returned, Verified>;

using ForStartup =
    boost::mp11::mp_append<OnlyForStartup,
                           boost::mp11::mp_set_difference<ForForwarders, AboutOpenings, AboutVotes,
                                                          AboutResets, AboutMembers, NeverDrawn>>;

}  // namespace ff::msg
