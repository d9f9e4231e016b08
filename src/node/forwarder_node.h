// One forwarder with its sockets. A process runs one, or one on each of its threads.
#pragma once

#include "control/announce.h"
#include "node/forwarder_programs.h"
#include "node/packet_loop.h"
#include "state/ledger_file.h"

namespace ff {

class ForwarderWorker {
 public:
  // Whatever can fail comes here, before the registration, which would replace a running forwarder.
  ForwarderWorker(Config config, Inheritance& inheritance, ForwarderPrograms& programs, Signals signals,
                  bool is_successor = false);

  // Returns when it has been stopped, or has handed over.
  void run(Announcer& announcer, std::optional<Predecessor> predecessor);

 private:
  Config config_;
  std::unique_ptr<Link> link_;
  PacketLoop loop_;
  std::unique_ptr<LedgerFile> ledger_;
};

}  // namespace ff
