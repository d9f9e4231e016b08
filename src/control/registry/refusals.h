// A node or a command may find that etcd rules it out. These are the ways.
#pragma once

#include <stdexcept>
#include <string>

namespace ff {

// What etcd holds rules this node or command out. Trying again does not help.
class Refused : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The node's file, or its program, is not of the fabric in etcd.
class Misfit : public Refused {
 public:
  using Refused::Refused;
};

// etcd has been restored from a snapshot or emptied, and would give out nodes' ids a second time.
class HistoryLost : public Refused {
 public:
  explicit HistoryLost(const std::string& evidence) : Refused("etcd has lost its history: " + evidence) {}
};
// This node has seen for itself that etcd is back at an earlier state of its fabric.
class WentBack : public HistoryLost {
 public:
  explicit WentBack(const std::string& evidence, bool is_proof = true)
      : HistoryLost(evidence), has_proof(is_proof) {}

  bool has_proof;
};
// A node has marked this etcd.
class Marked : public HistoryLost {
 public:
  explicit Marked(bool with_proof)
      : HistoryLost(
            "a node has found that it was restored from a snapshot or emptied; run `flowfabric etcd "
            "rebuild`, or only if it was not, "
            "`flowfabric etcd unmark`"),
        has_proof(with_proof) {}

  bool has_proof;
};
// etcd was rebuilt without this forwarder, which had read further than the others.
class LeftOut : public HistoryLost {
 public:
  LeftOut() : HistoryLost("it was rebuilt without writes that this forwarder has read") {}
};
class FabricGone : public HistoryLost {
 public:
  FabricGone() : HistoryLost("this node's fabric is no longer in it") {}
};

}  // namespace ff
