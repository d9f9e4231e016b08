// A reply must come from the address and port that its client has asked. A container does not know those, and
// a UDP socket on the wildcard address does not choose its source. So each question is noted where it is
// delivered. The notes are only a copy: the agent makes a player's again from its hold.
#pragma once

#include <utility>

#include "fabric/base/timing.h"
#include "kernel/host_state.h"
#include "kernel/question_map.h"

// By server_key(): the servers whose replies to players do not show that they are such, and whether each is
// local.
BPF_MAP(servers, ff::bpf::PortKey, bool, BPF_MAP_TYPE_LRU_HASH, ff::bpf::kFirstKnownFlows / 2);
// By cookie: the wildcard sockets that name their replies' sources, as by IP_PKTINFO.
BPF_MAP(choosers, uint64_t, bool, BPF_MAP_TYPE_LRU_HASH, 8 * ff::bpf::kRecent);

namespace ff::bpf {

// A TCP connection that rests for longer has had a keepalive.
constexpr auto kFlowLifeS = static_cast<uint32_t>((kUdpIdle + kMargin) / 1s);
constexpr uint32_t kAnsweredWithinMs = 1000;

inline bool is_known_server(const FlowKey& peer) { return servers.find({peer.end, peer.is_tcp}) != nullptr; }

inline Question* find_question(const FlowKey& peer) {
  Question* question = questions.find(peer);
  return question != nullptr && seconds_now() <= question->used_at_s + kFlowLifeS ? question : nullptr;
}

enum class Noted : uint8_t { kAgain, kNew, kTaken };

// kTaken if the server could not tell this TCP connection from an open one to another of the ports that lead
// to it.
[[gnu::noinline]] static inline Noted note_question(const FlowKey& peer, const Endpoint& asked,
                                                    bool is_translated, uint16_t own_port = 0) {
  const uint32_t now_ms = milliseconds_now();
  Question* question = find_question(peer);
  Noted noted = Noted::kAgain;
  if (question == nullptr) {
    static constexpr Question kBlank;
    questions.put(peer, kBlank);
    // Also since a full map would take it for unused, and drop it before all that are in use.
    question = questions.find(peer);
    if (question == nullptr) return Noted::kNew;
    question->is_new = true;
    noted = Noted::kNew;
  } else if (question->asked != asked && !(question->is_guessed != 0 && is_translated)) {
    if (question->is_open) return Noted::kTaken;
    const bool owes = question->is_unanswered && now_ms - question->asked_at_ms <= kAnsweredWithinMs;
    question->owed = question->asked;
    if (!owes || peer.is_tcp != 0) question->owed.port = 0;
    question->asks_several = true;
    noted = Noted::kNew;
  }
  question->asked = asked;
  question->asked_at_ms = now_ms;
  question->used_at_s = seconds_now();
  question->is_unanswered = true;
  question->is_translated = is_translated;
  question->is_guessed = 0;
  question->own_port = own_port;
  return noted;
}

// A server is taken to answer in the order of the questions.
inline void answer(Question& question, Endpoint& source) {
  question.used_at_s = seconds_now();
  source = question.owed;
  question.owed.port = 0;
  if (source.port != 0 && milliseconds_now() - question.asked_at_ms <= kAnsweredWithinMs) return;
  source = question.asked;
  question.is_unanswered = false;
}

}  // namespace ff::bpf
