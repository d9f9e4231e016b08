// A stream of the changes under one prefix, from one member.
#pragma once

#include "control/etcd/gateway.h"

namespace ff::etcd {

class Watch {
 public:
  // Whoever runs `http` moves the stream along.
  Watch(HttpClient& http, const EtcdConfig& config, size_t endpoint, const std::string& prefix,
        EtcdRevision after);

  // The changes that have come, in order, and never part of a transaction. Throws once the stream has ended.
  std::vector<Entry> take();

 private:
  void read_message(std::string_view line, std::vector<Entry>& changes) const;

  EtcdRevision after_;
  std::unique_ptr<HttpClient::Request> request_;
  size_t searched_ = 0;  // The body has no line's end before this.
};

}  // namespace ff::etcd
