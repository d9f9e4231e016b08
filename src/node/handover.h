// A planned restart. A new process calls the running one and is given its descriptors and its id. It gets
// ready while the old one serves, and then asks for slices of state, one at a time. With the last slice the
// old one stops reading packets. It ends when the new one confirms, and otherwise goes on as before.
//
// Any process in the network namespace can call, or listen in an absent node's place. So before all else each
// side signs a nonce of the other's with the fabric's keys, which never cross the line themselves.
#pragma once

#include <absl/functional/function_ref.h>

#include "control/announce.h"
#include "control/config/config.h"
#include "control/control_plane.h"
#include "io/inheritance.h"
#include "io/parcel_line.h"
#include "io/poller.h"
#include "node/freeze_guard.h"
#include "wire/archive.h"

namespace ff {

std::string handover_socket_name(const Config& config);

// The running process, as the new one sees it. Each call throws if the handover cannot go on.
class Predecessor {
 public:
  // Fills `inheritance`. Throws InputError if `config` cannot take the running node's place.
  Predecessor(const Config& config, Inheritance& inheritance);

  NodeId id() const { return id_; }
  // Throws if the running process has called the handover off, or has ended. Only before take_over().
  void check_line() const;
  // `load` takes each slice, and returns whether it was the last. `known` tells how far this process has read
  // in etcd. When it returns, the node is this process.
  void take_over(ControlPlane& control, absl::FunctionRef<Revision()> known,
                 absl::FunctionRef<bool(Archive&)> load) const;

 private:
  Parcel await() const;

  std::unique_ptr<FreezeGuard> guard_ = std::make_unique<FreezeGuard>();
  ParcelLine line_;
  NodeId id_ = NodeId::kNone;
};

// The running process's side. It talks to one caller at a time, and no failure of a caller's harms it.
class Succession {
 public:
  class Estate {
   public:
    virtual ~Estate() = default;
    virtual NodeId id() const = 0;
    // True if the slice is the last. `known` is how far the successor has read in etcd.
    virtual bool save_slice(Archive& archive, Revision known) = 0;
    // The next slice, if one is ever asked for, is a first one again.
    virtual void abandon_handover() = 0;
  };

  // A forwarder's `announcer` keeps its route while it waits for the successor's last word.
  Succession(ControlPlane& control, Inheritance& inheritance, Estate& estate, Announcer* announcer);

  // Readable when serve() has something to do.
  int fd() const { return poller_.fd(); }
  // True if a successor has taken over, after which this process must not send or read another packet.
  bool serve(const Config& config, Time now);
  // Gives up on a caller that has fallen silent.
  void tick(Time now);

 private:
  struct Stranger {
    ParcelLine line;
    std::string nonce;
  };

  void challenge();
  void hear_stranger(const Config& config, Time now);
  void welcome(const Config& config, Stranger stranger, const Parcel& reply, Time now);
  bool answer(const Parcel& request, Time now);
  void await_confirmation() const;
  void keep_route() const;
  void hang_up(std::string_view why);

  ControlPlane& control_;
  const Inheritance& inheritance_;
  Estate& estate_;
  Announcer* announcer_;
  Descriptor listener_;
  Poller poller_;
  std::optional<Stranger> stranger_;  // It has not signed yet, and makes way for the next.
  std::optional<ParcelLine> caller_;
  Config welcomed_with_;
  Time give_up_at_;
  Time quiet_log_until_;
};

// For the last slice, on both sides. `fault` is why this process can serve no player, if it cannot. A
// successor throws if only it has one.
void compare_faults(Archive& archive, std::string_view fault);

// Starts the program that is now installed where this one was, to take over from this process.
void start_successor(ControlPlane& control);
// Runs the installed program with the same role and file. A failure is logged, and written to `report`,
// which the program gets as its kReportDescriptor.
std::optional<pid_t> start_node(const Config& config, const std::vector<std::string>& options,
                                const Descriptor* report = nullptr);

}  // namespace ff
