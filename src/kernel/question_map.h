// The programs at the tracepoints need this one map of questions.h, and none of the others.
#pragma once

#include "kernel/growing_map.h"

// By peer_of().
BPF_GROWING_MAP(questions, ff::bpf::FlowKey, ff::bpf::Question);

namespace ff::bpf {

inline FlowKey peer_of(const Endpoint& client, const Endpoint& server, bool is_tcp, bool is_local) {
  return {client, server_key(server, is_tcp, is_local).end, is_tcp};
}

}  // namespace ff::bpf
