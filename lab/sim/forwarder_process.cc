#include "lab/sim/forwarder_process.h"

#include "fabric/recovery/resumption.h"
#include "wire/archive.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kSavingTakes = 100ms;

}  // namespace

ForwarderProcess::ForwarderProcess(World& world, SiteId site, uint16_t number)
    : Process(world, site, fmt::format("s{}/f{}", site, number)), number_(number) {}

void ForwarderProcess::receive_from_player(Buffer packet) {
  if (parse_packet(packet, Direction::kToServer).kind == PacketKind::kUdp)
    world_.history.note_brought(packet);
  feed([this, bytes = std::move(packet), received = local_now()] {
    const std::array<Bytes, 1> packets{bytes};
    forwarder_ ? forwarder_->on_player_packets(packets, received, local_now())
               : startup_->on_player_packets(packets, received, local_now());
  });
}

void ForwarderProcess::on_datagram(Bytes datagram) {
  if (successor_) return unread_.push_back(copy_of(datagram));
  forwarder_ ? forwarder_->on_datagram(datagram, local_now())
             : startup_->on_datagrams({&datagram, 1}, local_now());
}

Announcement ForwarderProcess::announcement() const {
  if (world_.plan.routes_outlast_pauses ? !alive() : !awake()) return Announcement::kWithdrawn;
  return forwarder_ ? forwarder_->announcement() : startup_->announcement();
}

void ForwarderProcess::take_care() {
  if (!startup_) {
    NodeInfo self = node_;
    self.id = NodeId::kNone;
    ForwarderPorts& ports = *this;
    const Duration wall_clock_error = wall_clock_error_.value_or(
        world_.random(Chance::kProcesses).chance(world_.plan.clock_error_ppm > 0 ? 0.2 : 0) ? 1h : 0h);
    Settings settings = new_settings();
    settings.mapping = {};  // The map comes with the registration, or with the saved membership.
    startup_ = std::make_unique<StartupForwarder>(
        std::move(settings), self, ports, world_.now().time_since_epoch() + wall_clock_error, local_now());
    has_early_membership_ = false;
    may_resume_ =
        !has_etcd_ || !world_.etcd.seems_to_work(node_.site);  // Or its registration may yet be written.
  }
  if (has_etcd_ && world_.etcd.readable() && !std::exchange(has_early_membership_, true))
    startup_->on_membership(world_.etcd.view(node_.site), local_now());
}

void ForwarderProcess::boot() {
  if (!has_etcd_ || !world_.etcd.reachable(node_.site)) {
    take_care();
    return resume_if_due();
  }
  if (node_.id == NodeId::kNone) {
    if (!world_.etcd.admits(node_.site)) return startup_.reset();
    if (!ledger_ && world_.plan.ledgers)
      ledger_ = std::make_unique<PlainLedgerMemory>(fmt::underlying(world_.etcd.latest().revision) + 1ULL);
    node_.id = world_.etcd.register_forwarder(node_, number_, ledger_ ? ledger_->id() : 0);
  }
  const Snapshot& view = world_.etcd.view(node_.site);
  if (view->revision < registered_at(node_.id)) return take_care();
  start_forwarder(view, nullptr);
  take_membership(view);
}

void ForwarderProcess::resume_if_due() {
  if (node_.id != NodeId::kNone || !world_.plan.saves_etcd || !saved_ || !startup_->has_waited_for_etcd() ||
      startup_->has_heard_beyond(*saved_) || !std::exchange(may_resume_, false))
    return;
  const Resumption::OrWhyNot read = Resumption::read(settings(), node_, *saved_, ledger_.get());
  const auto* resumption = std::get_if<Resumption>(&read);
  if (resumption == nullptr) return;
  node_.id = resumption->id;
  start_forwarder(saved_, resumption);
}

void ForwarderProcess::start_forwarder(const Snapshot& membership, const Resumption* resumption) {
  has_had_id_ = true;
  world_.timeline.trace("{} {} as #{}", name(), resumption != nullptr ? "resumes" : "starts",
                        fmt::underlying(node_.id));
  ForwarderPorts& ports = *this;
  forwarder_ = std::make_unique<Forwarder>(new_settings(), node_, membership, ports, local_now(),
                                           Origin{.resumption = resumption});
  while (resumption != nullptr && forwarder_->resume_some(local_now())) continue;
  if (startup_) std::exchange(startup_, nullptr)->hand_over(*forwarder_, local_now(), resumption != nullptr);
  forwarder_->set_draining(drains_ > 0);
}

void ForwarderProcess::on_membership(const Snapshot& snapshot) {
  forwarder_->on_membership(snapshot, local_now());
  world_.timeline.after(kSavingTakes, [this, snapshot, halts = halts_] {
    if (halts == halts_ && snapshot != saved_) saved_before_ = std::exchange(saved_, snapshot);
  });
}

void ForwarderProcess::hand_over(int slow_slices, Duration slice_takes) {
  feed([=, this] {
    if (successor_) return;
    ForwarderPorts& ports = *this;
    successor_ = std::make_unique<Forwarder>(new_settings(), node_, world_.etcd.view(node_.site), ports,
                                             local_now(), Origin{.is_successor = true});
    go_on_handing_over(slow_slices, slice_takes);
  });
}

bool ForwarderProcess::carry_slice(Revision known) {
  Archive saving;
  forwarder_->save_slice(saving, known);
  Archive loading(saving.saved());
  return successor_->load_slice(loading);
}

void ForwarderProcess::go_on_handing_over(int slow_slices, Duration slice_takes) {
  if (slow_slices > 0) {
    carry_slice(Revision::kNone);  // For a successor that is behind in etcd, none is the last.
    const auto next_slice = [=, this, halts = halts_] {
      if (halts_ != halts) return;
      for (const Buffer& datagram : std::exchange(unread_, {}))
        forwarder_->on_datagram(datagram, local_now());
      go_on_handing_over(slow_slices - 1, slice_takes);
    };
    return world_.timeline.after(slice_takes, [this, next_slice] { feed(next_slice); });
  }
  const Snapshot& view = world_.etcd.view(node_.site);
  for (bool last = false; !last;) last = carry_slice(view->revision);
  forwarder_ = std::move(successor_);
  forwarder_->set_draining(drains_ > 0);
  on_membership(view);
}

void ForwarderProcess::halt() {
  ++halts_;
  startup_.reset();
  forwarder_.reset();
  successor_.reset();
  unread_.clear();
  node_.id = NodeId::kNone;
}

Time ForwarderProcess::tick() {
  if (!joined()) return startup_->tick(local_now());
  const Time again = forwarder_->tick(local_now());
  if (forwarder_->replaced()) exit();
  return again;
}

void ForwarderProcess::send_to_player(const IpAddress& /*player*/, Bytes packet) {
  world_.send_to_player(node_.site, packet);
}

void ForwarderProcess::set_drains(int drains) {
  drains_ = drains;
  if (joined()) feed([this] { forwarder_->set_draining(drains_ > 0); });
}

}  // namespace ff::lab::sim
